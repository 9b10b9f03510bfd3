# Radio loss cost a new sensor the proof of its first reading (fixed)

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** After five replacements, the first reading of 14 of 900 new sensors stayed `pending` at 25% radio loss.

**Cause.** The first sample followed the emission of the key proof's closing blocks by a fixed 5 s. If their frame was lost, the successors' key proof began after that sample.

**Fix.** [The sample waits for the ack of those blocks](bug-sensors6-1-used-sensor-after-replacements.md), for up to 30 s. That entry has the cost and what remains.

**Test.** The variant with a jam of `first_sample_after_one_rekey_message_per_frame_has_a_quorum_of_usable_witnesses`. In one run of the case core7-3, all 6,215 readings verified.
