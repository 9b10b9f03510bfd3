# After a recovery, no reading verifies until the successors run (open)

**Found by** an independent tester (a model instance).

**Symptom.** Four survivors rekeyed the sensors, and the three successors started 60 s later. The readings in between were acked, and stayed `pending`. Release 0.4.0 verified them.

**Cause.** [New firmware](bug-sensors-16-retired-keys-set-the-clock.md) leaves a rekeyed slot's tags out until a challenge is acked, and an ack needs `q` running members. The readings have four witnesses.

**Why the stations cannot fix it.** The witnesses do not exist. Withholding the messages changes nothing, since the sensor then witnesses for the lost stations.

**Why the firmware must omit them.** The keys of the `f` lost stations and of `k` captured survivors make `q` shares, so the sensor's time may be forged, and it cannot tell. One
successor's witness would complete a certificate with that time. Witnessing for only the first `f - 1` rekeyed slots fails in the same way. Undoing that fix would bring back
a wrong `verified`, which is worse than `pending`.

**What is left to try.** A proof of time needs only `k + 1` shares of current members, which the survivors can give. That takes a new radio reply and new firmware, and was
not attempted. The manual now states the loss, and says to start the successors at once.

**Tried.** With that firmware change undone, all 226 checked readings verified. The change was restored, because of the false verified time.
