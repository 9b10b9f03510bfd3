# `query --sensor --variable` omitted sensors

Found by an independent tester (a model instance).

**How it showed.** It exited with 0 without the rows of a sensor that had got the variable on another machine.

**Cause.** With `--sensor` it did not refresh, and filtered by the local variables.

**Fix.** It refreshes the cells of all named sensors before it filters.

**Test.** `commands_decide_from_the_records_of_the_stations` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** One more round trip. Without a quorum, the query ends after two timeouts of 8 s instead of one.
