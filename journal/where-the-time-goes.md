# Where the time goes

## Question for separate machines

The basin's 300 stations fit on one machine, but there they share its cores, its disk and a loopback interface without a real MTU. So one
machine cannot say what share of its time a station computes, sends or syncs, or which cells finish last for reasons of their own. Ten
2-core hosts with an MTU of 1,500 and one machine for the sensors and readers answer that. A second group runs four times the load.

## The main job at `917c0140`

`benchmarks/phases/basin.toml`, whose README has the methods: 300 stations, 40,000 sensors with uneven rates, mixed field links, 10% radio loss, and 15 dead, slow or hostile stations.
A seventh of the sensors is scored. The hosts' processors differ by up to a factor of 2. It ran twice, because the first run's sampler looked in the wrong directory; that run's times are in brackets.

| | One reading, in normal service | The backlog of a 300 s outage of all links: 1.2 million readings |
|---|---|---|
| Time | Median 16.0 s [16.1], p99 28.6 s [28.8]; 100% within 60 s | **657 s** [668] |
| Limit | Median 10.4 s, p99 22.4 s: the wait for a quorum's witnesses (10; 20 s) and four one-way trips (0.4 s; 2.4 s by satellite) | **6.4 s** for the slowest cell, at 60 bytes a reading on all of its uplinks |
| Time over limit | 1.5; 1.3 | 103; 29 for the median cell |
| Half; 90%; the last of the 42 cells | Their p99: 28.5; 29.1; 30.0 s | All saved: 100; 164; 647 s. All seen: 106; 174; 657 s [107; 158; 668] |
| The same of the stations | | Spool 99% empty: 145 s; 285 s; never |
| The mean station, up to the 90% | Computing 1.2%, fsync 0.6%, sending to peers 18.8% and to readers 2.8%, waiting 76.6% | Computing 2.4%, fsync 2.5%, sending to peers 52.0% and to readers 7.8%, waiting 35.9% |
| It waits for | The sensors' next samples, and the timers of the batch (1 s), the testimony (5 s) and the poll (2 s) | Its cell's narrowest uplinks: the station at the 90th percentile sends to peers 84.5% of the time |
| Why the last were last | A dead member in three of the last four, which costs 1 s | **A fault:** the last three are the three cells with an injecting member (251, 295, 657 s). The next has five narrow links (175 s, busiest uplink 98%) |

The first column is within twice its limit, and its tail is short. The drain is neither, and it is not the processors: the links are busy, so each reading must cost fewer bytes.
Its tail is a single hostile member.

**It also lost readings.** The runs ended 10 minutes after the outage with 433 and 295 readings that the checker calls lost, and 46 and 33 skipped samples. Both passed, because the checker excuses
a loss beside a captured origin. In the first run, every scored reading that was not seen belonged to a cell with an injecting member. No shipped scenario had combined that member with an outage.

**A wrong split.** The first version cut the wait at `received_at`, and got a negative save time. That is the time of the third witness, and a certificate needs the fifth.

## Four times the load

160,000 sensors for five minutes without an outage, on twelve 2-core hosts; one run, without the stations' shares. The busiest hosts ran at 94 to 99% CPU, partly for their tunnels, so this
finds a kind of failure and not its threshold.

68.9% were seen within 60 s. The cells split in two: 29 were at least 92% timely, and **13 were at 0%**, with a p99 above 320 s. Saving kept up (ack p99 36 s), and 3,835 final queries had no quorum.
So a cell past its limit collapses, where it should queue.

## Question for the second run

The drain in stretches, the split blocks, the bound on an injector and the shedding under overload were each measured in one simulated cell. Do they hold together at full size, on real processes?
The fourfold load now gets 4-core hosts, so that their processors are not the limit.

## The main job at `c2791433`

The same machines and scenario, one run, after stretches, split blocks, encryption and shedding. The planner now forms other cells, so the faults and links meet in other combinations.

| | One reading, in normal service | The backlog of the 300 s outage |
|---|---|---|
| Time | Median 16.0 s, p99 28.8 s; 99.999% within 60 s | **156 s**, from 657 |
| Limit | 10.4 s; 22.4 s | 8.8 s for the slowest cell |
| Time over limit | 1.5; 1.3 | 18; 27 for the median cell |
| Phases, median and p99 | Witnesses 10.0, 20.0 s. After them 6.3, 17.5 s, of which the radio and the save take 1.2, 11.4 s | |
| Half; 90%; the last of the cells | Their p99: 28.5; 29.3; 31.4 s | All saved: 90; 127; 149 s. All seen: 93; 134; 156 s |
| The same of the stations | | Spool 99% empty: 108 s; 148 s; never |
| The mean station, up to the 90% | Computing 1.4%, fsync 1.4%, sending to peers 16.6% and to readers 2.7%, waiting 77.9% | Computing 3.1%, fsync 6.0%, sending to peers 48.1% and to readers 8.2%, waiting 34.9% |
| Why the last were last | Each of the last four has a dead, slow or hostile member | **Slower links:** the last three have four or five narrow ones, and their busiest is 93 to 101% full |

No reading was lost, against 295 and 433, and 27 samples were skipped. The tail fell from 483 s to 22 s. The run took 1.4% fewer readings than the first two, all outside the two scored ranges; the cause is unknown.

**The median cell gained only 12%,** and the bytes of normal service fell by as little, where one cell of equal 10 s sensors without radio loss gains 39%. This traffic has 1 s and 60 s sensors, which gain 16% and 5% in the simulator,
and 10% radio loss. The benchmark that guided that work was too even.

### Four times the load

On twelve 4-core hosts, the busiest at 66% CPU; the machine of the sensors and readers was at 78%. Of all readings, 81.1% were seen within 60 s, against 68.9%, and 2 cells were at 0%, against 13.
The first run's hosts were saturated, so part of that gain may be theirs. Reads got worse: the checker counted 7,532 violations of liveness, against 3,835, and 183,103 readings stayed unread. Two readings were lost.
The mean station sent 53% of the time and computed 3.6%. The last four cells have three to five narrow links and a dead or injecting member, and their busiest uplink is 90 to 99% full.

## What stands in the way

- **The drain is 18 to 27 times its limit, and bound by bytes.** In the last cells the busiest uplink is full, while the mean station sends 56% of the time. The limit assumes that a cell's links share the bytes by their
  rates, but every member sends about as much, so the narrowest decide. Both must change: fewer bytes for a short backlog, which still goes mostly as whole frames, and fewer of them from a narrow link.
  In one simulated cell of 490 sensors on mixed links, after 300 s, saves of whole frames took five times the bytes of stretches. But 95% of all readings were acked, so the sensors themselves
  repeat that backlog. Stretches for shorter spools would not replace those saves: an origin would have to save a repeated block by its digest, or with one slot's witness.
- **A cell past its links' limit still fails reads,** although it now keeps certifying.
- **Normal service is within twice its limit.** The rest is three timers, which buy bytes.

## Question for the third and fourth runs

The fixes after 0.6.0 changed the scheduler, the shedding and what a relay may ask, so the table above no longer describes the code. Where does the drain's time go now, and after the work on it?
One machine cannot say while it also compiles: its stations would wait for the processor. The machines are those of the first two runs, so that the tables compare.

## The main job at `1b512ff6`, before the work on the drain

One run, with the same planner, so the cells and faults are those of `c2791433`.

| | One reading, in normal service | The backlog of the 300 s outage |
|---|---|---|
| Time | Median 16.0 s, p99 28.8 s; 99.999% within 60 s | **275 s**, from 156 |
| Limit | 10.4 s; 22.4 s | 8.8 s for the slowest cell, 3.4 s for the median one |
| Half; 90%; the last of the cells | Their p99: 28.5; 29.6; 33.0 s | All saved: 87; 128; 268 s. All seen: 92; 136; 275 s |
| The same of the stations | | Spool 99% empty: 135 s; 175 s; never |
| The mean station, up to the 90% | Computing 1.4%, fsync 0.8%, sending to peers 16.9% and to readers 2.8%, waiting 78.2% | Computing 3.2%, fsync 7.0%, sending to peers 51.2% and to readers 7.1%, waiting 32.4% |
| Why the last were last | Each of the last four has a dead or slow member | **A fault:** the last has an injecting member and four narrow links. The next two (152, 144 s) have four or five narrow links. The busiest uplink of each is 91 to 98% full |

No reading was lost, and 52 samples were skipped.

**How the limit is counted.** It divides 60 bytes a reading by the sum of a cell's uplink rates. That assumes that any member can send any byte, so one cellular link would carry nearly all of them.
But a spool can leave only by its own relay's uplink, a reading is seen only after five members have sent their testimony, and the follower's bytes are not counted. So it is a lower bound that no protocol reaches on a cell of mostly narrow links.

The fourth run also repeats the fourfold load, as `fourfold-basin.toml` on twelve 4-core hosts: does the new shedding leave a cell at 0%, fail a read or lose a reading?

## The main job at `61cc3b1c`, with [backlogs in runs](backlog-drain.md) and [queued overload](overload-queues.md)

One run, on the same kinds of machine and with the same cells and faults.

| | One reading, in normal service | The backlog of the 300 s outage |
|---|---|---|
| Time | Median 16.0 s, p99 28.9 s; 100.000% within 60 s | **94.5 s**, from 275, and from 156 at `c2791433`. The floor of 60 s is missed |
| Time over limit | 1.5; 1.3 | 11; 18 for the median cell |
| Half; 90%; the last of the cells | Their p99: 28.5; 29.2; 35.4 s | All saved: 56; 73; 88 s. All seen: 62; 80; 94.5 s |
| The same of the stations | | Spool 99% empty: 100 s; 116 s; never |
| The mean station, up to the 90% | Computing 1.3%, fsync 1.0%, sending to peers 16.8% and to readers 2.8%, waiting 78.1% | Computing 3.3%, fsync 7.2%, sending to peers 55.6% and to readers 8.5%, waiting 28.4% |
| Why the last were last | Each of the last four has a dead or slow member | **Slower links:** each of the last four has four or five narrow ones, and its busiest is full. The injector's cell is now fourth, at 83 s |

All 3,544,746 readings verified, and 8 samples were skipped. The tail is 15 s. **What stands in the way** is still bytes on narrow links: the station at the 90th percentile sends to peers 90% of the time,
and the mean one 56%, because every member sends about as much.

Two figures got worse, and neither is traced. The run took 0.7% fewer readings, and those seen within two sample periods fell from 879,000 to 395,000.
Three simulated cells with that load and outage show neither: both builds take 254,300 readings, and see 74,100 and 76,100 that soon.

`scenarios/basin-field.toml`, on twelve 4-core hosts, showed 99.9995% of 937,657 readings within 60 s, with a p99 of 31.4 s.

### Four times the load

`fourfold-basin.toml`, one run on twelve 4-core hosts. All 4,587,278 readings verified, and no promise was violated; 0.6.0 lost 2 and had 7,532 violations of liveness.

| | |
|---|---|
| Seen within 60 s | 95.7%, from 81.1% |
| The cells' p99: half; 90%; the last | 53; 77; 266 s |
| The mean station | Computing 3.3%, fsync 2.9%, sending to peers 48.6% and to readers 6.8%, waiting 39.1% |
| Why the last were last | Each of the last four has a dead or injecting member, and its busiest uplink is full |
| Reads | 7,314 of 9.1 million answers were incomplete. A point query took 23 s at the median, and 74 s at the p99 |
| Skipped samples | 2,983 |

So the floor of no failed read is missed. Reading, not saving, is what is late: the radio and the save take 2.1 s at the median, and the testimony and the read add 21 s.
