# `verify --rating` read an offset of the discharge in the recipient's unit

- **Found by** an independent tester (a model instance).
- **Symptom.** One rating gave 6.195 m3 as a table in l/s, and 300.9 m3 in m3/s.
- **Cause.** The recipient's rating replaced the unit of the derived variable, and kept its offsets.
- **Fix.** The site gets no such total, and the message asks for the table in the offset's unit. Converting the offset would round it.
- **Test.** `other_rating_gives_no_total_if_it_would_change_what_a_record_means` in `crates/exhibit/tests/verify/totals.rs`. The case passed on real
  processes.
- **Cost.** The recipient converts the table.
