# A site's total had one of two meters after `add --offline`

**Found by** an independent tester (a model instance).

**Symptom.** Two machines each added a meter to one site, in different cells, the second offline. A gateway of one cell answered with one meter's total at full coverage.

**Cause.** The device lists came from the registry at the time of `add`, and `publish` sent them as they were.

**Fix.** If a queued sensor's site has another device, `publish` fetches that site's cells and derives the device lists and the copies of series records again.
The sensor's own entry stays the same, because a station may already hold it.

**Tests.** `queued_sensor_gets_the_present_device_list_of_its_site`.

**Cost.** `publish` of such a sensor needs the operator key, and a quorum of each cell of its site.
