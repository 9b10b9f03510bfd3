# A kill during the import of an old spool lost frames

- **Found by** an independent tester (a model instance) of [the import in place](old-spool-needs-space.md), before its release.
- **Symptom.** 1,152 of 1,508 frames were gone, if the spool of release 0.5.0 had two files.
- **Cause.** A chunk can span files, which are cut one after the other. The next start wrote the remaining part over the complete chunk.
- **Fix.** A chunk that exists is complete, and is kept.
- **Test.** `power_loss_at_any_call_of_an_import_of_two_files_loses_no_frame`.
