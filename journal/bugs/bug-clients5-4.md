# `replay` stored a file twice after a spreadsheet had saved it again

- **Found by** an independent tester (a model instance).
- **Symptom.** One `1.20` that became `1.2` defeated the check of J25.
- **Cause.** Values were compared with their scale.
- **Fix.** Trailing zeros are removed first.
- **Test.** `script_cannot_replay_the_same_values_twice` in `crates/pastnet/tests/query.rs`. The case passed on real processes.
- **Cost.** None.
