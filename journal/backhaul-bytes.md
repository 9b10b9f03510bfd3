# Bytes and CPU time per reading after release 0.3.0

**Problem.** Release 0.3.0 raised the backhaul from 219 to 364 bytes per reading on cellular links, and the shorter window explained about 50 of
them. Its CPU time missed the floors at the basin's load and at saturation. [docs/performance.md](../docs/internals/performance.md) has the present figures.

## Every byte

A temporary trace of each message in `measure.py`, without a fault; one run each. A write costs 22 bytes of TLS, 52 of TCP and IPv4, and a pure TCP
acknowledgement of 52; with further segments and retransmissions that is 137 to 147.

| Bytes per reading | 0.3.0 | With every timely slot in an ack | Lower limit |
|---|---|---|---|
| Save: 6 copies of a 21.7-byte block and its header | 165 | 160 | 130 |
| Heard: one copy, and two link tags | 38 | 36 | 19 |
| Testimony | 22 | 21 | |
| Heartbeats | 9 | 9 | |
| Shares, requests, acks and hints | 7 | 6 | |
| TLS, TCP and IP; writes per reading | 122; 0.89 | 84; 0.57 | |
| Total | 362 | 314 | 149 |

**Cause.** A cell sent 3.8 batches a second, where turns of 3 s need 1.3. An ack had the first `q` shares, and a sensor avoids the origins that its
last three acks lack. Since 0.3.0 the first ack stands for all three, so each sensor avoided a random three of seven origins. Each further origin
in a window costs 12 writes, or 1.7 KB. The 219 bytes of 0.2.0 came from runs too short for three acks.

| Option | Outcome |
|---|---|
| The first ack counts once again | Not built: it raises the ack p99 of `slow-notaries` from 1.4 to 3.8 s |
| An ack waits up to 250 ms for the slots that are as fast as the quorum, and a slow origin omits its own share | Built: 2.2 batches a second. The rest follows lost packets in first acks |
| The sensor keeps the origin of any first ack | Failed `a_slow_origin_is_avoided`. It now does so only if the ack has more than `q` shares |
| A small batch without requests waits for the testimony | Not built: an estimated 13 bytes, and false gap reports at periods of 5 s |
| Frames sorted by sensor, with one length and payload form per list | Not built: an estimated 20 bytes |

**The target of 250 is missed.** Blocks, testimony and heartbeats alone are 179 bytes, and 1.3 batches a second need about 55 of packet headers. It
needs both unbuilt options and a longer batch window, or shorter witnesses.

## CPU time at the basin's load

| Change, on one 8-core VM; one run each | Cores | Wake-ups per reading |
|---|---|---|
| 0.3.0 | 1.10 | 1.46 |
| Every timely slot in an ack, with the sensors of 0.3.0 and under `perf` | 1.06 | 1.37 |
| The sensor's part of that; only X25519; requests do not wake a station. Under `perf`, and not timed separately | 0.96 | 1.08 |

**Wrong belief:** listing X25519 first avoids P-384. P-384 arithmetic was still 3.4% of the profile, until the group was removed.

The rest is flat: TCP writes 13%, peers' testimony 11%, the radio 10%, commits 9%, the polling reader 8%, storing batches 8%, own testimony 6%. Log
compression is 6% within those. **The target of 0.6 cores is missed.** Polling the radio twice per window would save an estimated 0.03 cores and add 0.3 s to acks.

## Saturation

Profiles of 928b440 and of this release, in nanoseconds per reading and notary, showed what flat shares had hidden.

| Cost | ns | Change |
|---|---|---|
| A binary search over all rows for a frame that overtook another | 230, with single readings | The search starts at the expected offset |
| The receive time, computed four times per row for a seal | About 170 of 1,715, with 100 per frame | A selection network gained at most 4%. A shortcut for equal times, with the next row, raised the ratio from 0.81 to 0.93 |
| Parsing rebuilt leaves again for impossible times | 35 | Skipped unless a reading is dated ahead |
| Preallocation after a small commit among large ones | About 25 | It follows the mean size of the commits |
| Looking up the routes of every ack | 54, with single readings | Only for retries and backlogs; not timed by itself |

The targets against the peers are **missed**; [notary-speed.md](notary-speed.md) has the roofline. The origin's table of recent frames still costs
about 100 ns in cache misses.

## Memory and disk

`fleet` reads its clock with a raw system call, which libfaketime does not see. That is why `bench` did not end under it, and a first run of 31 MB
was invalid. With `--features rustix/use-libc`, stations peak at 33 to 44 MB, so **the floor of 35 MB is missed**. 9 MB are mapped files. Page faults
without purging attribute the rest, per station:

| MB | First touched by |
|---|---|
| 7.6 | Making or checking a seal: its leaves, and unpacked copies of each series |
| 3.5 | Rows that are not packed yet |
| 1.8; 1.7; 1.6 | References to testimony; digests of streamed blocks; packed rows |

`MIMALLOC_PURGE_DELAY=0` gave 34 to 36 MB against 36 to 44 in one run, which still misses. A seal that streams its leaves is not built.

A station writes 20 to 25 KB/s, so **the target of 12 is missed**. By estimate, 8 KB/s of records are written twice, first as zeros, and each of
1.3 commits a second rewrites a partial page. Reusing old log files in place of the zeros is not built.

## Catch-up, acks and readers

- A catch-up after 60 s brings 106 KB of readings instead of 68, because it includes 55 s of witnesses, which a window of 3 makes longer.
- In one trace on satellite, 5 s passed before the connections were up, and the stages then took a round trip each, an empty disk 11 of them for statements.
  A seal had fallen in the outage, and 700 KB of testimony came in long form.
- With one member off, the ack p99 on satellite is 10 s, and on narrow links 4 to 7 s. Without a fault it is 6.0 to 6.8 s on satellite, and 8.3 s on
  separate machines. An ack takes two round trips, a window and, at 2% loss on four hops, often a TCP timeout. No change was tried.
- During the catch-up after 14 hours, one run's polls took up to 46 s and saw 90% in time, while the ack p99 stayed at 3 s. That is not traced.
- Twelve greedy readers leave a thirteenth a thirteenth of the spare uplink, so its polls take up to 47 s. Serving the connection with the fewest
  bytes first would favour it, but could starve long reads, and is not built.
