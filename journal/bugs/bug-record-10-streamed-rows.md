# `readings` and `export` checked for declarations only once per 50,000 readings

- **Found by** an independent tester (a model instance).
- **Symptom.** A slow client went on receiving `verified` for readings that a declaration had tainted.
- **Cause.** A page was evaluated once, and then written at the client's pace.
- **Fix.** Before every 128 readings the gateway needs a fresh proof and the same records, and otherwise reads the remainder of the page again. Rows
  that are already in its buffers or the socket's are sent as they are.
- **Test.** `streamed_rows_show_a_declaration_within_a_page` in `crates/pastnet/tests/gateway/api.rs`.
- **Cost.** A record that concerns a page repeats its remainder.
