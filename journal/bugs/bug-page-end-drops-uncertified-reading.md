# A complete answer omitted an uncertified reading at the end of a page

- **Found by** `tests/checks/promises.sh`, rule `durability`, in one of four runs.
- **Symptom.** A gateway that had just restarted with a damaged replica answered 200 with an as-of time, and omitted an acked reading between two certified ones.
- **Cause.** `IndexMerger` removes the uncertified readings after a page's last certified one, and expects its first pass to supply them on a later page. That pass has another
  time and quorum than the page. If it saw the reading with a certificate, no page had it. `query` uses the same merger.
  The record has no page boundaries, so the cause is inferred: the reading's certificate came and went between answers at that time, and a new replica serves a range in several parts.
- **Fix.** The merger defers each reading that it removes and the first pass lacks. Beyond 65,536 of them for one sensor, a reading stays on its own page, out of index order.
- **Test.** `a_page_end_keeps_the_uncertified_readings_that_the_first_pass_lacked` in `crates/client/src/index_merger.rs`, and
  `a_reading_that_is_certified_between_its_page_and_the_first_pass_is_returned` in `crates/replica/src/chunks.rs`.
