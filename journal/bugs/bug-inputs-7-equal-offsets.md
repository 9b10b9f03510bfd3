# inputs-7: a USGS rating with two equal offsets was refused

**Found by** an independent tester (a model instance).

**How it showed.** The USGS issues ratings with equal offsets and no breakpoint. `rating add` demanded one.

**Cause.** The reader counted offsets, not distinct ones.

**Fix.** Without breakpoints, equal offsets are one.

**Test.** `equal_offsets_need_no_breakpoint` in `crates/table/tests/series_files.rs`.

**Cost.** None.
