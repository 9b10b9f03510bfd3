# Backflow across 0 passed as another run of a pump

- **Found by** an independent tester (a model instance), in a fix of this release.
- **Symptom.** An idle register at 930,000 of 1,000,000 restarted at 0, and later read 999,999 once. Both verifiers accepted a total of 70,000 m3.
- **Cause.** With a slow turn, the search for a similar rise passed the pair from 0 to 999,999, and took its increase for a rise.
- **Fix.** A pair with a negative wrapped change is never similar, and adds no daily volume.
- **Test.** The exhibit case `counter-reset-and-backward-rollover`. Both forms of the tester's case passed on real processes.
- **Cost.** None.
