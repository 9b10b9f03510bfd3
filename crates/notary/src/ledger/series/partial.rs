//! Completes the [partial](flag::PARTIAL) rows of split blocks when their sensor repeats them.

use pastnet_protocol::SensorId;

use crate::ledger::Ledger;
use crate::ledger::row::{Row, flag};

impl Ledger {
    /// Gives all witnesses of `blocks` to the partial rows that their origin has supplied, which would
    /// otherwise use up its one candidate per index. Returns the changed rows, which the caller must log.
    pub fn complete_partial_rows(&mut self, sensor: SensorId, blocks: &[Row]) -> Vec<Row> {
        let mut completed = Vec::new();
        self.update_series(sensor, |series, state| {
            for block in blocks.iter().filter(|block| !block.has(flag::PARTIAL)) {
                let get_witness = |row: &Row| series.read_witness(row, state.rules.slot);
                let is_part = |row: &Row| {
                    row.has(flag::PARTIAL)
                        && (row.source, row.reading()) == (block.source, block.reading())
                        && (block.witnesses()).is_some_and(|bytes| !series.layout.is_run(bytes))
                        && get_witness(row) == get_witness(block)
                };
                let mut row_offsets = series.find_range(block.index, block.index);
                if let Some(row_offset) = row_offsets.find(|offset| is_part(&series.rows[*offset]))
                {
                    let row = &mut series.rows[row_offset];
                    let stored_s = row.stored_s;
                    row.adopt_block(block);
                    row.stored_s = stored_s;
                    completed.push(row.clone());
                }
            }
        });
        completed
    }
}
