# `replay` refused one hourly series with a short date

- **Found by** an independent tester (a model instance).
- **Symptom.** `Date,Hour,temp,stage` with dates such as `20270101` was taken for several series if the first temperature was negative, or if a column
  held `ON` and `OFF`.
- **Cause.** The fix of clients7-1 took the date alone for the time, so any daily cycle looked like a second series.
- **Fix.** A column with a name such as `Hour` or `Time` is part of the time beside a short date.
- **Test.** `daily_cycle_beside_a_short_date_and_an_hour_is_no_second_series`, which failed without the fix.
- **Cost.** A file whose hours have another header can still be refused.
