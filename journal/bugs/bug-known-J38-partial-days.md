# With parallel meters, days did not add up to their month

- **Found by** an independent tester (a model instance).
- **Symptom.** A day on which one meter was silent had no total, although the month included the other meter's flow.
- **Cause.** A total needed a covered millisecond.
- **Fix.** A period has a total if any meter has a value in it. Its coverage stays 0.
- **Test.** `two_meters_add_up_only_if_both_are_parallel` in `crates/exhibit/tests/verify/totals.rs`.
- **Cost.** An earlier exhibit with such a period exits with 3.
