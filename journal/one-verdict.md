# One reading, one verdict

The vetoes of the first two sections have been removed; see [verdicts-without-vetoes.md](verdicts-without-vetoes.md).

**Problem.** `received_at` is the `(k + 1)`-th smallest signed time, so more testimony lowers it. After a partition, readings near the
compromise time were `tainted` in one query and `verified` in a later one. The checker passed that history, because it only looked for
verified readings that stopped being verified.

## What cannot be had

Deciding "before T" or "not before T" for good, when a slot's testimony may be missing for any time and `k` slots may sign twice, is
binary consensus. Every rule over one round of answers has two views that differ in one slot and decide differently. Some case must
therefore stay open or be able to flip, unless the cell runs a consensus protocol with rounds.

| Option | Outcome |
|---|---|
| `pending` for a fixed time after the receipt, then the lowest time seen | Rejected on paper. Two stations that are cut off for longer flip it, and every forgery is `pending` for that time. |
| The first seal decides, and earlier certificates are dropped | Rejected on paper. A captured proposer seals a later time for a verified reading. Refusing later times lets a captured signer veto seals. |
| The operator signs which readings came before T | Rejected on paper. Windows that are open at the declaration would be tainted although they were acked before T. |
| Rounds with locks, as in PBFT | Not built. `verified` is reported from listings without a round, which conflicts with the locks. |
| Slots list a time only once its meaning is final, a taint needs `q` listings, and a slot changes that if `f` list otherwise | Built first. Captured slots that list both ways turned `expired` or `tainted` into `verified` in 12 of 20,000 seeds. |
| The same, but a slot changes only if `q` list otherwise | Built. |

`q` slots that list a taint include `f` honest ones, which leaves too few for `q` other listings. The price is that a split of 3 against 4
has no verdict with all seven stations up. That first made the whole page unreadable; now only the reading is `pending`.

## Wrong guesses

- **Deciding finality in the reader alone.** A second reader that gets less testimony, or a seal without the testimony, says `pending` after
  `tainted`. The promise has to be in the listing. It needed no new field: a slot lists the marker for "no certificate" until then.
- **Keeping an earlier certificate in every proposal.** Peers that have listed the taint refuse it, so one certificate per honest slot would
  stop sealing. Leaving it out for good kept one in memory in 1 of 300 seeds. It is now proposed in every second interval; one that a single
  slot holds stays in memory, and is counted as `contested_readings`.
- **Asking for `k + 1` listers.** That equals `f` by default, but with `f = 3`, `k = 1` two stations that were cut off sufficed for a flip.
- **Forgetting expiry.** With the new checker rule, 2 of 300 seeds had `expired` turn into `verified`: testimony signed within the retention
  arrived after it. The same rule now covers that, and replaced the reader's extra write-back for such certificates.
- **Applying expiry in one place.** Three other paths ignored it. A restart replayed testimony in full, so the log now records the first
  timestamp that counted. The reader counted summaries from before the expiry as refusals. A write-back stored its testimony for refused
  readings after the accepted one, which turned `late` into `verified` in at least 2 of 100,000 seeds.

## When the cell stored a record

A delivery limit or an end of service must not change an earlier verdict, so it needs the time at which the cell had it.

| Option | Outcome |
|---|---|
| The record's issue time, or a later time in it | Root records are signed offline and published days later. |
| Each station signs a receipt | The time then depends on which receipts a reader sees: the same problem again. |
| Notaries mark late readings in their testimony | Changes leaves and seals, and a withdrawal could not undo it. |
| After the quorum's ack, the operator signs an activation with a time a few seconds ahead | Built. |

## Conflicts across a range

A reader cannot know how far to widen a range, since the sensor may have been off for a year. The station knows its sealed index ranges, so
it adds the nearest refuting reading on each side to its listing, and the usual rule forces the evidence to be delivered. A conflict now needs
a certified reading, not a verified one: the verdict of a reading outside the range is not known, and a tainted one refutes just as well.

## A seal that is weaker than its testimony

A cell that was off for ten days sealed with keys of day 10. Declaring three stations from day 10 then voided readings of day 0.

| Option | Outcome |
|---|---|
| Other members countersign when a signer is declared | Rejected on paper: it would launder a seal forged by `q` stations that are declared one by one. |
| Sign with the old key before erasing it | Delays erasure, which forward security forbids. |
| Keep those certificates in memory | Unbounded for a cell that is dark every night. |
| Store the testimony in every seal | Several times the size of all segments. |
| Store it only in a seal that is overdue | Built. The file then reaches peers, the archive and exhibits by the existing paths. The root does not cover the testimony, so a captured peer can leave it out of the copy that it serves. |

## A refilled disk

A block that arrives before its timestamp is stored and never vouched for. A peer that copied it later saw only its own, later arrival.
Sending arrival times would let `k` peers veto honest blocks, or need a count over peers. Such a block is now copied without its witnesses.
