# The Python verifier exited with 0 for an altered report

- **Found by** an independent tester (a model instance), who reproduced L35.
- **Symptom.** It accepted an exhibit whose `report.html` states another total.
- **Cause.** It checks only that file's hash in `SHA256SUMS`, which the maker writes.
- **Fix.** A refusal. It exits with 3 and names `pastnet-verify`, unless `--ignore-report` restricts the question to the rows and totals. The report of version 5 prints its command
  with that option. It still cannot tell an altered report from a genuine one.
- **Test.** `tests/checks/second-verifier.sh` requires exit code 3 for an altered report, and runs the command that a report prints. `tests/checks/known-bugs.sh --fixed L35`.
  That case required the default command to accept a genuine exhibit. It now requires that with the option, and still runs the default command on the altered one.
- **Cost.** Scripts need the option. The command that an earlier report prints works with the copy that its exhibit encloses; the present verifier exits with 3 and names the option.

| Alternative | Objection |
|---|---|
| Look for the recomputed figures in the report | The maker can hide the true text and add a false one, so a forgery would pass a check that claims more |
| Match the report against its template, and check some figures | Every figure and every conditional warning that is not recomputed stays forgeable |
| Render the template | It is sound, but needs a template engine, and a second, byte-exact implementation of the findings, ledgers, examples and floating-point charts for seven templates and version 1. It was not built |
