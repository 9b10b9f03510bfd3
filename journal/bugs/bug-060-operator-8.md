# One lost checkpoint of a closed month failed every later audit

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** The audit exited with 1 for good, and did not name a seal that was damaged later.
- **Cause.** No gateway takes that checkpoint again, the index of the table kept naming it, and the audit returned at missing evidence.
- **Fix.** The index has each checkpoint's range, and one that month checkpoints cover is not missing. The audit checks the objects also while evidence is missing.
- **Test.** `a_lost_checkpoint_hides_no_damaged_seal_and_a_month_checkpoint_stands_for_it` in `crates/history/tests/table/faults.rs`.
- **Cost.** Two numbers for each checkpoint in the index.
