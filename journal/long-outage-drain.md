# The drain of a 72-hour outage

## The run

`benchmarks/outage.py` drained the spools of 950 sensors on seven real processes: 24,622,100 readings in 70.2 million frames, with 5% holes in each spool. The build was 1b512ff6,
and the machine had 32 cores and other load. Two members started late, and one was killed once. **The run did not finish**, and its verdicts were not counted.

| After | Spooled frames | Pending readings | Peak of a station |
|---|---|---|---|
| 3 minutes | 63.7 million | 16,560 | 304 MB |
| 22 minutes | 34.9 million | 130,463 | 599 MB |
| 47 minutes | 19.5 million | 289,652 | 813 MB |
| 63 minutes | 14.6 million | 261,494 | 813 MB |
| 87 minutes, when it was stopped | 14.1 million | 223,939 | 816 MB |

After 84 minutes the stations had sealed 24.38 million readings, and had sent each other 2.42 GB on loopback: **99 bytes a sealed reading**. Each had used 2,000 to 2,200 s of
CPU time, or about 86 microseconds a reading. From the 22nd minute the longest spool lost 2,400 frames a second, and in the last 20 minutes about 100.

## The cause

A relay asks the slots which of its readings have certificates, and a slot limits the work for each relay to 2^20 units a second. Late in the drain every segment spans most of the outage, so
a query reads its sensor's leaf in each of about 78 segments. A station with temporary logging counted 25,000 to 45,000 units for one query, so about 30 fit into a second.

**A slot silently dropped the queries beyond that budget.** The relay waited 15 s for its timeout, and starts no further batch while two await their first answers. So it worked for about a second,
and then waited: 32 of that relay's 270 rounds of queries ended in the timeout. The frames that fill the holes beside the pending readings lay behind millions of certified ones.
Why the rate fell further after an hour was not traced, because the first build had no such logging.

A message whose own queries cost over twice the budget also got a shortened answer, which the relay ignores, and so it was repeated without end. That follows from the code, and did not occur in the logged minutes.

## What was tried

| Attempt | Result on the same deployment |
|---|---|
| Keep querying while the slots report that they are busy, on the guess that their open vouches had reached the quota | They were not busy then: none of 1,036 logged answers said so. The longest spool lost 1,800 frames a second, one lost none in 200 s, and the pending readings fell by 8 a second. Undone |
| A slot queues the queries beyond the budget, and answers them in the following seconds | The longest spool lost 8,300 frames a second, from 61 to 286 s after the restart. The pending readings first rose to 232,115, and then fell by 320 a second |

Each is one run at a load average of 70 to 200. The queue holds 96 messages or 64 KiB for each relay, and leaves the budget as it is.

The run with the queue was stopped after 14 minutes, with 8.9 million frames spooled and 163,000 readings pending, so no verdicts were counted.

## What remains

- The budget allows about 30 queries, or 10,000 frames, a second. More needs a lookup that does not read all of a sensor's leaves.
- **The queue does not end all stops.** 326 s after its restart the pending readings jumped to 245,000, and the spools then stood still for about 120 s. That is how long a relay waits for slots that are
  busy with open vouches, although no log shows their answers. The frames then left through their origins. The first run also slowed down near that number, so this may be its second cause.
- On that path a relay checks whether a sensor is halted before it checks whether a frame is certified, so certified frames could fill its index. This was read in the code, and not reproduced. The first attempt addressed it.
- A restart offers the settled frames of partly delivered files again: 2.5 million here.
