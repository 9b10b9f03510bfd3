# verdicts-6c: a withdrawal with a future date switched clone detection off

**Found by** an independent tester (a model instance), as the rest of [verdicts-6](bug-verdicts-6-operator-clock-ordered-records.md).

**How it showed.** A stolen operator key withdrew a cell's declaration with a date a day ahead. The cell ignored the next fork, and the clone's readings verified.

**Cause.** A withdrawal cleared the sensor until its issue time, which its signer chooses.

**Fix.** The cell attests each withdrawal of one of its declarations, and the sensor is cleared until the earlier of the issue time and the first attestation. A verifier needs no clock for that.
Stored withdrawals are attested at the upgrade, which changes only those whose date is still to come. The first attestation decides, so that a further one ends no declaration.
Summaries name the attestation, and readers write it back.

`retire` had the same mistake: it skipped a device whose end of service was dated in the future. It now signs another, and the earliest applies.

**Tests.** `withdrawal_with_a_future_date_clears_only_until_its_first_attestation` in `crates/evidence/tests/cell_records.rs` and `end_of_service_with_a_future_date_does_not_prevent_a_retirement`
in `crates/deployment/tests/record_times.rs`; both failed without the fix. The exhibit case `declared-after-future-withdrawal` checks both verifiers, and `run_cases.py --fixed verdicts-6c` real processes.

**Rejected on paper.** Attesting only the withdrawals that a slot's clock shows as future: slots must agree on the list that they attest, or they attest nothing.

**Cost.** One attestation of about 8 KB for each such withdrawal. A cell that has one attests nothing while fewer than `q` members run the same release. An amendment, rating or delivery limit
with a future date still applies or is ordered from that date, which `log` shows.
