# dashboard-10: a line continued across a time in another unit

**Found by** an independent tester (a model instance).

**How it showed.** After amendments from l/s to cfs and back, the l/s plot had a solid verified line near 18.55 l/s where the flow was 525 l/s.

**Cause.** `groupByUnit` dropped the other unit's points and added no break.

**Fix.** Each such point is a break in the line.

**Test.** `test_line_breaks_while_the_sensor_has_another_unit` in `tests/gateway/test_dashboard.py`.

**Cost.** None.
