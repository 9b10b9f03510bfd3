# After an interrupted `replace-station`, no stale disk refilled (J17, L6)

**Found by** a review of the replacement, and reproduced on real processes by an independent tester (a model instance).

**Symptom.** A member that lost `data/` stayed catching up until the command was repeated. With one more member down the cell had no quorum.

**Cause.** From its revocation on, no member stores a signature of the retiring station, which keeps the final lists final. Most seals and attestations have exactly `q`
signatures, so an empty disk could not be restored and had to wait.

**Fix and argument.** A stale disk lifts that fence until it has caught up, for testimony, seals and the cell's records, and notes that in `cell-N/refilled-S`. A list that it gave before
is then no longer final, so it counts as a member that gave none: it checks its disk against the replacement. A verdict needs `f` honest slots, and at most `f - 2` give no list. One refilled member
therefore leaves one whose list is final, and two do not. So such a refill needs every other member, and a member that has made one reports itself as not intact until the replacement.

| Option | Result |
|---|---|
| Refill without those signatures | Rejected: most seals would be invalid |
| Keep the given list in `keys/`, and store only what it names | Rejected: the peers' copies of a seal can have other signers than the lost one had |
| Lift the fence without a limit | Loses a verdict: `second_refill_before_the_record_loses_a_verdict` |

**Model.** It has the new rule, and a variant with two successive disk losses. Its first run demanded that a valid proof always survive a refill, and failed: a reading whose honest holders are the retired
station, a lost disk and a voided one has no proof left, under the old rule too. The cell then stops, as before.

**Tests.** `empty_disk_refills_with_the_seals_and_records_that_need_a_retiring_member`, `only_one_member_refills_before_the_replacement_and_it_stores_no_signature_afterwards` and
`member_that_refilled_after_its_final_list_checks_its_disk_against_the_replacement` failed without the fix. An older test asserted the wait; it now asserts the certificate and the final list
before the replacement too. The tester's script and its control pass.

**Cost.** A stale member that learns of a revocation restarts its copies. Not measured.

**Still open.** A second lost disk waits until the command is repeated, which it can be, since the other five members give lists. So does a read that meets a certificate which needs the
revoked station and which fewer than `q` members hold. Neither needs `recover-cell`. The case J17b shows the first.
