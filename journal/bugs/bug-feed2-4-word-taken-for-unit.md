# feed2-4: the column `Flow in channel` signed a rating in the unit "channel"

**Found by** an independent tester (a model instance), in a fix of this release.

**Cause.** Every word after `in` counted as a unit.

**Fix.** In the header of a table it counts only after a comma, or if it is a known unit.

**Test.** `words_after_in_are_no_unit_of_a_column`, which failed without the fix. The reproduction passes.

**Cost.** Such a file is refused until its column is renamed.
