# `replay` missed an overlap after another variable was replayed

- **Found by** an independent tester (a model instance).
- **Symptom.** After the stage and the temperature of one download, the stage of an overlapping one was accepted, and three values were stored twice.
- **Cause.** A replay gives the sensor's other variables missing values, so the channel no longer ended with the start of the file.
- **Fix.** `repeats_readings` also compares the channel and the file without their missing values.
- **Test.** `script_cannot_replay_an_overlap_after_another_variable` in `crates/pastnet/tests/query.rs`. The case passed on real processes.
- **Cost.** False overlaps; see `bug-totals8-6-false-overlaps.md`.
