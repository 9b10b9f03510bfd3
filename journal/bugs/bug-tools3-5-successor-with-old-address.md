# A successor got the addresses from before a move

**Found by** an independent tester (a model instance).

**Symptom.** One machine moved a station, and another replaced it. The successor was published at the old port.

**Cause.** `replace-station` read the station and its cells before it fetched the registry.

**Fix.** It reads them after the fetch, and the successor's definition again after its waits.

**Test.** `successor_gets_the_host_that_another_machine_has_published`.

**Cost.** None.
