# inputs-6 and exhibits-27c: `--stage-unit` was ignored if it contradicted the file

**Found by** an independent tester (a model instance).

**How it showed.** `rating add` and `verify --rating` exited 0 with `--stage-unit m` and a file in feet.

**Cause.** The option was only a default.

**Fix.** The reader compares the two units by their size, and refuses a difference.

**Test.** `option_that_contradicts_the_file_is_refused` in `crates/table/tests/series_files.rs`.

**Cost.** None.
