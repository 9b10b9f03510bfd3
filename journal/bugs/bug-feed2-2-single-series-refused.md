# feed2-2: `replay` refused single series with a noisy column or an unusual time

**Found by** an independent tester (a model instance), in a fix of this release.

**Cause and fix.** See the second pass of [sensors-5](bug-sensors-5-interleaved-and-cut-rows.md). A time may also have more date parts than the others.

**Test.** `noisy_column_beside_coarse_times_is_no_second_series`, which failed without the fix. The reproduction passes.

**Cost.** None measured.
