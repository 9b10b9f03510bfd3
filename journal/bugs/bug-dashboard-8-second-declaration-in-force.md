# dashboard-8: a cell's second declaration stayed in force after the withdrawal

**Found by** an independent tester (a model instance).

**How it showed.** A cell had declared a sensor twice. After the withdrawal of one, `log` showed both as withdrawn, while the dashboard and the API
kept the other in force.

**Cause.** The gateway looked only for a withdrawal that names the declaration. One of a cell's declaration ends all of the cell's earlier claims
about that sensor.

**Fix.** `find_withdrawal` falls back to the withdrawal that cleared the sensor. The feed uses the same description.

**Test.** `one_withdrawal_is_shown_for_each_declaration_of_a_cell_that_it_ends` in `crates/gateway/src/api/declarations.rs`.

**Cost.** None.
