# `publish` needed the root key for a sensor that was queued before a recovery

**Found by** an independent tester (a model instance), as a regression of [an earlier fix](bug-recovery-lacks-sensor.md).

**Symptom.** After `add --offline` and `recover-cell`, every `publish` and `restore` without the root key exited with 1 and said that the sensor gets no acks, although it did.

**Cause.** The queued definition was published with the key epoch from before the recovery, so it looked like that of a sensor in the field which the recovery had missed.

**Fix.** The check of the outbox signs such a definition again, with the present key epoch. If a station had stored the earlier one, it stays, and the sensor still gets its messages.
Selecting sensors by the time of their attestation was rejected: a recovery voids the attestation of a sensor that it did not know, so a sensor in the field could be missed silently.

**Tests.** `sensor_that_was_queued_before_a_recovery_is_published_without_the_root_key` and `tests/known_bugs/tools/queued_sensor_after_recovery.py`.

**Cost.** That publication needs the operator key.
