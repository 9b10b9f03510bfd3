# A sensor that was added offline was never rekeyed

**Found by** an independent tester (a model instance).

**Symptom.** One machine replaced a station. Another, with an older registry, then added a sensor offline, published it and issued its state. The sensor worked
with six slots and ignored every later rekey message. After two more replacements none of its readings was acked.

**Cause.** The state was issued for key epoch 0, because `publish` dropped the records that it had fetched. The first replacement had made messages only for the
sensors that it knew, and a sensor applies messages only in order.

**Fix.** The commands now keep what they fetch, and refresh the registry before they export a state or sign a replacement. Two machines can still race, and such
sensors may be in the field, so `replace-station` and `recover-cell` also make every message that a sensor of the cell lacks for an earlier epoch.
`replace-station` publishes them before its wait, which therefore covers those sensors. Repeating it for a replaced station only publishes them.

A sensor gets the messages from [the epoch in its definition](bug-stations2-2-first-readings-after-replacements.md) on, which is 0 in those of earlier releases. One that was issued later cannot open them, because its rekey key is one-way.

**Test.** `sensor_that_a_replacement_did_not_know_gets_its_messages_with_the_next`.

**Cost.** A sensor that is added late takes as many messages in the registry, of 132 bytes each, as an original one. From then on the
[rule for successors](bug-sensors-13-unopened-rekey-messages.md) applies to it too.
