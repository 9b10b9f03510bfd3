# sensors-10: a shard closed the windows of other shards' sensors

- **Found by** an independent tester (a model instance).
- **Symptom.** After a killed fleet was spread over two machines, 137 of 204 acked readings did not verify.
- **Cause.** Another shard's stored sensor ran as an idle one, and so took closing blocks at indices that its own machine used.
- **Fix.** It does not run, and its state stays unchanged (see sensors-1).
- **Test.** `shard_leaves_the_open_windows_of_other_shards` in `crates/pastnet/tests/sensors.rs`.
- **Cost.** A sensor's buffered readings wait until its own shard runs.
