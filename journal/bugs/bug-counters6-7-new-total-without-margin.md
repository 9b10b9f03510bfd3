# `verify --records` named a wrong new total for a counter's exhibit of 0.4.0

- **Found by** an independent tester (a model instance), in the rule of `bug-totals-1-lasting-jump.md`.
- **Symptom.** "The total changes from 0.000000 m3 to 0.000000 m3", where the exhibit and `total` have 100.
- **Cause.** Only the corrected rule's result was withheld for lack of the present margin. The newer records' result comes from the same readings.
- **Fix.** Neither names a new total.
- **Test.** `counter-short-margin-with-newer-records` in `crates/exhibit/tests/cases/corrected_rules.rs`.
- **Cost.** None.
