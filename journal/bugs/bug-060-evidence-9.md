# A records file described a well of another site

- **Found by** an independent tester of 0.6.0 (a model instance). A device of the exhibit had later moved to the well's site.
- **Cause.** The export added the devices of every site that a sensor ever had.
- **Fix.** It adds those of the sites that the exhibit covers, and [the check of the output](../disclosure-check.md) refuses any other. The list of exhibits now stores those sites, and each sensor's absences, so that renewed evidence leaves them out too.
- **Test.** The marker tests of `crates/pastnet/tests/gateway/disclosure.rs`.
