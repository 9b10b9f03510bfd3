# A sensor that a recovery did not know got no acks

**Found by** an independent tester (a model instance), as a lead.

**Symptom.** One machine added a sensor. Another, which lacked it as did its archive, recovered the cell. `restore` and `publish` on the first machine exited with 0, and the sensor got no ack again.

**Cause.** `recover-cell` makes rekey messages only for the sensors that it knows. `restore` sent the sensor's definition to the successors, but only a later replacement
[made the missing messages](bug-sensors-7-sensor-never-rekeyed.md).

**Fix.** `restore` and `publish` look for sensors that were defined before a recovery and have no message of it, and publish those. Without the root key and the authority key they fail, and name the remedy.
It works for released firmware. A missed single replacement leaves a quorum of keys, so it still waits for the next one, and `publish` needs no root key for it.

**Tests.** `sensor_that_a_recovery_did_not_know_is_listed_until_it_has_its_messages` and `tests/known_bugs/tools/recovery_lacks_sensor.py`.

**Cost.** One pass over each recovered cell's records per replaced slot, not measured.
