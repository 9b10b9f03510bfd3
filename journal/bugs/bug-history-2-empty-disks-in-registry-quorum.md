# Members with empty disks counted in the registry's quorum

Found by an independent tester (a model instance).

**How it showed.** With two lost disks, one captured member and two that had missed a declaration, `log` exited with 0 without it, and `key
revoke` voided it for good.

**Cause.** A station listed its records whatever the state of its disk, and a refresh counted any `q` lists. A lost disk may have been one
of the `q` that acknowledged a record.

**Fix.** A station with a stale slot answers `IncompleteRecordIds`. A refresh fetches those records, but does not count the list. A plain
refusal would also keep the records of such a survivor from `recover-cell`.

**Test.** `members_with_empty_disks_are_no_part_of_a_registry_quorum` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** A new response in the read protocol. Commands need `q` members that are not refilling, as reads do.
