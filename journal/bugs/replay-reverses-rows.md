# `replay` reversed rows by times that it had not understood

- **Found by** a tester of file inputs.
- **Symptom.** `31102026, 30112026`, `12.2026, 01.2027` and `17:00 UTC, 11:00 MST` were taken for newest first. A numbered export with `Apr 2026` first was taken for oldest first.
- **Cause.** Any number in a time column was compared as a number. A zone counted only for its daylight saving hour. A row counter yielded only to full dates in another column.
- **Fix.** Numbers order rows only if every date notation that fits them gives the same order, and fall only if they cannot be times that restart, such as `2345, 0000`. Zones that differ need known offsets. A counter yields to any column of periods, and to years or serial numbers that run against it.
- **Cost.** Dates such as `270131` need `--file-order` if they also fit day-month-year in another order.
- **Not chosen.** Accepting whichever notation gives a monotonic order: a spreadsheet sorts `1122026, 15102026` as numbers, and that order would have passed.
- **Tests.** `numbers_that_have_another_order_as_dates_are_refused`, `times_in_zones_with_an_unknown_difference_are_refused`, `counter_does_not_override_periods_with_an_unknown_name`, and the new rows of `RISING_TIMES`.
