# `replay` refused files with one series

- **Found by** an independent tester (a model instance), in a fix of this release.
- **Symptom.** A file with a day column and times of day, and one with minutes beside a falling battery voltage, held "several series".
- **Cause.** The fix of replay-2 took any run whose times occur in other runs for a series.
- **Fix.** The times must have a date, and all be in the longest run.
- **Test.** `repeated_time_of_day_or_coarse_time_is_no_second_series` in `crates/table/tests/logger.rs`. The case passed on real processes.
- **Cost.** A short second series is not detected if the times have no date.
