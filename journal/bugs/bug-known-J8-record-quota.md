# J8, L11: a stolen key could add records until nothing was readable

**Found by** an independent reviewer (a model instance), by computation.

**How it showed.** At about 500,000 records a list of ids exceeds a message. Reads then stay `pending`, and `key revoke` cannot fetch the registry.

**Cause.** Nothing bounded an operator key's records.

**Fix.** A station refuses a client's records that take one operator key beyond 100,000 records or 256 MiB in one scope. The root key has no quota.

**Not fixed.** Gossip has no quota, since it would depend on the order of arrival. So a captured station can pass on any number, even under a revoked key, and a thief who
fills many stations with different records faster than they gossip exceeds the quota by a factor. To end that, stations must drop void records. Then an effective withdrawal
loses its void parent, a voided sensor's number can be reused, and the verifiers' rule for confirmed series records changes.

**Second attempt, not kept.** A prototype stored a revoked key's void record from a peer only if the cell had attested it, and left the others out of the gossip digest. That is independent of the
order of arrival, and the case J8 then stored 0 bytes. But a sensor definition that was voided before 0.5.0 has no attestation. Refilled stations would lose it, a new operator machine could
reuse its number, and the voided device holds that number's keys: a possible wrong `verified` in exchange for a full disk. That is an argument from reading. Exempting definitions leaves the attack as it is.
A fix must first cancel every void number under the root key, and stations may drop records only once they hold that statement.

**Considered, not built.** Applying the clients' quota to a revoked key's records in gossip still admits 256 MiB in each scope. A captured peer could also fill that quota on a refilling station first,
which then lacks the void definitions as above. Honest stations would keep different sets, and request the skipped records from each other in every pass.

**Test.** `records_beyond_the_quota_of_an_operator_key_are_refused_and_its_revocation_is_not` in `crates/notary/tests/sealing/captured.rs`.

**Cost.** A key that reaches the quota must be revoked, which keeps its records, and replaced.
