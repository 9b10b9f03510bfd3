# The gateway reported successful passes over a damaged archive

- **Found by** an independent tester (a model instance).
- **Symptom.** An emptied archive never got its registry back, and a seal with a flipped bit stayed. Every exhibit of those failed.
- **Cause.** The records were compared with a count in memory, and an object counted as valid by its name.
- **Fix.** Each pass lists the records, and a lost one starts a pass over the whole history. An audit reads the records, seals and checkpoints again,
  and replaces the invalid ones or fails the pass. A replaced checkpoint stays, and its replacement's name tells readers to ignore it. Reading
  everything daily was rejected, since ten years are terabytes.
- **Test.** `emptied_archive_is_filled_again` and `damaged_records_seals_and_checkpoints_are_replaced` in
  `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** The gateway reads and verifies up to 96 days of history a day. Damage to an old object is found within one cycle, which takes 38 days for
  ten years. Tokens are not audited.
