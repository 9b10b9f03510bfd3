# Verdicts without vetoes

**Problem.** Release 0.2 promised that a taint by receive time, `late` and `expired` were final. That is binary consensus
([one-verdict.md](one-verdict.md)), which it approximated with refusals in eight places. Three faults remained on real processes: wiping
the disks in turn changed `tainted` into `verified`, pauses alone left readings `pending,no_quorum` for good, and a reading shown with a
`received_at` before T lost `verified` when T was declared.

**Decision.** Only the presence of evidence is final. `tainted` follows from the records and the timestamp, `verified` from `q` slots
that list a timely time, and every other verdict can yield to a timely proof. Nobody has to agree that a proof does not exist.

## The model

`crates/model/src/verdict.rs` has `f = 2`, `k = 1`, two receive times, seals, any number of wipes, one replacement, the end of the
retention, a fork, and reads that collect summaries one at a time. All properties hold in 3,652,862 states. Each of eight mutations violates one:
the least time instead of the `(k + 1)`-th, signing an earlier seal, `q - 1` listings, pruning an earlier certificate, a catch-up or a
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

## Not solved

Timeliness is not monotone when the delivery limit is raised: a receipt before the new record is late, and one after it is timely. Either
monotone closure breaks a documented promise (a new limit changes no earlier verdict, or it applies to every later arrival). Ranking proofs
by timeliness instead of time would put a deadline back into listing, pruning, write-back and sealing. The case needs an overdue reading that
reaches `k + 1` slots, but no quorum, before the new limit; `docs/verdicts.md` lists it.
