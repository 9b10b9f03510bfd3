# `/api/v1/exhibit` answered 500 for overlapping meters

- **Found by** an independent tester (a model instance).
- **Symptom.** With `total`, a site with two meters that count at one time gave status 500 and the code `internal`. `/api/v1/totals` gave 400.
- **Cause.** Only the readings show the overlap, and the gateway took each untyped error after the request's validation for its own.
- **Fix.** The error has the type `OverlappingMeters`, and gives 400 with its remedy.
- **Test.** `a_total_of_overlapping_meters_is_refused_with_status_400` in `crates/pastnet/tests/gateway/totals.rs`.
- **Cost.** None.
