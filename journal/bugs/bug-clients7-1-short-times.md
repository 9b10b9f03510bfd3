# `replay` mixed two series if the times had fewer than three groups of digits

- **Found by** an independent tester (a model instance).
- **Symptom.** With times such as `07-Jan-2027`, `20270107` or Unix seconds, two interleaved series and a row `January total` were read as one series.
- **Cause.** `is_time` found no time column, which disabled the checks for repeated times and for summary rows.
- **Fix.** If `is_time` finds none, `time_columns.rs` takes the columns with a month name, a compact date and time, or a header such as `date`, and
  those with further parts of the time. Plain numbers under any other header are still no time, since a serial number looks the same.
- **Test.** `two_series_are_refused_whatever_the_form_of_their_times` and `summary_row_is_refused_whatever_the_form_of_the_times` in
  `crates/table/tests/logger.rs`. The case passed.
- **Cost.** As with ISO dates, a file is refused if its time of day is in a column with an unknown name. Rename that column to `time`.
- **Later.** The detection was narrowed; see `bug-totals8-3-one-series-refused.md`.
