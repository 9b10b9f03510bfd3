# sensors-1: `fleet` deleted the state of a retired or unlisted sensor

- **Found by** an independent tester (a model instance).
- **Symptom.** After `withdraw`, or after an old `registry` was brought up to date, the sensor started again at index 0, and its cell declared it.
- **Cause.** A run erased the stored states of all selected sensors, and saved only those that it ran.
- **Fix.** The store narrows its selection to the sensors that run, as it does for `pastnet sensor`. Saving the others again was rejected: that raises
  their save counts, which decide between copies.
- **Test.** `retired_and_unlisted_sensors_keep_their_states` in `crates/pastnet/tests/sensors.rs`.
- **Cost.** The log that holds a retired sensor's state stays on disk. A state that an earlier release deleted is gone.
