# Declaring a cloned sensor without an operator

**Problem.** A copy of a sensor's state ran ahead of the original. Its 300 readings verified, the genuine ones became conflicts, and
`status` said healthy, although every notary had seen valid witnesses for both.

## What carries the proof

| Option | Consequence |
|---|---|
| A new part of summaries and seals | Every reader, the archive and both verifiers change |
| Each finding is a registry record, and T is the `(k + 1)`-th least time | A captured station can add records without limit, and lower T later |
| One record with `k + 1` findings | Two captured stations show the fork to one honest notary, keep its finding for a year, and then taint that year |
| **Chosen:** findings, then endorsements of a time ahead | An honest endorser passes the findings on, so the honest members finish within a round, and a kept proof gains seconds |

The record is an ordinary declaration to everything that reads the registry, so gossip, summaries, `log`, withdrawals and exhibits
needed no change. Its id covers the claim and not the signatures; otherwise a captured station could sign variants without limit.

Endorsements need `k + 1` slots, not `q`. With `q`, two captured members and a dead one would block the declaration while they still
help to certify readings.

`cell-records.md` says how the record stays in force.

## What counts as a fork

The ledger already marked a sensor as forked when a valid window met a closed index. That is too weak: indices also close by expiry,
and an honest sensor can deliver them later. A finding needs the other reading itself, from a vouch, a certificate or a seal.

Two branches that arrive together would be missed: the search takes one, vouches and closes the window. The
window is now searched again after the vouch.

## Guesses

One honest check decides. Two captured origins can give a window 2^34 combinations, which match a 64-bit witness with probability
2^-30, so a thousand such windows would spend the budget of 2^-20.

| Option | Consequence |
|---|---|
| No finding after a large search | Junk disables detection |
| Always two adjacent windows | 100 s at 10 s sampling, and a short clone is never declared |
| **Chosen:** one window up to 2^14 failed guesses for the sensor, then adjacent windows worth 80 bits | Junk only delays detection |

A fork's own searches count as guesses too. A second fork after a withdrawal went undeclared in a test, most likely for that reason, so
a withdrawal restarts the count.

## Junk that delays the declaration

"Junk only delays detection" missed the 60 s limit. The simulator's `clone` fault measures the time from both branches to the declared
time, for a 10 s sensor, 15 seeds each for a clone 100 s ahead, beside and 100 s behind, with two stations that inject and equivocate.

| Window | Before | After |
|---|---|---|
| 3 readings, with junk | 22 to 70 s | 9 to 25 s |
| 5 readings, with junk | 54 to 125 s | 13 to 60 s (59.9) |
| 5 readings, no junk | 20 to 55 s | The same |

There were two causes. At an index with any refuted block the search left out the binding one, so junk in the common prefix hid every
window in which the fork starts. Windows of 3 stayed below 2^14 guesses, so that row shows this fix alone. The other cause was the
wait for an adjacent window. Slots now tell each other their suspect windows, and add up the bits of overlapping ones without the `k` strongest.
Their keys are independent, so this is as sound as adjacent windows, and the windows of different slots end at different readings.

Searching only the blocks of each five origins would count few guesses, but a thief can send through the captured ones. Not built.
My first thief sent each block through three random origins, and two runs stayed slow: the cell had never stored some of its blocks.

A clone that started at sealed indices needed a window wholly after the fork, because the common prefix had left memory: 60 to 83 s with windows of 5.
I had feared that reading the prefix back would let junk cause disk reads. One lookup per source and second bounds those, and a captured origin starves
only itself. Packed rows hid the prefix too (up to 52 s), so admission now unpacks all that a block's witnesses cover.

With 42 seeds for each of ahead, beside and behind, and seals every hour and every 20 s (`crates/sim/tests/clones.rs`):

| Window | No junk | Two captured stations |
|---|---|---|
| 3 readings | 10 to 25 s | 9 to 30 s |
| 5 readings | 19 to 35 s | 20 to 55 s |

Random seeds found two more gaps. A jammed sensor defers every other witness, and a slot that had vouched for the clone never checked the original's double window.
And a clone that sends through every origin at once filled each origin's own candidate for the index, so no slot held a whole window of the original. A slot now keeps two of its own.

## Short forks that were never declared

About one random seed in 100,000 failed `missed_alarm`. Scenarios with a short theft, radio loss, outages and restarts made that 1 in 400 and 1 in 15,
and showed four causes. A long fork hides them all, because its next window gets another chance.

| Cause | Change | Failures after it |
|---|---|---|
| Peers refused the original's block where the thief's had come through the same origin (seed 71017) | A binding row does not count against the limit per index | 7 to 1 of 2,700 |
| An uncertified seal pruned a window's first blocks before the last arrived | Each source's last 128 pruned conflicts are cached | 0 of 9,000 |
| A window was checked once, before its conflict was certified | It is checked again every 10 s | 52 of 800 to 1 of 8,400 |
| A vouch counted only if its reading was dated after the last restart | It counts unless it was restored from testimony | 0 of 2,400 |

Seed 43713 showed a fifth. The cache was skipped once a sensor counted as forked, which a slot also learns without a finding of its own. Two honest slots of four
then lost each window before its last block arrived. The cache is now skipped only if the sensor is declared too.

Keeping the conflicts as rows for ten minutes also closed the second gap, but forged blocks then kept their origin's quota after the seal.

A slot that vouched before a restart still needs the certificate. If only a captured member's testimony completes it, the fork is declared once a reader has written it back.

## Calling a station misbehaving

`status` used that word for `k + 1` reports of invalid messages, which another release also causes. Testimony for both sides of a fork
looked like proof, but an honest station that lost its disk can sign it. `status` therefore names the
origin of refuted blocks as "station X or the keys of sensor Y".

Two vouches for one index in the same key period, or with the same receive time, are no proof either: a disk that is rolled back between
them gives both. Neither are two vouches out of order in one leaf, since a certificate between them separates the checks. What remains is a
receive time well before the reading's timestamp, which every release refuses to sign. Members keep one such excerpt of each peer, and
`status` verifies it, so one honest reporter suffices and no accuser can fake it. A careful captor avoids it.
