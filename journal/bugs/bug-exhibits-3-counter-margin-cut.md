# A maker chose a counter's total by cutting the evidence

- **Found by** an independent tester (a model instance).
- **Symptom.** An exhibit whose evidence ended after a spike was accepted with 999,899 m3 instead of 22.
- **Cause.** Only the margin before the period was required.
- **Fix.** A range that ends within the later margin gives exit code 3, in every version, and `exhibit` fails. A trailing jump is implausible anyway.
  The report names readings that its as-of time excludes.
- **Test.** The cases `counter-without-margin*` in `crates/exhibit/tests/cases`.
- **Cost.** An archive gives no accepted counter exhibit of its last day.
