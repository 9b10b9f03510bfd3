# The feed called a copy complete that lacked rows

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** While the archive was unreachable, a copy kept 701 of 1,223 tainted rows as verified, with `has_more: false`. After a restart the skipped rows never came.
- **Cause.** The cursor passed the ranges that the table could not serve, and only the gateway's memory knew them.
- **Fix.** The cursor waits at the first such range, and that memory is deleted. Keeping the ranges in the cursor lost, because it would grow with the sensors; reading them from the stations lost, because it would refill the replica with years. A cursor of 0.6.0 gets all rows again.
- **Test.** `a_copy_is_not_complete_while_the_history_table_is_unreadable_and_loses_nothing_at_a_restart` and `a_cursor_of_an_earlier_release_repairs_its_copy` in `crates/pastnet/tests/gateway/feed.rs`. Both fail with the 0.6.0 program.
- **Cost.** A client that needs old rows gets no newer rows of that cell until the table is readable. Each client copies its selection once more.
