# A spare sensor lost its first readings

**Found by** an independent tester (a model instance).

**Symptom.** A sensor was added after four replacements, and switched on after a fifth. Its first 4 acked readings stayed `pending`. Release 0.4.0 verified them.

**Cause.** Five successors [awaited a key proof](bug-sensors-13-unopened-rekey-messages.md), and two original members are fewer than `k + 1`. The spare had
[messages for all five](bug-sensors-7-sensor-never-rekeyed.md), because no record said that it could not have been issued from an older registry.

**Fix.** A definition states the key epoch that its signer knew. No state is issued for a lower one, and no message is made for one. A successor still exempts only a sensor without a
message, so a false epoch cannot help a thief. Of several definitions of one sensor, the lowest epoch counts.

**Test.** `sensor_gets_neither_messages_nor_a_state_for_the_epochs_before_its_definition`.

**What remains.** Definitions of earlier releases, and queued ones that `publish` signs again, state no epoch.

**Cost.** A `sensor_range` of a cell that has had a replacement is of record version 6.
