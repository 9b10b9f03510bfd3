# dashboard-9, tools-10b: a gateway with `cells` made statements about other cells

**Found by** an independent tester (a model instance).

**How it showed.** A declared sensor of another cell was "reporting", beside a declaration log that looked complete. The metrics had
`record_unpublished` in a healthy deployment.

**Cause.** The map, the log and the health assessment covered every cell, while the gateway follows only the records of those that it serves.

**Fix.** All three cover only the served cells, and the page says so. The assessment keeps the stations that only relay.

**Test.** `gateway_of_one_cell_states_nothing_about_another` in `crates/pastnet/tests/gateway/monitoring.rs`, and
`test_gateway_of_one_cell_says_so_and_names_a_successor` in `tests/gateway/test_dashboard.py`.

**Cost.** Such a gateway no longer reports the problems of other cells. Each cell needs a scraped gateway that serves it.
