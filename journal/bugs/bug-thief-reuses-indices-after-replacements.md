# The thief of a sensor that missed three replacements can reuse its indices (open)

**Found by** the review of [the fix for unopened rekey messages](bug-sensors-13-unopened-rekey-messages.md). It has no case.

**Symptom.** A reading that is dated after the theft verifies at an index that the sensor used while it lacked `f` slots' keys. The genuine reading at that index could never verify.

**Cause.** A rekey message holds the seed of the slot's index chain, and the thief opens it with the sensor's rekey key.

**Why no station can fix it.** That file shows that the successors cannot tell this thief from an honest sensor whose earlier blocks `k` captured slots have forged.

**Why a new message cannot.** The authority does not know the sensor's index, and a jammed sensor cannot tell it. A symmetric key that opens the message at index `i` must be one that the sensor
held when the message was made, or derive from it. Whatever the sensor does to the seed after opening it, the thief can omit. So one message gives the keys of all indices or of none.

**What is left to try.** A sensor could be provisioned with a spare index chain for each future holder, advance those with every reading, and get only link and time keys by radio. That takes 64 bytes of
a full state and one hash per reading for each spare, limits the number of replacements, and needs a new key schedule at the successors. It helps no deployed sensor, and was not built.
