# One damaged archived seal stopped the proofs of every silent sensor after a recovery

**Found by** a tester of [the closed indices](../closed-indices.md) (a model instance), on real processes.

**Symptom.** After `recover-cell` and `restore`, spares and seasonal sensors were acked and stayed `pending`. Nothing named the cause.

**Cause.** The members waited for the whole seal, although one flipped bit costs only a group of four leaves.

**Fix.** The signed root still proves the other groups. `restore` closes their indices by a record, which also states the sensors that the damaged groups can have. Only those go on waiting, until they have a later sealed reading or
a good copy arrives, and `restore` names them. `recover-cell` also closes the intact groups of a damaged seal among the last 48, which it used to skip whole.
The range of a damaged group comes from the header's index, which has a checksum but no signature. Whoever can forge that can also delete the seal before the recovery.

**Why the rest stays.** Take a sensor without a later sealed reading. In one run the lost leaves have none of its readings, and it continues at its next index. In the other they have some, which an exhibit still proves,
and its thief uses the same index. The members and the archive hold the same bytes in both, so any rule that verifies the first gives two verified readings for one index in the second.
The tester's record that ends the wait for all sensors was rejected for that reason.

**Tests.** `damaged_group_hides_only_the_sensors_of_its_range`, `damaged_seal_stops_only_the_sensors_that_it_may_hide_and_only_until_it_is_restored`, and `tests/known_bugs/recovery/damaged_seal_blocks_silent_sensors.py`.

**Cost.** `restore` needs the root key in that case.

**Not changed.** Among the last 48 seals no sensor waits for a damaged part, because a sensor of the newest seal would then never get another proof. Those indices stay open, as without an archive.
