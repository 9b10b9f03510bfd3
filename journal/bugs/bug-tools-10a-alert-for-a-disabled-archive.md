# tools-10a: a disabled archive raised a critical alert

**Found by** an independent tester (a model instance).

**How it showed.** With `archive = "none"`, the condition of `PastnetArchiveStalled` held for good.

**Cause.** The gauge of the last pass was exported as 0 even without an archiver.

**Fix.** It has a sample only once an archiver runs.

**Test.** `metrics_have_the_problems_of_the_machine_and_no_pass_of_a_disabled_archive` in `crates/pastnet/tests/gateway/monitoring.rs`.

**Cost.** None.
