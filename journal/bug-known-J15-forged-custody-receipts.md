# Forged custody receipts make a full buffer drop unacked readings (open)

**Found by** hostile runs, and reproduced by an independent tester (a model instance), on real processes.

**Symptom.** A jammer without a key answered every frame with a receipt. Of 1,650 readings 205 reached no station, and 16 acked ones beside them stayed `pending`. The same jam without receipts
skips 335 samples and reports them.

**Cause.** A receipt is not authenticated, and a full buffer evicts the blocks that have one.

**Attempt.** A sensor that never evicts an unacked block passes the tester's case. But it then treats every backhaul outage as a jam: `backhaul-outage-45m` with 10 sensors skipped 1,174 of 5,100 samples,
against none before, and failed its `max_lost`. That loses more in an ordinary fault than the forgery adds to a jam, so it was undone.

**Why released firmware cannot be fixed.** During the attack no byte passes between the sensor and an honest station. The evicted readings have existed only in the sensor and in jammed frames, and the witnesses of their
acked neighbours with them. No stored setting turns eviction off, and no reply could change one.

**Why no firmware can exclude a captured relay.** An honest relay that is cut off from the cell, and a captured one that discards the frames, send the same bytes. A sensor with a full buffer must either believe both, or skip
samples for both.

**What is left to try,** against a jammer without any station's keys. A member could give each relay a key that is derived from the sensor's link key, and the relay could authenticate its receipts with it. That needs a
new reply, a way for a frame to ask for it (released firmware rejects a longer receipt, and every flag is taken), backhaul messages, and stored keys at the relay, or a restart during an outage would skip samples.
Any captured station could obtain those keys, unless the registry named each sensor's audible stations. It was not built.

**Test.** `tests/known_bugs/known/forged_custody_receipts.py`, expected to fail.
