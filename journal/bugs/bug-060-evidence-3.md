# `verify --records` accepted an exhibit whose derived rows had all changed

- **Found by** an independent tester of 0.6.0 (a model instance). The record of evidence-2, signed after an exhibit without totals, gave exit code 0 and "No listed exhibit is affected".
- **Cause.** Both compared only the records whose own range overlaps the exhibit's.
- **Fix.** `list_series_changes` serves both. It selects by the concerned range, and compares ratings and shifts by the values that they give.
- **Wrong guess.** Comparing ids over the concerned range was not enough: each continuation (user-1) would then object to every later exhibit, although no value changes.
- **Tests.** The cases `newer-records-*`, and `temporary_rating_or_shift_leaves_later_rows_and_exhibits_as_they_are`.
