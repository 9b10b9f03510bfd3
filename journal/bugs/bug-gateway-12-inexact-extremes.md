# A summary's `min` and `max` could be inexact

- **Found by** an independent tester (a model instance).
- **Symptom.** Of 0.10000000000000001 and 0.1, `min` was the first.
- **Cause.** Decimals of different scales were compared as floats.
- **Fix.** They are compared exactly.
- **Test.** `extremes_are_exact_for_values_that_are_one_float` in `crates/gateway/src/statistics.rs`.
- **Cost.** None.
