# A counter lost the volume between readings with one timestamp

- **Found by** an independent tester (a model instance).
- **Symptom.** No total instead of 10 m3.
- **Cause.** Such readings were skipped.
- **Fix.** Each counts as taken 1 ms after the previous one. Adding the volume to an adjoining step fails when all readings share a timestamp.
- **Test.** The case `counter-equal-timestamps` in `crates/exhibit/tests/cases`.
- **Cost.** None.
