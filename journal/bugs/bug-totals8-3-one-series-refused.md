# `replay` refused one series whose time has several columns

- **Found by** an independent tester (a model instance).
- **Symptom.** `Year,JD,Time`, `Date,Hour Ending`, a date written only where it changes and an empty `Pump run time (min)` were refused.
- **Cause.** Any number under a header with `time` or `year` was a time, and a part of a time was taken for all of it.
- **Fix.** A short time must have the form of a date or of Unix seconds, in a column that is mostly filled. Beside a date alone, numbers may be the hour.
- **Test.** `separate_parts_of_a_time_are_no_second_series` and `sparse_date_duration_and_year_are_no_time_column` in `crates/table/tests/logger.rs`.
- **Cost.** As in 0.4.0, two series are not detected if the time has no such column, or if a short date has only a numeric code under an unknown header beside it.
