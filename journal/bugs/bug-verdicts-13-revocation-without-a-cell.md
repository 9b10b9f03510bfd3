# verdicts-13: no key could be revoked while one cell had no quorum

**Found by** an independent tester (a model instance).

**How it showed.** `key revoke` failed before it signed anything, and the thief withdrew a declaration in a healthy cell.

**Cause.** A revocation lists the records that stay, so it needed every cell's records.

**Fix.** A revocation names the cells that gave no quorum, and the stations that served only there. The records of those cells and the declarations of those
stations stay effective: voiding an unseen one could turn `tainted` into `verified`. Stations refuse further ones from clients. The command exits with 1,
`key list` shows `partial`, and a repetition ends the exemption. A later revocation never exempts a cell again, and keeps the retained ids that its machine lacks.

**Tests.** `key_is_revoked_in_the_other_cells_while_one_has_no_quorum` in `crates/pastnet/tests/revocation.rs`;
`unseen_records_of_an_unreachable_cell_stay_until_a_revocation_lists_them` in `crates/deployment/tests/revocation.rs`; the exhibit case `exempt-cell`, for both verifiers.

**Cost.** Such a revocation has record version 6, which earlier releases reject. Until the repetition, the thief's records in the exempt cell stay in force, and a
captured station can add more. A global record other than a declaration, which only the exempt cell held, is void; the repetition lists it so.
