# `publish` spread the copy of a void rating after a partial revocation

**Found by** reading, during the fix of keys4-4.

**How it showed.** In a unit test, a copy that the revocation did not know was signed for the site's next device, and by `publish` for all others.

**Cause.** Only `key revoke` asked whether an entry's original is void.

**Fix.** `SiteSeries` omits the records of `list_void_copies`, so they are neither copied nor renamed, and completing a site withdraws them. Adding the entry again first withdraws them.
The records that one command signed for several cells count as one original, so the one in an exempt cell does not spread either.

**Tests.** `missed_copy_of_a_void_entry_does_not_spread_and_completion_withdraws_it` and `repeated_revocation_keeps_an_entry_that_was_added_again_beside_a_missed_copy` in
`crates/deployment/tests/series.rs`. Both failed without the fix.

**Cost.** A check of a site with a void record indexes its devices' records once more; not measured. Nobody can withdraw a copy while its cell has no quorum, so it is in force from the cell's
return until the next `publish` or `key revoke`. A root-signed copy needs the latter.
