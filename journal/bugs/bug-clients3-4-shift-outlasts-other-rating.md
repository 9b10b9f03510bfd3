# clients3-4: a shift in feet was read in metres

- **Found by** an independent tester (a model instance).
- **Symptom.** A stage with ratings of `discharge` and, later, `area` could change its unit under a shift. The same level then gave 35.96 cfs instead
  of 150.
- **Cause.** The check let any later rating end a shift. The evaluator ends it only for that rating's derived variable.
- **Fix.** For the check, a shift lasts as long as any rating that it shifts.
- **Test.** `rating_of_another_derived_variable_does_not_end_a_shift` in `crates/deployment/tests/series.rs`.
- **Cost.** That amendment is refused until the shift is ended.
