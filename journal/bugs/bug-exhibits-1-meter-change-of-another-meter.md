# A meter change was applied to every meter of its site

- **Found by** an independent tester (a model instance).
- **Symptom.** Two parallel counters and one documented `annotate --meter-change` gave 81,320 m3 instead of 70.
- **Cause.** The record named every device of the site, and each added both stated legs.
- **Fix.** `annotate --meter-change` takes `--sensor`, and refuses without it if several meters were in service.
  A step across a meter change is a reported gap if its readings fit one register better. That covers stored records. Taking the smaller
  volume was rejected, because it drops real water in silence when a new register passes the old one.
- **Test.** `meter_change_of_parallel_meters_names_one_device`, and the case `counter-change-of-other-meter` in `crates/exhibit/tests/cases`.
- **Cost.** None.
