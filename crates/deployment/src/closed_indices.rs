//! Builds the records that close used indices to a cell's new members.

use anyhow::Result;
use pastnet_evidence::{ClosedIndices, IndexSpan, RecordBody};
use pastnet_protocol::{CellId, StationId};

use crate::change::ChangeBuilder;

/// Keeps a record at about 400 KB.
const MAX_RECORD_SPANS: usize = 4096;

impl ChangeBuilder {
    /// Closes `spans`, unless a record does so already. See [`ClosedIndices`]. Needs the root key.
    pub fn close_indices(
        &mut self,
        (cell, signer): (CellId, Option<StationId>),
        spans: &[IndexSpan],
        unread_until_ms: u64,
    ) -> Result<()> {
        let registry = self.get_registry();
        let create_body = |spans: &[IndexSpan]| ClosedIndices {
            cell,
            signer,
            spans: spans.to_vec(),
            unread_until_ms,
            sensor_count: registry.get_next_sensor_number(cell),
        };
        let mut bodies = Vec::from_iter(spans.chunks(MAX_RECORD_SPANS).map(create_body));
        if bodies.is_empty() && unread_until_ms > 0 {
            bodies.push(create_body(&[]));
        }
        bodies.retain(|body| registry.list_closed_indices(cell).all(|it| it != body));
        self.add_records(bodies.into_iter().map(RecordBody::ClosedIndices).collect())
    }
}
