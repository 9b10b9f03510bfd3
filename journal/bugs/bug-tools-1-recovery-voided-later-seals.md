# A recovery with an outdated archive or survivor voided every later seal

**Found by** an independent tester (a model instance).

**Symptom.** `recover-cell` ran with the archive of a backup, or with a survivor that had been off. `restore` then refused every later seal of the complete archive, and
`query` exited with 0 without their readings.

**Cause.** The recovery took the newest signature that it knew for the stations' last one, and retired their keys from then on.

**Fix.** Nothing tells an outdated source from a cell that stopped long ago. Keeping all keys valid until the recovery would let whoever finds the lost stations
forge seals. So if the newest known signature is from before the previous key period, the command refuses until `--last-running` says when the stations
stopped. If that shows the source to be outdated, all their keys stay valid, as they do without any source. Retiring the keys from that time on was the first
version, and still voided the seals of the last hour, which nothing could list.

**Tests.** `old_signatures_retire_no_key_without_the_last_running_time`.

**Cost.** A recovery more than one to two hours after the loss needs the option. A source that is outdated by less than two key periods is not detected,
and the seals that it lacks are still void. A recovery that 0.4.0 has signed is not repaired.
