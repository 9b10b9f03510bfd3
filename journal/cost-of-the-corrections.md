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

## At the basin's size

Three alternating runs of 0.4.0 and of 5feb4547 on an idle machine with 32 cores; `docs/performance.md` has the options. All were correct.

| | 0.4.0 | 5feb4547 |
|---|---|---|
| 300 stations: cores | 0.77, 0.81, 0.89 | 0.81, 0.82, 0.91 |
| 300 stations: fsyncs/s | 1.3, 1.4, 1.4 | 2.4, 2.4, 2.3 |
| 300 stations: resident MB | 24.4, 24.7, 24.7 | 25.9, 26.1, 26.2 |
| 300 stations: verification p99, s | 35.1, 35.0, 35.8 | 35.8, 35.6, 35.3 |
| One saturated cell: thousand readings per CPU-second | 53.7, 49.9, 45.3 | 51.1, 42.8, 44.7 |
| One saturated cell: thousand readings/s | 153, 157, 148 | 149, 140, 90 |

The run with 90,000 readings/s took 10 s longer than the others, at the same cost per reading. That was not traced.

The receive time now includes the wait for witnesses (L23). With that wait in its model, `segment_size` gives 0.58 instead of 0.53 bytes per reading for the sample series.

`basin-field.toml` in the simulator, seed 0. Both runs verified every reading and violated no rule.

| | 0.4.0 | 5feb4547 |
|---|---|---|
| Seen within 60 s | 99.9994% | 99.9995% |
| Seen, p99 | 31.9 s | 31.7 s |
| Ack p99 | 11.4 s | 11.5 s |
| Radio bytes per reading | 93.8 | 93.8 |
| Read by the sweeps, bytes per reading | 35.6 | 37.4 |

At 5feb4547 the other basin scenarios pass with seed 0. `basin-soak` was stopped after 670 of its 3,600 simulated seconds, which had taken 35 minutes and 10 GB on a shared machine.
