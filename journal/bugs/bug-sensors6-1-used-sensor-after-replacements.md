# A used sensor that was off during replacements lost its first readings (fixed in new firmware)

**Found by** an independent tester (a model instance), on real processes, after [the first fix](bug-stations2-4-idle-sensor.md).

**Symptom.** A sensor that had run before lost the proof of its first 10 readings after five replacements.

**Cause.** The sensor proved its keys only after `n - k` rekey messages. A working cell sends one for each frame, and acks as soon as the sensor has the keys of a quorum, which takes three.
The unit test delivered all five at once. With one message per frame, three replacements showed a second cause: the open windows of the rekeyed slots held tags of
retired keys, so only four slots had a valid witness of the first sample.

**Fix,** in the firmware. The sensor cannot know how many messages are left, so it makes the quorum of its first ack suffice. After any message it emits the closing blocks, which end the mixed windows.
After `f` messages that quorum may have only `k` slots that need no key proof, so the first sample also waits. The wait now starts with the ack of the closing blocks, not with their emission: their frame
often goes to a successor whose message is still missing, and is retransmitted. Without an ack the sample follows after 30 s. `fleet --duration` does not count the wait.

No rule of the stations changed, so no verdict can be forged by it.

**Wrong guess.** That lowering the threshold to `f` would do. With three replacements the first ack can follow the first message.

**Test.** `first_sample_after_one_rekey_message_per_frame_has_a_quorum_of_usable_witnesses`, for one to seven replacements, and the case sensors6-1.

**Cost.** `2 L - 1` closing blocks after any missed replacement, of which some may never be certified. The first sample is 5 s later after three, and for a new sensor of a cell that has had three.

**What remains.** The count of messages is volatile, so a restart between them and the ack loses it. A jam of over 30 s after that ack, and readings off the grid within the wait, also lose first readings.
With `erases_keys_ahead`, a sensor that was off for less than a sample period has no key for closing blocks, and emits none.
