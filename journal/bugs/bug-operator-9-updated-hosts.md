# operator-9: `add --update` of all hosts locked the operator's machine out

**Found by** an independent tester (a model instance).

**How it showed.** No station received the new addresses, and the machine dialed only those.

**Cause.** The client applied the change before it published it. Only `move-station` kept a second client with the old addresses.

**Fix.** Every client [also dials the earlier addresses](bug-verdicts-8-moved-stations.md). The second client is gone.

**Test.** `stations_that_a_stolen_key_has_moved_restart_and_store_its_revocation` in `crates/pastnet/tests/revocation.rs` publishes moves of all members with a plain client.

**Cost.** None of its own.
