# A stolen sensor's readings of one timestamp made its cell's day unreadable

**Found by** two independent testers (model instances), as gateway-5 and storage-4b.

**Symptom.** After 150,000 sealed readings with one timestamp, `query --all`, the day's export and the feed failed for good. The gateway kept asking, and each
station used over 90% of a core.

**Cause.** A page ends only between two timestamps, and nothing limited the certified readings of one. The station built the 20 MB bundle 12 times, and returned it
although no message can hold it.

**Fix.** A station sends such a page in parts. The cursor stays until the last part, and `Request::MoreEvidence` names the number of excerpts to skip. Summaries
list only hashes, so no signed format changes, and stored seals become readable. The follower adds a page's parts to its pool together, because each would
otherwise evict the previous one.

**Tests.** `sealed_readings_of_one_timestamp_are_sent_in_parts`, `evidence_of_one_timestamp_is_read_in_parts` and `evidence_of_one_timestamp_is_followed_in_parts`.

**Cost.** The read protocol has one more request. In the reproduction an idle station uses 3% of a core afterwards.
