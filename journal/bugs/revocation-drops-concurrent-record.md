# `key revoke` dropped an acknowledged declaration without a word

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A declaration that a quorum acknowledged while the command ran was void, as documented. But the command exited with 0, `log` lacked the record, and the tainted readings were `verified` again.

**Cause.** The revocation's [list of void records to keep](revoked-key-fills-stations.md) was made while the key was still valid, so the stations discarded the record before the command fetched it.

**Fix.** The first revocation has no list. Once every cell has acknowledged it, the command fetches all records, and signs it again with the list. Keeping what a station held before the revocation was rejected, because honest stations would then differ for good.

**Cost.** Two revocation records for each operator key. A partial revocation discards nothing until it is completed.

**Test.** `tests/known_bugs/operator/revocation_drops_concurrent_record.py`.
