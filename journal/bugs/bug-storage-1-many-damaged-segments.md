# Over 1,024 damaged segments stopped a stale station at every start

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A station with a damaged log and over 1,024 corrupt segments exited a second after each start, and repaired nothing.

**Cause.** The rebuild tolerated a read error only for a segment in the set of damaged ones, and that set stopped growing at 1,024.

**Fix.** The set has no limit. Only the station's own files can enter it, so no peer can grow it. Tolerating unrecorded errors instead would leave a seal neither applied nor fetched.

**Test.** `stale_disk_with_thousands_of_corrupt_segments_reports_all_and_keeps_running`.

**Cost.** One identifier in memory for each damaged segment, until it is replaced.
