# An estimate made a total look exact

- **Found by** an independent tester of 0.6.0 (a model instance). It includes browser-6.
- **Symptom.** The report said "totals 270, Upper bound 270" for readings without a bound, and named no author. A lower bound was not called one, and "none" had two meanings.
- **Cause.** An estimated exception had the greatest volume 0, and the first page printed bare columns.
- **Fix.** It keeps its bound. The first page says "at least", "unlimited" or "an unknown volume", and has the estimates and their authors.
- **Test.** The case `bounds-estimate`, and `exceptions_and_estimates_are_in_the_totals_and_the_report`.
- **Cost.** None was measured.
