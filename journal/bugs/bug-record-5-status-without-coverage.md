# record-5: `status` failed in a reader's directory if a sensor was silent

**Found by** an independent tester (a model instance).

**How it showed.** `status` exited with an error in a directory with only `deployment.toml`, `registry` and `reader.key`.

**Cause.** It required the `coverage` file to group silent sensors by relay.

**Fix.** Without a readable file it warns, and their relay is `unknown`.

**Test.** `status_needs_no_coverage_file_and_prints_the_scheme_of_the_gateway` in `crates/pastnet/tests/status.rs`.

**Cost.** None.
