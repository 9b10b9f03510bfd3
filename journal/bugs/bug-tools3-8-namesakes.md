# tools3-8: two commands changed only one of two sensors with one id

- **Found by** an independent tester (a model instance).
- **Symptom.** After concurrent additions, `add --update` gave the id two units, and `replace-sensor` left one of the two in service.
- **Cause.** Both took the first sensor of that name.
- **Fix.** An amendment applies to both if they have one site, and is refused otherwise. `replace-sensor` refuses, because it is ambiguous which
  device is replaced.
- **Test.** `queued_sensor_is_skipped_if_another_cell_has_its_name` in `crates/pastnet/tests/outbox.rs`.
- **Cost.** Such an id must be retired instead.
