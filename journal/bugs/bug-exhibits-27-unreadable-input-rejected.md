# Unreadable input was called altered or false

- **Found by** an independent tester (a model instance).
- **Symptom.** Exit code 1 for an encrypted ZIP file, a `--records` file that is none or is of only some sensors, and an output encoding that lacks a
  letter.
- **Cause.** Those errors took the path of a rejection.
- **Fix.** The first three give exit code 4. The Python verifier escapes what it cannot print.
- **Test.** The case `records-of-other-sensors` in `crates/exhibit/tests/cases`, and the end of `tests/checks/second-verifier.sh`. The encrypted ZIP file was checked
  only with the tester's script.
- **Cost.** None.
