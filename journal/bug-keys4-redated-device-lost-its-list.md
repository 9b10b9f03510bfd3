# keys4: a device that `publish` dated again was missing from its site's total

**Found by** an independent tester (a model instance), in the first fix of [J27](bug-known-J27-queued-device-blanked-total.md).

**How it showed.** Stations and a parallel meter were added together. An accepted total was 213.8 m3 instead of 1,687.8, at full coverage.

**Cause.** `publish` signed a second definition, while the new stations' bundles held the first. The cell attested the first, and the second was skipped with its device list.

**Fix.** That fix of J27 was undone: a queued device keeps its definition.

**Test.** None of its own. The case J27 shows the reported gap that remains.
