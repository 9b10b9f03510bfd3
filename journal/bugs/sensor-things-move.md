# A move between two SensorThings pages continued with another site's rows

- **Found by** an independent tester (a model instance).
- **Symptom.** After a logger's move, `@iot.nextLink` gave 100 of the site's 250 Observations and then 30 of the new site, all with status 200.
- **Cause.** The plain id belonged to the datastream without an end, so it passed to the next one.
- **First fix**, replaced by that of [backdated-rating-takes-datastream-id](backdated-rating-takes-datastream-id.md). An id follows from the datastream's start, which an amendment does not change. The plain id is the channel's first datastream, and later ones have `@from-START_MS`. `@END_MS` still resolves.
- **Test.** `conditions_and_datastreams_keep_their_rows_after_a_move_and_a_sale`, and `gateway/sensor_things_move.py`.
- **Cost.** For a device that had moved before the upgrade, the plain id passes once more, back to the first datastream. Nothing in a request tells when its id was obtained.
- **Rejected.** New ids for all datastreams, with the plain one refused where it is ambiguous. That has no such pass, but changes the id of every Observation, so every client that stores them would get each twice.
