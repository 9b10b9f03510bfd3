# Tail latency under loss, dead stations and a slow backhaul

All real-process runs shared a 32-core machine with other work, at a load average of 15 to 110.

## Readings that had no ack for minutes

`bench --stations 300 --duration 150s --radio-loss 0.1 --kill 15 --observed-sensors 2000
--poll-interval 4s` left 57 readings unacked in one run and 16 in the next. The benchmark was right:
each undrained sensor had two dead relays and one live one. Three faults of the sensor combined.

- Relays were ranked by their *remaining* backoff, so the one that failed last ranked lowest, even if
  it had only lost one datagram and the others were dead.
- A timeout counts against the relay and the origin. Dead relays so backed off the live origins, and
  backoff outranked "missing from the last acks", which steered the sensor to the dead origins.
- The timeout grew from the fourth frame, when the live relay had been tried once. At 16 s it then got
  one frame a minute.

Relay and origin could also rotate in lockstep when their counts had a common divisor (seed 70038).

`experiments/route-choice` runs 6,000 real sensors per case on a virtual clock, with 10% loss each
way. Cells show the ack p99 in seconds, and the sensors still undrained 135 s after the last fault.
From the second column on, two of three relays and two of seven slots are dead.

| Policy | Relays only | With slots | 0.5 s sampling | Right after a 10 s stall | Stall later | 30 s jam later |
|---|---|---|---|---|---|---|
| Original | 8.9, 2 | 53.9, 78 | 64.1, 62 | 71.0, 120 | 64.4, 37 | 118.5, 197 |
| A: rank by consecutive timeouts, sweep all pairs from the fourth, up to 11 frames before the backoff | 3.8, 1 | 5.9, 1 | 2.0, 3 | 52.5, 24 | 18.3, 12 | 124.4, 305 |
| **B: A with 9 frames, one backoff step per round over the relays, and less bias against slow relays** | 3.8, 0 | 5.8, 0 | 2.0, 0 | 41.0, 15 | 10.6, 0 | 69.6, 22 |
| B, and relays that failed before the outage join one round in four | 3.8, 0 | 5.6, 0 | 2.0, 3 | 43.1, 38 | 10.5, 0 | 45.3, 1 |
| B, and the only relay that worked gets half the frames | 3.7, 0 | 5.6, 0 | 2.0, 1 | 42.3, 16 | 10.5, 0 | 56.6, 6 |

In a first version of the experiment, ranking and the later backoff took the p99 with dead slots from
69 s to 10 s, and the sweep to 5 s.

I took A for the fix, and the benchmark then left 160 readings unacked. The machine had stalled, which
the experiment did not model: the inflated round trip marked the live relay as slow and started the
backoff from several seconds. Next I landed the fourth row, which wins after a jam. In two of four
benchmark runs it starved one busy sensor: with many frames a live relay often has two timeouts from
loss alone, so it counted as failed, and a trace showed it skipped for 14 frames. The last two rows
both trade the benchmark's case for the jam. B is the simplest, and never gives a relay less than its
share. It acked all 600,010 readings in three runs of three.

B costs 8 more frames at the start of an outage (118 against 110 in 30 minutes, with the longest
timeout raised from 16 s to 17.4 s). Its slower backoff displaced frames whose acks took 30 s, so a
very long round trip is now adopted at once. Adopting every longer one raised the undrained sensors
after a stall from 15 to 27.

What remains is the outage's frame rate: one try per relay and minute, which with this loss and two
dead slots fails four times in ten. Nothing is lost, since the blocks stay buffered.

## Verification p99

With `L = 5` and 10 s sampling, the fifth witness follows a reading within 30 s while all seven slots
sign. With one slot out, a third of the readings need the last one, after 40 s. That is 3 to 5% of all
readings when 5% of stations fail, so they set the p99: 40 s, plus up to 5 s until the next testimony,
plus up to 4 or 5 s until the next poll. The roofline for this layout is 40 s plus the poll.

| Option | Result |
|---|---|
| `L = 4`, 8-byte witnesses | 10 s faster, but 32.1 bytes a frame and 152 buffered readings: misses both targets (`witness-layout.md`) |
| `L = 4`, 6-byte witnesses | Meets all three, but multiplies the forgery probability at each notary by up to 2^16. Rejected |
| `L = 4` for two slots and 5 for the rest | Computed: 30.1 bytes, and a new format. Not built |
| A shorter testimony interval for all | Healthy cells would pay in backhaul, which has 5% of slack. Not built |
| **Urgent testimony** | A vouch for an uncertified reading at least 38 s old is signed within 1 s. Healthy cells have none |

| Verification p99 | Original | Routing alone | With urgent testimony |
|---|---|---|---|
| Simulator, one cell with a dead slot, polled every 0.5 s | | 45.4 s | 41.5 s |
| Simulator, `basin-faulty-stations` scaled to 42 stations, four of them faulty | 46.0 s | 45.9 s | 45.0 s |
| The benchmark above | 46.3 s | 46.6 s (A, stalled) | 43.4, 43.6, 43.7 s |
| `basin-faulty-stations` | 47.6 s | | 43.9, 44.2, 44.5 s |

The share within 60 s came from the routing: 99.970% to 100% in the benchmark, and 99.992% to 100% in
the scaled scenario.

In two of the three runs of the scenario about 270 of 1.6 million per-sensor queries found no quorum,
against none in the third and in one run of the original. Both had another deployment running beside
them, but so had the original. The cause was a defect of the reader (`reader.md`).

Urgent testimony first had its own commit, which raised the busiest station's fsyncs in the benchmark
from 9.5 to 10.6 a second. Sharing the next batch's commit brought that to 9.6. Backhaul in that lossy
run rose from 980 to 1,006 bytes a reading, and readers of a degraded cell check more signatures.
Sensors whose default windows need 40 s even in a healthy cell (20 s and 40 s sampling) always cause
urgent testimony; `urgent_testimony_interval_ms = 5000` turns it off.

## Ack p99 with a slow backhaul

An ack takes four hops (relay, origin, notaries, origin, relay) and one batch window: 4 x 100 + 135 ms
plus one commit, about 540 ms (these runs had the 135 ms window). With two slow notaries it needs all five others, so the slowest of five
fsyncs counts.

| Run of `basin-slow-backhaul`, sensors that hear a healthy station | p50 | p99 |
|---|---|---|
| Simulator, 42 stations, before and after the routing change | 479 ms | 549 ms |
| Real processes, 42 stations with the same load per cell | 471 ms | 543 ms |
| Real processes, 300 stations, three runs | 475 ms | 626, 648, 649 ms: **misses** 600 |

I expected a second batch wait or a bad origin choice behind the earlier 754 ms, and found neither:
the protocol is at its roofline. I then blamed the shared CPU and disk, but the history shows a period:
91% of the acks between 600 and 1,000 ms arrived in the first second of a 10 s key period, and without
that second the p99 is 540 ms. All 40,000 simulated sensors erase their time keys then, on the one thread
that also reads and timestamps their acks. That is the likely cause, and would not affect separate
devices; I did not profile it or change the generator, so the miss stands as measured. Under
0.3% of acks need a retransmission, all from 60 s sensors that are still learning the slow slots. A
shorter window on slow links would gain at most 30 ms before it exceeds 10 fsyncs a second, and would
cost backhaul bytes, so it was not built.

The sensors that hear only slow stations (0.5 to 3%, by the plan) take 4.5 s, which is the p99 over all sensors whenever
they exceed 1%. Such
a relay delays the frame and the ack by 2 s each, so no policy can improve on 4.4 s.

## Ack p99 in the 10 s after a kill

`bench --stations 300 --kill 1` gave 711 ms in one idle run, against a floor of 250 ms, and 140 ms for the previous release. It is no
regression. A frame sent to the dead station waits for a timeout of at least 500 ms, and about 1% of the readings in those 10 s are,
so the p99 falls on either side.

| `--duration 24s --observed-sensors 0`, nearly idle machine | p99 in those 10 s |
|---|---|
| 56d91fa | 141, 917 ms |
| 27d16be | 154, 182 ms |
| 27d16be with an origin's turn of 1 s instead of 3 s | 145, 167, 147, 174 ms |

Two causes add up. Frames sent to the dead relay are 0.52% of the readings in every run: nobody can tell a sensor about that before it
tries. The dead origin's 3 s turn adds 0.7% if it falls in those 10 s.

| Option | Result |
|---|---|
| A turn of 1 s | Computed: 0.25 to 0.5% every time instead of 0 to 0.7%, so up to 1.0% in all and no margin. Rejected |
| The relay hands the frame to a live notary | Only the addressed origin has the key of the link tag. Another would store unauthenticated frames, so any radio could fill its candidate limit. Rejected |
| The relay infers a dead origin from silence | Needs a timeout above the slowest healthy ack, which a slow backhaul makes 4 s. Not built |
| **The relay answers with a negative ack when its connection to the origin is closed or refused** | Removes the origin's share. The healthy path does no further work |

A negative ack is an individual ack without shares, so the format is unchanged and an older sensor handles it as an invalid ack. The
sensor treats it as an early timeout, against the relay too: otherwise a captured relay could refuse every frame and keep its rank.
The transport reports events and not a state, because the state "down" would stay until the next dial, long after a recovery.

`bench --stations 300 --duration 60s --kill 1` on four 8-core virtual machines, with the phase of the turn logged by a temporary patch.
The first 12 runs with negative acks alternated with the 12 without. The victim was the busiest relay; a window has 40,300 readings.

| Dead origin's turn in the window | Without: runs, p99, share above 250 ms | With negative acks |
|---|---|---|
| All 3 s | 5, 628 to 713 ms, 1.03 to 1.24% | 7, 143 to 153 ms, 0.51 to 0.53% |
| A part | 2, 146 and 653 ms, 0.69 and 1.06% | 7, 143 to 167 ms, 0.51 to 0.52% |
| None | 5, 144 to 148 ms, 0.52 to 0.55% | 10, 143 to 155 ms, 0.51 to 0.53% |

All 24 runs meet the floor, and four miss the target of 150 ms. Backhaul (766 to 776 bytes) and fsyncs (7.8 to 7.9 a second) did not
change. Cores were 1.8 to 2.7 with and 1.9 to 2.4 without in the alternating runs, too noisy to compare.

With `--radio-loss 0.1 --kill 15`, four runs each, the ack p99 was 1.83 to 1.85 s with and 1.84 to 1.86 s without, and every reading
verified. The slowest single ack took 12, 17, 23 and 36 s with, and 12, 12, 15 and 21 s without; I found no cause for a difference.

What remains:

- A station that loses power or its link closes no connection. Its relays learn of it only after 8 s, so the first 10 s cost as before.
- On those machines the p99 over the whole run was 144 to 304 ms, with or without negative acks. Apart from the dead relay, the slow
  acks come in the first 21 s, in bursts 3 s apart. That fits the TLS handshakes of each origin's first turn; I did not profile it.

My first directed test passed without the fix. It killed a slot whose share came last, which sensors already avoid as an origin.

The turn of 1 s failed `unsealed_storage_is_flat_over_sixty_intervals_with_and_without_an_absent_notary` by the number of segments.
The seals are regular until the absent notary restarts, and then the last 12 s of readings go into four segments, without overlap.
That fits the rule that a reading waits for the testimony of every live slot, with a split that depends on the frames' timing.

## The slow backhaul, with a generator that keeps receiving

The generator now wakes at most 256 sensors before it reads replies again. That confirms the suspected cause: on an idle machine the
ack p99 of sensors with a healthy relay went from 670 ms to 543, 544 and 547 ms. The stations did not change for it. On a machine at a
load average of 50 to 110 it was 581 and 623 ms.
