//! The only access to a sensor's rows from outside the ledger.

use std::borrow::Cow;
use std::ops::{Deref, Range, RangeInclusive};

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{LeafRef, LeafWriter, WITNESS_MISMATCH};
use pastnet_protocol::{BlockRef, Quorum, ReadingRef};

use super::Series;
use crate::ledger::closed::ClosedRange;
use crate::ledger::row::{Row, flag};
use crate::ledger::{Attester, IndexRange, Rules};

/// The size of an excerpt without its readings, roughly.
const EXCERPT_OVERHEAD_BYTES: usize = 400;
/// The size of a leaf entry without its payload, roughly.
const ENTRY_OVERHEAD_BYTES: usize = 6;

/// A series in which every row of the requested timestamps is unpacked.
pub struct SeriesView<'a>(Cow<'a, Series>);

impl Deref for SeriesView<'_> {
    type Target = Series;

    fn deref(&self) -> &Series {
        &self.0
    }
}

impl<'a> SeriesView<'a> {
    pub(super) fn new(series: Cow<'a, Series>) -> Self {
        Self(series)
    }

    /// Returns the rows in order of index, timestamp and payload.
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    pub fn get_index_rows(&self, index: u32) -> &[Row] {
        self.get_rows(index, index)
    }

    /// See [`super::repair::list_offers`].
    pub fn list_offers(&self, rules: &Rules, range: IndexRange) -> Vec<&Row> {
        super::repair::list_offers(self, rules, range)
    }

    /// Returns the row of `reading`, unless it is sealed.
    pub fn find_unsealed_row(&self, reading: ReadingRef<'_>) -> Option<&Row> {
        Some(&self.rows[self.find_reading(reading).ok()?]).filter(|row| !row.has(flag::SEALED))
    }

    /// Returns true if `reading` is certified or sealed, as is every row that a witness in its block covers.
    pub fn is_block_redundant(&self, reading: ReadingRef<'_>, quorum: Quorum) -> bool {
        let earlier_count = u32::from(self.layout.get_max_window_length()) - 1;
        let first_index = reading.index.saturating_sub(earlier_count);
        let is_index_settled = |index| {
            let rows = self.get_rows(index, index);
            rows.iter().any(|row| row.is_settled(quorum))
                || (rows.is_empty()
                    && (self.is_closed(index) || self.has_packed_rows(index, index)))
        };
        (self.find_reading(reading)).is_ok_and(|row_index| self.rows[row_index].is_settled(quorum))
            && (first_index..reading.index).all(is_index_settled)
    }

    /// Returns a leaf of the distinct readings for which `select` gives a `received_at`, unless there is none.
    pub fn encode_leaf(&self, mut select: impl FnMut(&Row) -> Option<u32>) -> Option<Vec<u8>> {
        let mut leaf = LeafWriter::new(self.sensor);
        for row in self.rows.iter().filter(|row| !row.has(flag::VARIANT)) {
            if let Some(received_s) = select(row) {
                leaf.push(row.reading(), received_s);
            }
        }
        (!leaf.is_empty()).then(|| leaf.finish())
    }

    /// Adds the unsealed readings in `range` to `leaf`, each with its certificate's time or a marker.
    pub fn list_unsealed(&self, range: SensorRange, rules: &Rules, leaf: &mut LeafWriter) {
        for row in self.list_unsealed_rows(range) {
            leaf.push(row.reading(), self.get_listed_s(row, rules));
        }
    }

    /// Returns the end of the longest prefix of `range` whose unsealed evidence takes about
    /// `budget_bytes`, and that size. The prefix includes at least the earliest timestamp.
    pub fn limit_range(
        &self,
        range: SensorRange,
        quorum: Quorum,
        budget_bytes: usize,
    ) -> (u64, usize) {
        let excerpt_bytes = (self.evidence.len() * EXCERPT_OVERHEAD_BYTES)
            .checked_div(self.count_rows())
            .unwrap_or(0);
        let get_cost = |row: &Row| {
            excerpt_bytes
                + (ENTRY_OVERHEAD_BYTES + row.reading().payload.len()) * quorum.slot_count()
        };
        let total_bytes: usize = self.list_unsealed_rows(range).map(get_cost).sum();
        if total_bytes <= budget_bytes {
            return (range.to_ms, total_bytes);
        }
        let mut costs: Vec<(u64, usize)> = self
            .list_unsealed_rows(range)
            .map(|row| (row.timestamp_ms, get_cost(row)))
            .collect();
        costs.sort_unstable();
        let mut spent_bytes = 0;
        for (timestamp_ms, cost_bytes) in costs {
            spent_bytes += cost_bytes;
            if spent_bytes > budget_bytes {
                return (timestamp_ms + 1, spent_bytes);
            }
        }
        (range.to_ms, total_bytes)
    }

    fn get_listed_s(&self, row: &Row, rules: &Rules) -> u32 {
        match row.get_certified_time(rules.quorum) {
            Some(received_s) => received_s,
            None if !self.has_forked && self.has_mismatch(row.index) => WITNESS_MISMATCH,
            None => self.get_marker(),
        }
    }

    /// Returns the numbers of the stored testimony that may cover a certified, unsealed reading in
    /// `range`.
    pub fn list_evidence_numbers(&self, range: SensorRange, quorum: Quorum) -> Vec<u32> {
        let certified = self
            .list_unsealed_rows(range)
            .filter(|row| row.is_certified(quorum));
        let indices: Vec<u32> = certified.map(|row| row.index).collect();
        let references = self.evidence.iter().filter(|reference| {
            indices
                .get(indices.partition_point(|index| *index < reference.first_index))
                .is_some_and(|index| *index <= reference.last_index)
        });
        references.map(|reference| reference.number).collect()
    }

    /// Returns true if `leaf` has one of the times that some row holds for the slot of `attester`.
    pub fn has_recorded_time(&self, leaf: &LeafRef<'_>, attester: &Attester) -> bool {
        leaf.iter().any(|(reading, received_s)| {
            let received_s = received_s.max(attester.earliest_s);
            self.find_reading(reading).is_ok_and(|row_offset| {
                self.rows[row_offset]
                    .get_slot_times(attester.slot)
                    .is_some_and(|times| {
                        times.earliest_s == received_s || times.undeclared_s == Some(received_s)
                    })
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

impl Series {
    /// Iterates over the candidate blocks at `index`, with the slots that supplied them. Returns
    /// `None` if the index is decided and its witnesses are gone.
    pub fn list_block_candidates(
        &self,
        index: u32,
        quorum: Quorum,
    ) -> Option<impl Iterator<Item = (u8, BlockRef<'_>)>> {
        let rows = self.get_rows(index, index);
        let is_decided =
            |row: &Row| row.witnesses().is_none() && row.attested.len() > quorum.k.into();
        if self.is_closed(index)
            || self.has_packed_rows(index, index)
            || rows.iter().any(is_decided)
        {
            return None;
        }
        Some(rows.iter().filter_map(|row| {
            let block = BlockRef {
                reading: row.reading(),
                witnesses: row.witnesses()?,
            };
            Some((row.source.get_slot(), block))
        }))
    }

    /// Returns true if the window of `index` has all its blocks, and yet no vouch.
    pub(super) fn has_mismatch(&self, index: u32) -> bool {
        self.find_open_window(index).is_some_and(|window| {
            let rows = self.get_rows(window.first_index, window.last_index);
            !window.is_changed
                && window.is_covered_by(rows)
                && rows.last().is_some_and(|row| row.has(flag::HAS_WITNESSES))
        })
    }

    /// Returns the time spans, before and after `range`, that hold a certified or sealed reading
    /// which contradicts a reading in `range` with an index in `indices`. The one nearest to `range`
    /// in each span does.
    pub fn find_contradicting_spans(
        &self,
        range: SensorRange,
        indices: RangeInclusive<u32>,
        rules: &Rules,
    ) -> [Option<Range<u64>>; 2] {
        let certified = self
            .rows
            .iter()
            .filter(|row| row.is_certified(rules.quorum));
        let certified = certified.map(|row| ClosedRange {
            first_index: row.index,
            last_index: row.index,
            first_ms: row.timestamp_ms,
            last_ms: row.timestamp_ms,
        });
        let runs: Vec<ClosedRange> = (self.closed.as_slice().iter().copied())
            .chain(self.list_packed_ranges())
            .chain(certified)
            .collect();
        let before = (runs.iter())
            .filter(|run| run.first_ms < range.from_ms && run.last_index >= *indices.start())
            .max_by_key(|run| run.last_index)
            .map(|run| run.first_ms..range.from_ms.min(run.last_ms.saturating_add(1)));
        let after = (runs.iter())
            .filter(|run| run.last_ms >= range.to_ms && run.first_index <= *indices.end())
            .min_by_key(|run| run.first_index)
            .map(|run| run.first_ms.max(range.to_ms)..run.last_ms.saturating_add(1));
        [before, after]
    }
}
