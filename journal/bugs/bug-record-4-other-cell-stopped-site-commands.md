# A cell without a quorum stopped the commands about every site

Found by an independent tester (a model instance).

**How it showed.** `total`, `exhibit --site`, `query --site` and `annotate` failed for a site of a healthy cell.

**Cause.** `refresh_sites` added the global scope, which needs a quorum of every cell. A cell's scope already includes the global records
that it holds.

**Fix.** `Client::refresh_required_cells` needs only the cells of the named sensors and of the sites' devices, and repeats until that set is
stable. It asks all cells only for an unknown name.

**Test.** `cell_without_a_quorum_stops_no_command_about_another_cell` in `crates/pastnet/tests/second_machine.rs`.

**Cost.** None.
