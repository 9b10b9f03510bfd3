# records6-5: withdrawing a copy also withdrew an earlier, equal rating

- **Found by** an independent tester (a model instance).
- **Symptom.** After the ratings A, B and A and a `replace-sensor`, `withdraw` with the id of the new device's copy withdrew both additions of A.
- **Cause.** If the named record's device had one addition of the entry, every equal record of the other devices counted as its copy.
- **Fix.** A record is no copy of an addition that a tied entry had replaced before the record was issued. Each device still loses its last addition, and the
  withdrawal of an original still reaches the later repair of a tie.
- **Test.** `withdrawal_by_a_copy_keeps_an_equal_rating_that_was_added_earlier` in
  `crates/deployment/tests/series.rs` failed without the fix. The case is `tests/checks/known-bugs.sh --fixed records6-5`.
- **Cost.** If B is withdrawn already, the copy's withdrawal [leaves the first A in force](bug-records8-3-withdrawal-to-equal-rating.md).
