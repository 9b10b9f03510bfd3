# A secret attestation retired verified readings

**Found by** the developers of 0.6.0, who listed it as a known issue.

**Symptom.** One honest member that was cut off with the two captured ones completed an attestation of a retirement. Its disclosure turned the readings since then from `verified` into `retired`.

**Cause.** The cell went on certifying readings that a stored record could exclude, before it knew from when that record applied.

**Fix.** A member that stores an unattested retirement or delivery limit holds back each vouch that the record could make untimely. An attestation needs `f` such honest members, and every certificate needs one of them.
The latest attestation within an hour of the earliest applies, so a prompt public one prevails. After one that took over 30 minutes, the waiting vouches state no earlier time than it, and so are untimely under both.

**Tests.** `secret_attestation_in_a_partition_retires_no_verified_reading` was the expected failure. `secret_attestation_retires_no_reading_that_waited_for_one_over_an_hour_later` covers the slow case.
The bug has no case on real processes.

**Wrong guess.** [An earlier page](../registry-open-limits.md) held that a fix must change summaries and the verdict function. The members can wait instead of the readers.

**Cost.** Readings that are dated after an end of service are `pending` until its attestation.

**What remains.** The stored time can still be revealed late, which [no protocol prevents](../two-round-attestations.md). That moves amendments, ratings and annotations. It also affects a reading that a member had vouched for
before it stored the record, and whose certificate got a later time.
