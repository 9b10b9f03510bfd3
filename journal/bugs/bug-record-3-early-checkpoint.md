# record-3: a minute of a wrong clock damaged the archive for good

**Found by** an independent tester (a model instance).

**How it showed.** `total --archive` failed for every period that included that minute, and an exhibit from the archive had no total.

**Cause.** The archiver stored a checkpoint whose as-of time preceded its end (record-2), and counted its seal as finished.

**Fix.** It refuses such a checkpoint, and tries again in the next pass. Each pass repeats the stored ones with that defect, so the pass at the start
repairs an earlier archive while the cell exists.

**Test.** `checkpoint_whose_as_of_time_precedes_its_end_is_repeated` in `crates/pastnet/tests/gateway/archive.rs` covers the repair. The refusal has
no test of its own.

**Cost.** Without `q` right clocks, checkpoints wait and the pass reports a failure.
