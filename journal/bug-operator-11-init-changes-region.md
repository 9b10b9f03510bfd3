# operator-11: a repeated `init` changed the LoRa region

- **Found by** an independent tester (a model instance).
- **Symptom.** It printed "nothing changed", and rewrote `radio.toml` and the stations' settings.
- **Cause.** The digest of `init`'s input omits the radio.
- **Fix.** Other settings than those in `radio.toml` are refused.
- **Test.** `repeated_init_keeps_the_radio_settings` in `crates/pastnet/tests/provisioning.rs`.
- **Cost.** None.

**Still open.** The digest differs between releases, so the same `init` cannot restore the `radio.toml` of a deployment of 0.2.0.
