# Audit of weakened tests

A review of the tests' history, by a model instance that ran nothing, listed 25 weak, loosened or omitted tests. This is the state of each.

| Id | Weakness | State |
|---|---|---|
| T1 | CI only parses the `basin-*` scenarios, and knew no failure | Partly. The cases J1 and J2 reproduce the slow catch-up and the growth in one cell. The basin files still do not run in CI |
| T2 | A failed read broke no rule if the scenario had a link profile | Restored, with 120 s for catch-up instead of the 60 s on unlimited links. `overload-narrow` breaks it; see below. Runs on real processes still lack the rule |
| T3 | `max_usage_growth` passed without samples | Restored. The simulator samples unsealed readings and log bytes, and missing samples are a miss. `basin-soak` was not run again |
| T4 | The failing variants of `basin-everything` are in no file | Open |
| T5 | `overload-narrow` allowed 6,860 skipped samples | Restored: `max_lost = 0` is an expected failure, and `max_skipped` is 300 |
| T6 | `many-readers` skipped queries silently | Partly. The report has their number and the p99. About 72% are skipped, and the p99 is about 20 s. The limits of 76% and 25 s only catch a regression |
| T7 | `burst-crash-narrow` runs with two seeds, and another misses its limit | Open |
| T8 | Two invalid shares cancelled in an XOR ack | Restored. Each station has its own mask, and `two-injectors.toml` has two such members |
| T9 | Regression files are pinned to the firmware of 0.2, and may not reach their faults | Open |
| T10 | Nothing bounds a provisional `unverifiable` | Open |
| T11 | More than `k` declared stations excused the loss of any verified row | Partly. Both checkers excuse the loss, or a later `received_at`, only if the row was first verified at most one seal interval before the declared key period, or later. `one_verdict` still skips such a cell |
| T12 | A pending row could lose its certificate without a cause | Restored in both checkers: it needs a verdict unless a member of its cell was captured, was replaced or lost data. The recorder in `tests/promises` states no such time |
| T13 | One capture allowed copies in every cell and at every time | Restored in both checkers: only in that cell, from the capture on, and with a behaviour that forges |
| T14 | A fork after a withdrawal was not checked, and Python assumed a window of 7 | Restored in both checkers, for readings taken after the last withdrawal. The alarm still needs two whole windows |
| T15 | No scenario with faulty stations limited the taint delay | Partly. `declarations-captured.toml` limits it to 60 s, and measured 4.8 s. The measure is unchanged, and the earlier run with 60.2 s was not inspected |
| T16 | The printed timeliness omits `retired`, and `max_ack_p99` omits missing acks | Open |
| T17 | No scenario sets `keeps_proof` | Open |
| T18 | The archive and `query` give different reasons | Open; a known issue |
| T19 | The benchmark's ack rate omits the time of streaming | Open |
| T20 | Two sensor tests are pinned to a window of 5 | Open |
| T21 | No test on real processes delivers buffered `clock_unknown` readings in the next run | Open |
| T22 | The comparison of outputs omits `received_at`, and has one seed | Open |
| T23 | A gateway metric passes if its name is in the source | Open |
| T24 | CI's seeds are fixed and have one checker, and an unexpected pass fails nothing | Open |
| T25 | No real run has a captured station on narrow links | Open |

## What the restored rules found

In `overload-narrow` no station has a fault, but reads fail from about 200 s, in the middle of the tenfold load. Acks then take up to 7 minutes,
so the links are saturated. [The scheduler starves the reader](bugs/bug-overload-narrow-failing-reads.md). The rule stays, and the scenario is an expected failure for `liveness`.

`crates/sim/src/checker/tests.rs` has a history that T11, T12, T13 and T14 now reject, and `tests/promises/test_rules.py` one for T11 and T13.
`usage_limit_is_missed_by_growth_and_by_missing_samples` covers T3.
