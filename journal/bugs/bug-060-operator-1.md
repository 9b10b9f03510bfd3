# A declaration missed the sensor that another cell had under the same id

- **Found by** an independent tester of 0.6.0 (a model instance).
- **Symptom.** A second machine imported the master spreadsheet during an outage, and got a second `pump-a` in another cell. Its `declare` then exited with 0, and all 12 readings of the real sensor stayed `verified`.
- **Cause.** `add` took an id that it did not know for new, although a cell gave no list. Commands then asked only the cells in which the local registry had the name.
- **Fix.** A new id needs a quorum of every confirmed cell: in `add`, `replace-sensor`, queued rows and the check of the outbox. Commands that select by name ask every cell. [The design](../names-in-silent-cells.md) has the options.
- **Test.** `no_id_or_site_is_new_while_a_cell_has_no_quorum`, `declaration_and_retirement_reach_an_id_in_both_cells`, and the case `operator/site_in_two_cells.py same_id`.
- **Cost.** One cell without a quorum stops all additions and replacements of sensors. `declare` loads the whole registry after its first declaration. A cell that keeps requests open delays its exit by up to 8 s.
