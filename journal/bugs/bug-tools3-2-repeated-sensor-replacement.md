# tools3-2: `replace-sensor`, repeated on another machine, did half of its work

- **Found by** an independent tester (a model instance).
- **Symptom.** It exited with 0, but the old device's later readings verified, and the new one lacked an exclusion: 102.74 m3 for an excluded time.
- **Cause.** The definition is published first. Its presence was taken for the whole change, whose other records were in the first machine's outbox.
- **Fix.** A repetition signs the end of service, the site's device list and the series records that are missing. `add` does so for the rows that
  exist.
- **Test.** `repetition_completes_an_addition_that_another_machine_began` in `crates/pastnet/tests/outbox.rs`.
- **Cost.** `add` checks the sites of existing rows too; not measured. The old device's service ends at the repetition, not at the first attempt.
