# What the corrections of 0.5.0 cost

`pastnet bench --duration 20s` (28 stations, 40,000 sensors, no faults), release builds, three alternating runs of each on one idle machine with 32 cores.
Every reading of every run was acked and verified.

| | 0.4.0 | With the first corrections |
|---|---|---|
| fsyncs/s per station, mean | 4.8, 4.7, 5.1 | 9.2, 9.3, 9.1 |
| Ack p99, ms | 1,118, 1,116, 1,116 | 1,135, 1,116, 1,124 |
| Verification p99, s | 30.0, 30.1, 28.1 | 28.8, 31.5, 31.0 |
| Verification maximum, s | 32.1, 32.4, 31.2 | 35.0, 34.9, 37.1 |
| Station cores | 0.82, 0.79, 0.82 | 0.79, 0.71, 0.87 |
| Backhaul bytes per reading | 312, 308, 310 | 306, 309, 316 |

The syncs double because each commit also syncs its high-water mark (J9, J48). What that does to a field station's flash and latency is unmeasured.
The slowest of about 310 observed verifications is 3 to 6 s later in every pair; that was not traced.
