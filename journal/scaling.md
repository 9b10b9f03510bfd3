# Capacity from 4 to 32 machines

**Target.** 32 machines should save at least 90% of eight times what 4 do. They reach 76 to 85%.

**Method.** The VMs differ in speed by up to two times, so all runs use the same 32, with four cores each: as eight deployments of 4
machines at once, or as one of 32. Each machine has 7 stations and runs `fleet --shard I/N --saturate 8000 --duration 20s` for 2,000
sensors, one reading per frame, with a seal every 10 s. Commit 27d16be.

| Alternating runs, readings/s | 1 | 2 | 3 |
|---|---|---|---|
| Eight deployments of 4 | 821,000 | 941,000 | 971,000 |
| One of 32 | 696,000 | 720,000 | 736,000 |
| Ratio | 85% | 76% | 76% |

In the third pair `query --all` returned all 34,138,748 acked readings as verified.

## Where the rest goes

One further run each, with the CPU time of all machines sampled for 10 s:

| Machines per deployment | Readings/s in all | pastnet's processes | Other work | Idle |
|---|---|---|---|---|
| 4 | 958,000 | 49 µs per reading | 47 µs | 28% |
| 8 | 863,000 | 52 µs | 59 µs | 25% |
| 16 | 774,000 | 55 µs | 70 µs | 24% |
| 32 | 720,000 | 57 µs | 79 µs | 23% |

These VMs reach each other through a tunnel that runs on their own cores, which is presumably most of the other work; it was not profiled.
That part grows by 70%, and pastnet's by 17%, which alone would give 86%. Cells share nothing, so the roofline is 100%. Two things change
with size: with 4 machines a quarter of all messages stay on one machine, against 3% with 32; and each generator spreads its datagrams
over 224 relays instead of 28, so fewer share a system call.

**Tried.** Three times as many readings in flight, in case the slowest cell held a generator's whole window: 984,000 and 712,000, so no
gain. Not tried: a generator per relay's machine, as real sensors would be, and machines with a real network interface.
