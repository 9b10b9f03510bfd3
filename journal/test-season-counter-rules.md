# The season's calculation lacked two rules for counters

- **Symptom.** Six totals of site-40 and site-41 differed from `benchmarks/check_totals.py`. The program followed `docs/counters.md` in all six.
- **Cause at site-40.** The calculation let a replaced logger fill the time up to its successor's first reading. That step is now a `meter_change` exception.
- **Cause at site-41.** Without annotations its restart is undeclared, so the readings after it can be contested. The two steps that more than double the register are then `unstable`.
  That depends on the context's UTC days: it happens if the history starts at 01:00, 05:00, 08:00, 12:00 or 17:00 UTC, and not at 21:00 or 22:00.
- **Fix.** The calculation has both rules, the second in `benchmarks/season_counters.py`. Omitting those two steps by their time would fail in the evening. The comparison is still exact.
- **Test.** All totals are equal for those seven hours, six of them under `faketime`.
