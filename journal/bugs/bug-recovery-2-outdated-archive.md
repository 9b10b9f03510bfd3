# recovery-2: a recovery from a slightly outdated archive voided the newer seals for good

- **Found by** the journal of [tools-1](bug-tools-1-recovery-voided-later-seals.md), as that fix's remainder.
- **Symptom.** `recover-cell` read an archive that was half an hour old. `restore` then refused the newer seals of the complete archive.
- **Cause.** A recovery retires the last keys and lists what it knows they signed. No command could add to that list.
- **Fix.** The format already lets a later record replace a slot change. A repeated `recover-cell --archive` now signs the recovery again with the further seals,
  summaries and records of that archive, and makes the rekey messages of sensors that the first run did not know. `restore` names this remedy.
- **Rejected.** Keeping the last keys valid, or amending in `restore` or from the default archive. An unlisted seal looks the same as a forgery by whoever
  found the stations, so the operator must choose the archive.
- **Test.** `recovery_from_an_outdated_backup_is_amended_from_the_complete_archive` in `crates/pastnet/tests/gateway/recovery.rs`.
- **Cost.** The remedy needs the root key again. Until then `query` lacks those readings, and exhibits report the time as unproven. A lost station's disk that
  turns up later is no source for an amendment.
