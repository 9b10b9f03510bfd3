# `--records` missed a device that a correction added to the site

- **Found by** an independent tester (a model instance).
- **Symptom.** Exit code 0 for 39 m3, where the total had become 1,596 m3.
- **Cause.** The site was checked only under the exhibit's own records.
- **Fix.** Under the newer records, an omitted device that is at the site in the exhibit's time gives exit code 3.
- **Test.** The cases `device-corrected-into-site` and `device-moved-into-site-later` in `crates/exhibit/tests/cases`.
- **Cost.** None.
