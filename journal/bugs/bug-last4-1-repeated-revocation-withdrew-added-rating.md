# last4-1: a repeated revocation withdrew a rating that was added again

**Found by** an independent tester (a model instance). The fix of keys4-4 had caused it.

**How it showed.** A revocation voided a device and its site's rating. An operator added another device and the rating again. After the same `key revoke`, the site had no discharge.

**Cause.** A copy does not name its original. An entry counted as added again only if its first record in force was for the original's device, and that device was void.

**Fix.** `list_void_copies` also counts a record as added again if it was issued after the revocation that voided the original, unless its device was installed in the second before.
That exception is the queued addition of a machine that did not know of the revocation. The rule uses only the registry, so every command applies it, also to records of earlier releases.

**Test.** `repeated_revocation_keeps_an_entry_that_was_added_again_after_its_device_became_void` in `crates/deployment/tests/series.rs`. It failed without the fix.

**Rejected on paper.** A marker on the new record, or the original's id in each copy: stored records have neither, and the signing machine need not know a void device of another cell.

**Cost.** An equal record that is added within a second of its device, or by a clock that is still before the revocation's date, is refused; another `--reason` makes it distinct.
A `publish` or `add --update` that reads the registry before the revocation and signs after it makes a copy that counts as added again.
