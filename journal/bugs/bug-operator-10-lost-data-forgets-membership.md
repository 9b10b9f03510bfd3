# A station that lost only `data/` could not refill after a move, or after its peers were replaced

**Found by** an independent tester (a model instance), on real processes.

**Symptom.** A moved station bound its first address and exited at every start. One whose six peers had been replaced authenticated none of them and stayed isolated.

**Cause.** `keys/registry` is written once, at the installation. Every later record was only in `data/registry`.

**Fix.** The station keeps `keys/membership`: the later global records that only the root key may sign, and up to 17 address changes for each station. It is written after the
registry log, and derived again at each start, so an upgraded station has it at once and a malformed file is harmless.

| Option | Result |
|---|---|
| Copy every record | Rejected: a stolen operator key or a captured station could fill the keys directory |
| Only the latest address change | Rejected: if a thief signed that one, the station needs the address before it |
| Append to `keys/registry` | Rejected: a torn write would destroy the only file from which the station can start |

**Tests.** `empty_disk_starts_at_the_latest_address_and_address_changes_take_bounded_space`, `empty_disk_knows_the_successors_of_all_its_first_peers` and
`malformed_membership_file_is_rewritten_from_the_log` failed without the fix. Both of the tester's scripts and their controls pass.

**Cost.** Each such record rewrites the file, which grows by the size of each replacement record. Not measured. A station that lost `data/` before its upgrade needs the operator's
`registry` as `keys/registry`, or `pastnet publish` if only its peers changed.
