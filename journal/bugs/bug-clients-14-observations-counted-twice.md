# SensorThings' `$count` could count Observations twice

- **Found by** an independent tester (a model instance).
- **Symptom.** With `$orderby=Datastream/id` and the sensors `well` and `well:0b`, the count exceeded the Observations.
- **Cause.** That order separates one sensor's Datastreams, and only adjacent repeats of a sensor were removed.
- **Fix.** The sensors are sorted first.
- **Test.** `count_is_exact_when_the_order_interleaves_the_datastreams_of_two_sensors` in `crates/pastnet/tests/gateway/sensor_things.rs`.
- **Cost.** None.
