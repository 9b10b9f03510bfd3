# The published tree head could shrink

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** With two gateways and one slow PUT, a district's audit reported `ROLLBACK`.
- **Cause.** The writer read `checkpoint` and then overwrote it. `heads/N` and the copy of a log had the same pattern.
- **Fix.** All three compare and swap: with `If-Match` on S3, and under `flock` in a directory.
- **Test.** `a_delayed_write_takes_back_no_tree_head_of_another_writer` in `crates/log-io/tests/writer/main.rs`, whose store now fails any write that takes a tree head back, and `of_concurrent_replacements_of_one_content_exactly_one_succeeds` in `crates/archive/src/store.rs`.
- **Cost.** One more GET for each write. S3 must have `If-Match`. A gateway that is paused while it holds the lock stops the publishing of the others on that directory.
