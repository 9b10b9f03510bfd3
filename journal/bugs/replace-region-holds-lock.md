# `replace-region` locked out `export-station`

- **Found by** a review of the command.
- **Symptom.** The successors of a recovered cell could not be exported while the command ran, so its first run always failed.
- **Cause.** A recovery that awaited its successors counted as failed, the probes of waiting steps held the lock, and `export-station` did not wait for it.
- **Fix.** Such a recovery waits, unlocked, until its successors answer, and is then published. `export-station` waits for the lock.
- **Cost.** Without the successors the command now ends after `--timeout`, instead of at once.
- **Test.** `successors_for_other_hosts_are_exported_and_started_while_the_command_waits`.
