# A shift in feet became a shift in metres

Found by an independent tester (a model instance).

**How it showed.** After a probe was amended from ft to m under a shift of -0.10, the same water level gave 67.19 ft3/s instead of 90.

**Cause.** A shift or an offset stores no unit, and nothing checked that its values had only one.

**Fix.** A change is refused if it makes one nonzero shift or offset cover values in two units. That holds for amendments, joining devices, new
records (also a rating that changes the unit of an offset discharge), and a withdrawal that lets an earlier shift apply again. The message says how to
end the record.

Converting the number was rejected: the copy would not equal its original, so withdrawals would miss it, and most conversions are not exact.

**Tests.** `unit_cannot_change_under_a_lasting_shift` and `device_with_another_unit_cannot_join_a_lasting_offset` in
`crates/deployment/tests/series.rs`.

**Cost.** Devices that measure one variable of a site in two units at one time can have no shift or offset. No format or protocol changes.
