# The preview of a station's declaration counted 0

Found by an independent tester (a model instance).

**How it showed.** It printed `Readings whose verdict changes: 0`, and all verified readings of the cell became unverifiable.

**Cause.** It counted the declared stations in the local registry.

**Fix.** `declare` refreshes the cells of its devices first.

**Test.** `commands_decide_from_the_records_of_the_stations` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** One more round of requests per command. Not measured.
