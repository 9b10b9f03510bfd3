# Backflow cost the last interval of each of a pump's runs

- **Found by** an independent tester (a model instance), in the rule of `bug-totals-1-lasting-jump.md`.
- **Symptom.** With 30 m3 of backflow after each run of 6 x 100, the total was 2,850 m3 for a net 3,420.
- **Cause.** The dropout filter accepts more backflow than the check of levels, which allowed a quarter of a hold's volume.
- **Fix.** The check allows half after a rise that recurs.
- **Test.** `counter-backflow-after-runs` in `crates/exhibit/tests/cases/corrected_rules.rs`.
- **Cost.** None in 2,000 random histories with glitches.
- **Rejected.** Allowing half after every rise counted false volume in 10 of them, mostly a jump of 2,000 m3.
