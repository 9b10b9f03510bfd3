# After a corrected name, `withdraw` takes two equal ratings (open)

- **Found by** random sequences of additions, withdrawals and corrections, during the fix of records8-1.
- **Symptom.** After the ratings A, B and A with one start and one reason, the withdrawal of B and a corrected name, withdrawing one A withdraws both. The log shows
  both withdrawals, and the rating can be added again.
- **Cause.** `list_additions` separates two additions by the competing record between them. A correction does not rename a withdrawn record.
- **Why it is open.** No fix was attempted before the release. It would have to separate the additions under their first name, with `find_rename_source`.
- **Test.** `withdrawal_keeps_an_equal_rating_after_a_rename` in `crates/deployment/tests/series.rs`, with `should_panic`.
