# Reading an S3 object failed if it took over 30 s

- **Found by** an independent tester (a model instance).
- **Symptom.** `total --archive` failed on a seal that arrived steadily over 33 s.
- **Cause.** `object_store` limits a whole request to 30 s by default.
- **Fix.** A request may take 15 minutes, and a read fails after 30 s of silence. Writes use a second client, because the read timeout also runs
  during an upload.
- **Test.** `an_object_that_arrives_steadily_outlasts_the_read_timeout` in `crates/archive/src/store.rs`. The case passed on real processes.
- **Cost.** A write to a server that accepts the connection and never answers holds the archiver for 15 minutes instead of 30 s.
