# A member that missed a replacement, and one more fault, stopped the cell (J4, L5, J5)

**Found by** the simulator (seeds 15673 and 1124025), and reproduced on real processes by an independent tester (a model instance).

**Symptom.** With six or all seven members running, the returned member and the successor each waited for five intact peers, of which there were four.

**Cause.** Any voided signature made the whole disk stale, and only `q` intact peers ended that.

**Fix and argument.** A read relies on a slot only for the certificates and seals that it listed. The model always said so; the code was coarser.

1. At the replacement the member recomputes, from its log, each certificate that included voided testimony. If it still holds a certificate or seal of those readings that is not later, its
   disk equals one that never received that testimony. It stays intact.
2. Otherwise it writes those readings with their times, and the ids of its voided seals, to `cell-N/voided`, and is stale. Once it holds an equivalent of each it again has all that it ever
   listed, so `q - 1` peers suffice, as at any start. Every other loss sets the mark in the keys directory, which disables this, and so does a corrupt file.
3. J5, **undone** ([stale6-1](bug-stale6-1.md)): own testimony that the log lacks was no sign of a rollback if a declaration covered its key period.

The check now runs once for each replacement record, since testimony that arrives later was never listed together with the voided one.

**Model.** `replacement_keeps_every_property` holds with rule 2, under a stricter completion property: a lost disk that has refilled no longer excuses a stopped cell while an intact
member has a valid proof. `voided_disk_that_needs_q_peers_stops_a_cell` shows that the old rule fails it.

**Tests.** In `crates/notary/tests/sealing/refill.rs`, the three `voided_*` tests about fewer than `q` peers failed without the
fix. `voided_disk_that_also_lost_data_needs_q_intact_peers` guards the mark. The tester's script passes in each of its three forms.

The 493 of the simulator's seeds 0 to 2,199 that replace a station or recover a cell passed, as did the seeds 100 to 299 and 60 seeds of `voided-member.toml`.

**Cost.** A member that gave no list reads its log up to twice more, once for each replacement. Not measured.

**Still open.** Both remaining cases need `q` intact peers, so with the successor and one more fault they stop the cell.

| Case | Why it stays |
|---|---|
| No reachable peer has an equivalent of a voided proof | The member may have listed it together with the retired station, `k` captured ones and the member that is down. Serving would let a quorum show a verified reading as `pending`: `serving_from_a_voided_disk_hides_a_verified_reading` |
| A station restarts and finds the testimony of its captor | It cannot tell that from a rollback of `keys/` and `data/` together, after which it may lack acked readings. |
