# records6-4: `key revoke` withdrew an equal rating that was added separately

- **Found by** an independent tester (a model instance).
- **Symptom.** After the ratings A, B and A with one start and one reason, voiding the key of the first A also withdrew the second, so B applied.
- **Cause.** A copy does not name its original, so every equal record counted as one. The order A, B, A on one device does not decide it: `publish` writes
  the same when a late copy of B would win the tie.
- **Fix.** A copy is signed only while the entry applies to some device, and never names that device. `is_separate_addition` therefore takes a command that names
  every device with an earlier equal record for an addition, and the revocation withdraws only the records before it. A renamed record has the status of the one
  that it replaced. The rule needs no new format, and holds for the records of 0.4.0.
- **Rejected.** The original's id in each copy: stored copies lack it, and both verifiers would need a new record version.
- **Tests.** `revocation_keeps_an_equal_rating_that_was_added_after_a_tied_one` in `crates/deployment/tests/series.rs` failed without the fix.
  `repair_of_a_tie_is_withdrawn_and_voided_with_its_original` and `void_rating_does_not_survive_a_correction_that_restores_its_name` show that copies are still withdrawn.
  The case is `tests/checks/known-bugs.sh --fixed records6-4`.
- **Cost.** Where the records cannot prove an addition, it is still withdrawn with a warning: if its machine did not know a device with the first A, if its key
  amended one of its devices in the second before, or if a correction renamed it in several cells.
