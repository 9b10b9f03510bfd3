# Retired disks forged readings, and a sensor's time

**Found by** a review of [the inherited secrets](../inherited-secrets.md), and for [the time](bug-sensors-16-retired-keys-set-the-clock.md) by an independent tester (model instances).

**Symptom.** The secrets of five retired stations, or of three and two captured members, made a forged reading verify. As link keys they set a false time that verified.

**Cause.** A successor vouched with its predecessor's secret unless that station was declared, and nothing erased it on another host.

**No rule gives both.** A sensor that has missed `f` replacements has only secrets that `f` disks and `n - f` members have too. Those disks and `k` members make acks, and so a time, that the sensor cannot tell from
the cell's. After `n - k` replacements they make whole readings. The stations get the same bytes in the honest run and in the attack, so they need a fact from outside: that the disks are gone.

**Fix.** The replacement states that fact, by default not. Once `f` slots have had a disk without it, only the secrets of erased disks count, so `k` captured slots and fewer than `f` others never make `q`.
The count has no time limit, because a sensor keeps a link key until its rekey message. A running station erases its secrets when it gets its revocation, and confirms that, so planned replacements lose no proof.
For a dead station the operator states it, also later: the readings wait, and the successors check them again.

| Option | Why not |
|---|---|
| An inherited vouch awaits the testimony of `k + 1` slots | It ends the forgery, but the members' own keys then confirm the false time |
| Only the first `f - 1` successors inherit | A sensor that misses the third to fifth replacement loses its proofs, and nothing can be stated later |
| Secrets are shared among the peers, and not on the disk | A start after a power loss of the whole cell would need a quorum before any member has a secret |

**Tests.** `disks_that_are_not_recorded_as_erased_forge_only_without_their_limit` in the model for `f = 3` and `k = 2`, `disks_that_are_not_erased_forge_nothing_also_with_the_secrets_of_two_members`,
`outage_is_certified_once_a_later_record_states_that_the_disks_are_erased`, `revoked_station_erases_its_slot_secrets_and_keeps_its_data`, `retired_keys_set_sensor_clock.py found` and `outage_waits_for_destroyed_disks.py`.
The simulator's schedules have no finder of disks, and record each as erased.

**Cost.** Without `--disks-destroyed`, the outage before a recovery gets no proofs, as before release 0.6.0.

**What remains.** The forged acks, for the reason in the earlier entry. A false statement, also by a captured station that is not declared, gives the former behaviour for that slot.
