# A day with `is_complete` lacked buffered readings

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** A station was off across midnight. The complete day had 51.82 m3, and later 502.24. Another tester saw silent days within the delivery limit called complete.
- **Cause.** Only gaps in the evidence and time that was not closed counted as unknown.
- **Fix.** A day is complete only if the times that it depends on lie in chains of consecutive indices, or are past the delivery limit at the closed time, and no reading of it is pending. [The options](../history-table-follows-evidence.md).
- **Test.** The three tests `a_*_is_complete_once_*` in `crates/history/tests/table/completeness.rs`. The case `archive/complete_day_changes.py` is adapted from the tester's, whose setup waited for the wrongly complete day. Three existing assertions on the old meaning now read `is_closed`.
- **Cost.** The last closed day is incomplete for one more day. The writer reads an hour or more around each recent partition.
