# verdicts-10, verdicts-15a: ten large records made a cell unreadable

**Found by** an independent tester (a model instance).

**How it showed.** After a declaration and nine withdrawals of 3 MB with lower ids, every machine that lacked them failed to read or to revoke the
key. A captured relay could add them under a key that was already revoked.

**Cause.** A reader held records whose parent had not arrived, and gave up at 16 MiB, before it requested the parent.

**Fix.** At that limit it drops the held records, continues with the other ids, and requests the dropped ones in a further pass. A pass that
inserts nothing is the last.

**Test.** `records_beyond_the_held_limit_are_fetched_again_after_their_parent` in `crates/client/src/registry/fetch.rs`.

**Cost.** Such records are transferred once more for each level of dependency. Stations still store a revoked key's records that a peer passes on; see
[the quota](bug-known-J8-record-quota.md).
