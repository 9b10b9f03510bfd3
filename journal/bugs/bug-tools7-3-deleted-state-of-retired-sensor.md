# A simulated sensor that 0.4.0 retired forks when it returns to service

- **Found by** an independent tester (a model instance).
- **Symptom.** After the upgrade, `withdraw` of the retirement and `fleet`, the cell declared the sensor a clone: 12 rows were `conflict` and the new
  ones `tainted`.
- **Cause.** The `fleet` of 0.4.0 deleted a retired sensor's state. The present one takes a sensor without a state for one that never ran, and issues
  a state from index 0.
- **Fix.** Open. The state is gone, and `fleet` works offline, so it cannot tell this sensor from a spare whose retirement was withdrawn. Refusing
  both would stop the whole fleet and the export of such a spare. The changelog names the remedy. A real device keeps its own state and is not
  affected.
- **Test.** The expected failure `tools7-3`, which needs release 0.4.0.
- **Cost.** None.
