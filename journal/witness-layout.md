# Witness layout: deferred witnesses against a tag per notary

## Problem

A reading needs a tag for each of 7 notaries. Deferred witnesses XOR a notary's tags over `L`
readings, which saves radio bytes and buffer but delays the verdict and lets one lost block strand
its neighbours. The alternative puts a 4-byte tag for every notary in every block. The targets were
30 bytes a frame, 180 buffered readings, and a verification p99 of 45 s under loss and faults.

The alternative is `window_length` 1 with `witness_length` 4 in the same code, so it stays available
as a setting. One part of it was not built: a relay that fans frames out to the notaries itself,
without an origin. That would save one hop and the 4-byte link tag, giving 42 bytes.

## Sensor side

`experiments/witness-layouts` runs the real sensor against a mock cell on a virtual clock: one 2-byte
channel, 10 s sampling, 10% loss each way, 400,000 and 200,000 readings for the last two columns.
Each slot signs after a uniform part of the 5 s testimony interval; no backhaul delay is modelled.
"Stranded" is the number of other readings that never verify when one block is lost for good.

| L | Witness bytes | Frame bytes | Buffered | Stranded | 5% dead: p50 s / p99 s / in 60 s | Two dead slots |
|---|---|---|---|---|---|---|
| 1 | 4 | 46.1 | 84 | 0.0 | 3.5 / 5.2 / 100.000% | 4.5 / 5.6 / 100.000% |
| 1 | 8 | 74.1 | 44 | 0.0 | 3.5 / 5.2 / 100.000% | 4.5 / 5.6 / 100.000% |
| 2 | 8 | 46.1 | 83 | 2.0 | 12.0 / 15.0 / 100.000% | 13.9 / 15.5 / 100.000% |
| 3 | 6 | 32.1 | 153 | 2.7 | 16.5 / 24.8 / 100.000% | 23.4 / 25.4 / 100.000% |
| 3 | 8 | 36.8 | 120 | 2.7 | 16.6 / 24.8 / 100.000% | 23.4 / 25.4 / 100.000% |
| 4 | 6 | 28.6 | 193 | 4.0 | 23.6 / 34.6 / 100.000% | 32.8 / 35.4 / 100.000% |
| 4 | 8 | 32.1 | 152 | 4.0 | 23.6 / 34.6 / 100.000% | 32.8 / 35.4 / 100.000% |
| 5 | 4 | 23.7 | 305 | 5.6 | 32.2 / 44.4 / 100.000% | 42.4 / 45.3 / 100.000% |
| 5 | 6 | 26.5 | 229 | 5.6 | 32.2 / 44.4 / 100.000% | 42.4 / 45.3 / 100.000% |
| 5 | 8 | 29.3 | 183 | 5.6 | 32.2 / 44.4 / 100.000% | 42.4 / 45.3 / 100.000% |
| 5 | 16 | 40.5 | 100 | 5.6 | 32.2 / 44.4 / 100.000% | 42.4 / 45.3 / 100.000% |
| 6 | 8 | 27.4 | 210 | 6.7 | 36.3 / 54.1 / 100.000% | 51.9 / 55.2 / 100.000% |
| 7 | 8 | 26.1 | 236 | 8.0 | 43.5 / 63.9 / 96.430% | 61.7 / 65.1 / 28.593% |

## Station side

`experiments/witness-layouts/compare-on-cluster.sh` ran `pastnet bench` on real processes at commit
118fbe5, alternating three times. The machine was shared and overloaded, so only the ratios mean
anything. Every reading verified in every run.

| L, witness bytes | Saturated: readings per station CPU-second | Saturated: backhaul bytes per reading | Paced: backhaul bytes per reading |
|---|---|---|---|
| 5, 8 | 32,892 / 30,591 / 29,039 | 338 / 341 / 340 | 968 / 978 / 993 |
| 4, 6 | 28,196 / 28,560 / 30,748 | 328 / 328 / 333 | 1,010 / 1,009 / 998 |
| 1, 4 | 7,547 / 7,208 / 7,043 | 452 / 451 / 452 | 1,253 / 1,214 / 1,251 |

Saturated is `--saturate --stations 7 --sensors 2000 --duration 10s --observed-sensors 0
--seal-interval 5s --threads 1`. Paced is `--stations 14 --sensors 1860 --rate 186 --duration 70s
--radio-loss 0.1`.

I expected a tag per block to cost the stations the same or less, since the hashing is equal and
there is no search. It cost four times the CPU at saturation. It makes five times as many windows to
vouch for and to list in testimony, which is the likely cause; I did not profile it, and a notary
written for that layout could merge adjacent windows and close much of the gap.

The paced runs' verification times were useless for `L > 1` (p99 of 49 to 62 s for both):
`--window-length` also applies to the class of sensors that samples every 30 s, whose default is 2.
The tag per block verified in 6 to 7 s.

## Choice

Deferred witnesses with `L = 5` and 8 bytes stay the default. The tag per block wins clearly on
latency (5 s against 44 s) and strands nothing, but misses the frame floor of 36 bytes and the buffer
floor of 120 readings: it survives 14 minutes of jamming instead of 30. Its 32-bit tags would also
need a limit on online guessing.

`L = 4` with 6 bytes beats the default on every measured sensor figure and has 10 s of margin to the
latency target, where the default has 0.6 s. It pays with 16 bits of witness. A notary that is fed
forged candidates tries many combinations per window, and each one is a guess at the witness, so we
kept 64 bits. A deployment that needs the margin can choose it.
