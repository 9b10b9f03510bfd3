# sensors-5: `replay` accepted interleaved series and a cut row

**Found by** an independent tester (a model instance).

**How it showed.** Two depths with one duplicated row, two plots with two depths each, and a row cut inside `1234.5` in the middle of a file all
became verified readings.

**Cause.** Repeated times counted only if one further column made every row unique. Outside TOA5, only the last row could be short.

**Fix.** A column with few values tells series apart if it raises the number of distinct times by half, or if it runs through the same values at two
consecutive times, which also finds a series that starts late. A row that ends with the value and is shorter than most rows is refused.

**Second pass.** Another tester showed that this refused minute times beside a noisy battery column. The column must now make nine in ten rows
unique, or change less often than the times it splits, or cycle at most of the repeated times. Series with no column that tells them apart still pass.

**Test.** `interleaved_series_are_refused_whatever_tells_them_apart` and `row_that_ends_in_its_value_before_the_usual_width_is_refused` in
`crates/table/tests/logger.rs`.

**Cost.** A file whose writer omits trailing empty cells in a few rows is refused until they get their separators. The 140 readable columns of the
sample files give the same values as before.
