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
| Types for each set's ids | Not built. Each use would need a match over all sets. Ids are bytes, which the set decodes |
| A segment as one message | Not built. It could not resume, and would hold its class for minutes. One chunk per segment is in flight, where there were three |

## What went wrong

A set could end its list after a page of ids, and the reconciler removed duplicates afterwards. A captured origin can plant blocks with equal ids, which would have made an honest peer's list end early and look
complete. A review found it; the set now counts distinct ids.

The code shrank far less than expected, from 3,100 to 2,600 lines without tests: most of it was what each set stores and checks, not how it is compared.

## Catch-up in the simulator

One cell of 933 sensors at 10 s, on the `narrow` profile: 256 kbit/s uplinks, 200 ms round trip and 1% loss. Each row is one run of
`simulate --file scenarios/catch-up.toml --log pastnet_notary::sync=info` with that outage; the station logs both figures.
[performance.md](../docs/performance.md) has the times of real processes.

| Outage | Caught up after | Messages received |
|---|---|---|
| 60 s | 3.9 s | 145 KB |
| 60 s, and six minutes of data erased | 11.9 s | 405 KB |
