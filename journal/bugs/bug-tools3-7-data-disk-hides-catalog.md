# tools3-7: a disk at `data/` hid a recovered cell's catalog

- **Found by** an independent tester (a model instance).
- **Symptom.** With the disks mounted as the manual advises, `query` exited with 0 and none of 20 verified readings until `restore`.
- **Cause.** The catalog of the archived seals was written into the bundle's `data/`.
- **Fix.** It goes to `initial-data/`, and the station moves it to `data/` before it opens its stores.
- **Test.** `initial_data_reaches_a_data_directory_that_was_replaced` in `crates/pastnet/tests/stations.rs`, and
  `cell_that_lost_every_station_is_restored_from_the_archive` in `sealing.rs`.
- **Cost.** A synced file for each archived seal at the first start; not measured.

The same tester read that the station's unit fails if `data/` is lost. Its `ReadWritePaths` now has the prefix `-`; that was not run under systemd.
