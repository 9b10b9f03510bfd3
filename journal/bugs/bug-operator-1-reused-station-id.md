# A replaced relay got a member's station id

Found by an independent tester (a model instance).

**How it showed.** On a restored machine, `replace-station` of a relay exited with 0, and no verified reading of the cell could be read
afterwards.

**Cause.** The command refreshed only the station's cells. A relay has none, and an empty list of scopes succeeds, so the next id came from
the old local registry.

**Fix.** `Client::refresh_all_cells` asks every cell and needs a quorum of the named ones, or of any one cell if none is named. A
replacement calls it at its start, and again after its waits. The same refresh precedes `replace-sensor`, `move-station`, `confirm-time`,
`restore` and `sensor --export`.

Requiring every cell would let one outage stop all replacements. So the other cells get one attempt, which ends when their members have
answered or failed, or after 8 s. An id that only an unreachable cell knows can therefore still collide; the registry's rule for colliding
ids covers that.

That rule is the second part. The later definition used to win although its `signing_root` differed. Now the registry keeps the root that was
issued together with a slot: one change signs both at one time, in every release. This depends on the set of records alone, so a cell and an
archive that 0.4.0 had damaged read again after the upgrade. Refusing the second record would depend on the order of arrival, and "the earliest
wins" selects the wrong station if an offline `add` was signed first. Of two relays with one id, or two definitions of a cell, the later still applies.

**Tests.** `new_stations_get_ids_that_no_other_machine_has_used` in `crates/pastnet/tests/second_machine.rs`,
`crates/evidence/tests/colliding_ids.rs`, and the exhibits of `crates/exhibit/tests/cases/colliding_ids.rs` for both verifiers.

**Cost.** Each refresh dials every member of every cell, and waits up to 8 s for a cell that does not respond. A relay cannot be replaced
while no cell has a quorum.
