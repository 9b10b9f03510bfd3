# An idle counter that returned from 0 in steps added its whole register

- **Found by** an independent tester (a model instance).
- **Symptom.** 81,010 m3 instead of 0.
- **Cause.** A suspect rise counted at up to ten times the median of the nearest rises, so the steps of one glitch supported each other.
- **Fix.** The rule was replaced. A rise counts if 15 others sustain its rate with no fall between them. Otherwise it must pass no level twice within
  a day, and each similar rise allows it 1/16 of the value from which they all start. From 0 that is nothing, however long the dropout was.
- **Rejected.** A high-water mark alone loses the flow after a real reset, and a long dropout's fall is outside any margin. Counting similar rises across
  falls lets frequent dropouts support each other.
- **Test.** `register_has_no_excess_volume_no_needless_gap_and_one_total_in_every_range` in `crates/exhibit/tests/verify/counters.rs`, and the cases
  `counter-stepped-*`, `counter-*-return`, `counter-lasting-jump`, `counter-jump-of-few-intervals` and `random-register-*`.
- **Remains.** Some glitches have exactly the readings of real flow, so no rule with a finite margin can tell them: a jump of a few percent that lasts
  over a day equals a pump's batch, and a return in 16 steps equals a new register's first run. `docs/exhibits.md` lists them. In 3 of 6,000 histories of
  the test's generator, the last steps of a return counted, at most 1,600 m3 in one step. Each followed a dropout that had counted on from 0 for days.
- **Cost.** A short first run from an unstated 0 is a reported gap, and so is an intermittent flow within a day of a glitch that was not bridged. A stated
  first value holds for three days. Before, it held for ever, and covered a later dropout with the volume 0.
