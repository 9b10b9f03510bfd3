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

**What remains.** Rebuilding and applying testimony is about 20% with large frames, at roughly 65 ns per visit of a 64-byte row. Two
untried options: process all peers' testimony for a sensor in one pass, or record attestations per run instead of per row.

## Memory

`bench --stations 7 --sensors 950 --rate 950 --window-length 5 --seal-interval 6m --duration 13m` holds as many unsealed readings as
an hour at the real rate. Peak resident memory was 62.8 MB, and 37.3 MB after certified rows were packed (one run each, with
`packing_age_ms` scaled to 8,000). Packing is skipped for readings under 80 s old, so it costs nothing at saturation.
