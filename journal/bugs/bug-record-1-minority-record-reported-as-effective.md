# `log` and a query relied on a record that only a minority held

Found by an independent tester (a model instance).

**How it showed.** After a failed `declare` or `withdraw`, `log` showed the record as effective and the operator's queries applied it, while
every other reader answered the opposite.

**Cause.** Readers wrote back only a cell's own declarations and series records. `log` judged by the local registry.

**Fix.** `Registry::list_unacknowledged_records` lists every effective declaration, withdrawal, attested end of service, series record and
revocation of an operator key that fewer than `q` members name. A reader writes them back, and has no quorum until `q` summaries name them.
`log`, `list` and `withdraw` write them back after their refresh.

**Test.** `record_that_only_the_reader_holds_counts_only_once_a_quorum_names_it` in `crates/client/tests/reader.rs`, and
`log_completes_the_write_of_a_record_that_it_shows` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** A read of a declared sensor needs `q` summaries that name the declaration, so a member that omits it counts as unavailable.
