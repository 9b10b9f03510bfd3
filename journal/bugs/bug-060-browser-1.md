# An exhibit stated a total as exact that the next reading changed

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** 100, 200, 300, 400 and 90400 gave an accepted 90,300 with the same upper bound. After a reading of 500, the total was 390.
- **Cause.** A day whose context had not ended was judged like any other, and only the details said so.
- **Fix.** Such steps are provisional. Every output has `total_min`, a widened `total_max` and the assumption. See [the design](../bounds-of-totals.md).
- **Test.** The case `bounds-provisional`, and `check_provisional_bounds` on 100,000 seeded histories.
- **Cost.** A counter's total is exact only two to three days after its end.
