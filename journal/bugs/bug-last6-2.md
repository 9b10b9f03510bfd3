# A disconnection near the modulus counts as a rollover

- **Found by** an independent tester (a model instance), in the fix of counters6-3.
- **Symptom.** After a run, a register at 99,806 of 100,000 dropped to 0 and stayed there. The total was 394 m3 for 200.
- **Cause.** A step that ends at exactly 0 may recur, so that a pump whose rollovers land on 0 is not lost.
- **Open.** One more run of 194 m3 gives the same readings. The excess is at most twice the other run's step. Undoing the fix loses whole totals.
- **Test.** The expected failure last6-2.
