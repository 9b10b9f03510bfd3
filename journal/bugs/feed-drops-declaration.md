# A gateway that was cut off from a cell told a feed client that the cell's declaration was gone

- **Found by** an independent tester (a model instance).
- **Symptom.** The client had the declaration from another gateway, and got `has_new_declarations` with an empty list.
- **Cause.** One digest covered all cells, and any difference sent the known records, with or without a proof.
- **Fix.** The cursor has a digest for each cell, and the process that made the list. A process only gains records, so it may replace its own list. It replaces another's only if each cell whose digest differs has a quorum.
- **Test.** `gateway/feed_drops_declaration_in_partition.py`.
- **Cost.** In that situation the other cells' declarations wait too, with `has_more` true. Their tainted rows do not. A cursor has 7 more bytes for each cell with a declaration.
- **Rejected.** Holding the list back whenever a cell has no quorum: one lost cell would stop all declarations.
