# A counter's glitch beside a silence added its offset

- **Found by** an independent tester (a model instance). The journal had the class: 99 of 1,500 histories with many glitches had too much volume.
- **Symptom.** Four readings that were 8,000 m3 too high after 59 silent hours gave 19,900 m3 instead of at most 12,000. A glitch next to a silence of
  over three days counted too.
- **Cause.** Five heuristics each recognized one shape of a glitch, and every other shape counted.
- **Fix.** One invariant in `totals/levels.rs` replaces them. Of two readings around a rise, of which the later is not lower, both may be true, so the
  rise must lie between their levels. Such rises pass no level twice, so they add up to at most the two readings' difference, plus a tolerance for
  noise and backflow. One reading is within a day and the other within three. Only one interval of a sustained flow or of a daily reset is exempt, never
  a silence. Where a silence hides the other side, a rise may be only 1/1024 of the register instead of 1/16.
- **Test.** `glitches_next_to_a_silence_of_any_length_add_no_volume` in `crates/exhibit/tests/verify/counters.rs`, and the cases `random-outages-*`,
  `counter-four-high-readings-after-silence`, `counter-*-four-silent-days` and `counter-jump-before-silence`.
- **Cost.** The share of the true volume that counts, and the histories with a step that is over 1,500 m3 too large:

  | The test's generator | Before | After |
  |---|---|---|
  | 300 histories with silences only | 98.1% | 99.8% |
  | 3,000 with glitches | 74.6%; 272, at most 54,000 m3 | 70.8%; 3, each 4,000 m3 |

  The three have three similar jumps just before a silence of over three days, which are the readings of a pump's run. A lone rise of over 1/1024 of
  the register is a gap until a reading follows a day later. On 3,000 seeds of the earlier property test, which runs 300, 8 break its assertions instead of 2:
  all 8 by a further gap, none by an excess. A register whose steps reach a tenth of its modulus lost 4 more points of its volume in a separate fuzzer.
- **Remains.** That fuzzer also has glitches of 30 hours and returns in steps. Of 1,500 of its harshest histories, about 76 instead of 244 had over 500 m3 too
  much. The worst seen, 332,720 m3, was a glitch of 34 hours after a silence of 61, whose true readings are outside the margin. See `bug-totals-1-lasting-jump.md`.
- **Rejected.** Taking spikes for true readings lost a real run three days after one. With only the shorter way around the modulus, a dropout and its stepped
  return made a full turn and contradicted nothing. A gap for every lone rise before a silence broke the earlier property test, which requires small last runs.
