# A restored record missed a device that had joined meanwhile

Found by an independent tester (a model instance).

**How it showed.** After a thief's withdrawal was voided, the old device gave 5 m3/s and its replacement 10.

**Cause.** A revocation made no copies of the records that it restored.

**Fix.** `key revoke` completes the entries of every site in the change that revokes the key.

**Tests.** `void_withdrawal_restores_the_entry_for_a_device_that_joined_meanwhile` in `crates/deployment/tests/series.rs`.

**Cost.** None.
