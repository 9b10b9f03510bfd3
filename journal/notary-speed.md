# The notary's CPU and memory

Figures are readings per station CPU-second from `bench --stations 7 --sensors 4000 --saturate --seal-interval 5s` for 16 s under
`perf`, on two 8-core VMs. Each is **one run**, and those VMs vary a lot, so they guided the work and are not the published figures.

| Change | One reading per frame | 50 per frame |
|---|---|---|
| First version | 17,300 | 47,300 |
| Testimony resolved against rows once; 65,536 readings per testimony; append without reading rows; row capacity kept across seals | 28,100 | 65,800 |
| Tags, digests and shares hashed in lanes; hot fields of a series together; a prefetch pass over each batch | 34,700 | 54,200 |

The changes within a row were not timed separately. The last figure fell although BLAKE3 dropped from 16% of the profile to under
6%; it was not repeated, so noise and a regression cannot be told apart.

**Wrong guess.** Hashing was expected to dominate. It was 14% at first. Cache misses on rows were about a quarter, because each
reading is visited for seven testimonies at seven notaries, and each visit searched for it three times.

## Second pass

Large frames are `--sensors 2000 --blocks-per-frame 100 --max-unacked 25000`. Each pair alternated on one VM, or on the shared
machine for the first two rows, where repeated runs differ by 20%. A share of the profile is the more reliable figure.

| Change | Share of the profile, large frames | One reading per frame | Large frames |
|---|---|---|---|
| A cursor before each hole; several plain runs per sensor | BLAKE3 16% to 3.4% | | 60,000 to 80,000 |
| Blocks without rivals inserted together; testimony of 8,192 readings; own short form from the rows | Admission 8.7% to 5.3%, attesting 13% to 8%, signatures 1% to 5% | | 80,000 to 98,000 |
| Software prefetching; testimony of 16,384; checkpoints at 8 times the live size, not 3; hysteresis in row capacity | Pruning and checkpoints 10% to 4.7%, page faults 12% to 6% | 28,300 and 32,800 to 33,000 and 35,300 | 89,000 and 102,000 to 126,000 and 117,000 |
| The attesting loop specialized for other slots, and prefetched | Attesting 10% to 4.8% | Within the noise | 127,000 and 103,000 to 130,000 and 105,000 |

All four together, in three alternating runs on an idle machine: 36,800 to 42,100 became 48,700 to 59,700, and 77,700 to 87,300 became
121,300 to 142,200.

**Wrong guesses.**
- Small testimonies were meant to keep the rows in the L2 cache for all seven visits. They do not: 70% of the rebuilding still waits
  for the row. They stay because they end the stalls in `overload.md`.
- Page faults suggested a longer purge delay in the allocator. It gave 6% in two runs, and nothing in three later ones (122,000 to
  131,000), once checkpoints had no large buffer and rows kept their capacity. Not adopted.
- Prefetching the next rows of a batch still stalls, at the prefetch instruction: the misses are in the TLB, under nested paging.

## Roofline and the remaining gap

A reading with large frames costs 7.8 µs, or 1,100 ns at each of seven notaries; the target allows 950 ns. The profile, and what each
part would cost with warm caches at the measured unit costs:

| Part | Share | ns | Estimated floor |
|---|---|---|---|
| Seven testimonies: rebuild, SHA-256, Ed25519, attest | 28% | 310 | 110: 56 bytes hashed and 14 row visits |
| Seal: decode, encode again, compare, prune | 22% | 240 | 120 |
| Kernel: log writes, fsync, sockets, page faults | 18% | 200 | 80: 70 bytes through the page cache |
| Tags and vouching | 13% | 145 | 70: two BLAKE3 blocks in lanes |
| Decoding and storing blocks | 9% | 100 | 40 |
| Other | 10% | 110 | |

The floor is about 420 ns, or 340,000 readings per CPU-second. No part is above 28%, and the largest single function is 5%. Two changes
together might close the gap to 150,000, and neither is built. Storing the proposer's encoding of a seal saves 6%, but lets a captured proposer
pad a seventh of all segments for ten years. Attestations per run instead of per row would save up to 10%, but duplicate the rules for
rivals, repeated testimony and declared signers, which decide verdicts. Twice PostgreSQL's rate, about 260,000, needs 550 ns, which is
near the floor: seven machines notarize where three append.

With one reading per frame a reading costs 17.6 µs. The difference is two datagrams, the relay's and origin's messages, a digest and a
share at each notary, and a cache and TLB miss for each visit of a sensor. The design's estimate for that work is 13 µs, so
ten times the best peer, 73,000 or 13.7 µs, is at the roofline.

## Memory

`bench --stations 7 --sensors 950 --rate 950 --window-length 5 --seal-interval 6m --duration 13m` holds as many unsealed readings as
an hour at the real rate. Peak resident memory was 62.8 MB, and 37.3 MB after certified rows were packed (one run each, with
`packing_age_ms` scaled to 8,000). Packing is skipped for readings under 80 s old, so it costs nothing at saturation.

## The ledger's methods

Turning the free functions and their wrappers into methods, with one result per window from the batched witness check, removed about 710 lines. A loop over
the ledger alone (admit, vouch, seven testimonies) takes 1.3% more instructions, and the same time within the noise: 340 against 352 ns per reading with large frames.

**Wrong guess.** One path for first and repeated testimony was shorter, and made attesting 17% slower. The repeated case is a cold function again.

## Against release 0.1.0, both with link-time optimization

Thousand readings per CPU-second in alternating runs on 8-core VMs, the present build first. After the changes, the stations were
`pastnet-station` under the earlier build's generator.

| Build | One per frame | 100 per frame | One per frame, `--max-unacked 100000` |
|---|---|---|---|
| 21119e0 | 48.1, 42.3, 47.8 against 51.2, 50.2, 49.4 | 113, 92, 117 against 114, 105, 105 | 56.4 against 53.8 |
| With early huge pages, streamed leaves and the allocator switch | 49.3, 39.9, 43.1 against 52.0, 44.6, 46.5 | 98, 90, 87 against 115, 107, 95 | 52.5, 54.8, 49.6 against 61.5, 61.6, 51.2 |

**Wrong guess:** the first row's median of 1.08 showed that the floor of 0.9 holds with 100 per frame. It was noise: the speed of the VM
drifts by 15% within minutes. Two builds that share one cell and rotate through its stations see the same machine, and in that way the
two rows' builds cost the same within 1%. The ratio is probably about 0.9, and **the floor is not shown to hold**.

| Change, timed in one cell | CPU time, one per frame | 100 per frame |
|---|---|---|
| Huge pages from the start of the load. Before, the first 64 MB stayed on small pages, and 4% of the time was spent at one prefetch | -6% | -4% |
| No purging besides. Not built; locked memory has that effect already | -2% | -2% |
| Streamed leaves | -1%, which is noise | +1.5% |

With both `--blocks-per-frame 100` and `--max-unacked 100000`, one run fell to 23 against 102, with an ack p99 of 16 s. That is not traced.
On the shared 32-core machine that load gave 70, and 50 for 21119e0. With both releases running at once there, under other work, the ratio
was 0.82 to 0.93 in four runs with 100 per frame, and 0.79 to 0.88 in three with one.

## Cached leaves of short seals

The aim was 20% less CPU per reading, so that the floor would hold beyond the noise. **That is missed:** the one change that was kept gains
about 7% with 100 readings per frame. The stations' profile under load is flat:

| Share of the profile before, without LTO | 100 per frame | One per frame |
|---|---|---|
| Seven testimonies: finding the rows, encoding the leaves, attesting | 15% | 8% |
| SHA-256; BLAKE3 in lanes | 4.4%; 3.3% | 3.2%; 2.5% |
| `Group::decode_leaves`, without its callees | 2.9% | 1.4% |

A signer compressed its leaves into a segment, and then decoded that to compare it and again to prune. `Segment::collect` now keeps the
leaves of each group that spans at most 60 s, up to 6 MB. The groups of an hourly seal span more, and are still streamed.

Three LTO builds shared one cell and rotated through its stations in three runs with 100 readings per frame. The figures are `perf`
samples at 999 Hz, of seven station-runs each. One reading per frame was not timed in this way.

| Build | All | `decode_leaves` | `push_leaf` | `rebuild_leaves` | `encode_group` |
|---|---|---|---|---|---|
| Before | 43,447 | 1,868 | 2,581 | 1,782 | 1,384 |
| The cache, and no `memcpy` for a short payload after long fields | 40,440 | 50 | 2,464 | 1,733 | 1,223 |
| The cache, and the last three changes below | 40,691 | 30 | 2,902 | 1,408 | 1,159 |

No change had a build of its own, so each gain is estimated from the function that it touches.

| Change | Gain | Kept |
|---|---|---|
| The cache | 6.7% | Yes |
| No `memcpy` for a short payload after long fields | 0.3%, within the noise | No |
| Prefetching the next leaf's rows while one is encoded | 0.8% in `rebuild_leaves` | No |
| A short payload copied without a branch on its length | With the prefetching, `push_leaf` loses 1.1% | No |
| `read_channel` inlined | 0.2%, within the noise | No |

The simulator's histories of seeds 1 to 8 are identical with and without the cache. With it, `tests/field/accelerate.sh` with 933 sensors
for three hours at 40 times the speed peaked at 29,760 to 31,152 KiB, in one run.

**Wrong guesses.** 2% of the time waits for the first read of a row in `rebuild_leaves`, and prefetching during the encoding was expected
to hide that; the total did not fall. A profile of the whole `bench` command overstates decoding, because it includes the final reads.

## Prefetching inside the loops, and fewer passes

Builds with thin LTO shared one cell and rotated through its stations, in two or three runs per comparison, on a machine with a load
average of 60 to 140. A gain is the fall of the touched functions' share of a station's samples, with 100 readings per frame. Two
copies of one build differed by up to 7% in total, so only the functions' figures mean much.

| Change | Gain | Kept |
|---|---|---|
| The loops over a leaf prefetch 24 rows ahead. A leaf has about 100 rows, and only its first 32 were prefetched | 3.2% | Yes |
| All rows of a leaf prefetched at once instead | 1.1% | No |
| A sensor's open windows are prefetched, since three of them spill to the heap | 2.3% with one reading per frame | Yes |
| A proposal that was just built from the local certificates is not compared with them | 1.8%, its share before | Yes |
| Leaves, checks and the log's buffer get their capacity at once | 1.3% | Yes |
| The leaves of a testimony are applied in reverse order | 0.5% | Yes |
| Each row is encoded as it is found | 0.4% | Yes |
| A testimony takes a remainder of up to half its size, which had its own signature | About 0.5%, between two cells | Yes |
| Only payloads of the general form are decoded for their skipped count | 0.3% | Yes |
| A checkpoint is estimated at 300 bytes per row. Each seal had caused one, which copied 7 to 10 MB of a 35 to 45 MB log | Not resolved; their share was 4.0% and 3.3% in one profile each | Yes, as the copying was twice its intended share |
| mimalloc keeps free pages for 30 s under load | Not resolved; page faults were 1.7% and 1.5% in one profile each | Yes |
| Rows aligned to cache lines; a 3-byte payload copied without a loop | None | No |

Together they gave 5% in one cell, with one reading per frame as with 100, and 7% of the time in user space.

**Wrong guesses.** The gains were expected to add up to 11%. 40% of `compute_tags` is at the load of a payload, which neither alignment
nor the copy changed. The kernel's 29% is the same as in release 0.1.0: about 94 commits a second, and up to 5% for the first touch of
the log's pages in this VM. A longer commit interval would lower it, but also the rate of a closed loop, and was not tried.

Thousand readings per CPU-second of commit a4aeba1 and of release 0.1.0, both with LTO, alternately on 8 cores of the idle machine:

| Options | a4aeba1 | Release 0.1.0 | Ratio of the medians |
|---|---|---|---|
| One per frame | 38.3, 42.3, 41.9, 40.0, 43.9 | 38.5, 39.8, 40.3, 38.8, 41.1 | 1.05 |
| 100 per frame | 96.9, 91.0, 98.0, 85.8, 86.1 | 88.9, 89.6, 91.1, 89.2, 91.6 | 1.02 |
| `--max-unacked 100000` | 41.9, 42.6, 37.6, 34.9, 40.3 | 43.1, 45.5, 35.7, 40.2, 40.7 | 0.99 |
| Both; see `overload.md` | 65.3, 42.3, 50.2, 67.5, 40.8 | 71.6, 77.0, 63.1, 79.9, 89.3 | 0.65 |

Earlier pairs under other work, with only the changes above: 47.3 and 41.6 against 51.6 and 38.9; 92.3, 98.4 and 94.6 against 92.3, 93.6
and 91.3 with 100 per frame; 45.9 and 46.3 against 70.6 and 79.1 with both options. In the first three rows the readings per second are
still 7 to 9% below release 0.1.0's, on fewer cores.
