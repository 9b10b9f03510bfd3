# 100,100 simulator seeds

`simulate --seed 0 --count 100100`, split over 26 machines: 273 simulated days.

| Commit | Failed seeds |
|---|---|
| 957919c | 18 |
| 5778319, where a write-back awaits every certified reading | 12 |

None of the 12 reports a wrong `verified` or a lost acked reading as its first violation. **All are open.**

| Seeds | Violation | What is known |
|---|---|---|
| 9938, 27044, 39412, 46415, 58064, 65406, 86371 | An unsealed `verified` reading is `pending` again | Each replaces a station. In the two that were traced, the reading verified 3 to 4 s after the replacement began, and had no certificate after the record arrived. Probably the retiring station's testimony reached the members after their statements were collected, so the record does not list its root |
| 11737, 65027, 74845, 88569 | A station still holds certified readings outside seals at the end | Not diagnosed |
| 70038 | A reading stays `pending (witness_mismatch)`, with a captured station | Not diagnosed |

**An untried fix for the first group.** Members that hold the revocation of a station could refuse its further testimony, so that
no certificate with an unlisted root reaches `q` listings. A notary that catches up from an empty disk still needs the older
testimony, and a write-back that depends on refused testimony would fail the read, so both need an answer first.

# Overload

Dividing the segment lookup budget by the cell's size was meant to end the collapse in `docs/performance.md`. One run afterwards, on
a machine busy with seeds, had not finished after 100 s, so the gain is unproven.
