# After a recovery, an exhibit to the archive's end exited with 3

- **Found by** an independent tester (a model instance).
- **Symptom.** `verify` accepted the exhibit directly after `recover-cell`, and exited with 3 after the gateway's next pass, although the new cell had
  sealed nothing.
- **Cause.** The gateway proves new records by reading the last covered millisecond again. The exhibit took that millisecond's page from the newest
  checkpoint, and a recovered cell cannot prove completeness before its recovery.
- **Fix.** The exhibit prefers any other checkpoint for that page, and takes only its record pages from the new one. The gateway still stores it,
  because nothing else proves the records that follow the recovery.
- **Test.** `archive_proves_its_last_millisecond_after_a_recovery` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** None.
