# The feed missed a fork's rows in a closed range

- **Found by** an independent tester (a model instance).
- **Symptom.** `query` had three `conflict` rows of two days ago that a current copy never got.
- **Cause.** A follower polls only open ranges, and a declaration reopened only the hour before it.
- **Fix.** For the sensors with a declaration, the gateway asks the members where they hold uncertified readings in memory, searches the uncertified
  seals, and reopens those ranges. The feed's as-of time is that of the last check. Polling such a sensor's whole history was rejected, since each
  summary opens every seal. Omitted rows of undeclared sensors are still missed: following them would let one captured station make the gateway read
  any range again.
- **Test.** `a_copy_gets_the_uncertified_readings_of_a_declared_sensor_in_a_closed_range` in `crates/pastnet/tests/gateway/feed.rs`.
- **Cost.** The new request `ListUncertified`. A cell with a declared sensor gets it every 2 s, lists all its seals once a seal interval, and sends
  its uncertified seals after a declaration and after a gateway's start. That sensor's as-of time lags by up to 2 s more, or 12 s after a new fork.
