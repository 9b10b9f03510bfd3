# A leak made a pump's runs implausible

- **Found by** an independent tester (a model instance).
- **Symptom.** 3,699 m3 instead of 8,099, with reported gaps. Release 0.4.0 was right.
- **Cause.** The median of the neighbouring rises was the leak.
- **Fix.** A large step also counts if two supporters have a comparable rate. That alone would admit a gradual return from a dropout, so the step
  must not retrace a fall, and no neighbouring rise may exceed half of the register.
- **Test.** The cases `counter-leak`, `counter-leak-and-ramp` and `counter-leak-and-late-ramp` in `crates/exhibit/tests/cases`.
- **Cost.** Beside a leak, a run of under three readings, or one that starts near 0, is still a reported gap.

**Undone.** The change for the backflow and the leak let glitches in: another independent tester (a model instance) got 24,433 m3 instead of 119 from a
dropout of 30 hours that returns in three readings (`is_sustained`), and 16 of 4,000 random histories overcounted more than before. A reported gap is the
lesser fault, so both bugs are open again.
