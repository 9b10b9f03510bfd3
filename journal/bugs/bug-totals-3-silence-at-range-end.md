# A long silence at the end of a range is a gap only in a short range

- **Found by** an independent tester (a model instance).
- **Symptom.** One hour in a silence of 130 hours is a reported gap in a short range, and has its share of the difference in a long one.
- **Cause.** The reading that ends the silence is outside the short range's margin.
- **Not fixed.** Within that margin, a device that resumes later and one that never does have the same readings. So a rule with a fixed margin is
  independent of the range only if it bridges no silence of over a day. That would drop true volume that two verified readings prove, and refuse
  earlier exhibits. The other way is a margin that extends to the next reading, which `total`, the gateway, the exhibit's writer and both verifiers
  would have to search for and prove. That was not attempted.
- **Test.** The case `totals-3`. `check_outage_histories` in `crates/exhibit/tests/verify/counters.rs` shows that no other hour depends on the range.
