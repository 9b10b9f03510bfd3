# Two isolated glitches erased a counter's runs between them

- **Found by** an independent tester (a model instance), in the rule of `bug-totals-1-lasting-jump.md`.
- **Symptom.** Two readings of 1, three days apart, turned 3,600 m3 into 2,400, and one a night into 600.
- **Cause.** Both were bridged as dropouts, and still served as the ascending pair that contradicts every rise between them.
- **Fix.** The check ignores an earlier dip and a later peak that start abruptly, and from which the register returns within a window.
- **Test.** `counter-two-low-readings`, `counter-two-high-pairs`, `counter-nightly-negative-reading` and `counter-silence-between-low-readings` in `crates/exhibit/tests/cases/corrected_rules.rs`.
- **Cost.** True readings between two glitches can pass as such a dip or peak. Three of 1,000 random histories with three to eight glitches gained false volume, at most 1,250 m3 more.
- **Rejected.** Ignoring gradual peaks too counted 6,250 m3 of a stepped return.
