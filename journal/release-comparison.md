# Release 0.6.0 against 0.5.0

`benchmarks/release.sh` ran alternately with 14f16f8d and ea43113c, three times each, on an idle machine with 32 cores. [Performance](../docs/internals/performance.md#against-release-050) has the table.
The corrections after ea43113c are not in it; the run on [separate machines](separate-machines.md#release-060-the-questions) has them. In the second run of ea43113c the host withheld its processors for 2,269 CPU-seconds, and that run is included.

**What the round bought** is a third of the backhaul's bytes. **What it cost** is 7% of the radio's bytes in the field scenario, 12% of the saturated rate, and 3 MB of memory for a station.

**The ack p99 of `bench` rose from 1.1 s to 5.8 s,** and it now counts 19.5% of the frames as retransmissions. It is traced only in part:

| One cell, 900 sensors | Frames | Counted as retransmissions | Replies | Ack p90; p99, s |
|---|---|---|---|---|
| 0.5.0, 12 s | 2,742 | 0 | 1,115 | 1.0; 1.2 |
| 0.6.0, 12 s | 2,746 | 798 | 1,769 | 5.4; 5.9 |
| 0.5.0, 45 s | 5,720 | 0 | 1,648 | 1.0; 1.1 |
| 0.6.0, 45 s | 5,724 | 1,397 | 2,266 | 1.0; 5.8 |

No further frame is sent. A request that follows split blocks repeats the last of them whole, and so counts as a retransmission. The share of slow acks falls with the run's length, so they belong to
its start or its end. `fleet` had none in one run of 30 sensors, and the field scenario's ack p99 is unchanged. My first guess, a timeout of each sensor's first frame, would have added frames.
