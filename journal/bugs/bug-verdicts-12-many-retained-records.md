# verdicts-12: a key with more than about 46,900 records could not be revoked

**Found by** an independent tester (a model instance).

**How it showed.** `key revoke` failed with "the content has 3149212 bytes".

**Cause.** One record held every retained id.

**Fix.** Ids beyond 32,768 go into `record_list` records, which the revocation names. A registry accepts the revocation only once it holds them, so a missing
list voids nothing. The retained ids are a set; each check used to search the list.

**Tests.** `revocation_retains_more_records_than_one_record_can_name` in `crates/deployment/tests/revocation.rs`; the exhibit cases `retained-by-a-list` and
`omitted-record-list`, for both verifiers.

**Cost.** Record version 6, for such revocations only. Every exhibit holds 67 bytes for each retained id of each revocation, as before.
