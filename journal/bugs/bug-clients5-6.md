# `verify --rating` left out a meter whose stage has another name

- **Found by** an independent tester (a model instance).
- **Symptom.** Two parallel flumes gave 4 m3 instead of 8, at coverage 1.
- **Cause.** All ratings were removed, and the recipient's applied only to the stage of the latest.
- **Fix.** The site gets no such total. It is not known which stage the recipient means.
- **Test.** `other_rating_gives_no_total_if_it_would_change_what_a_record_means` in `crates/exhibit/tests/verify/totals.rs`. The case passed on real
  processes.
- **Cost.** No total under another rating for such a period.
