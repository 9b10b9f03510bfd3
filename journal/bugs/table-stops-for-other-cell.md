# One cell's long outage stopped the history table of every cell

- **Found by** an independent tester (a model instance).
- **Symptom.** A cell was off while an archive month closed, and the gateway restarted. No cell's table advanced until it returned.
- **Cause.** A cell's table must wait until its closed months have checkpoints, and one flag held all cells back.
- **Fix.** The writer takes no new checkpoint of the waiting cells alone. When one is ready, the times that were skipped for it are listed again.
- **Test.** `archive/table_stops_for_other_cell.py`.
- **Cost.** While a new archive fills, the writer commits snapshots in which some cells are far behind the others.
