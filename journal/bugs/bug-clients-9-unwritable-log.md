# clients-9: a log line that could not be written aborted the process

**Found by** an independent tester (a model instance).

**How it showed.** A gateway with its log on a full disk died with SIGABRT. Stations and `fleet` share that code.

**Cause.** `tracing-subscriber` reports a failed write with `eprintln!`, which panics if stderr fails too.

**Fix.** `log_internal_errors(false)`.

**Test.** `log_that_cannot_be_written_stops_no_process` in `crates/pastnet/tests/stations.rs`.

**Cost.** Lines that do not fit on the disk are lost without a report.
