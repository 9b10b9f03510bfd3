# A report claimed a period that one device's evidence did not cover

- **Found by** an independent tester (a model instance).
- **Symptom.** An accepted report said that nothing was left out, with 1 of a device's 30 readings.
- **Cause.** The period began at the earliest start of any device, and only a short end was qualified.
- **Fix.** The report states from when every device is complete. An earlier exhibit with such a start exits 3.
- **Test.** The cases `late-range*` in `crates/exhibit/tests/cases`.
- **Cost.** None.
