# A rating header with a unit ignored its bracket

- **Found by** an independent tester (a model instance).
- **Symptom.** `Discharge cfs (thousands)` was read as cfs, so discharges were a thousand times too small.
- **Cause.** `list_columns` dropped the bracket if the name ended with a unit.
- **Fix.** Such a header is refused, unless the bracket repeats the unit.
- **Test.** `remark_in_a_header_is_no_unit_of_discharge` in `crates/table/tests/series_files.rs`.
- **Cost.** An unknown harmless remark must be removed too; see `bug-rating-header-with-datum.md`.
