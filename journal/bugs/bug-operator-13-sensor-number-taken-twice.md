# A failed `add` made another machine's sensor disappear

**Found by** an independent tester (a model instance).

**Symptom.** One `add` reached two members. While those were off, another machine added a sensor under the same number.
When they returned the number had two definitions, so the sensor was undefined, and `query --all` exited with 0 without its verified readings.

**Cause.** A quorum read reserves no number, and contradicting operator definitions cancelled each other.

**Fix.** A cell attests an operator's definition of sensors, but only while no other contradicts it. Two quorums share an honest slot, so at most one is
attested, and that one applies. A sensor gets its keys only after that, and the records that name it by number are sent only then. `publish` gives the other
sensor a new number. It repeats the rest of the batch unchanged, because a station may hold it. `add` signs sensors with the operator key also beside new
stations, since a root-signed one would displace any other. "The earliest wins" would let a thief backdate a definition.

**Tests.** `attested_sensor_is_not_displaced`, `minority_write_does_not_displace_an_attested_sensor`, and the exhibit `reused-sensor-number` for both verifiers.

**Cost.** `add` and `replace-sensor` wait for an attestation, and summaries and exhibits of added sensors name it. Sensors of a new cell get their keys once it runs.
A number that release 0.4.0 already left undefined has no attestation, and no record says which definition has the device: `key revoke --void` selects it.
