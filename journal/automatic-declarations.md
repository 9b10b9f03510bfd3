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

A clone that starts at indices which are already sealed still needs a window that lies wholly after the fork, because the common prefix has left memory.
In 7 seeds each that took 29 to 43 s with windows of 3, and 60 to 83 s with windows of 5, which misses the limit. Reading the prefix from the seals
would let junk cause disk reads, for a clone whose readings are all refuted anyway. Not built.

Random seeds found two more gaps. A jammed sensor defers every other witness, and a slot that had vouched for the clone never checked the original's double window.
And a clone that sends through every origin at once filled each origin's own candidate for the index, so no slot held a whole window of the original. A slot now keeps two of its own.

## Calling a station misbehaving

`status` used that word for `k + 1` reports of invalid messages, which another release also causes. Testimony for both sides of a fork
looked like proof, but an honest station that lost its disk can sign it. `status` therefore names the
origin of refuted blocks as "station X or the keys of sensor Y".

Two vouches for one index in the same key period, or with the same receive time, are no proof either: a disk that is rolled back between
them gives both. Neither are two vouches out of order in one leaf, since a certificate between them separates the checks. What remains is a
receive time well before the reading's timestamp, which every release refuses to sign. Members keep one such excerpt of each peer, and
`status` verifies it, so one honest reporter suffices and no accuser can fake it. A careful captor avoids it.
