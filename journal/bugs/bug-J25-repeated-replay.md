# J25: a script that ran `replay` twice stored every value twice

**Found by** an independent tester (a model instance).

**How it showed.** Both runs exited 0, and six values verified in place of three.

**Cause.** `replay` asked only on a terminal.

**Fix.** Without a terminal it now fails if the sensor already has the first 16 values of the file in a row, if its readings end with two or more of
them, or if unacked readings are buffered. Always demanding `--yes` was the first idea. It lost because a script that adds a new file each day would
then pass `--yes`, and be unprotected again. A file with one value is not checked: one equal value is no sign of a repetition.

**Test.** `script_cannot_replay_the_same_values_twice` in `crates/pastnet/tests/query.rs`.

**Second pass.** Another tester applied that rule to the USGS sample: it refused 13 of 72 days of stage, whose first values equal the previous
day's last. The rule now compares up to 1,024 values, and an overlap needs three different ones.

**Cost.** `replay` reads the sensor's history first. A new file whose values all repeat earlier ones, such as a dry day's zeros, needs `--yes`.
An overlap with fewer than three different values is stored twice.
