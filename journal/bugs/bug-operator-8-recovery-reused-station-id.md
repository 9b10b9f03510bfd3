# `recover-cell` reused the id of another cell's member

Found by an independent tester (a model instance).

**How it showed.** On a restored machine, the first new station took the id of a successor in a healthy cell, whose readings became
unreadable.

**Cause.** The recovery asked only the lost cell for records.

**Fix.** It asks every cell before it resolves the names, and again after it has read the archive. See
`bug-operator-1-reused-station-id.md`. Where the collision exists, both stations hold a slot and have signed evidence, so selecting one root would
void the other cell's seals. Signatures are valid under both, and the two count as one station that is a member of both cells. The one with the
earlier tenure keeps the name, addresses and transport key.

**Test.** `new_stations_get_ids_that_no_other_machine_has_used` in `crates/pastnet/tests/second_machine.rs`, and
`members_of_two_cells_with_one_id_both_keep_their_signatures`.

**Cost.** One more round of requests per command. Not measured. In a damaged deployment the later station cannot connect, and the capture of
either counts against both cells, until `replace-station` replaces that id.
