# dashboard-16: `add --update` refused a table of units without variables

- **Found by** an independent tester (a model instance).
- **Symptom.** "There are 2 units for 1 variables" for a sensor with two.
- **Cause.** An absent column stood for the default variable, also for an existing sensor.
- **Fix.** It stands for that sensor's variables.
- **Test.** `units_can_be_amended_without_the_column_of_variables` in `crates/pastnet/tests/provisioning.rs`.
- **Cost.** None measured.
