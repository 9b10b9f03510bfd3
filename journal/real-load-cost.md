# CPU and memory at the real load

Two targets were missed at 4,000 readings/s on 300 stations: 1.7 cores, and 24 MB per station with hourly seals.
"Before" is commit 56d91fa. CPU figures are from `bench --stations 300 --duration 50s` on an idle 32-core VM.

## CPU

### Profile and roofline

Shares of the stations' CPU time before, from `perf record -g` over 15 s. The first row overlaps the next two, and
perf's own work at each context switch inflates it.

| Share | Work |
|---|---|
| 31% | Waking up, and waking another process on an idle virtual CPU |
| 16% | TCP writes |
| 13% | `fdatasync`, which waits three times on this ext4 |
| 6% | Vouching, nearly all of it the first seek of each sensor's chains, in half-empty vector lanes |
| 3% each | TLS handshakes; seals and checkpoints; peers' testimony |
| 1 to 2% each | The polling reader; the search for repairs; clock reads; each of the two high-water marks; the commit marker |

Per reading the stations made about 4.8 `epoll_wait`, 3 `recv`, 3 `writev`, 1.7 `pwrite` and 0.6 `fdatasync` calls. The only
needless call found was one `accept` per second.

`experiments/durable-writes` times 294 processes that only wake and commit, per commit, one to four runs each:

| Work | µs |
|---|---|
| Wake-up alone | 35 |
| With write and `fdatasync` | 129 to 149 |
| The same with `O_DIRECT`; with `O_DIRECT` and `O_DSYNC`; preallocated page by page | 141; 132; 132 |
| With the high-water mark, written; stored in a mapping | 150 to 159; 144 to 151 |
| With the mark and the commit marker, as a station does | 154 to 159 |

No other way of writing is measurably cheaper, and dropping the marker would gain at most 0.06 cores, so the log is unchanged.
At 2,500 commits/s this is 0.39 cores. Each reading also wakes its relay twice, which is 0.28 cores, and needs three TCP
writes of about 28 µs, which is 0.33. So this protocol cannot get under about **1 core** on this VM.

### Changes

Each of the first four ran alone in one of six concurrent 49-station clusters, once. CPU differences of that size are within the
noise, so the wake-ups, which are counted, are the better evidence.

| Change | Wake-ups per reading | CPU |
|---|---|---|
| None | 4.20 | |
| X25519 first. **Surprise:** rustls 0.23.49 with `ring` prefers P-384 | 4.19 | +0.5% |
| An origin reads its relays once per window, from a second event queue | 3.80 | -1.8% |
| A commit waits 2 ms for other origins only while origins alternate (0.4 more fsyncs/s) | 3.85 | -1.2% |
| Vouching runs per 8 KB of frames or per second, not after each commit | 3.74 | -0.7% |
| All four | 3.01 | -6.5% |
| All four at 300 stations, where fewer relays are members of the origin's cell (one run) | 4.71 to 3.24 | 2.13 to 1.84 cores |

A first such run was useless: the host took 807 s of CPU from the VM, and every cluster cost twice as much.

Deferring *radio* reads had failed ([runtime.md](runtime.md)) because a frame that missed the end of a window waited for the next.
Here the origin itself reads its relays just before it flushes, so no frame can miss.

Two more changes were timed only together: the window grew from 135 to 140 ms, and the search for repairs skips windows that
await their sensor's next block. Three alternating runs:

| Build | Cores | Ack p99 | fsyncs/s | Backhaul bytes |
|---|---|---|---|---|
| Before | 2.01, 2.08, 2.05 | 139 ms | 7.9 to 8.0 | 757 to 759 |
| All changes | 1.66, 1.75, 1.77 | 142 ms | 7.8 | 756 to 762 |
| With fat LTO and one codegen unit | 1.61, 1.67, 1.68 | 142 ms | 7.8 | 758 to 761 |

At saturation (7 stations, 10,000 sensors, both builds at once) LTO raised the readings per CPU-second from 47,600, 43,000 and
51,400 to 51,900, 48,200 and 54,300. A release build takes about 270 s instead of 60 to 100. **Choice:** LTO, because the target
of 1.7 cores is met only with it, and then narrowly. Thin LTO was not timed.

## Memory

### Method

The earlier stand-in, 6 minutes at ten times the rate, kept the 5 s testimony interval and so held a tenth of an hour's
testimony. With libfaketime every interval scales, and an hour takes 5 minutes:

```sh
FAKETIME_DONT_RESET=1 faketime -f '@2027-01-08 05:00:00 x12' pastnet bench --stations 7 --sensors 950 --rate 95 \
  --observed-sensors 3 --seal-interval 1h --duration 3700s --directory /dev/shm
```

It magnifies every stall of a shared machine, which can cause a second proposal and so a higher peak. It reads about
2 MB above a real hour.

### First result: the target is missed

| Build | Peak resident MB of the largest station | Speed of the clock |
|---|---|---|
| Before | 36.6 | 1 |
| Before | 38.4, 38.9, of which 26.4 anonymous | 12 |
| Before | 42.9 | 20 |
| Before, with glibc's allocator | 34.8 | 20 |
| References to testimony delta-coded, from 12 bytes to 2 (without LTO) | 34.4, 34.6, 35.2, of which 22 anonymous | 12 |

The last row also holds the recent statements, 0.7 MB that the code before did not keep.

A sampling allocator gave these live bytes at the peak of a seal, after that change:

| MB | Holds |
|---|---|
| 3.5 to 3.9 | Packed rows: 342,000 readings at 8 to 9 bytes, and their chunk lists |
| 2.9 to 3.4 | The proposal's decoded leaves |
| 2.3 to 2.6 | Unpacked rows |
| 0.9 to 1.5 | References |
| 1.3 | Recent statements, and the table of testimony. The statements keep growing for a second hour, which was not run |
| 2 to 3 | Everything else |
| 2.4 more | At the proposer only: six copies of the segment in the send queues |

That is 14 MB, or up to 18 at a proposer. mimalloc holds about 6 MB more, and 12 MB are mapped files: the executable and the C
library, which all stations of a machine share. Even an allocator without slack would therefore leave 26 MB. Meeting the target
needs a seal that streams its leaves, and a smaller executable for the station. Neither was built.

### Attempts that were dropped

One run each unless noted, all with the first one applied.

| Attempt | Peak MB | Why it was dropped |
|---|---|---|
| Unmap the executable's pages after the start | 30.2, 31.7, 32.1 | It lowers the figure by 3 MB, but frees nothing: the pages stay in the page cache |
| glibc's allocator | 26.3 | Still a miss, and mimalloc gains 28% at saturation |
| `MIMALLOC_PURGE_DELAY=0` | 31.0 against 31.4 | 2.5 MB less between seals, but the seal sets the peak |
| `MIMALLOC_ALLOW_THP=1`; also with no delay and no retained pages | 36.7; 34.2 | No gain seen, in runs that stalled |

**Wrong guess:** LTO would shrink the mapped executable. Its text is only 6% smaller, and the resident size did not fall.

### Streamed leaves and the system's allocator

`tests/field/accelerate.sh` with 933 sensors at 50 times the speed, two or three cells at once on an 8-core VM. Peak MB of the seven
stations, one run each. A third hour adds about 2 MB. The packaged station locks its memory, so mimalloc cannot return pages; the rows
with `MIMALLOC_PURGE_DELAY=-1` stand for that.

| Build | Hours | Peak MB |
|---|---|---|
| Before | 2 | 35.2 to 41.4 |
| Before, `MIMALLOC_PURGE_DELAY=0` | 2 | 33.3 to 34.5 |
| Before, `MIMALLOC_PURGE_DELAY=-1` | 3 | 39.2 to 56.5 |
| The same with mimalloc's slices of 16 KB, not 64. It costs 3 to 5% at saturation | 3 | 39.2 to 42.9 |
| Leaves streamed; no copy of the statements file or of the references | 3 | 35.1 to 37.9 |
| The same with `MIMALLOC_PURGE_DELAY=-1`; and with LTO | 3; 2 | 36.0 to 43.6; 33.6 to 34.9 |
| Streamed, and blocks of 129 bytes to 32 KB from glibc. It costs 2% at saturation | 2 | 31.4 to 32.5 |
| Streamed, and all blocks from glibc | 2 | 28.4 to 29.5 |
| **Choice:** streamed, and glibc until huge pages are allowed; also at 40 times the speed | 3 | 31.0 to 32.9; 30.8 to 31.2 |

The highest peaks came with two proposals at once, each with its leaves. Streaming decodes a segment twice more, which costs 1.5% with
100 readings per frame. The two avoided copies were not measured by themselves, and the last row was not run with locked memory. The
target of 24 MB is missed: 9 MB are mapped files, and the heap grows by 8 MB an hour until the seal.

**Wrong guesses.** The copies in the send queues had gone with the outline of a proposal. Purging sooner lowers the figure only where
memory is not locked. The largest remaining slack was not at the seal: the rows and references of all sensors grow through mimalloc's size
classes together, and the references touched 4 MB to hold 1.7.

With 300 stations on 8 cores for 60 s and without LTO, glibc used 1.05 cores and mimalloc 1.11. For 120 s with LTO, it was 0.80 after
these changes and 0.97 before, on two different VMs, so most of that difference may be the machine's. One run each.
