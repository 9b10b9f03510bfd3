# A rating for an earlier season took the live Datastream's id

- **Found by** an independent tester (a model instance), before a release had it.
- **Symptom.** A client that polled a derived Datastream got the earlier season's Observations and no new ones. The rating's withdrawal made the other id a 404.
- **Cause.** An id depended on the order of the channel's spans, which a backdated record changes.
- **Fix.** A Datastream is all spans with one device, channel, site, variable and unit, and its permanent id is a digest of those. Links use it. `SENSOR:CHANNEL` is served until any record, in force or not, gives the channel a second meaning, and then gets 409. Records are never removed, so it cannot return with another meaning. An Observation's id names only the channel, since its timestamp selects the span.
- **Test.** `gateway/backdated_rating_takes_datastream_id.py`, and `conditions_and_datastreams_keep_their_rows_after_a_move_and_a_sale`.
- **Cost.** A client that builds URLs from the short id gets 409 after a move or a corrected unit. A limited token can tell from the id that its device has had another site or unit. `@END_MS` of an earlier release now gives all spans of the same site and unit, and follows a correction of its span.
- **Rejected.** Listing only permanent ids changes the id of every Datastream, although few are ambiguous. Judging ambiguity by the spans in force lets a withdrawn rating pass its id to one in another unit.
