# A buyer's token lost its Datastream id

- **Found by** an independent tester (a model instance), before a release had it.
- **Symptom.** Only `owner` was amended. The buyer's stored id got 404, and all Observation ids changed.
- **Cause.** The id used the span's start after it was clipped to the token's scope.
- **Fix.** That of [backdated-rating-takes-datastream-id](backdated-rating-takes-datastream-id.md). No id depends on the scope.
- **Test.** `gateway/sold_site_loses_datastream_id.py`.
- **Cost.** None of its own.
