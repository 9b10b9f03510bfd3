# `restore` published a discarded replacement

**Found by** an independent tester (a model instance).

**Symptom.** A gateway archived a queued replacement, which was then discarded and repeated. `restore` published it, which displaced a relay's definition. Sensors then opened its messages, and got no ack from five members.

**Cause.** `restore` let every succession through, and the notaries delivered any message for a sensor's key epoch.

**Fix.** `restore` and `recover-cell` leave out an archived change of a slot that the cell has given to another station. The notaries deliver [the latest messages](bug-tools3-3-concurrent-replacements.md).

**Test.** `archived_replacement_is_left_out_if_another_station_has_its_slot`.

**What remains.** A `restore` between the discard and the repetition still publishes the change. Its successor has no keys, and must be replaced.

**Cost.** None.
