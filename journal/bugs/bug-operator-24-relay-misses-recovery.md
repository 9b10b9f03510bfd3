# A relay that was off while a whole cell was recovered never learned the new members

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A sensor that heard only that relay got no ack. `publish` sent nothing.

**Cause.** A station asked only the members of one fixed cell for records, as its own registry named them. It also rejects their successors, whose keys it lacks. The same holds
for a member that is off while all its peers are replaced.

**Fix.** After `f - 1` consecutive members of that cell were unreachable, each round also asks the next station outside it. A deployment with one cell may have no such station, and then
only a reader can connect. So once a cell has at most one of its first members, `publish` compares the membership records of all stations and sends each what it lacks.

**Tests.** `relay_asks_other_stations_for_records_only_while_its_cell_is_unreachable` and `publish_informs_a_relay_that_was_off_while_the_only_cell_was_recovered` failed without
the fix. The tester's script and its control pass.

**Cost.** One more connection every 15 s while the fixed cell is unreachable. In such a deployment `publish` waits up to 10 s for a silent station. Neither was measured.
Retired members that still run and answer prevent the first remedy, but not the second.
