# `total --archive` counted readings that had been tainted within the last minute

- **Found by** an independent tester (a model instance).
- **Symptom.** With the gateway stopped just before a declaration, the total was too high, with exit code 0.
- **Cause.** Without `--as-of`, an archive counted as current for 60 s.
- **Fix.** It must prove its records as of the start of the command. With a seal interval of up to a minute, the command waits for such a checkpoint
  until the last one is a minute old. The gateway stores a checkpoint after two seal intervals without one, so that an idle cell gets them too.
- **Test.** `archived_total_never_omits_a_declaration_that_precedes_the_command` in `crates/pastnet/tests/gateway/totals.rs`.
- **Cost.** With hourly seals, or a copy of an archive, the command always needs `--as-of`.
