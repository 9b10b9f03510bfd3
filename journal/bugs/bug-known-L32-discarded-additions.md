# A collision of stations discarded every queued addition

**Found by** an independent tester (a model instance).

**Symptom.** If two machines added stations, `publish` on the second also discarded its other queued stations and sensors.

**Cause.** As for [the erased keys](bug-operator-4-discard-erased-member-keys.md).

**Fix.** The other changes are published. The colliding one is still discarded, with exit code 1 and the names of its stations: the id is part of a station's
signer and of a bundle that may be exported, so it cannot be changed. No quorum had acknowledged it.

**Tests.** `collision_discards_only_its_own_change`.

**Cost.** None.
