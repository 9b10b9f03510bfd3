# Replacing a logger ended its meter's maximum flow

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** At a site with two meters, a jump after `replace-sensor --same-register` totalled 9,000,020 gal for 15, without an exception.
- **Cause.** A fact with `--sensor` names one device, and a device had only its own records.
- **Fix.** A device inherits the facts of the loggers before it on the same register. Signing copies at the replacement was rejected, because it would not repair the records that exist.
- **Test.** `max_flow_of_a_parallel_meter_follows_its_register`, and the cases `loggers-*`, which both verifiers check.
- **Cost.** None was measured.
