# A sample period of `3,600` s became 3.6 s

- **Found by** an independent tester (a model instance).
- **Symptom.** `init` and `add` exited with 0, and a period cannot be amended.
- **Cause.** The parser of durations takes a comma for a decimal separator.
- **Fix.** A number from 1 to 999 with a comma or point and exactly three more digits is refused.
- **Test.** `sample_period_in_words_or_with_a_thousands_separator_is_refused` in `crates/pastnet/tests/provisioning.rs`. The case passed on real
  processes.
- **Cost.** `1.500 s` must be written as `1.5 s`.
