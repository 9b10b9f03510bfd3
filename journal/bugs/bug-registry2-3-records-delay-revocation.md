# A stolen key's records delayed or failed its revocation

An independent tester (a model instance) found it: `key revoke --void-from` needed 93 s of CPU time after 4,000 annotations. The tester also suspected that an uncertified local operator key fails it, which a test confirmed.

- **Cause:** each voided entry scanned and sorted all records twice. The copies that devices lack were part of the revocation's change, so their failure discarded it.
- **Fix:** the records are indexed by entry once. The revocation and its withdrawals are published first, and the copies follow in a second change,
  under the root key unless the local operator key is certified.
- **Tests:** `voiding_thousands_of_entries_takes_no_quadratic_time` and `uncertified_local_operator_key_does_not_block_a_revocation`.
- **Cost:** a device lacks its copies between the two changes. After an interruption, `publish` signs them.
