//! What a notary may vouch for under its cell's [`ClosedIndices`] records, which cover the vouches of
//! earlier members that it may never receive. See `docs/internals/protocol.md`.

use pastnet_evidence::{ClosedIndices, DamagedSeal, Hash, IndexSpan, Registry};

use super::Series;
use crate::ledger::row::Row;
use crate::ledger::{CellState, Ledger};

/// The union of the records that bind a slot.
#[derive(Default)]
pub struct RecordedIndices {
    record_count: usize,
    /// By sensor number.
    spans: Vec<Vec<IndexSpan>>,
    /// The greatest timestamp of a seal that neither `spans` nor the disk may cover, or 0.
    missing_until_ms: u64,
    /// The number of sensors that such a seal can have.
    sensor_count: u32,
    /// The seals that are not restored, and of which `spans` cover the intact leaves.
    damaged_seals: Vec<DamagedSeal>,
}

impl Ledger {
    pub(in crate::ledger) fn load_closed_indices(&mut self, registry: &Registry) {
        let (cell, slot) = (self.rules().cell, self.rules().slot);
        let is_binding = |record: &&ClosedIndices| {
            record.signer.is_none_or(|signer| {
                registry.get_capture_period(signer).is_none()
                    && (registry.get_tenure(cell, signer)).is_some_and(|it| it.slot == slot)
            })
        };
        let records = Vec::from_iter(registry.list_closed_indices(cell).filter(is_binding));
        // A declaration or its withdrawal reopens the notary, so otherwise the records only grow.
        if records.len() == self.state.recorded_indices.record_count {
            return;
        }
        let mut recorded = RecordedIndices {
            record_count: records.len(),
            damaged_seals: Vec::from_iter(records.iter().filter_map(|it| it.damaged_seal.clone())),
            ..RecordedIndices::default()
        };
        let spans = records.iter().flat_map(|record| &record.spans);
        for span in IndexSpan::merge_spans(spans.copied().collect(), 0) {
            let number = span.sensor.number() as usize;
            (recorded.spans).resize(number + 1, Vec::new());
            recorded.spans[number].push(span);
        }
        for record in records.iter().filter(|it| it.unread_until_ms > 0) {
            recorded.missing_until_ms = recorded.missing_until_ms.max(record.unread_until_ms);
            recorded.sensor_count = recorded.sensor_count.max(record.sensor_count);
        }
        self.state.recorded_indices = recorded;
    }

    /// Returns the greatest timestamp of an archived seal whose indices this notary may not know, or 0.
    pub fn get_missing_until_ms(&self) -> u64 {
        self.state.recorded_indices.missing_until_ms
    }

    pub fn list_damaged_seals(&self) -> &[DamagedSeal] {
        &self.state.recorded_indices.damaged_seals
    }

    /// Records that the ledger has applied an intact copy of the damaged seal with `root`.
    pub fn remove_damaged_seal(&mut self, root: &Hash) {
        (self.state.recorded_indices.damaged_seals).retain(|seal| seal.root != *root);
        self.resume_all_windows();
    }

    /// Records that the ledger has applied every seal with a timestamp after `until_ms`, other than the damaged ones.
    pub fn lower_missing_until_ms(&mut self, until_ms: u64) {
        if until_ms < self.get_missing_until_ms() {
            self.state.recorded_indices.missing_until_ms = until_ms;
            self.resume_all_windows();
        }
    }
}

impl Series {
    /// Returns true if `row` can contradict no reading that the records cover.
    #[inline]
    pub(super) fn fits_recorded_indices(&self, row: &Row, state: &CellState) -> bool {
        let recorded = &state.recorded_indices;
        if recorded.record_count == 0 || state.rules.is_binding(row) {
            return true;
        }
        let number = self.sensor.number();
        let spans = (recorded.spans.get(number as usize)).map_or(&[][..], Vec::as_slice);
        let damaged_seals = recorded.damaged_seals.iter();
        let missing_until_ms = (damaged_seals.filter(|seal| seal.may_hide_sensor(self.sensor)))
            .fold(recorded.missing_until_ms, |ms, seal| ms.max(seal.last_ms));
        // Certified timestamps ascend with the index, so no missing seal has an index above a later reading's.
        let follows_missing_seals = || {
            let recorded_ends = spans.iter().map(|it| (it.last_index, it.last_ms));
            let closed_ends = (self.closed_ranges().iter()).map(|it| (it.last_index, it.last_ms));
            (recorded_ends.chain(closed_ends))
                .any(|(index, time_ms)| index < row.index && time_ms > missing_until_ms)
        };
        (spans.iter()).all(|span| span.allows_reading(row.index, row.timestamp_ms))
            && (missing_until_ms == 0 || number >= recorded.sensor_count || follows_missing_seals())
    }
}
