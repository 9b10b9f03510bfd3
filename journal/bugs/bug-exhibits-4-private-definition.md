# An unpublished definition hid a meter

- **Found by** an independent tester (a model instance).
- **Symptom.** A maker with an operator key enclosed a definition with a later installation, and both verifiers accepted 2.9 m3 for 76.9.
- **Cause.** No summary had to name the definition of an omitted device.
- **Fix.** `k + 1` summaries of that device must name it. Version 5 encloses such `record_pages`, and `records` reads every device of the sites.
- **Test.** The cases `private-definition` and `confirmed-later-device` in `crates/exhibit/tests/cases`.
- **Cost.** An earlier exhibit from an archive that omits a later device needs `--records`. `records` needs a quorum in the cell of every device.
