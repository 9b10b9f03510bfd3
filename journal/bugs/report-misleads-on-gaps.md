# The report omitted the dates of exclusions and the values of records

- **Found by** an independent tester (a model instance).
- **Symptom.** An excluded quarter lowered the total beside "Gaps 0", and the values of ratings, shifts and offsets needed `--details`, which the verifier page lacks.
- **Cause.** The template had one row for each record, without its effect, and the first page did not name exclusions.
- **Fix.** The first page lists each exclusion in force with its dates, the table has a column of values, and `verify` prints the excluded time under each total.
- **Test.** `report_has_the_dates_of_exclusions_and_the_values_of_records`. Both verifiers render every case's report.
- **Cost.** The template of version 7 has another hash.
