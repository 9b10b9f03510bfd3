# A device lacked its site's rating

Found by an independent tester (a model instance).

**How it showed.** One machine ran `add --offline`, and another `rating add` before `publish`. Two flumes totalled 5 m3 instead of 10, at full
coverage.

**Cause.** Copies were made once, from the registry that the signing machine had at that time.

**Fix.** `SiteSeries` derives a site's entries from all its devices, and what each one lacks. After a publication the command refreshes the sites that
it changed and signs the missing copies. Of two concurrent commands at least one sees both changes. If both sign a copy of an offset, both withdraw
the same one. `publish` does this for every site, which also repairs stored data. An ended rating or shift is copied if it supersedes one that lasts.

**Tests.** `device_gets_an_entry_that_its_machine_did_not_know`, `late_copy_does_not_win_a_tie` and
`replacement_gets_the_ended_shift_that_supersedes_a_lasting_one` in `crates/deployment/tests/series.rs`, and
`queued_offset_reaches_a_device_that_was_added_meanwhile` in `crates/pastnet/tests/ratings.rs`.

**Cost.** One more refresh of the changed sites' cells for each command, and one more attestation if a copy is missing. Until then the device lacks
the entry. No format or protocol changes.
