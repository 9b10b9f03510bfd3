# Four endpoints refused `time_zone`

- **Found by** an independent tester (a model instance).
- **Symptom.** `readings`, `changes`, `plot` and `records` answered 400 to the documented parameter.
- **Cause.** The zone was applied to `from` and `to`, but these handlers left it among the unknown parameters.
- **Fix.** They take and validate it, and the OpenAPI document lists it.
- **Test.** `every_endpoint_with_from_accepts_a_time_zone` in `crates/pastnet/tests/gateway/api.rs`. The case passed on real processes.
- **Cost.** None.
