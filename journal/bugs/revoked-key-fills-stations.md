# A captured station filled the others with a revoked key's records

**Found by** an independent reviewer (a model instance); [two attempts](bug-known-J8-record-quota.md) had failed.

**Symptom.** A relay passed on 30 MB of records that the key had signed after its revocation, and every station stored them for good.

**Cause.** Stations kept all void records, because some matter: a void definition reserves its sensor's number, and a withdrawal needs its parent. Nothing told those from new ones.

**Fix.** The revocation lists the void records that its machine knows, definitions first. A station keeps those and the attested ones, and discards the key's others with their withdrawals.
It also removes those that it had stored before the revocation, so the result is independent of the order of arrival, and honest stations still agree. Readers and verifiers are unchanged.

| Option | Why not |
|---|---|
| A rate limit for each peer | It bounds the rate, not the total |
| Accept a void record that `k + 1` members list | Records that fewer held at the revocation would differ between honest members for good |
| Hide such records in every registry | Both verifiers would need the rule, and an old exhibit's own records could vanish |

**Tests.** `stations_keep_only_the_void_records_that_the_revocation_lists`, and `tests/known_bugs/verdicts/revoked_key_fills_stations.py`, whose relay needs an earlier release to pass the records on.

**Cost.** Up to 550 KB in a revocation, and so in each exhibit. The registry's log file keeps what it had stored.

**What remains.** The flood before the revocation, and a key with so many void definitions that the list would omit one.
