# sensors-15: a full disk left an invalid line in `--history`

- **Found by** an independent tester (a model instance).
- **Symptom.** The next run joined its first event to the torn line, so an acked reading had no `taken` event.
- **Cause.** The file was opened for appending without a look at its end.
- **Fix.** Opening removes an incomplete JSON value from the end, and ends any other last line. Writers hold a shared lock, so that a write in
  progress is not taken for a torn one.
- **Test.** `torn_history_line_is_removed` in `crates/pastnet/tests/sensors.rs`.
- **Cost.** Two `flock` calls for each write; not measured. A process that already has the file open still appends to a line that another process
  tore.
