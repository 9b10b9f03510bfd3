# Verdicts without vetoes

**Problem.** Release 0.2 promised that a taint by receive time, `late` and `expired` were final. That is binary consensus
([one-verdict.md](one-verdict.md)), which it approximated with refusals in eight places. Three faults remained on real processes: wiping
the disks in turn changed `tainted` into `verified`, pauses alone left readings `pending,no_quorum` for good, and a reading shown with a
`received_at` before T lost `verified` when T was declared.

**Decision.** Only the presence of evidence is final. `tainted` follows from the records and the timestamp, `verified` from `q` slots
that list a timely time, and every other verdict can yield to a timely proof. Nobody has to agree that a proof does not exist.

## The model

`crates/model/src/verdict.rs` has `f = 2`, `k = 1`, two receive times, seals, any number of wipes, one replacement, the end of the
retention, a fork, and reads that collect summaries one at a time. All properties hold in 3,652,862 states. Each of nine mutations violates one:
ignoring one earlier listing, the least time instead of the `(k + 1)`-th, signing an earlier seal, `q - 1` listings, pruning an earlier certificate, a catch-up or a
replacement list without it, refusing a better certificate, and dropping expired testimony. Release 0.2 had three of those: the catch-up,
the refusal and the expired testimony.

The model assumes what the invariants do: a slot that loses a proof which no honest peer can restore counts as one of the `k`. Its wipe
and catch-up are one step; the cell model has the interleaved copy.

## `received_at`

It is now the `q`-th least listed time, so with exactly `q` answers a captured slot chooses it.

| Option | Outcome |
|---|---|
| Accept any listed time | Rejected on paper: a verified reading could show a receipt in 2106. |
| Ignore a time after the summaries' `as_of_ms` | Built first. A captured slot could still raise `received_at` to the present. |
| Ignore a time that is well after the proven one | Rejected on paper: revealing an early certificate would make `verified` `pending`, for good after the retention. |
| A listing counts only if `k + 1` slots signed a time at most 10 s before it | Built. An honest slot can always deliver that. Without the 10 s, ordinary differences between slots would cost a fetch from each. |

## Copying a certificate that precedes its seal

The exchange of testimony drops entries at closed indices, since nearly all are redundant. An empty disk that got the seal first
therefore lost the earlier certificate.

| Option | Outcome |
|---|---|
| Let testimony create rows at closed indices while the disk is stale | Rejected on paper: a seal from another peer can arrive between two testimonies of one certificate, and prune the first. |
| Each peer offers the certificates at its own closed indices | Rejected on paper: the only honest holder may lack the seal. |
| Ask each peer for what it holds at the requester's closed indices, after its testimony and before its segments | Built. The answer is normally empty. |

## Where kept certificates live

| Option | Outcome |
|---|---|
| Seals with attached testimony for all of them | Not built. The root does not cover the testimony, so a copy would need its own verification. Sparse testimony takes up to about 3 KB per reading (estimated), so such seals need their own size limit and turns. |
| The log for all of them | Built for every certificate that no seal replaces. A cell that is dark every night would fill it with the testimony of overdue seals, so that stays in the seal's file. |

[kept-certificates.md](kept-certificates.md) continues this.

## Closed indices

An expired vouch closed its index in a range that no peer copied. Comparing those ranges in catch-up needs `k + 1` matching reports,
and marking them in uncertified seals needs a new format. Neither is necessary: timestamps do not decrease with the index, so one expired
reading with the testimony of `k + 1` slots closes all lower indices. Each sensor keeps its last one, which the existing exchange copies.

## Wrong guesses

- **That only vetoes refuse a write-back.** Notaries also refuse testimony with an oversized leaf or an invalid reading, which readers counted.
  A captured slot could complete a certificate with it, and the page then had no quorum. The verdict function now ignores that testimony too.
- **That a timely certificate which no slot lists can be left to the stations.** A captured slot can give its testimony to one follower only,
  which then showed `pending` for good (2 of the first 700 seeds of one run). Readers write it back once it is overdue.
- **That the one-hour bound could apply to all testimony.** Release 0.2 signed stored vouches after any outage, so it starts with the migration record.

## What 100,000 seeds found in the readers

The verdict function was right in all 16 seeds. The readers wrote back too little, or claimed completeness too early.

| Seeds | Cause | Fix |
|---|---|---|
| Six of `received-at-rises` | `listed` is the `q`-th least time of one quorum. A later quorum has one honest slot with the early time, and others with later ones. The verdict needed no write-back, so none happened | Below |
| 47235, `pending-after-declared-stations` | A record or new evidence made a row `pending` in a range that kept its proof. The follower had also overwritten the time that `q` slots had listed | It keeps that time, and otherwise drops the proof until the write-back ends |
| `timely-proof-in-final-read` | A certificate that no slot lists as timely was left to the stations for 90 s, although the row had been `late` or `expired` | Only a row that is `pending` without it may wait |
| 54101 | The follower showed `late` from pushed testimony that no station had certified yet | An untimely certificate is written back like a timely one. Until `q` slots list it, the follower evaluates without it |
| 42792 | A station skipped the search for refuting readings if a certificate had the range's first timestamp. An uncertified lower index had the same timestamp | The outermost reading must be the certified one |

| Option for `received_at` | Outcome |
|---|---|
| Show the proven time | Rejected on paper: the reading would not stay verified under a `T` just after it |
| Write back whenever `listed` exceeds the proven time | Not built. Slots hold different testimony for seconds, so times that differ by 1 s are ordinary |
| Make the row `pending` until the times agree | Rejected on paper: it changes the function of released exhibits, and never ends after the retention |
| Write back if `listed` is over 2 s after the earliest time that a reader can have shown | Built. With `m` summaries that is the `(m - q + 1)`-th least listed time, so a captured slot alone forces no write-back once `q + k` answer. `one-injector` and `steady-satellite-acks` have the same latencies and bytes with and without it, on two and three seeds |

The model had the case, but no property for it; it now checks that rank. A rise of up to 2 s remains, and any rise after the retention.

**Wrong guesses.** The symptom said that a captured slot omits the row. With exactly `q` answers that causes a write-back anyway; the rise
needs a slot that lists a later time. And hiding a provisional certificate only in its own row left the copies that it refuted as `conflict`,
in 4 of about 72,000 seeds.

## Raising the delivery limit

Timeliness was not monotone: a receipt before the new record was late and one after it timely, so earlier testimony could turn `verified`
into `late`, against I6 and I11. A cell that returns from a long outage while the operator raises the limit is such a case.

| Option | Outcome |
|---|---|
| Rank proofs by timeliness instead of time | Rejected on paper: it puts a deadline back into listing, pruning, write-back, catch-up and sealing |
| A raise also covers earlier receipts | Rejected: the observatory could verify `late` readings afterwards |
| A reading that is overdue at the raise stays late | Built. The cost is that a raise rescues no overdue reading. The record says so in a new field, because old records must keep their verdicts |
