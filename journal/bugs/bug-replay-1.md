# `replay` stored an overlap of one repeated value twice

- **Found by** an independent tester (a model instance).
- **Symptom.** Two downloads that shared four rows of one value gave 12 readings instead of 8.
- **Cause.** Values alone cannot tell such an overlap from a steady signal, and readings do not keep the file's times. Two rules on values had failed
  (J25, feed2-1).
- **Fix.** `run/replay-SENSOR-CHANNEL` keeps the file's own time of the last replayed row. An overlap that ends with that time is refused.
- **Test.** `script_cannot_replay_an_overlap_of_one_repeated_value` in `crates/pastnet/tests/query.rs`. The case passed on real processes.
- **Cost.** One small file for each replayed variable. Files without times, or with respelled times, have only the rule on values.
