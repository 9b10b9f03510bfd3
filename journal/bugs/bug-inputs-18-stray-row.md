# inputs-18: the remains of an interrupted row became a value

**Found by** an independent tester (a model instance).

**How it showed.** The row `08:45:00,325` among rows like `3/2/25 08:30,1.24` gave a stage of 325.

**Cause.** Any text with groups of digits counted as a time.

**Fix.** A time must have at least as many parts before its first colon as the leading rows have, counted up to three. Comparing all separators was rejected:
spreadsheets omit the seconds, and the whole time of day at midnight.

**Test.** `remains_of_an_interrupted_row_are_refused` in `crates/table/tests/logger.rs`.

**Cost.** None measured.
