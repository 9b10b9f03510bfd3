# `restore` stopped at the first cell without a quorum

**Found by** an independent tester (a model instance).

**Symptom.** A recovered cell got no seal while a cell with a lower number was down.

**Cause.** The loop over the cells returned its first error.

**Fix.** Each cell is restored separately, with a quorum of that cell alone, and the failures are reported at the end.

**Tests.** `restore_sends_known_records_to_each_cell_that_has_a_quorum`.

**Cost.** None.
