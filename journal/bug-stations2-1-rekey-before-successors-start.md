# After a recovery, no reading verified until the successors ran

**Found by** an independent tester (a model instance).

**Symptom.** Four survivors rekeyed the sensors, and the three successors started 60 s later. The readings in between were acked, and stayed `pending`. Release 0.4.0 verified them.

**Cause.** The [firmware fix for a forged clock](bug-sensors-16-retired-keys-set-the-clock.md) left a rekeyed slot's tags out until a challenge was acked, and an ack needs
`q` running members. The readings had four witnesses, so no change at the stations could verify them.

**Fix.** That firmware change is undone. With the present radio protocol the two goals exclude each other: the keys of the `f` lost stations and of `k` captured survivors make `q`
shares, so the sensor cannot tell whether its time is forged, and one successor's witness completes a certificate. The loss hit every sensor in an ordinary recovery. The
attack needs the keys of `q` stations and a sensor that missed `f` replacements, which the threat model's assumption on retired keys excludes.

**Test.** `rekeyed_slots_get_witnesses_before_any_ack`.

**Cost.** That attack can again give a verified reading a false time with new firmware, as it can with all released firmware.

**What is left to try.** A proof of time needs only `k + 1` shares of current members, which the survivors can give. That takes a new radio reply, and was not attempted.
