# J10, L19: declaring a seal's signers voids readings that verified before their capture

**Open.** A fix was built and measured, and is not kept.

- **Found by** an independent tester (a model instance).
- **Symptom.** Five members seal the readings of the previous key period. After three of them are declared from the seal's period, all 24 rows are `notaries_compromised`.
- **Cause.** The seal replaces the testimony, whose keys were erased before the capture. Its own signatures are of keys that the captor has.
- **Test.** `tests/checks/known-bugs.sh J10`, an expected failure.

## No verdict rule can fix it

Two undeclared signatures remain. If `k` sufficed, the captor of the three declared stations and of two undeclared ones could seal any values of the
last `witness_retention`, and they would stay `verified` after the declarations. A seal's claim that older testimony existed has the same signers.
So the cell must keep signatures of the earlier period.

## The attempt

`Segment::is_overdue` took the first receipt itself as the due time, so every seal that crosses a key period kept its testimony. The case then passes:
24 of 24 rows stay verified after three declarations. With hourly seals that is nearly every seal. `storage/overdue_seal_memory.py control` measured
one seal of a cell with 950 sensors, once each, on a loaded machine:

| | Without the change | With it |
|---|---|---|
| The seal's file | 249,781 bytes | 1,210,257 bytes |
| Peak memory of the seven stations | 80 to 81 MB | 200 to 207 MB |

Every healthy cell would have the open bug storage-6 every hour, and 4.8 times the disk use, against a loss that takes more than `k` declared stations.
The change is therefore undone. It is worth repeating once storage-6 is fixed.

## Other options

| Option | Outcome |
|---|---|
| Keep the testimony only for a copy with exactly `q` signatures | Rejected on paper: it moves the limit from three declarations to four, and puts the memory peak on cells that have no spare member. Two captured members could force it every hour |
| Members that were off sign the seal on their return | Rejected on paper: they hold no certificates if they were also off during the readings |
| Erase a key only after the seal of its period | Rejected on paper: a captor would get the previous period's key, which is what the key periods prevent |
| Seal just before each period ends, and keep only the testimony of the last minutes | Not built. It needs a new schedule, and seals that keep a part of their testimony |

Readers now [merge the signatures of all copies](bug-known-J20b-merged-signatures.md), so a seal is void only if at most `k` of all its stored signers are undeclared.

## It exceeds the fault budget

A seal has at least `q` signers, so `k` declared stations leave `f`, which is at least the `k + 1` that a trusted proof needs. The loss therefore takes `k + 1` declared stations of one cell, and
a seal that at most `2k + 1` signed. The promise that `verified` stays excludes that many declarations. `InheritanceModel` checks the bound for a seal with exactly `q` signers.
