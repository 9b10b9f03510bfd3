# A forgery replaced the verified row in a copy of the change feed (core7-1)

**Found by** an independent tester (a model instance).

**Symptom.** A thief sent 20 verified readings again with the same values, another clock error and no valid witness. After the sensor's declaration,
every client of the feed had 20 `unverifiable` rows and no verified one. `query` was right.

**Cause.** The upsert key has one value of the payload, so rows of different readings can share it. The feed sent them in payload order.

**Fix.** `sort_for_upsert` orders the readings of one index and timestamp so that the last is the best proven one with a selected verdict. Changes,
removals and the ends of responses are ranges of time, so a forgery is never sent without the genuine reading. Clients need no change, and a cursor of
0.4.0 replaces all rows, which repairs its copy.

The dashboard, `evidence` and the row formats list every reading and use no such key. The tests' clients follow the documented key. Paging and
SensorThings had a related fault, core7-2.

**Test.** `a_forgery_with_an_equal_value_replaces_no_verified_row_in_a_feed_copy`, also with `all_rows`, with `verdict`, and across restarts.

**Cost.** A copy lacks a forged row that has the key of a better proven one. `readings` has both.
