# tools3-4: an interrupted `key revoke` later voided a declaration that it had never listed

**Found by** an independent tester (a model instance).

**How it showed.** The revocation waited in the outbox while the key's holder declared a sensor. The repeated command exited with 0, and the readings went back to `verified`.

**Cause.** The queued revocation was published with the retained records of its first run.

**Fix.** The next command discards the change of an operator key's revocation that no station has, and fails with the remedy. A new `key revoke` lists the present records. If a station
does have the revocation, it is in force anyway, and the command now also lists the records that are void already.

**Test.** `interrupted_revocation_voids_no_later_declaration` in `crates/pastnet/tests/revocation.rs`.

**Cost.** `publish` cannot complete a revocation that reached no station. The operator needs the root key again, and the first repetition only discards.
