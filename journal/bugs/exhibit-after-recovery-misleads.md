# After a recovery, a report claimed completeness and a future date

- **Found by** an independent tester (a model instance).
- **Symptom.** The recovery was dated a day ahead, and the report said "No saved reading is left out" while `verify` exited with 3.
- **Cause.** A recovery's `at_ms` is a bound that includes the signer's greatest clock error. The report's claim had no condition.
- **Fix.** Outputs state the record's issue time. The report says that completeness is unproved and why, and `exhibit` warns. It still exits with 0, because the rows are proved.
- **Test.** The cases `*-recovery`, and `tests/known_bugs/recovery/exhibit_after_recovery_misleads.py`.
- **Cost.** None.
