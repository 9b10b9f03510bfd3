# The backlog of a partial outage missed its scenario's limits

- **Found by** `scenarios/outage-partial.toml` on further seeds: the backlog took about 180 s, or the follower read over 45 bytes a reading.
- **Cause.** The time was that of [every short drain](../backlog-drain.md). The bytes came with a seal that was overdue at the outage's end, whose leaves the follower fetched.
- **Fix.** The changes of that page. With all but the postponed seal, 4 of 16 seeds still read 46 to 59 bytes. With it, all 16 pass.
- **Test.** That scenario on twelve further seeds in `tests/known_bugs/cases.txt`, and `outage_postpones_the_seal_for_half_its_length_and_only_once`.
- **Cost.** One seal after an outage is up to three minutes later.
