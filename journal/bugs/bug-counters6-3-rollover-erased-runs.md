# A register without any glitch totalled 0 if it turned within days

- **Found by** an independent tester (a model instance), in the rule of `bug-totals-1-lasting-jump.md`.
- **Symptom.** With a modulus of 10,000, rollovers to exactly 0 or in steps of 700 lost every run. A silence across a rollover was a gap.
- **Cause.** The direct level takes such a rollover for a fall, so the previous and the next turn contradicted each rise.
- **Fix.** The direct level exists to expose a glitch that makes a full turn. It is not used where no step exceeds a quarter of the modulus and no day gains three quarters.
- **Test.** `counter-rollover-to-zero`, `counter-large-rollover-step`, `counter-silence-across-rollover`, and as a guard `counter-returns-in-nine-steps` in `crates/exhibit/tests/cases/corrected_rules.rs`.
- **Cost.** Four of 2,000 random histories with glitches gained false volume, at most 1,400 m3. Each had a modulus of 4,096.
- **Remains.** A pump that adds three quarters of the modulus in a day, in under 16 readings, has the readings of a dropout's return and is a reported gap.
