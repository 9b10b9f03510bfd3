# `recover-cell` reused the id of another cell's member

Found by an independent tester (a model instance).

**How it showed.** On a restored machine, the first new station took the id of a successor in a healthy cell, whose readings became
unreadable.

**Cause.** The recovery asked only the lost cell for records.

**Fix.** It asks every cell before it resolves the names, and again after it has read the archive. See
`bug-operator-1-reused-station-id.md`.

**Test.** `new_stations_get_ids_that_no_other_machine_has_used` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** One more round of requests per command. Not measured.
