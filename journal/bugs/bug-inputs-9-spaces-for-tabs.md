# inputs-9: a rating whose tabs became spaces was refused without the cause

**Found by** an independent tester (a model instance).

**How it showed.** The message quoted the first comment line as the header.

**Cause.** The search for the likely header did not skip comments.

**Fix.** It skips them, and says that spaces separate no columns. Splitting at spaces was rejected, because an empty cell would shift the later ones.

**Test.** `rating_whose_tabs_became_spaces_is_refused_with_that_cause` in `crates/table/tests/series_files.rs`.

**Cost.** None.
