# inputs-8: the rating reader had its own list of units

- **Found by** an independent tester (a model instance).
- **Symptom.** `--unit cfs` contradicted a header with `cubic feet per second`, which `total` understands.
- **Cause.** Two lists of spellings.
- **Fix.** The list of `total` moved to `pastnet-rows`, and the rating reader normalizes rates with it.
- **Test.** `discharge_unit_has_the_spellings_of_totals` in `crates/table/tests/series_files.rs`.
- **Cost.** None measured.
