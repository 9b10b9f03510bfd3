# A revocation withdraws an honest offset that was added again after a rename

- **Found by** an independent tester (a model instance).
- **Symptom.** A key added an offset, the site was renamed, the offset was withdrawn, and another key added an equal one. Revoking the first key
  withdrew the honest offset, with a warning.
- **Cause.** From reading: `list_named_copies` takes every equal record in force for a copy, also if `latest` is withdrawn. The fix of last9-1 extends
  that to sites that a device has left.
- **Fix.** Open; no change was tried. The tester suggests keeping the records that were signed after that withdrawal. The fix of last9-1 stays,
  because a thief's offset survived without a warning.
- **Test.** The expected failure `last10-2`.
- **Cost.** None.
