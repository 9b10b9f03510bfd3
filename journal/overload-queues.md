# Overload queues

**Problem.** A cell at four times its links' capacity collapsed, and cells of the basin at four times its load showed no reading in time.

**Method.** `benchmarks/overload/` has one-cell scenarios with uneven rates, mixed links and 10% radio loss; `count_rates.py` and `benchmarks/drain/count_bytes.py` read them. The capacity
of its cell is about 570 readings/s. A figure is one simulated run unless it says otherwise. The machine was shared, at a load of 20 to 95.

## Where the bytes went

| Cell | Before |
|---|---|
| 3,800 sensors | 421 bytes a reading, of which **167 were packet headers**. Each request and each reply left in a packet of its own |
| 5,700 sensors | Each relay's share of shed sensors swung, and the cell certified 310 to 720 readings/s, with 71% seen in time |
| 22,800 sensors | Forwarded requests took 107 to 189 kB/s of about 360 for 160 s. Nearly all asked for the time, through three relays, and the slots refuse one that has queued. No reading was certified |

## The changes

| Change | Gain |
|---|---|
| A connection sends at most four short packets a second while its uplink queues | Alone, in a variant that was always on: headers fell from 63 to 33 kB/s at 3,800 sensors, and the cell of 5,700 kept up. At the planned load it saved 14 to 19% of the bytes, and the p99 moved by under 1 s |
| A relay's window of requests for the time, which picks waiting requests at random | With the first form of the next change, all sensors had the time after 130 s. Before, an eighth lacked it after 230 s |
| Members report the share to shed, and relays follow the `(k + 1)`-th highest. A relay outside the cell no longer needs enough late requests of its own | With a share that followed the queue alone: 370 to 450 readings/s |
| Between congestions the share follows the rate of fresh saves. On standby a relay forwards a quarter of the retries | 550 to 620 readings/s. The second rule alone saved about 3 kB/s |
| In a large cell, requests for the time go before readings | All sensors have the time after about 90 s |
| Weighted classes keep a share of a link that saves fill | Beside an injector 62% seen in time against 52%, and a point query's p99 10 s against 14 s. In `queries-in-overload.toml` it was worse: 43 s against 35 s |

## Results

"Before" is the code just before these changes. Rates are certified readings per second from 150 to 330 s.

| Simulated | Before | After |
|---|---|---|
| 22,800 sensors, seed 1; seed 2 | 166 | 616; 547 |
| Its skipped samples | 423,000 | 17,600; 14,800 |
| 15,050 sensors on other links, which no tuning used | 254 | 601 |
| `basin-cell-dead-member.toml`, seed 1: seen in time; skipped; sweeps without a quorum | 98.2%; 560; 889 | 99.8%; 10; 222 |
| `queries-in-overload.toml`: a point query's p99 | 152 s | 42 s, and 32 s on seed 1 |
| The planned load, whole; with a dead member: seen in time, and p99 | 100%, 28.3 s; 100%, 31.4 s (seed 0) | 100%, 28.1 s; 100%, 30.2 s (seeds 1 and 2) |

The runs of the first three rows were stopped before their final queries, so no checker judged them. The others had no violation and lost nothing.

| Real processes on field links: 22,800 sensors for 270 s, one run each, at the same time | 0.6.0 | Before this round's work on speed | After, with a first window of 32 requests |
|---|---|---|---|
| Sensors that had taken a reading after 90 s; 180 s | 4,765; 8,503 | 4,930; 7,267 | 21,368; 22,800 |
| Certified readings per second from 150 to 270 s | 134 | 113 | 534 |
| Four queries of one sensor | 4 to 12 s | 4 to 17 s | 2 to 3 s |

In the last run, a `query --all` 20 s after the sensors had ended showed 612,051 of 615,248 readings as verified, and none with a wrong index or timestamp. The spools were still draining,
and the run ended there, so it does not show that the other 3,197 arrive. In a further run, of 11,400 sensors for 90 s, all 102,578 readings were acked and verified.

## What failed

- **Draining the spools during the overload.** Short spools make poor stretches: coverage, stretches and fetched testimony took 90 kB/s, and the cell certified no more.
- **A share that follows the queue alone.** A sensor returns with a backlog up to 17 s after its admission, and then costs several times as much. The share swung by a factor of three.
- **Starting at `k + 1` reports.** Two captured members and one honest one on a narrow link shed a cell at the planned load: 78% seen in time in `two-captured-members.toml`. That run also ended with 4 readings lost and
  17 pending, while sensors still lacked acks. It was not traced, and is a lead for the basin's lost readings: fast sensors, shedding and forged receipts.
- **Priority for the time in every cell.** A cell of 3,800 sensors then shed for minutes after a start that takes 20 s. Giving it only after 20 s of requests came too late for a large cell, whose readings had filled the links.
- **Holding packets on every long path.** It broke the ack limits of `slow-relays` and `slow-notaries`, whose links are unlimited.
- **Smaller write-backs.** A reader that gave each slot only the certificates that it lacks, and first asked it again, still took 78 s and sent 10.7 MB beside an injector. After the new summary, slots still
  lacked hundreds to thousands of excerpts, so those certificates were not merely spreading. Each round then lists newer ones without evidence. It was not kept.

## What stands in the way

- **Samples are skipped at a common start.** A request for the time costs about 330 bytes, so three narrow links allow 600 a second: 40 s for 22,800 sensors before any loss.
- **Beside an injector the follower is late.** In `basin-cell-injector.toml`, cut to 150 s, 97% were certified within 60 s and 62% seen, because the follower read 440 bytes a reading from full links. That was one step before the final code.
- **Sweeps sometimes lack a quorum** beside a dead member and five narrow links. Point queries and final queries did not.
- Every origin gets as many frames, so the narrow links are full while the cellular ones are half idle.
- No run had relays outside the cell under overload, or a cell whose limit is its processors.
