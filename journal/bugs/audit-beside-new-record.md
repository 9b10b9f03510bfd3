# `audit --archive` reported missing evidence beside a new record

- **Found by** a tester of the operator's tools.
- **Symptom.** One annotation during the audit gave "lacks valid evidence" for an intact archive.
- **Cause.** It read the records first and listed the checkpoints last, so a new checkpoint named a record that it lacked. The check of a snapshot and a rebuild had the same order.
- **Fix.** `GapAudit` lists the evidence first, and then reads the records again if their objects have changed. A gap that the snapshot or a rebuild shows is reported only if that check confirms it.
- **Cost.** One listing of the records for each cell, and a second evaluation of each gap.
- **Test.** `record_and_checkpoint_that_arrive_during_an_audit_are_no_missing_evidence`, and the case `archive/audit_fails_beside_new_record.py`.
