# A day that ended inside a silence got a share by time as exact

- **Found by** an independent tester of 0.6.0 (a model instance). The same rule ends `counter-volume-on-adjacent-day`, and U3, the flow before an outage that was spread over it.
- **Symptom.** 5,792 gal for 9,661, with a coverage of 1 and no exception.
- **Cause.** Every step was spread evenly over its time, however long it was and whichever readings it omitted.
- **Fix.** A part of a step of over 1.5 sample periods has only bounds, which include the omitted readings that can be true. See [the design](../bounds-of-totals.md).
- **Test.** The cases `bounds-end-in-silence`, `bounds-day-*-backflow` and `bounds-dip-after-outage`, the days of the seeded histories, and the rollups' comparison with rows.
- **Cost.** Days no longer add up to their month; `prorated` does.
