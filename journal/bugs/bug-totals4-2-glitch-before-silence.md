# A glitch next to a counter's silence added volume

- **Found by** an independent tester (a model instance).
- **Symptom.** One reading of 0 before 60 hours of silence added the whole register: 20,800 m3 instead of 11,900. One high reading before 26 hours of
  silence added 4,000 m3 to an idle register. A glitch in the first reading after a silence did the same.
- **Cause.** The silence diluted the rate of the step across it, so the flow sustained that step. A fall across the silence was outside the context
  of the rise that it refuted.
- **Fix.** A step of over two holds is a gap if it starts at an unstated 0, or if a reading within a window lies between its levels. A later one must follow within three rises:
  without that limit, an exchanged register voided a true step of a released exhibit. The search for a
  refuting fall includes an adjacent step that is longer than a window, up to three windows away. Both readings of such a step are always kept, so the
  margin stays.
- **Test.** The cases `counter-*-before-outage` and `counter-*-after-outage` in `crates/exhibit/tests/cases`.
- **Remains.** After a silence of over three days, the refuting reading is outside the margin, and a high reading before it counts like a pump's batch.
- **Cost.** The whole silence next to a glitch is a reported gap. With the fixes of totals4-1, 3 and 4, 1,500 random histories with harsh glitches and silences had an
  excess of over 500 m3 in 99 instead of 120. Those with glitches counted 84.8% of the true volume instead of 86.1%, and the others lost nothing more.
