# A thief's offset survived `key revoke` after a correction and a rename

- **Found by** an independent tester (a model instance).
- **Symptom.** The first of a site's two devices was corrected away, the site was renamed, and the key was revoked. 106.03 was still corrected to
  1106.03, and `publish` was silent.
- **Cause.** `list_copies` followed only the first device's record through renames, and the former device's record was not renamed.
- **Fix.** It follows every original, and lists the copies under each of their latest names.
- **Test.** `void_offset_does_not_survive_a_rename_that_missed_a_former_device`, which failed without the fix, and `--fixed last9-1`.
- **Cost.** None.
