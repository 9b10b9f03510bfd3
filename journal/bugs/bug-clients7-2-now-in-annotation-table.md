# Submitting an annotation table with `now` again doubled its offset

- **Found by** an independent tester (a model instance).
- **Symptom.** A row with `to` = `now` and the offset 0.05 gave a corrected value of 1.05, and of 1.10 after a second submission.
- **Cause.** `now` is another time at each submission, so the entries differed, and overlapping offsets add up.
- **Fix.** `annotate --file` refuses `now` in `from` and `to`.
- **Test.** `annotation_table_cannot_contain_now` in `crates/pastnet/tests/ratings.rs`. The case passed on real processes.
- **Cost.** Such a table needs a date or a time.
