# J18c: records that were requested without the exhibit's path did not renew it

- **Found by** the author of the fix of [J18](bug-known-J18-replaced-signers.md), as its open part.
- **Symptom.** After three signers were replaced, `verify --records` exited with 3 under the records for the exhibit's id, site or sensor.
- **Cause.** Only the exhibit's files told which pages were void, and a renewal had to start exactly where its page did.
- **Fix.** Given an id, `records` and the gateway take the ranges from the exhibit list, and add their current evidence if a replacement or a declaration exposes a key of the
  exhibit's time. A renewal may now start before its page.
- **Test.** The cases `renewed-by-longer-page` and `renewed-by-later-page`, and `tests/checks/known-bugs.sh --fixed J18c-id`.
- **Cost.** The list does not name the signers, so the file has the evidence of the whole exhibit. Above 32 MiB it has none, and the path is needed.

## A file for a site or a sensor cannot renew

Such a request names no time range, and the void summaries can be of any range of the past.

- Accepting the exhibit without current evidence admits `renewed-omitted-reading`: the holder of the retired keys signs summaries without a reading, dates them before the
  replacements, and gets "Accepted" for a lower total.
- Adding the evidence of all time, or of every listed exhibit of the site, gives the recipient readings that were disclosed to somebody else, or to nobody.
- Adding only current summaries, without excerpts, confirms nothing about rows that were unsealed in the exhibit. They are now in a leaf with later readings, and a summary has only
  that leaf's hash. It also lists the sensor's unsealed readings in the clear.

So the summaries must not become void. `exhibit` now hands each summary's digest and signature to a quorum, and `replace-station` asks the members that gave it a final list.
A member refuses those of a revoked signer, so `exhibit` warns if it has lost the race. The case is `tests/checks/known-bugs.sh --kind fixed J18c`.

- The quota is for each signer, not for each reader: most deployments have one reader key. A reader that uses it up leaves other exhibits where they were before, with a warning.
- Successors do not copy these files. An exhibit needs `k + 1` valid summaries, and the first signers to be replaced find the most holders.
- The signer cannot keep its own summaries: it is often dead, and it signs one for every poll.
