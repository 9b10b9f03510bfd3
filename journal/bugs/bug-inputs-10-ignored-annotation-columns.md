# inputs-10: columns of an annotation file were dropped without a word

**Found by** an independent tester (a model instance).

**How it showed.** A column `Exclusion` left iced readings in totals, and `from time` and `to time` gave a range from midnight to midnight.

**Cause.** The reader refused only names that contain `flag`, `exclude` or `offset`.

**Fix.** Every other column with a value is refused, unless `--ignore-column` names it.

**Test.** `column_that_could_change_an_annotation_is_refused` in `crates/table/tests/series_files.rs`.

**Cost.** A spreadsheet with a column such as `author` needs the option.
