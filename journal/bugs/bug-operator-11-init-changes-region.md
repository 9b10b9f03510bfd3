# operator-11: a repeated `init` changed the LoRa region

- **Found by** an independent tester (a model instance).
- **Symptom.** It printed "nothing changed", and rewrote `radio.toml` and the stations' settings.
- **Cause.** The digest of `init`'s input omits the radio.
- **Fix.** Other settings than those in `radio.toml` are refused.
- **Test.** `repeated_init_keeps_the_radio_settings` in `crates/pastnet/tests/provisioning.rs`.
- **Cost.** None.

**Second part.** The same `init` did not restore the `radio.toml` of a deployment of 0.2.0. Later releases give a radio's sensors longer windows before they
compute the digest. `init` now omits that step if the unchanged input has the stored digest and the first records have no migration, and it says when it has
written the file. The test is `repeated_init_restores_the_radio_settings_of_release_0_2`.
