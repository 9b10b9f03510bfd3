# A meter change with a wrong time added the old register's value

- **Found by** an independent tester (a model instance).
- **Symptom.** 81,270 m3 instead of 30.
- **Cause.** Both stated legs were added although both readings were of one register.
- **Fix.** Such a step is a reported gap. The stated values also mark the real jump nearby as suspect.
- **Test.** The cases `counter-early-change`, `counter-late-change` and `counter-early-upward-change` in `crates/exhibit/tests/cases`.
- **Cost.** None.
