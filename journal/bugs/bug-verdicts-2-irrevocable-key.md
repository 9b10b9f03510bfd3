# verdicts-2: two reader certificates made an operator key irrevocable

**Found by** an independent tester (a model instance).

**How it showed.** A thief named one reader like the stolen key, and another like its public key. `key revoke` then called both ambiguous.

**Cause.** `find_key` matched names and public keys in one set.

**Fix.** A public key takes precedence over every name.

**Test.** `no_name_keeps_a_key_from_being_revoked_by_its_public_key` in `crates/pastnet/tests/revocation.rs`.

**Cost.** None.
