# One old timestamp in every seal made another sensor's history unreadable

**Found by** two independent testers (model instances), as storage-4a and gateway-10.

**Symptom.** A stolen sensor sent one small reading per seal, all with one timestamp. A query of an honest sensor then failed with "no quorum" for good, once that
sensor had 16 MiB of evidence in those seals.

**Cause.** A scan could end a page only at a *segment's* first timestamp, which any sensor of the cell sets. Every overlapping segment entered one response.

**Fix.** The scan still visits all segments that can hold an earlier leaf, since a summary must be complete. It keeps only the sensor's earliest leaves that fit the
budget, and ends the page at the first one that it drops. That needs no new format, and works on stored seals.

**Test.** `another_sensors_old_timestamp_in_every_segment_does_not_enlarge_a_page`.

**Cost.** None on the wire. Each page of such a range still opens every segment that the old timestamp widened, so the read is slower than in an undisturbed cell.
