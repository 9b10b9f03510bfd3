# dashboard-15: the count of silent sensors fell when stations stopped

**Found by** an independent tester (a model instance).

**How it showed.** With a cell stopped the page said "0 silent sensors". With one station stopped, the warning about silent sensors disappeared.

**Cause.** The assessment skipped the sensors of a cell without a serving station, and said so nowhere. The page warned only if the state was healthy.

**Fix.** The assessment counts those sensors as unknown, which the page, `status` and `/api/v1/silent-sensors` state. The gauge `silent_sensors` of
such a cell is absent instead of 0. The warning appears in every state.

**Test.** `sensors_of_a_cell_without_a_serving_station_are_unknown` in `crates/health/tests/assessment.rs`, and
`test_stopped_stations_are_named_and_make_readings_pending` in `tests/gateway/test_dashboard.py`.

**Cost.** None.
