# Two captured LoRa relays delay acks (open)

**Found by** [simulated runs](withheld-and-lost-replies.md).

**Symptom.** In `lora-withheld-acks` the p99 of the ack latency is 1,312 s against a limit of 300 s, and 493 to 1,162 s on seeds 1 to 8. No reading is lost or wrong.

**Cause.** Replies of several relays collide, so one pseudorandom relay transmits the ack of a retry. With two of three captured, each request fails with probability 2/3, and after three
failures the sensor waits for its next sample. Some sensors therefore miss several samples' acks in a row.

**The unexpected pass.** The entry also lists `python.liveness`, which fails if a sensor is still unacked when the run ends. That is the tail of the same distribution: it failed on one of the
seeds 0 to 8 (seed 5) with the same binary. A change that shifts any packet's time draws again, so nothing had fixed it. The entry therefore keeps it, and says so.

**Options,** by calculation; none was built.

| Option | Why it is not enough |
|---|---|
| A second relay transmits in the second receive window | Measured earlier: `lora-long-range` fell from 97% to 55% |
| The origin remembers which relay's ack arrived | Successive requests go to different origins, so each of seven would have to learn it for each sensor |
| The relays take turns by their own count of a sensor's retries | Their counts differ after one lost uplink, so that two transmit or none. Two retries reach only two of three relays |

**What is left to try.** New firmware could name the relay of its last valid ack in each request, if acks named their relay. That needs a new ack and a new field. Released firmware sends neither.

**Test.** `scenarios/lora-withheld-acks.toml`, expected to fail.
