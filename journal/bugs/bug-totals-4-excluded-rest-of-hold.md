# A rate's excluded time omitted the rest of a cut hold

- **Found by** an independent tester (a model instance).
- **Symptom.** An exclusion of 15 minutes made a gap of an hour, and `excluded_ms` had only the 15 minutes.
- **Cause.** It had only the exclusion's range, although no value holds until the next reading.
- **Fix.** It includes each reading's hold from the first exclusion in it on.
- **Test.** `excluded_time_of_a_rate_includes_the_rest_of_each_hold` in `crates/exhibit/tests/verify/totals.rs`.
- **Cost.** The column changes with the upgrade, so `tests/checks/upgrade.sh` lets it grow up to `gap_ms`. Earlier exhibits keep their figure.
