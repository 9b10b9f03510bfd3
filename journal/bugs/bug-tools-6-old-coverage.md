# tools-6: on a restored machine, `replace-sensor` gave a device that reached no relay

- **Found by** an independent tester (a model instance).
- **Symptom.** The new device sent to a replaced relay's address, or could not be provisioned.
- **Cause.** `coverage` is local and unsigned, and only the machine that made a change updated it.
- **Fix.** Loading it applies the registry's replacements of stations and sensors. If the old sensor is unknown, the new one gets the three nearest stations,
  as in `add`, and the command says how to name others.
- **Test.** `replaced_sensors_get_relays_in_service_despite_an_old_coverage_file` in `crates/pastnet/tests/second_machine.rs`.
- **What remains.** Audible stations that were named on another machine are not recovered.
- **Cost.** One pass over the sensors when the file is loaded. Not measured.
