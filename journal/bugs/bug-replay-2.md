# `replay` merged a short second series that followed the first

- **Found by** an independent tester (a model instance).
- **Symptom.** 24 rows of one depth and 6 of another became one series.
- **Cause.** A series column had to repeat a third of all times, or to cycle.
- **Fix.** A column also tells series apart if each of its values has one run, and some run has only dated times that the longest has too.
- **Test.** `short_series_after_a_long_one_is_refused` in `crates/table/tests/logger.rs`. The case passed on real processes.
- **Cost.** A file with a zone column that ends inside the repeated hour of daylight saving time needs `--where`.
