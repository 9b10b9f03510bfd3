# `replay` took a series' code for the hour

- **Found by** an independent tester (a model instance).
- **Symptom.** `Date,site_no,stage` with a short date and 12 to 25 stations was replayed as one series.
- **Cause.** The first fix of last9-4 took any numeric column with 12 to 25 values for the hour.
- **Fix.** Only the column's name makes it the hour.
- **Test.** `numeric_site_code_beside_a_short_date_is_no_hour`, which failed without the fix.
- **Cost.** None.
