# Certificates that a seal cannot replace

**Problem.** A certificate is kept if it turns up after `witness_retention`, if a declaration of more than `k` stations has raised or
voided it, or if its seal is overdue. The archive took a checkpoint only after a seal, so it never saw the first two kinds once their
time had its checkpoint. It took the third from whichever station it asked first, although the root does not cover the testimony.

## One location

| Option | Outcome |
|---|---|
| The log for all | Rejected on paper: a cell that is dark every night keeps an hour of testimony per day in memory, and copies it at every checkpoint |
| Seals for all, with a verdict rule that takes `listed` from a seal whose signatures have expired | Rejected on paper: it needs a new exhibit format, and cannot hold a voided certificate, which a seal would give fresh signatures |
| A new kind of segment whose root covers the testimony | Not built. It would be one location, but summaries, conflicts, sessions and write-back would each have to derive times from it |
| Uncertified seals as the trigger of a checkpoint | Rejected on paper: a withheld reading is usually in one already, and the same leaves have the same root |
| The log, and the seal's file for an overdue seal, with the archive carrying both | Built. There are still two locations |

## Finding them

The gateway asks each station for the aligned ranges with such certificates, and a score for each. The name of the checkpoint is a hash of
the range, the score and the sensor's records, so the archiver still has no state.

| Name from | Outcome |
|---|---|
| A digest that `k + 1` stations agree on | Rejected: honest slots keep different times after the retention, and would never agree |
| The `(k + 1)`-th best sum of receive times | Rejected: captured stations can choose a new value in every pass, and each costs a checkpoint |
| The `(k + 1)`-th highest score of at most 5 per reading | Built. Captured stations can cause at most that many checkpoints |

Certificates that merely wait for a seal are not listed. A dark cell would otherwise send an hour of testimony to the gateway each morning.

## Wrong guesses

- That a copy with twice the testimony is the better one. A captured proposer that withholds its signature makes every notary fetch its
  file, and padding then replaced their own testimony. A notary now prefers its own if it holds every certificate.
- That `verify` accepts the test's exhibit. It failed in one of six runs. With three declared stations, completeness is unproven whenever
  all three are among the five that answered. The test now stops two other stations, which makes that case certain.
- That a timeout with 18 of 40 rows verified meant a missing certificate. Both were archived, and one seal's rows were
  `notaries_compromised`. See below.
- That the archive shows a certificate's `conflict` whenever a query of all times does. Stations search outside a range only for
  uncertified readings, so a checkpoint without the refuting reading shows `notaries_compromised`. Both are `unverifiable`, and this is
  unchanged. The test hit it in 1 of 48 runs, and now dates its certificate in the interval of a refuting reading.

## The spare signature

A notary completes a seal with only `q` signatures if its maintenance runs before the next one arrives. In 14 traced runs, 4 of 266 copies
were such, and the gateway archived one of them. After a declaration of three of its five signers, readers use another station's
copy, but the archive had no other.

| Option | Outcome |
|---|---|
| Download again after a declaration | Rejected on paper: the cell may be gone by then, and a seal with no better copy is fetched in every pass |
| Prefer the best copy at the first download | Rejected on paper: the station that does not wait is the first to list the seal |
| Merge the other copies' signatures before the seal's checkpoint | Built. It runs once per seal, and only without a spare. With two stations down, each other one sends every seal once more |

The archive stops at `q + 1` signatures, so after more than `k + 1` declarations a station's copy can still prove more.

## Why an expired index stays closed

Captured slots may hold a certificate of any reading for which `k + 1` slots testified, so no notary may vouch for another reading at that index,
even after it expires. Each sensor's last such reading keeps its testimony in the log. An empty disk copies it, and the order of timestamps then
closes every lower index too.
