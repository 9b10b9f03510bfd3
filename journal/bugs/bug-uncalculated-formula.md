# A formula without a stored result was an empty cell

- **Found by** an independent tester (a model instance).
- **Symptom.** An offset in a workbook that a library had written was dropped without a message.
- **Cause.** Only the stored results were read.
- **Fix.** Such a formula is an error that names its cell.
- **Test.** `formula_without_a_stored_result_is_no_empty_cell` in `crates/table/tests/files.rs`.
- **Cost.** Each sheet is parsed twice (not measured). A library that stores 0 as the result is not detected.
