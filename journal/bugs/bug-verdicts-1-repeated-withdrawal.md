# A repeated withdrawal ended a cell's newer declaration

Found by an independent tester (a model instance).

**How it showed.** A second machine withdrew a declaration that was already withdrawn, and a clone's readings became `verified`.

**Cause.** `withdraw` checked in the local registry that the record was in force. The latest withdrawal of any of a cell's declarations ends
all that were claimed before it.

**Fix.** `withdraw` checks with a quorum of the record's cells, before the preview and again after the prompt. Taking the earliest
withdrawal instead would change the verdicts of earlier exhibits. Where this has happened, declare the sensor again.

**Test.** `commands_decide_from_the_records_of_the_stations` and `records_that_are_published_during_a_prompt_count` in
`crates/pastnet/tests/second_machine.rs`.

**Cost.** Without a quorum, `withdraw` now sends nothing.
