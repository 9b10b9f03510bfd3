# `status` missed a cell that the local registry lacked

Found by an independent tester (a model instance).

**How it showed.** It printed `healthy` and exited with 0 while all stations of a newer cell were off.

**Cause.** It asked only the stations of the local registry, and never fetched the global records.

**Fix.** `status` refreshes every cell beside its first collection, and collects again if the registry has grown.

**Test.** `cell_without_a_quorum_stops_no_command_about_another_cell` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** With an old registry, `status` can take one more `--timeout`.
