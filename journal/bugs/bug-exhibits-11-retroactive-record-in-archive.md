# An archive could not prove a retroactive annotation

- **Found by** an independent tester (a model instance).
- **Symptom.** `exhibit --archive` of a period that was annotated afterwards was never accepted.
- **Cause.** Only the checkpoints of the range supplied summaries.
- **Fix.** The last checkpoint supplies `record_pages` for each sensor that has a record which its pages do not name.
- **Test.** The cases `unlisted-*-with-record-page` in `crates/exhibit/tests/cases`.
- **Cost.** Those pages disclose the sensor's unsealed readings in the last checkpoint.
