# inputs-19: a sample period under another header was ignored

- **Found by** an independent tester (a model instance).
- **Symptom.** `Frequency` with `5 min` gave a sensor a period of 10 s, which cannot be amended.
- **Cause.** A column with an unknown name is an attribute.
- **Fix.** Without a period column or `--sample-period`, a new sensor is refused if an attribute has numbers under a name such as `Interval`, or only
  durations. Adding `Frequency` to the known names was rejected, because it can be a radio frequency.
- **Test.** `possible_sample_period_column_needs_an_option` in `crates/pastnet/tests/provisioning.rs`.
- **Cost.** Such a table needs one option, also if the column is something else. Bare numbers under a name in another language still pass.
