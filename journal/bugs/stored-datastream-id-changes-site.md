# A Datastream id of 0.6.0 denoted the former site

- **Found by** an independent tester (a model instance), before a release had it.
- **Symptom.** After the upgrade, a moved logger's stored id gave the former site's Observations with status 200.
- **Cause.** 0.6.0 gave `SENSOR:CHANNEL` to the latest span, and the fix of `sensor-things-move` gave it to the first.
- **Fix.** That of [backdated-rating-takes-datastream-id](backdated-rating-takes-datastream-id.md). The stored id gets 409 with the ids to use.
- **Test.** `gateway/stored_datastream_id_changes_site.py`.
- **Cost.** Such a client must look up its id once.
