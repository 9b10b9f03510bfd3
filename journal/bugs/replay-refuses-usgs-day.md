# `replay` refused most one-day files of USGS

- **Found by** an independent tester (a model instance) of [the check for several series](replay-merges-series.md), before its release.
- **Symptom.** 53 of 71 days of the project's own sample were refused, because the water temperature "may hold several series".
- **Cause.** A measurement that changes slowly comes in blocks, like the codes of consecutive series.
- **Fix.** A column with its own qualifier column `NAME_cd` is a measurement.
- **What remains.** In other formats such a column still needs `--ignore-column`, which the message names: its cells cannot tell it from the depths of several probes.
- **Test.** `measurement_with_a_qualifier_column_is_no_series`.
