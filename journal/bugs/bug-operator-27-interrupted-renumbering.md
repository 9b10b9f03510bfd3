# An interrupted `publish` lost queued sensors

**Found by** an independent tester (a model instance).

**Symptom.** After a kill while sensors got new numbers, the next `publish` reported 0 changes, and the sensors were in no registry.

**Cause.** The old change was removed before its replacement was committed.

**Fix.** One transaction rewrites the outbox, removes the old records from the local registry and adds the new ones.

**Tests.** `failed_renumbering_keeps_the_queued_sensors`.

**Cost.** None.
