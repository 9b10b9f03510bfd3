//! Builds the records that close used indices to a cell's new members.

use anyhow::Result;
use pastnet_evidence::{ClosedIndices, DamagedSeal, IndexSpan, RecordBody};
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
            damaged_seal: None,
        };
        let mut bodies = Vec::from_iter(spans.chunks(MAX_RECORD_SPANS).map(create_body));
        if bodies.is_empty() && unread_until_ms > 0 {
            bodies.push(create_body(&[]));
        }
        bodies.retain(|body| registry.list_closed_indices(cell).all(|it| it != body));
        self.add_records(bodies.into_iter().map(RecordBody::ClosedIndices).collect())
    }

    /// Closes the `spans` of the intact leaves of `seal`, which ends the members' wait for it. Needs the root key.
    pub fn close_damaged_seal(
        &mut self,
        cell: CellId,
        seal: DamagedSeal,
        spans: Vec<IndexSpan>,
    ) -> Result<()> {
        // One record has all spans, so that no member stops waiting with a part of them.
        let max_gap = if spans.len() > MAX_RECORD_SPANS {
            u32::MAX
        } else {
            0
        };
        self.add_records(vec![RecordBody::ClosedIndices(ClosedIndices {
            cell,
            signer: None,
            spans: IndexSpan::merge_spans(spans, max_gap),
            unread_until_ms: 0,
            sensor_count: 0,
            damaged_seal: Some(seal),
        })])
    }
}
