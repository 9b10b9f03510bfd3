# last-2: `recover-cell` accepted a clock 180 s ahead of all survivors

**Found by** an independent tester (a model instance), in a fix of this release.

**How it showed.** All 15 readings that were acked next stayed `pending`.

**Cause.** The fix of [registry2-2](bug-registry2-2-minority-clock-blocks-recovery.md) tolerated 10 minutes without a quorum.

**Fix.** Every contradiction is refused, unless `--trust-local-clock` is given.

**Test.** The last part of `tests/checks/operator-clock.sh`. It was not run without the fix, and the reproduction was not run again.

**Cost.** One relay with a wrong clock makes that option necessary.
