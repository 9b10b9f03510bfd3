# A fall of one last digit dropped the next pump run

- **Found by** an independent tester (a model instance).
- **Symptom.** 50 m3 instead of 250, with reported gaps. Release 0.4.0 was right.
- **Cause.** Any bridged fall was a counterpart, however small, so the previous run alone could not support the step.
- **Fix.** A fall of under a quarter of the step is no counterpart. The step stays suspect: in random histories, a draft that ignored such a
  fall counted glitches whose own fall was outside the long step's context.
- **Test.** The cases `counter-backflow` and `counter-backflow-and-jump` in `crates/exhibit/tests/cases`.
- **Cost.** A run of one reading after backflow is still a reported gap if no rise supports it.

**Undone.** The change for the backflow and the leak let glitches in: another independent tester (a model instance) got 24,433 m3 instead of 119 from a
dropout of 30 hours that returns in three readings (`is_sustained`), and 16 of 4,000 random histories overcounted more than before. A reported gap is the
lesser fault, so both bugs are open again.
