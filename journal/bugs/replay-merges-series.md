# `replay` merged several series into one

- **Found by** a tester of file inputs.
- **Symptom.** A column `Zone` with `North` and `South`, or `Tiefe` with 10 in January and 20 in February, gave one series and exit code 0.
- **Cause.** The name `Zone` alone exempted a column from the check. A number with an unknown name counted only if it repeated a cycle.
- **Fix.** A zone column is exempt only if its cells are time zones with known differences. A column of any name with few values names a series if they come in blocks, or if the replayed value jumps where they change.
- **Cost.** A battery voltage that only falls, or a pump's state, now needs `--ignore-column`.
- **Not chosen.** Refusing every column with few values would refuse most loggers' files for their battery and rain columns. So series with similar values that alternate irregularly and never share a time still pass: such a file is also a valid single series with one more measurement.
- **Tests.** `series_that_never_share_a_time_are_refused`, `consecutive_series_that_never_share_a_time_are_refused` and `irregularly_interleaved_series_with_a_numeric_code_are_refused`.
