# The archive kept a station that `publish` discarded

**Found by** an independent tester (a model instance).

**Symptom.** A gateway archived a station that `add --offline` had queued. `publish` discarded it, but the archive gave no exhibit again, and `restore` then broke the cell.

**Cause.** Readers ignored only queued sensors, and the archived definition [displaced a member](bug-operator-1-reused-station-id.md).

**Fix.** Readers ignore every record of a queued addition. A queued revocation or replacement stays visible, so that nobody trusts the retired station.
`restore`, `recover-cell` and the gateway skip an archived addition that collides with the registry.

**Tests.** `collision_discards_only_its_own_change` and `relay_with_a_members_id_does_not_displace_it`.

**Cost.** `list` and `status` show a queued station only once some station holds it.
