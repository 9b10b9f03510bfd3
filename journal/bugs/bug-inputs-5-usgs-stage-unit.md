# inputs-5: a USGS rating in feet was read in the sensor's unit

**Found by** an independent tester (a model instance).

**How it showed.** With `Gage height IN feet`, a stage of 1.0 m gave 10 cfs instead of 107.6.

**Cause.** Only a lower-case ` in ` introduced a unit, and a `PARAMETER` that was not understood fell back to the unit of the variable.

**Fix.** One function splits a name from its unit, for headers and for `PARAMETER`: brackets first, then `in` in any case, then a comma. That also
reads `Discharge, in cfs` (part of inputs-8). A USGS file never takes the unit of the variable; without one of its own it needs `--stage-unit`.

**Test.** `usgs_stage_unit_is_never_replaced_by_the_default` in `crates/table/tests/series_files.rs`.

**Cost.** None. A rating that was signed with the wrong unit stays until it is withdrawn.
