# A repeated `replace-sensor` left the old device in service

**Found by** an independent tester (a model instance), by reading.

**How it showed.** In a unit test, a replaced device whose retirement had been withdrawn before the replacement counted as in service on purpose. Repeating an interrupted `replace-sensor` on another machine
would then sign no retirement, and `status` would not report it.

**Cause.** Any end of service, withdrawn or void, counted as the operator's decision about the replacement.

**Fix.** Only a withdrawal since the successor's installation does. The command, `status` and the lists share `Registry::lacks_end_of_service`.

**Test.** `only_a_withdrawal_after_the_replacement_keeps_a_replaced_sensor_in_service` in `crates/deployment/tests/record_times.rs`. It failed without the fix.

**Cost.** None.
