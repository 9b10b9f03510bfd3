# An amended recovery could make a forged record effective

- **Found by** reading, from the lead that a revoked key's withdrawal lets an amendment list a void record.
- **Symptom.** In a unit test, the amendment listed a declaration by retired keys that the archive did not have.
- **Cause.** It listed every such record in the machine's registry. A registry keeps, hidden, any void copy that a station sends.
- **Fix.** It lists only the records of the archive that the operator chose.
- **Test.** `amendment_lists_no_void_record_that_the_archive_lacks` in `crates/admin/src/replacement/amendment.rs` failed without the fix.
- **Cost.** A genuine record that only the machine has stays void, as after the first recovery.

## A declaration with a void withdrawal stays open

A void declaration is visible while a withdrawal names it, so a gateway archives it. Whoever has the keys of `k + 1` lost stations and a revoked operator key can
therefore put one into an archive that is still being written, and an amendment from that archive puts it in force.

Leaving such declarations out was rejected. A genuine declaration that a thief withdrew before the loss has the same records, and the archive does not keep their order.
Without it a clone's readings would verify. With the forged one readings are only tainted, the declaration awaits review like any of the cell, and `withdraw` ends it.
