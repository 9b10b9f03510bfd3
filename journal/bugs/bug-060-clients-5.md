# `daily_volumes` lacked the days of a site that got a sensor in a new cell

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** A soil probe joined a weir's site, in a cell without seals. The weir had 62.76 m3 on 9 of 12 days, and `total` 188.505.
- **Cause.** A site's days belonged to its newest device, whatever that measures, and a cell had no days from over 9 days before its first seal.
- **Fix.** A day belongs to the newest device that has the variable, and a cell's first partition has all days since the deployment's creation. If that device's cell has no seal yet, the rows follow once it has; `closed_until` states that.
- **Test.** `a_device_of_another_variable_in_a_cell_without_seals_takes_no_days` and `the_days_before_the_first_seal_of_a_cell_have_rows` in `crates/history/tests/table/completeness.rs`.
- **Cost.** None known.
