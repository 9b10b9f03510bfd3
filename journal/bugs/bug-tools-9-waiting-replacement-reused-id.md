# A waiting `replace-station` took the id of a station that was added meanwhile

Found by an independent tester (a model instance).

**How it showed.** Both commands exited with 0, and the added relay was gone from the registry.

**Cause.** The replacement did not refresh after its wait of up to 15 minutes.

**Fix.** It refreshes every cell again before it signs the successor.

**Test.** `replacement_gets_an_id_that_is_free_after_its_wait` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** One more refresh.
