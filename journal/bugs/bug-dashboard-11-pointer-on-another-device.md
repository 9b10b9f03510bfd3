# dashboard-11: pointing at a reading showed another device's

**Found by** an independent tester (a model instance).

**How it showed.** Two devices of a site had readings at one time. Pointing at an unverifiable one showed the other's value, as verified.

**Cause.** `findVertex` compared only times.

**Fix.** Among each device's points that are nearest in time, it takes the one nearest to the pointer. On a site with several devices the readout
names the device.

**Test.** `test_pointer_selects_among_devices_with_readings_at_one_time` in `tests/gateway/test_dashboard.py`.

**Cost.** None.
