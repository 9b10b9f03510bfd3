# records8-3: `withdraw` was refused if it uncovered an earlier, equal rating

- **Found by** an independent tester (a model instance), in the fix of records6-5.
- **Symptom.** After the ratings A, B and A and a `replace-sensor`, the withdrawal of the last two was refused: the first A "is in force, but withdrawn" for the
  new device. If `key revoke` uncovered the first A, the new device had no rating and `publish` failed.
- **Cause.** `find_conflict_cause` compares entries, so the withdrawn copy of the second A counted as a withdrawal of the first.
- **Fix.** A device's withdrawn record is no conflict if the same command withdrew a later addition on a device that keeps the earlier one. The device gets a new copy.
- **Tests.** `withdrawals_uncover_an_earlier_equal_rating_on_every_device` and `revocation_uncovers_an_earlier_equal_rating_on_every_device` in
  `crates/deployment/tests/series.rs` failed without the fix. Two assertions that expected the refusal now expect the first A on every device.
  `partial_withdrawal_of_an_uncovered_rating_is_reported` shows that a real partial withdrawal is still a conflict.
  The cases are `tests/checks/known-bugs.sh --fixed records8-3 records8-3-copy`.
- **Cost.** None.
