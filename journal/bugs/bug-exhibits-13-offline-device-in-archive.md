# After `add --offline`, the archive never gave the site's totals for that time

- **Found by** an independent tester (a model instance).
- **Symptom.** `total --archive` failed for every range that included the time between `add --offline` and `publish`.
- **Cause.** Evidence is required from a sensor's installation, and a checkpoint covers the sensors that the gateway knows when it is taken.
- **Fix.** A new sensor makes the audit check the time since its installation, and read what no checkpoint covers.
- **Test.** `sensor_that_is_published_late_is_covered_from_its_installation` in `crates/pastnet/tests/gateway/archive_repair.rs`.
- **Cost.** One checkpoint for each 8 seal intervals of that time.
