# A spike at the start of the margin made a total depend on its range

- **Found by** an independent tester (a model instance).
- **Symptom.** One hour had two totals.
- **Cause.** Three filters ran in sequence, each with a day of context, on a margin of one day. The dropout filter also kept state.
- **Fix.** Each filter is a function of the readings within one window, and the margin is the sum of their windows.
- **Test.** `spike_before_the_range_does_not_change_its_total` and the random ranges in `crates/exhibit/tests/verify/counters.rs`.
- **Remains.** A silence of over a day at one end of the range is bridged only if the evidence reaches across it. An exhibit of version 4 is checked
  under the present rules with its own margin of one day. Evidence that ends one to four days after the period is accepted, so that an
  archive can serve recent periods, and the report says that later readings can change the total.
- **Cost.** The margin is four days and twelve holds. A counter's total reads and exhibits that much on each side, and holds up to four margins of
  readings in memory.
