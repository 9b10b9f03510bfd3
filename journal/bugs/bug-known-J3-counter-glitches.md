# A counter's glitch of several readings added a register's worth of water

- **Found by** an independent tester (a model instance).
- **Symptom.** 1,000,005 m3 instead of 5.
- **Cause.** Only single spikes and plain dropouts were filtered, and every other rise counted.
- **Fix.** A step that is large against the register, or mirrors a nearby fall, counts only if the nearest rises support its rate. Otherwise it is a
  reported gap. Each decision reads unfiltered readings within one margin, so it does not depend on the range. Random histories broke three earlier
  drafts: a jump and its false rollover supported each other, true readings between two jumps passed as a dropout, and a lone distant glitch supported
  a return from 0. A glitch no larger than ten intervals' flow still looks like flow.
- **Test.** `crates/exhibit/tests/verify/counters.rs`, and the cases `counter-*`.
- **Cost.** Exhibit version 5. A lone batch of over half of a new register is a reported gap. A total holds two days of one counter's readings in
  memory.
- **Later.** `bug-totals2-2-stepped-return.md` replaced this rule.
