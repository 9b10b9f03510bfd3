# A restart that was soon made up for gave an exact total

- **Found by** an independent tester (a model instance).
- **Symptom.** 100, 200, 10, 110, 210, 310, 410 gave `total` and `total_max` 310, while 510 had passed.
- **Cause.** The classifier took the low readings for a glitch, and the step across them was exact. A heuristic (the fall is at least twice the greatest rise, or is daily) decided whether a restart was possible, and so narrowed the upper bound.
- **Fix.** A step that omits a reading or falls gets the upper bound of an exception, unless a signed fact excludes a restart: a maximum flow that cannot refill the register, an `accept` or a `drop`. The classifier, `total`, the coverage and the exceptions are unchanged. Every output calls such a total a lower bound.
- **Test.** `truth_lies_between_the_bounds_after_undeclared_restarts` (20,000 histories), `upper_bound_allows_for_a_restart_unless_a_signed_fact_excludes_it`, the cases `bounds-hidden-restart*` in both verifiers, and `tests/known_bugs/totals/hidden_restart_is_exact.py`.
- **Cost.** Without a maximum flow, any glitch empties `total_max`, also jitter of one unit. The tests of the width of bounds now sign an `accept` or a maximum flow.
- **Options that lost.** On paper: only a fall to below half counts, which misses 50, 150, 100, 200 at 100 a step. An exception for each such step would change the coverage of every meter with jitter, and refuse earlier exhibits whose `total` is right.
- **What remains.** A register that stands still, a small false rise, and a restart without a fall each give exactly the readings of an honest meter with another volume. A rule sees only readings and signed facts, so it gives both the same bounds. Bounds that include both are 0 to the maximum flow for every step of every meter, which states no total. No fix exists without a second measurement.
