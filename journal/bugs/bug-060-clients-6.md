# The table described a site by its retired meter

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** An older meter took over from a retired one. `sites` and `site_attributes` had the retired one and its right, unlike `/api/v1/sites`.
- **Cause.** The table ordered devices by installation, and the gateway by first arrival, which is also wrong for a device that returns.
- **Fix.** Both use `describe_sites`, which orders them by last arrival.
- **Test.** `the_device_that_arrived_last_describes_a_site` in `crates/history/src/registry_tables.rs`.
- **Cost.** None known.
