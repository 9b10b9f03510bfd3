# A reading of 0 before a meter change added the old register's value

- **Found by** an independent tester (a model instance).
- **Symptom.** 81,280 m3 instead of 30.
- **Cause.** A descent was kept at a separation, and then counted up to `last`.
- **Fix.** `last` ends the descent as a reading would.
- **Test.** The case `counter-dropout-before-change` in `crates/exhibit/tests/cases`.
- **Cost.** None.
