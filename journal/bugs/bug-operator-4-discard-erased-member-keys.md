# `publish` erased the keys of members

**Found by** an independent tester (a model instance).

**Symptom.** With an amendment of the stations in the outbox, a collision of a queued sensor made `publish` retire all seven members and erase their keys.

**Cause.** One collision discarded every queued change that had a `stations` record, and each of its stations was retired by name.

**Fix.** Only a change whose own station or cell ids are in use is discarded, with the later records that name them. Keys are erased only if no known record has
their signing root. A change that some station already holds is completed instead.

**Tests.** `collision_discards_only_its_own_change`.

**Cost.** None. Keys that were erased are lost.
