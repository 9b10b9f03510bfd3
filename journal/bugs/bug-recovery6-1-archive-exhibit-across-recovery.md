# The archive gave no exhibit of a range that spans a recovery

**Found by** an independent tester (a model instance), as a regression of [an earlier fix](bug-tools5-1-recovery-voided-checkpoint-testimony.md).

**Symptom.** After `recover-cell` the sensor resumed with a gap in its certified indices. `exhibit --archive` across the recovery exited with 1 for good: "lacks the reading before index 8".

**Cause.** The verifier needs the time before such a gap as of a minute after the next reading's receipt. The gateway archived that checkpoint, but the reader always preferred the one from before the recovery.

**Fix.** The preference applies only if checkpoints from before the recovery reach the end of the range. A longer range is unproven anyway, and uses the newest checkpoints.

**Tests.** `range_that_spans_a_recovery_uses_the_newest_checkpoint` and `tests/known_bugs/tools/archive_exhibit_across_recovery_is_refused.py`.

**Cost.** An exhibit across a recovery can leave more of the earlier time unproven. An exhibit that ends within the earlier checkpoints still proves it.
