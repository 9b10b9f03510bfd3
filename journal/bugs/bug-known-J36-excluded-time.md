# The API and the dashboard showed less excluded time than a counter lost

- **Found by** an independent tester (a model instance).
- **Symptom.** "4 s excluded" for a counter that lost 20 s (also dashboard-14).
- **Cause.** `excluded_ms` had only the exclusion's range. The rest was known only to the report and to `total`'s stderr.
- **Fix.** `excluded_ms` includes each step of a counter whose volume an exclusion removes.
- **Later.** `bug-totals-4-excluded-rest-of-hold.md` does the same for a rate.
- **Test.** `counter_bridges_gaps_rollovers_dropouts_and_meter_changes` in `crates/exhibit/tests/verify/totals.rs`.
- **Cost.** A counter's column changes in exhibit version 5.
