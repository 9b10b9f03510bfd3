# `withdraw` exited with 0, and the rating still applied

- **Found by** an independent tester (a model instance), in a fix of this release.
- **Symptom.** A site had ratings of two derived variables with one start. A repeated `rating add` signed the first again, and its withdrawal left the
  original.
- **Cause.** `are_competing` ignored both variables, so the two ratings seemed to replace each other.
- **Fix.** It uses `are_tied`, the rule of the evaluation.
- **Test.** `rating_of_another_derived_variable_does_not_replace_one_with_the_same_start` in `crates/deployment/tests/series.rs`. The case passed on
  real processes.
- **Cost.** None.
