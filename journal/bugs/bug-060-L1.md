# Jumps, and flow before a reset, were exact

- **Found by** an independent tester of 0.6.0 (a model instance). It includes the first two points of user-13.
- **Symptom.** 0 for 5,700 before a scheduled reset, 99,949,999 for 0 from a false last reading, and 30,051,600 for 104,820 after a restart. `total_max` equalled `total` beside a gap.
- **Cause.** Without a maximum flow every rise counted, an idle register was assumed to stay idle until its reset, and the upper bound left out gaps.
- **Fix.** The exception `jump`, no exemption for an idle register, and no upper bound after a gap. What no reading shows is in the column `assumptions`. [The design](../bounds-of-totals.md) has the measurements.
- **Test.** `jump_is_an_exception_without_a_max_flow`, and the cases `bounds-*`, whose version 6 states the wrong total.
- **Cost.** About 0.4% of ordinary seeded histories get a false jump. A daily reset gives a daily exception.
