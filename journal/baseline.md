# Baseline

Commit `b8416a0`, tagged `baseline`, is the first that runs the main job end to end. Nothing in it
had been profiled. Measured with its own release build on a 32-core VM that was also compiling (load
average 120 to 160), so latencies are pessimistic; `docs/performance.md` compares it with the present
version on an idle machine.

`pastnet bench --stations 300 --duration 5m` (40,000 sensors, 4,000 uneven readings/s):

| Figure | Value |
|---|---|
| Readings taken, acked, and verified through quorum reads | 1,200,020 each |
| Verified within 60 s, of 3,250 polled readings | 100%, p99 36.4 s |
| Ack p50, p99 | 83 ms, 305 ms |
| CPU of all stations | 2.55 cores |
| fsyncs/s per station | 10.4 |
| Peak resident memory, largest station | 18.9 MB |
| Backhaul and radio uplink bytes per reading | 784, 32.4 |

`pastnet bench --saturate --stations 7 --sensors 10000 --duration 15s --seal-interval 5s` on tmpfs:
46,000 readings/s and 14,100 per station CPU-second, with 10% of the frames retransmitted.
