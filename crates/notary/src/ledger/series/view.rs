//! The only access to a sensor's rows from outside the ledger.

use std::borrow::Cow;
use std::ops::{Deref, Range, RangeInclusive};

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{LeafRef, LeafWriter, SlotId, WITNESS_MISMATCH};
use pastnet_protocol::{BlockRef, Quorum, ReadingRef, SensorId};

use super::{OpenWindow, Series};
use crate::ledger::row::{Row, flag};
use crate::ledger::{Ledger, Rules, SignerScope};

/// The size of an excerpt without its readings, roughly.
const EXCERPT_OVERHEAD_BYTES: usize = 400;
/// The size of a leaf entry without its payload, roughly.
const ENTRY_OVERHEAD_BYTES: usize = 6;

/// A series in which every row of the requested timestamps or indices is unpacked.
pub struct SeriesView<'a>(pub(super) Cow<'a, Series>);

impl Deref for SeriesView<'_> {
    type Target = Series;

    fn deref(&self) -> &Series {
        &self.0
    }
}

impl SeriesView<'_> {
    /// Returns the rows in order of index, timestamp and payload.
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    fn find_row(&self, reading: ReadingRef<'_>) -> Option<&Row> {
        self.rows.get(self.find_reading(reading).ok()?)
    }

    /// Returns the row of `reading`, unless it is sealed.
    pub fn find_unsealed_row(&self, reading: ReadingRef<'_>) -> Option<&Row> {
        self.find_row(reading).filter(|row| !row.has(flag::SEALED))
    }

    /// See [`Series::is_row_redundant`].
    pub fn is_block_redundant(&self, reading: ReadingRef<'_>, quorum: Quorum) -> bool {
        (self.find_row(reading)).is_some_and(|row| self.is_row_redundant(row, quorum))
    }

    /// Returns a leaf of the distinct readings for which `select` gives a `received_at`, unless there is none.
    pub fn encode_leaf(&self, mut select: impl FnMut(&Row) -> Option<u32>) -> Option<Vec<u8>> {
        let capacity = (self.rows.len() + 4) * (ENTRY_OVERHEAD_BYTES + 2);
        let mut leaf = LeafWriter::with_buffer(self.sensor, Vec::with_capacity(capacity));
        for row in self.rows.iter().filter(|row| !row.has(flag::VARIANT)) {
            if let Some(received_s) = select(row) {
                leaf.push(row.reading(), received_s);
            }
        }
        (!leaf.is_empty()).then(|| leaf.finish())
    }

    /// Returns the numbers of the stored testimony that may cover a certified, unsealed reading in `range`.
    pub fn list_evidence_numbers(&self, range: SensorRange, quorum: Quorum) -> Vec<u32> {
        let certified = (self.list_unsealed_rows(range)).filter(|row| row.is_certified(quorum));
        let indices = Vec::from_iter(certified.map(|row| row.index));
        let references = self.evidence.iter().filter(|reference| {
            (indices.get(indices.partition_point(|index| *index < reference.first_index)))
                .is_some_and(|index| *index <= reference.last_index)
        });
        references.map(|reference| reference.number).collect()
    }

    /// Returns true if `leaf` has one of the times that some row holds for the slot of `scope`.
    pub fn has_recorded_time(&self, leaf: &LeafRef<'_>, scope: &SignerScope) -> bool {
        leaf.iter().any(|(reading, received_s)| {
            let held = (self.find_row(reading)).and_then(|row| row.get_slot_times(scope.slot));
            let mut pairs = held
                .into_iter()
                .flatten()
                .zip(scope.get_times_s(received_s));
            pairs.any(|(held, time_s)| {
                held.earliest_s == time_s || held.undeclared_s == Some(time_s)
            })
        })
    }

    fn list_unsealed_rows(&self, range: SensorRange) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(move |row| {
            range.contains(row.timestamp_ms)
                && !row.has(flag::VARIANT | flag::SEALED)
                && !row.is_unsupported_testimony()
        })
    }
}

impl Ledger {
    pub fn view_range(&self, range: SensorRange) -> Option<SeriesView<'_>> {
        let series = self.get_series(range.sensor)?;
        Some(series.view_timestamps(range.from_ms, range.to_ms))
    }

    /// Returns a leaf of the unsealed readings in `range`, each with its certificate's time or a marker.
    pub fn list_unsealed(&self, range: SensorRange) -> Vec<u8> {
        let mut leaf = LeafWriter::new(range.sensor);
        if let Some(view) = self.view_range(range) {
            for row in view.list_unsealed_rows(range) {
                let listed_s = (row.get_certified_time(self.rules().quorum))
                    .unwrap_or_else(|| view.get_row_marker(row, self.rules()));
                leaf.push(row.reading(), listed_s);
            }
        }
        leaf.finish()
    }

    /// Returns the end of the longest prefix of `range` whose unsealed evidence takes about
    /// `budget_bytes`, and that size. The prefix includes at least the earliest timestamp.
    pub fn limit_range(&self, range: SensorRange, budget_bytes: usize) -> (u64, usize) {
        let Some(view) = self.view_range(range) else {
            return (range.to_ms, 0);
        };
        let excerpt_bytes = view.evidence.len() * EXCERPT_OVERHEAD_BYTES / view.count_rows().max(1);
        let slot_count = self.rules().quorum.slot_count();
        let list_costs = view.list_unsealed_rows(range).map(|row| {
            let entry_bytes = ENTRY_OVERHEAD_BYTES + row.reading().payload.len();
            (row.timestamp_ms, excerpt_bytes + entry_bytes * slot_count)
        });
        let (mut costs, mut spent_bytes) = (Vec::from_iter(list_costs), 0);
        costs.sort_unstable();
        for (timestamp_ms, cost_bytes) in costs {
            spent_bytes += cost_bytes;
            if spent_bytes > budget_bytes {
                return (timestamp_ms + 1, spent_bytes);
            }
        }
        (range.to_ms, spent_bytes)
    }

    /// Iterates over the timestamps that each sensor's closed indices span, from `from_ms` of `sensor` on.
    pub fn list_closed_spans(
        &self,
        sensor: SensorId,
        from_ms: u64,
    ) -> impl Iterator<Item = SensorRange> {
        let spans = self.series.iter().filter_map(move |series| {
            let last_times_ms = series.closed_ranges().iter().map(|range| range.last_ms);
            Some(SensorRange {
                sensor: Some(series.sensor).filter(|other| *other >= sensor)?,
                from_ms: if series.sensor == sensor { from_ms } else { 0 },
                to_ms: last_times_ms.max()?.saturating_add(1),
            })
        });
        spans.filter(|range| range.from_ms < range.to_ms)
    }

    /// Returns the time spans, before and after `range`, that hold a certified or sealed reading
    /// which contradicts a reading in `range` with an index in `indices`. The one nearest to `range`
    /// in each span does.
    pub fn find_contradicting_spans(
        &self,
        range: SensorRange,
        indices: RangeInclusive<u32>,
    ) -> Option<[Option<Range<u64>>; 2]> {
        let (series, quorum) = (self.get_series(range.sensor)?, self.rules().quorum);
        let certified = (series.rows.chunks(1)).filter(|rows| rows[0].is_certified(quorum));
        let runs = (series.closed_ranges().iter().copied())
            .chain(series.chunks.iter().map(|chunk| chunk.range))
            .chain(certified.map(Row::get_span));
        let before = (runs.clone())
            .filter(|run| run.first_ms < range.from_ms && run.last_index >= *indices.start())
            .max_by_key(|run| run.last_index)
            .map(|run| run.first_ms..range.from_ms.min(run.last_ms.saturating_add(1)));
        let after = runs
            .filter(|run| run.last_ms >= range.to_ms && run.first_index <= *indices.end())
            .min_by_key(|run| run.first_index)
            .map(|run| run.first_ms.max(range.to_ms)..run.last_ms.saturating_add(1));
        Some([before, after])
    }

    /// Returns the first of `indices` that has a partial row and no certificate, although the last
    /// block with a witness for it was stored by `cutoff_s`. With `u32::MAX` that block may be missing.
    pub fn find_unproven_index(
        &self,
        sensor: SensorId,
        mut indices: Range<u32>,
        cutoff_s: u32,
    ) -> Option<u32> {
        let (series, quorum) = (self.get_series(sensor)?, self.rules().quorum);
        indices.find(|&index| {
            let rows = series.get_index_rows(index);
            let last_index = index.saturating_add(u32::from(series.layout.window_length) - 1);
            let mut last_rows = series.get_index_rows(last_index).iter();
            rows.iter().any(|row| row.has(flag::PARTIAL))
                && !(series.is_closed(index) || rows.iter().any(|row| row.is_settled(quorum)))
                && (cutoff_s == u32::MAX
                    || last_rows.any(|row| (1..=cutoff_s).contains(&row.stored_s)))
        })
    }

    /// Iterates over the candidate blocks at `index`, with the slots that supplied them. Returns
    /// `None` if `sensor` is unknown, or the index is decided and its witnesses are gone.
    pub fn list_block_candidates(
        &self,
        sensor: SensorId,
        index: u32,
    ) -> Option<impl Iterator<Item = (SlotId, BlockRef<'_>)>> {
        let (series, k) = (self.get_series(sensor)?, self.rules().quorum.k);
        let rows = series.get_index_rows(index);
        let is_decided = series.is_closed(index)
            || series.has_packed_rows(index, index)
            || (rows.iter()).any(|row| row.witnesses().is_none() && row.attested.len() > k.into());
        let blocks = rows.iter().filter(|row| !series.is_carrier(row));
        (!is_decided).then_some(blocks.filter_map(|row| {
            let (reading, witnesses) = (row.reading(), row.witnesses()?);
            Some((row.source.get_slot(), BlockRef { reading, witnesses }))
        }))
    }
}

impl Series {
    /// Returns the marker with which the uncertified `row` is listed.
    pub(super) fn get_row_marker(&self, row: &Row, rules: &Rules) -> u32 {
        // Until its rekeying, a sensor uses the keys of this slot's predecessor.
        let is_mismatch = !self.has_forked
            && row.timestamp_ms >= self.key_proof.get_start_ms(rules)
            && self.has_mismatch(row.index, rules.slot);
        match is_mismatch {
            true => WITNESS_MISMATCH,
            false => self.get_marker(),
        }
    }

    /// Returns true if this slot has checked the window of `index` against its witness, without a match.
    /// A deferred witness, and the one after it, can only be checked with the whole double window.
    pub(super) fn has_mismatch(&self, index: u32, slot: SlotId) -> bool {
        let find_window = |index| Some(self.open_windows[self.find_open_window(index).ok()?]);
        let is_undecided = |window: &OpenWindow| window.is_changed || window.awaits_testimony;
        let list_witnesses = |index| {
            (self.get_index_rows(index).iter()).filter_map(|row| self.read_witness(row, slot))
        };
        let is_complete = |first_index, last_index| {
            self.find_complete_range(first_index, last_index).is_some()
                && list_witnesses(last_index).next().is_some()
        };
        let Some(window) = find_window(index).filter(|window| {
            !is_undecided(window) && is_complete(window.first_index, window.last_index)
        }) else {
            return false;
        };
        let Some((first_index, last_index)) = self.layout.get_double_window(window.last_index)
        else {
            return true;
        };
        let Some(middle_index) = last_index.checked_sub(self.layout.window_length.into()) else {
            return true;
        };
        let is_single = list_witnesses(middle_index)
            .min()
            .is_some_and(|witness| witness != 0);
        let mut halves = [middle_index, last_index]
            .into_iter()
            .filter_map(find_window);
        is_single
            || (is_complete(first_index, last_index) && !halves.any(|half| is_undecided(&half)))
    }
}
