# One set reconciliation

## The problem

Records, testimony, blocks, segments and statements each had their own digests, listings and requests, and so had the backfill, the repair of windows and the kept certificates:
21 message types. A defence in one, such as not repeating a long request for a short answer, was missing in the others, and none could be tested without a node.

## Design

One `Reconciler` runs for each `ItemSet`, with four messages. A set gives each id a 64-bit key. The requester cuts its ids into buckets that double in size from the newest, since those differ most
often, and the peer lists the buckets whose digests differ. A request for an item carries a hint, which is the offset of a segment, the gaps of a backfill or the fingerprints of a window. The
three sets without a listing use only that half.

| Option | Outcome |
|---|---|
| Recursive ranges, as in Negentropy | Not built. Each level costs a round trip of up to 1.2 s, and the sets differ at their newest end |
| Ids as bytes, which each set decodes | The first version. It spared a match over all sets, but every method of every set decoded its id and handled a malformed one |
| Types for each set's ids | Built later: 290 lines fewer. The match exists three times, with seven lines each |
| One item format for the three sets of blocks | Not built. The backfill needs `LeafColumns`, whose eleven column headers would exceed the single block that the other two deliver |
| A segment as one message | Not built. It could not resume, and would hold its class for minutes. One chunk per segment is in flight, where there were three |

## What went wrong

A set could end its list after a page of ids, and the reconciler removed duplicates afterwards. A captured origin can plant blocks with equal ids, which would have made an honest peer's list end early and look
complete. A review found it; the set now counts distinct ids.

The code shrank far less than expected, from 3,100 to 2,600 lines without tests: most of it was what each set stores and checks, not how it is compared.

## Catch-up in the simulator

One cell of 933 sensors at 10 s, on the `narrow` profile: 256 kbit/s uplinks, 200 ms round trip and 1% loss. A member is off for 60 s. Each row is seeds 0 to 14 of
`simulate --file scenarios/catch-up.toml --log pastnet_notary::sync=info`, and includes the changes above it. In seeds 1 and 3 the cell seals during the outage.
[performance.md](../docs/internals/performance.md) has the times of real processes.

| Version | Mean | Median | Worst |
|---|---|---|---|
| 0.3.0 | 4.9 s, 179 KB | 4.2 s, 148 KB | 10.0 s, 388 KB |
| Typed ids; a request for testimony no longer ends with its signer | 5.1 s, 168 KB | 4.3 s, 147 KB | 11.2 s, 390 KB |
| Older blocks have buckets of their own | 5.0 s, 159 KB | 4.5 s, 144 KB | 9.8 s, 245 KB |
| The request ends with its signer again; one group of readings per peer | 4.2 s, 189 KB | 4.0 s, 173 KB | 7.4 s, 317 KB |
| The recent blocks end before the copy began | 4.2 s, 169 KB | 3.8 s, 161 KB | 8.6 s, 270 KB |
| With the other changes of the release | 4.0 s, 169 KB | 3.5 s, 156 KB | 8.1 s, 283 KB |

With 11 minutes off, seeds 0 to 4 took a mean of 9.5 s and 520 KB in 0.3.0, and 9.1 s and 454 KB with the fifth row. All of `sync` executes 3% to 5% more
instructions than in 0.3.0 (callgrind, seeds 0, 2 and 4, a 375 s run with one catch-up).

- Ending a request with its signer looked like a matter of compression only. It also spreads the 42 testimonies of a minute over five peers instead of two.
- With two open requests, the first three peers to connect took all six groups of readings.
- A notary that missed a seal holds older blocks that its peers have pruned. They shared buckets with the recent blocks, so each peer listed 31 KB.
- Fetched testimony moved to the class of requests, for the sake of backlogs. After a missed seal the peers fetch 1.3 MB of testimony that they have pruned, and the request for the seal queued behind it: 58 s in seed 1. A notary that is catching up now answers in `Bulk`. The peers still fetch that testimony in vain.
- The faster backfill moved the comparison to a moment at which more blocks were in flight. Each peer still lists about 4 KB in most seeds, which is why the median bytes rose.
