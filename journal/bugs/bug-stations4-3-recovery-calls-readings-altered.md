# stations4-3: after `recover-cell`, genuine readings were called altered

- **Found by** an independent tester (a model instance).
- **Symptom.** The 58 acked readings between the loss and the rekeying were `pending,witness_mismatch`.
- **Cause.** The successors compared witnesses that were made with their predecessors' keys. `status` already ignored those, but listings did not.
- **Fix.** A successor lists no mismatch for a reading from before its key proof.
- **Test.** `successor_reports_no_mismatch_before_its_key_proof` in `crates/notary/src/ledger/series/tests.rs`.
- **Cost.** An altered reading of that time can be `awaiting_witnesses`. Neither verifies.
