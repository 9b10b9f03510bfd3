# A second gateway closed a cell's table over months that were not filled

- **Found by** an independent tester (a model instance), before a release had it.
- **Symptom.** The table had 7 of the 19 rows before `closed_until`.
- **Cause.** A writer that was behind the latest snapshot in any cell released all held cells.
- **Fix.** To catch up, it closes a held cell only as far as that snapshot has.
- **Test.** `archive/second_gateway_closes_unfilled_months.py`, also with `lost-replica`.
- **Cost.** None known.
- **Rejected.** Releasing the cells in which the snapshot is ahead. A gateway that has lost its replica is behind its own earlier snapshot in every cell.
