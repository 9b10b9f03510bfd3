# Junk and repair

## The problem

In `scenarios/one-injector.toml` one captured origin forges blocks, also ahead of each sensor. Only 77% of the readings were seen within
60 s. A count of the bytes by message type showed why: 15.4 MB of repair answers for 22,117 readings, or 697 B each, against 10.2 MB of saves.
Each forged block completed a window that then failed. The notary asked one peer for the whole window, then all six, and each answered with the junk
that the notary already held. Every further block restarted the backoff.

## What was built

| Change | Purpose |
|---|---|
| A request has a salted 2-byte fingerprint of each block that is held | The answer has only what is new |
| The `k` slots with the most recently refuted candidates are suspected | Their blocks do not make a window overdue, and lose when testimony is rebuilt |
| Only a candidate within 16 indices shows that the sensor has passed a window | One block far ahead made every window overdue for good |
| A budget of 32 requests per second, plus four per repaired block, unless peers have signed the whole window | Bounds what any junk can cost, and stops the repair of holes that all peers share during a backlog |

The first three together cut the answers to 0.12 MB and the requests from 1.7 to 0.7 MB, and raised the share seen to 96.9%. They were not measured
one by one. The rest of the way came from the sensors' shorter window, the gap reports and the incremental reads.

## Options not taken

- **Asking one peer only.** An origin can give an acked block to a quorum that this peer is not in, and rotating through the peers under an
  exponential backoff takes minutes.
- **Refusing a suspected origin's blocks.** A stolen sensor makes honest origins look the same, and a refused frame costs an ack. Suspicion therefore
  changes only the order and the time of work.

## What remains

A request for an item is cheaper than its answer, so a captured member can keep pulling segments. The [scheduler](uplink-scheduler.md) bounds that to a share of
the link, not to a multiple of its bytes.

## Junk and gap checks

A gap check has 5 bits, so junk would pass it once in 32 times and hide a gap. The origin therefore ignores a slot's blocks if its candidates
were refuted lately and it contradicts another source about the sensor.
