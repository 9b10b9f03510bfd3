# A genuine counter's exhibit of 0.4.0 was refused, with a wrong new total

- **Found by** an independent tester (a model instance). A review found that the case `counter-new-register` expected the refusal.
- **Symptom.** Two days after a rollover or a new register, `verify` exited with 3 and named a total that a new exhibit did not have.
- **Cause.** The present rules ran on that version's margin of one day, and needed a run that was over a day earlier. A changed total without annotations
  refused an exhibit too, although its annotation was the remedy.
- **Fix.** A run counts if it recurs after 18 hours, which that margin shows. A counter's totals without annotations are not compared with the present
  rules. If the total differs and the exhibit lacks the present margin, `verify` says that it cannot be confirmed, and names no figure.
- **Test.** The cases `counter-run-every-*-hours-version-4` and `counter-new-register-version-4` in `crates/exhibit/tests/cases`.
- **Cost.** An accepted exhibit of 0.4.0 keeps that release's total without annotations. One whose only run on a low register does not recur within its
  margin still exits with 3: its evidence equals that of a dropout's return.
