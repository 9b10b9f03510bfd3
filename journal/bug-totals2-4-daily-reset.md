# A register that resets daily totals 0

- **Found by** an independent tester (a model instance).
- **Symptom.** 0 m3 instead of 1,500, with reported gaps. Release 0.4.0 was right.
- **Cause.** Each rise of a quarter of the day's volume mirrors the reset, so none has a supporter.
- **Not fixed.** A draft counted the rises between two falls to 0 that are 24 hours apart. It gave 900 m3, and in random histories it counted a whole
  register after two dropouts with a gradual return, which have the same readings. A fix needs the operator's statement that the register resets.
- **Test.** The case `counter-daily-dropout` in `crates/exhibit/tests/cases` keeps that glitch out.
