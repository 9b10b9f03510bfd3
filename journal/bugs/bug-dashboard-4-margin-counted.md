# A report counted readings from outside its period

- **Found by** an independent tester (a model instance).
- **Symptom.** A counter's report listed 10 tainted readings beside a coverage of 100%. All were in its margin.
- **Cause.** The counts were those of the whole evidence.
- **Fix.** The first page and the summary table count the period's rows, and one sentence gives the number of the others.
- **Test.** `readings_in_a_counters_margin_are_counted_separately`.
- **Cost.** An earlier counter's report with unverified rows in its margin exits with 3.
