# An S3 prefix with a `.` segment no longer opened

- **Found by** an independent tester (a model instance), in a fix of this release.
- **Symptom.** The gateway exited with 1 for `s3://basin/./dot`.
- **Cause.** The fix of inputs-13 failed if the prefix had no literal form.
- **Fix.** Such a prefix stays encoded.
- **Test.** `a_prefix_without_a_literal_form_stays_encoded` in `crates/archive/src/store.rs`, which was not run without the fix. The tester's script
  was not run again.
- **Cost.** None.
