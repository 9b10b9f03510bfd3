# A sensor skipped samples with an almost empty queue

**Symptom.** In `third-outage-within-seconds`, a sensor with six channels at 1 s skipped up to three samples at the start of the third outage, on 15 of 24 seeds. `outage-after-relay-restart` did so on 2 of 24.

**Wrong guess.** The queue was thought to be full of the previous outage's blocks, which would have made the relay's 5 s the cause. In the trace every block had its ack 5 s before the first skip.

**Cause.** The ack that emptied the queue also ended the sensor's recent receipt, because no run needed an ack of its own. But the last run of an outage is released only once the `L - 1` blocks after it are acked.
The third outage began first. The runs were thus still over half full, three timeouts ended the recent ack, and a sample that is not retained needs one of the two.

**Fix.** A receipt stays recent while the oldest run starts earlier than any does in normal service. Both scenarios then skip nothing on those 24 seeds.

**Cost.** A sensor that does not encrypt uses the longer frame version for its requests until that run is released.
