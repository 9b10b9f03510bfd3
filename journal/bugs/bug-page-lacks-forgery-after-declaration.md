# A page just after a declaration lacked a refuted row

- **Found by** the test of core7-2, in a whole CI run and then in 1 of 120 runs under load.
- **Symptom.** An unpaged answer had both forgeries. The pages that followed lacked the first, and had all verified rows.
- **Cause.** Not traced. The replica reopens a declared sensor's ranges after a check every 2 s, and the earlier answer may have come from the
  stations. The test does not compare the as-of times.
- **Fix.** Open. The test now repeats the paging until it has the forgeries, and requires the verified rows in every pass. It then passed 163 of 163
  runs. It no longer detects this fault.
- **Test.** None.
- **Cost.** None.
