# Acks and throughput were worse than in release 0.5.0

**Found by** the [comparison of the releases](../release-comparison.md). The ack p99 of `bench` had risen from 1.1 to 5.8 s, and a saturated cell handled a quarter fewer readings per CPU-second.

**Causes.** A sensor that splits blocks took the sample after a late one for the start of a burst, so it held that sample for 5 s, repeated two blocks and asked for an ack.
The CPU time had no single cause: six additions to each frame's path cost 1 to 5% each, mostly in cache misses.

**Fix.** A sample on the grid is never early. Most additions are removed or prefetched, which saves about 13% of the CPU time. **That does not reach release 0.5.0,** so the known issue remains for the CPU time: on an idle machine, a saturated cell handles 14% fewer readings per CPU-second.
[The journal entry](../cpu-and-ack-latency.md) has each gain, and what failed.

**Cost.** A relay and an origin remember 14,336 frames per generation instead of 16,384. A saturated cell vouches for short frames about a tenth of a second later. No format changed.

**Tests.** `the_sample_after_a_late_one_is_streamed_by_a_sensor_that_splits_blocks` fails without the first fix. `benchmarks/release.sh` measures both figures.
