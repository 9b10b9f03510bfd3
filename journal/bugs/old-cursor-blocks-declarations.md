# A cursor of 0.6.0 got no declaration while one cell was off

- **Found by** an independent tester (a model instance), before a release had it.
- **Symptom.** The healthy cell's declaration never arrived, and `has_more` stayed true.
- **Cause.** The parser invented a digest for each cell, so the cell without a quorum looked changed.
- **Fix.** Such a cursor states no declarations, like a new one, and its first response has the whole list.
- **Test.** `gateway/old_cursor_blocks_declarations.py`.
- **Cost.** That one response can lack a declaration that only another gateway knows, of a cell without a quorum, as every response of 0.6.0 could. It follows when the gateway learns the record. The old cursor has one digest for all cells, so it cannot tell which cell differs.
