# A list with several ids on a line lost all but the first

Found by an independent tester (a model instance).

**How it showed.** `declare --sensors-file` with `sensor-0,sensor-1,sensor-2` declared one sensor and exited with 0. `total --sites-file`
did the same with sites (clients-12).

**Cause.** Without a header, the first column was taken and the others were ignored.

**Fix.** `Table::read_list` refuses a line with several fields in a file without a header. Refusing only known ids would let a misspelt or
newer one pass.

**Test.** `list_keeps_or_names_every_known_identifier` in `crates/table/tests/files.rs`.

**Cost.** A list with a column of notes needs a header.
