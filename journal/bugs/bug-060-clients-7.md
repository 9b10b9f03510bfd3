# Reads of old time failed while S3 was silent

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** A read of one site and 18 days got status 504 after 120 s.
- **Cause.** Each sensor and each partial read waited for the timeout of 30 s again.
- **Fix.** After a read of the table that fails after 5 s or more, the gateway's reads of it fail at once for four times as long. The writer still tries.
- **Test.** `only_a_slow_failure_pauses_the_reads` in `crates/history/src/store.rs`.
- **Cost.** Old time comes from the stations for some minutes after the archive is back.
