# verdicts-4: `key revoke --void-from` locked every machine out

**Found by** an independent tester (a model instance).

**How it showed.** The revocation voided the certificate of the only valid reader key. Publishing a new one needs a valid one.

**Cause.** The command compared only the revoked key with `reader.key`.

**Fix.** Before it commits, it asks the resulting registry whether this machine's reader key may still connect, with the function that stations use.

**Test.** `revocation_that_voids_the_certificate_of_the_own_reader_key_is_refused` in `crates/pastnet/tests/revocation.rs`.

**Cost.** None. It does not reopen a deployment that is already locked.
