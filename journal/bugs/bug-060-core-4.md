# Acked readings lost their witnesses when acks returned

**Found by** an independent tester of 0.6.0 (a model instance), on real processes: 22 to 42 of about 15,200 acked readings of fast sensors on a 51-byte radio stayed `pending`.

**Cause.** After an ack the sensor retains every sample again. While the queue was still full it left their blocks out, and evicted the newest others for the runs. Those blocks had the only witnesses of the unretained readings before them.

**Fix.** While acks or receipts arrive, the sensor skips a sample at the full rate rather than omit or evict such a block. The queue is draining then, so the pause is short. A thinned sample that is due still comes first.
The case then verified 15,414 of 15,414.

| Option | Result |
|---|---|
| Reserve space for `window_length - 1` blocks | Not tried: `retained-runs.md` measured skips beside honest relays for a reserve of one |
| Close the windows with blocks without values | Rejected on paper: it needs a reserve too, and makes the runs' size depend on receipts |
| Skip whenever the queue is full | Rejected on paper: one ack before a long jam would stop the retention |

**Test.** `retained_readings_after_an_outage_displace_no_witness_of_an_unretained_one`. Its first form, with prompt acks after 25 s of silence, passed without the fix: the queue must drain slowly.

**Cost.** In 36 variants of that test, 17 had 3 to 28 readings without a proof before, and none after. The sensor skips up to 42 more samples of 640. The count of proved readings rose by up to 3, and fell by up to 29.

**What stays.** `unheard-large-blocks` evicts in a silence, where this rule would cost the samples that a jam must keep. Firmware 0.6 in the field keeps the bug.
