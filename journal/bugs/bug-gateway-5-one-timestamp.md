# A stolen sensor's readings of one timestamp made its cell's day unreadable

**Found by** two independent testers (model instances), as gateway-5 and storage-4b.

**Symptom.** After 150,000 sealed readings with one timestamp, `query --all`, the day's export and the feed failed for good. The gateway kept asking, and each
station used over 90% of a core.

**Cause.** A page ends only between two timestamps, and nothing limited the certified readings of one. The station built the 20 MB bundle 12 times, and returned it
although no message can hold it.

**Fix.** A station sends such a page in parts. The cursor stays until the last part, and `Request::MoreEvidence` names the number of excerpts to skip. Summaries
list only hashes, so no signed format changes, and stored seals become readable. The follower adds a page's parts to its pool together, because each would
otherwise evict the previous one.

A thief could still pass the 128 MiB that a reader takes for a page. A notary therefore no longer vouches for two readings with one timestamp whose indices are 16,384 or
more apart. Two certificates share an honest notary, so that bounds the cell. The closed ranges do not show where a timestamp began, so each sensor keeps the index span of
the timestamps at their ends. It is in the checkpoint (`LogRecord::SealedRuns`), and an empty disk rebuilds it from the seals.

**Rejected.** A counter of the latest timestamp: a thief resets it by filling a hole at another. Requiring a later timestamp at every 16,384th index: honest bursts and
closing blocks share timestamps. A cursor inside a timestamp changes signed summaries, checkpoints and both verifiers.

**Still open.** Over 128 MiB at one timestamp, if an earlier release has already sealed it, fails the reads that include that timestamp of that sensor.

**Tests.** `readings_of_one_timestamp_span_at_most_16384_indices`, `sealed_readings_of_one_timestamp_are_sent_in_parts`, `evidence_of_one_timestamp_is_read_in_parts` and `evidence_of_one_timestamp_is_followed_in_parts`.

**Cost.** The read protocol has one more request, and the log one more record kind. Readings beyond the limit never verify, and use up their sensor's quota. In the reproduction an idle station uses 3% of a core afterwards.
