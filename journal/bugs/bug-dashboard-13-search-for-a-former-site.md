# dashboard-13: the search missed a site whose sensors had moved

**Found by** an independent tester (a model instance).

**How it showed.** A search for `site-79`, which had readings, opened `site-794`.

**Cause.** The page knew only each sensor's present site.

**Fix.** `/api/v1/map` lists each sensor's former sites, and the search has them.

**Test.** `test_former_site_is_found_and_its_sensor_is_marked_as_moved` in `tests/gateway/test_dashboard.py`.

**Cost.** 3 bytes for each sensor in the map's layout, and the names.
