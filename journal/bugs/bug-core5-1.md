# `/api/v1/totals` answered with a total that a slow clock had cut short

- **Found by** an independent tester (a model instance).
- **Symptom.** With two members off and a third clock 50 s behind, a past period gave 99.9 m3 instead of 369, with status 200.
- **Cause.** The gateway asked the stations, which detects the wrong clock, only if the replica's as-of time lagged by over 60 s.
- **Fix.** It now asks them beyond the age of a proof plus twice the clock tolerance.
- **Test.** `tests/checks/known-bugs.sh --fixed core5-1`, on real processes.
- **Cost.** Under a lease on a slow link, a total that reaches the present is read from the stations (not measured).
