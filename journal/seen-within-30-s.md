# What users see, against the goals of release 0.3.0

[docs/performance.md](../docs/internals/performance.md) and [docs/scenarios.md](../docs/internals/scenarios.md#results) have the figures. The runs on separate machines
are of d25e760, and the simulated ones of 01d76ff. [one-read-protocol.md](one-read-protocol.md), [shorter-windows.md](shorter-windows.md),
[junk-and-repair.md](junk-and-repair.md), [uplink-scheduler.md](uplink-scheduler.md) and [backlog.md](backlog.md) have each change's gain.

| Figure | 0.2.0 | Floor | Outcome |
|---|---|---|---|
| `basin-field` seen within 60 s; p99 | 97.2%; 84 s | 99.9%; 45 s | Met, also on separate machines with a power loss. The p99 through the gateway, 30 to 31 s, misses its target of 30 |
| The same with the sensors of 0.2.0 | 97.2% | 99.8% | Met |
| `field-42`, `steady-satellite-acks`, `one-injector`, `seal-hour-satellite`, `many-readers`, `declarations-under-load`, `captured-relays-100` | 6 to 99% | 99 to 99.9% | Met |
| `field-hostile-cells`; `burst-crash-narrow` | 45%; 33% | 99.9%; 99% | **Missed**, each on one seed of five |
| The feed with one injecting station | 3.4% | 99.9% | Met |
| After 45 minutes without a backhaul: timely again; backlog | 38 min; 51 min | 1 min; 10 min | **Missed**: the first on two seeds of five, the second on all |
| Bytes per reading for a follower | 765 | 60 | Met in the basin; **missed** in cells with a hostile member |
| The gateway at 40,000 readings/s | 5.2 cores; 4 GB | 2.5; 2 GB | Not run. The figures at 12,500 readings/s make a **miss** likely |
| 1,000 stations and a million sensors | | 99.9% | Met |
| Saturation, against 0.1.0 | 0.29; 0.82 | 0.9 | **Missed**: 0.86; 0.83 |

## The first run with a million sensors missed

At 76b7981, seven gateways saw every reading in time and the eighth 98.8%, which made 99.85%. That gateway served two cells with an injecting
station, and had received 12 million rows for each against 1.2 million for a healthy cell: junk makes the follower deliver whole open
ranges again. That remains. The second run followed 49015d0, which halved the follower's work, and ce59a1a, which limits invented rows. Their
shares of the gain were not separated, and the machines were others.

## A repeat with a million sensors had a biased sample

The `dist` profile after the prefetching of [replica-of-facts.md](replica-of-facts.md), with the stations and sensors on 12 machines of 8 cores, and
each of 8 gateways on one of 3. In 270 s the sensors took 27,005,336 readings and skipped none. Each gateway used 0.5 to 1.05 cores and at most 1.2 GB.

- All 197,453 scored readings were seen within 60 s, with a p99 of 27.8 s. **That does not establish the floor.** The sample was the ids that
  end in 00, and sensor `i` lies at station `i % 1000`. It covered the surroundings of 10 stations, and three gateways had none of it.
  `benchmarks/gateway_load.py` now samples by prefix, which covers all 1,000 stations, 142 cells and 8 gateways. The run was not repeated. With 399 stations the suffix covered every station.
- 342 sensors still lacked acks for 4,128 readings 60 s after the end, so 8 of the 12 fleets failed. The 113 of one fleet lay at 10 stations, as
  many as inject candidates and fake acks. Two of them had acks for their later readings and none for the earlier ones. A query showed as many verified rows
  as those 113 had taken, and 252 pending ones, probably injected. When they verified is unknown. [unacked-ranges.md](unacked-ranges.md) has two causes.

## A smaller cluster could not carry a million sensors

27922e2 without link-time optimization, with the stations and sensors on 10 machines of 8 cores instead of 12, and two gateways on each of four machines with 4 cores.
The size followed from the remaining budget, and the hosts' need had not been measured. After 130 s they were 0 to 14% idle, at load averages of 41 to 73. On four of them
the stations had not started when the sensors did.

The feeds fell behind: one gateway delivered 3,700 verified readings/s in its first minute, against 12,500 taken, and 19,000 in its last. The fleets had not ended at the time
limit, 110 s after their last readings were due, so their histories were lost and **the run has no score**. It would have missed the floor. Whether the hosts alone explain that is unknown.

## Regressions

- Backhaul bytes per reading in `measure.py --outage` rose from 240, 254 and 317 to 354, 389 and 421. A window of 3 has 7.5 more bytes of
  witnesses on each of seven hops, which would be about 50 of them. The rest is not traced.
- The ack p99 on satellite in that run rose from 6 to 7 s to 12 s. Not traced.
- `bench --rate 400000` used to end with 298 readings unverified. It now does not end within 8 minutes. Two samples 8 s apart showed the
  uncertified readings falling and the spools constant, so the lane for backlogs may give spools no turn while sensors retransmit.
- `radio-captured-relays` passed at 964c2e7 and gives 96% with seed 0 now: one sensor gets no ack for 200 s. Seeds 1 to 4 pass.

## `status` on satellite links

In the first basin run `status` called 25 healthy stations unknown. A handshake and a report need more than its 3 s there, so the timeout is 10 s,
and 6 s in the gateway.

## Against the first working version

`pastnet bench --stations 300 --duration 40s`, three alternating runs on 32 cores. All six were correct and had 100% within 60 s.

| Figure | b8416a0 | 01dee56 |
|---|---|---|
| Verification median; p99, s | 20.2-20.7; 35.2-37.3 | 14.4-14.6; 35.2-35.5 |
| Ack p99, s | 0.17-0.20 | 1.06 |
| Readings per CPU-second | 815-910 | 2,481-2,937 |
| Backhaul bytes per reading | 803-811 | 449-450 |
| Peak memory of a station, MB | 16 | 23 |

The workloads differ: 01dee56 acked 197,000 readings in a run of 90 s, and b8416a0 160,000 in 63 s.
