# A counter that started at an unstated 0, or rolled over, lost days of runs

- **Found by** an independent tester (a model instance), as a lead, and by the journal of totals4-3.
- **Symptom.** Five daily runs of 100 m3 totalled 0 m3 with reported gaps, from 0 and across a modulus of 2,000.
- **Cause.** A rise counted only up to 1/16 of the register. The exception for an earlier run needed a modulus, and a step of at most 1/128 of it.
- **Fix.** A rise counts if another run, earlier or later, has at least half its rate and no fall separates them. A glitch that repeats has such a fall.
- **Test.** The cases `counter-runs-from-unstated-zero` and `counter-large-runs-across-rollover` in `crates/exhibit/tests/cases`, and
  `register_without_glitches_keeps_its_volume_from_zero_and_across_silences_and_rollovers`.
- **Cost.** A return in two similar steps, with 18 hours of readings between them, counts if the dropout began before the margin.
- **Remains.** A run that does not recur within three days, or whose steps exceed 1/16 of the modulus, can still be a reported gap on a low register.
- **Rejected.** Testing each fall alone let a jump that faded in small steps pass as another run, so the descent accumulates.
