# inputs-12: a foreign file in `registry/` made the archive unreadable

**Found by** an independent tester (a model instance).

**How it showed.** `.DS_Store`, `Thumbs.db` or an S3 folder marker failed every command that reads the archive.

**Cause.** Every listed name was read as a record.

**Fix.** Only visible names that end in `.record` are. A damaged record is still an error.

**Test.** `foreign_file_in_the_registry_directory_is_ignored` in `crates/archive/tests/golden.rs`. The folder marker takes the same path, and was not
run against S3.

**Cost.** None.
