# stations4-1, stations4-2 and tools3-3b: concurrent replacements

- **Found by** independent testers (model instances), after the fix of [tools3-3](bug-tools3-3-concurrent-replacements.md).
- **Symptoms.** Two machines replaced one station, and some sensors got the wrong keys for its slot. Two replaced running members beside a dead one,
  and the cell stopped. Two replaced members of different cells, and the successors got one station id.
- **Cause.** The revocation served as the lock. It does not tell two commands for one station apart, it was looked for only in the own cell, and it is
  irreversible before it has been checked.
- **Fix.** A `lease` record, which has no other effect, precedes the revocation and replaces that lock. See [the protocol](../docs/protocol.md#replacement).
  After taking it, the command counts the serving members again if they have changed, and while it waits it refreshes the registry. It fails unless
  its own successor ends up with the slot and the id.
- **Rejected.** Keeping the earlier rule, that the lower station id goes first, beside the leases: the two orders can wait for each other. Station ids that
  depend on the cell: they would use up the ids, and fix only one of the three.
- **Tests.** `crates/admin/src/replacement/tests.rs` starts two commands at nine offsets on a virtual clock. It replaces
  `replacement_is_not_signed_beside_that_of_a_lower_station_id`.
- **What remains.** A command that stalls for 30 s between its last read and its write can still collide, and so can one that cannot reach the other's
  cell. `recover-cell`, `add` and the replacement of a relay take no lease. `--no-wait` does not count the serving members.
- **Cost.** One more record and two more rounds of requests for each replacement, not measured. Contention adds 30 s to two minutes.
