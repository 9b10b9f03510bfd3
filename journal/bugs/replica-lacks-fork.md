# The gateway lacked a tainted row of a thief that `query` showed

- **Found by** the simulator's comparison of the replica with `query`.
- **Symptom.** Of two uncertified rows with one index of a forked sensor, the replica had one.
- **Cause.** One slot alone listed the row, at the end of an open range, so its listing named certificates beyond the range. The follower fetched no evidence for a range that had a quorum, so that slot never counted.
- **Fix.** For a declared sensor, the follower asks such a slot for its evidence. Each fetch costs 256 rows of the slot's allowance, so a captured slot gets one in 10 s after a burst of 32.
- **Test.** `crates/sim/tests/regressions/replica-lacks-fork.toml`. It has not been provoked on real processes.
- **Cost.** Those fetches, only for declared sensors.
- **Rejected.** Fetching for every sensor: the origin often lists a reading before its testimony arrives, which would use up the allowance in normal operation.
