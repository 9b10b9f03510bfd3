# A total that started inside a long dropout counted the whole register

- **Found by** an independent tester (a model instance).
- **Symptom.** 81,100 m3 instead of 40, at full coverage.
- **Cause.** The fall lay before the margin, and every rise counted.
- **Fix.** See `bug-known-J3-counter-glitches.md`. A register that stays at 0 is a gap, unless a meter change states that value.
- **Test.** The cases `counter-long-dropout` and `counter-disconnected` in `crates/exhibit/tests/cases`.
- **Cost.** An unused register at 0 needs `annotate --meter-change --last 0 --first 0`.
