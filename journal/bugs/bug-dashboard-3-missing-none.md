# A report said "Missing: none" of a period without values

- **Found by** an independent tester (a model instance).
- **Symptom.** It did so beside a coverage of 22 to 50%: readings had no value, the only device had moved, or the variable was renamed.
- **Cause.** Only gaps in the signed readings counted as missing.
- **Fix.** The report also counts the readings without a value, and the time in which no device with the total's variable is in service at the site.
- **Test.** `readings_without_a_value_are_missing` and `time_after_a_move_or_a_renaming_is_missing`.
- **Cost.** An earlier report that says so despite such a loss of a total exits with 3.
