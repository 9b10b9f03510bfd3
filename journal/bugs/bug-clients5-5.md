# Variations brought back inputs-8, 17, 18 and 19

- **Found by** an independent tester (a model instance).
- **Symptom.** `Discharge (in cfs)` signed the unit "in cfs". A table shorter than its preamble was refused. The stray row `2/25 08:45:00,325`
  verified. One `hourly` cell hid a column of sample periods.
- **Cause.** Any text in brackets was a unit; the most common width was the preamble's; the hour counted as a part of the date; every cell had to be a
  duration.
- **Fix.** An unknown unit needs `--unit`. A final table with a header sets the width. The hour does not count. One cell that looks like a period
  suffices in a column with such a name.
- **Test.** `remark_in_a_header_is_no_unit_of_discharge`, `table_can_be_shorter_than_its_preamble` and `row_that_starts_inside_its_date_is_refused` in
  `crates/table/tests/`, and the tests of sample periods in `crates/pastnet/tests/provisioning.rs`. The four cases passed on real processes.
- **Cost.** More columns need `--sample-period` or `--ignore-column`.
