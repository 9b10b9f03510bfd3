# A ZIP file unpacked to other files than those that were verified

- **Found by** an independent tester (a model instance).
- **Symptom.** Both verifiers accepted a ZIP file whose second entry `exhibit/./totals.csv` replaced the checked totals on unpacking.
- **Cause.** Only equal names counted as duplicates.
- **Fix.** Both reject a symbolic link, and any other entry whose last component could be an exhibit's file on some file system, in any directory. Normalizing whole paths was
  dropped: programs disagree about `..`, drive letters and backslashes, and a forged copy in a second directory deceives as well. Both the header's name and a Unicode Path field are checked.
- **Test.** The `alias-*` cases in `crates/exhibit/tests/cases/aliases.rs`.
- **Cost.** A ZIP file with an unrelated `report.html` in another directory is rejected; its unpacked exhibit still verifies. Entries that only local headers name are not examined.
