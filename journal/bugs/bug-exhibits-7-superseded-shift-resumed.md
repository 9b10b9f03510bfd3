# A superseded rating or shift applied again

- **Found by** an independent tester (a model instance).
- **Symptom.** After a shift with `--to`, the earlier open-ended one returned, and the total was 50% too high.
- **Cause.** The latest record was chosen among those that had not ended, against `docs/ratings.md`.
- **Fix.** The latest one that has started is chosen, and then its end is tested. Version 4 keeps its rule, and exits 3 if a row differs.
- **Test.** The cases `ended-*`, and `spans_and_evaluators_select_the_latest_rating` in `crates/exhibit/tests/cases`.
- **Cost.** Exhibit version 5. Stored rows and totals change where this occurred.
