# A forged custody receipt delayed a backlog by minutes

**Found by** a [trace of a run with two captured stations](unacked-ranges.md). An independent tester (a model instance) did not reproduce it with forged receipts alone.

**Symptom.** Old readings waited up to 214 s for their ack.

**Cause.** A receipt extended a backlog frame's timeout to 48 s, and the retransmission could return to the same captured origin.

**Fix,** in the firmware. A receipt extends the timeout only with more than 32 buffered blocks, and a retransmission avoids the origins of the recorded frames that held its first block and timed out.
The reverted attempt avoided the origins of *all* failed backlog frames.

A receipt now also needs [a tag](bug-known-J15-forged-custody-receipts.md), so nobody without a station's keys extends a timeout. [No receipt does so any more](bug-sensors6-3-receipts-and-backlogs.md).
Released firmware keeps the whole delay: it believes any receipt, so the stations control no trigger. The delay alone loses no reading.

**Test.** `a_reported_range_is_acked_although_two_origins_answer_with_custody_receipts` and `forged_custody_receipts_do_not_delay_the_retransmission_of_a_long_backlog`.

**Cost.** None measured: the backlog of `backhaul-outage-45m` took 527 s, and 541 s before, in one run each.
