# The archive held fewer of a seal's signatures than the cell

- **Found by** an independent tester (a model instance).
- **Symptom.** After four stations were declared, the archive covered 0.70 of a period, and the stations up to 1.00.
- **Cause.** Each station stores its own `q` or `q + 1` signatures, and the archiver stopped at `q + 1`.
- **Fix.** Before a seal's checkpoint it merges the signatures of all copies, preferring an undeclared and then an earlier one for each slot. The
  audit repeats that for a seal that declarations have voided, which also repairs earlier archives. In three runs the archive then covered 1.00, and
  the stations 0.77 to 0.90: a reader of the stations does not ask for every copy. The case demanded equal totals, and now demands that the archive
  verifies every row that the stations do.
- **Test.** `archived_seals_have_the_signatures_of_every_copy` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** The gateway downloads the first 4 MiB of each seal from further members until every slot has signed, so from up to all seven.
