# The Python verifier exits with 0 for an altered report

- **Found by** an independent tester (a model instance), who reproduced L35.
- **Symptom.** It accepts an exhibit whose `report.html` states another total.
- **Cause.** It checks only that file's hash in `SHA256SUMS`, which the maker writes.
- **Open.** Its last line now says that the report was not checked, which is no fix. These options were weighed, and the last was built:

| Option | Objection |
|---|---|
| Look for the totals in the report | The maker can hide the true text and add a false one, so a forgery would pass a check that claims more |
| Render the template | It is sound, but needs a template engine, and a second, byte-exact implementation of the findings, ledgers, examples and charts of every version |
| Exit with 3 unless an option waives the report | It is sound, but refuses every genuine exhibit by default, and breaks the command that every released report prints. It was built in 978bb8e8 and undone: the default could never exit with 0, and with the option the altered report passed as before |

- **Test.** The expected failure L35.
