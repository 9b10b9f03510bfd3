//! What the ledger tells a reader about one sensor and time range.

use std::borrow::Cow;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{LeafRef, LeafWriter, UNCERTIFIED, WITNESS_MISMATCH};
use pastnet_protocol::{Payload, Quorum};

use super::Ledger;
use super::row::{Row, flag};
use super::series::Series;

/// The size of an excerpt without its readings, roughly.
const EXCERPT_OVERHEAD_BYTES: usize = 400;
/// The size of a leaf entry without its payload, roughly.
const ENTRY_OVERHEAD_BYTES: usize = 6;

impl Ledger {
    /// Returns a leaf of the unsealed readings in `range`, each with its certificate's `received_at` or a marker.
    pub fn list_unsealed(&self, range: SensorRange) -> Vec<u8> {
        let mut leaf = LeafWriter::new(range.sensor);
        if let Some(series) = self.view_range(range) {
            for row in series.list_unsealed_rows(range) {
                let get_marker = || {
                    if series.has_mismatch(row.index) {
                        WITNESS_MISMATCH
                    } else {
                        UNCERTIFIED
                    }
                };
                leaf.push(
                    row.reading(),
                    row.get_certified_time(self.rules.quorum)
                        .unwrap_or_else(get_marker),
                );
            }
        }
        leaf.finish()
    }

    /// Returns the series of the range's sensor, with the range unpacked.
    pub fn view_range(&self, range: SensorRange) -> Option<Cow<'_, Series>> {
        Some(
            self.get_series(range.sensor)?
                .view_timestamps(range.from_ms, range.to_ms),
        )
    }

    /// Iterates over the timestamps of the readings that have values and no certificate. Blocks
    /// that only close windows are left out, because the last of them never get witnesses.
    pub fn list_uncertified_timestamps(&self) -> impl Iterator<Item = u64> {
        let rows = self.series.iter().flat_map(|series| &series.rows);
        let uncertified =
            rows.filter(|row| !row.is_settled(self.rules.quorum) && !row.has(flag::VARIANT));
        uncertified
            .filter(|row| {
                Payload::decode(row.reading().payload).is_ok_and(|payload| !payload.is_closing())
            })
            .map(|row| row.timestamp_ms)
    }

    /// Returns the end of the longest prefix of `range` whose unsealed evidence takes about
    /// `budget_bytes`, and that size. The prefix includes at least the earliest timestamp.
    pub fn limit_range(&self, range: SensorRange, budget_bytes: usize) -> (u64, usize) {
        let Some(series) = self.view_range(range) else {
            return (range.to_ms, 0);
        };
        let excerpt_bytes = (series.evidence.len() * EXCERPT_OVERHEAD_BYTES)
            .checked_div(series.count_rows())
            .unwrap_or(0);
        let get_cost = |row: &Row| {
            excerpt_bytes
                + (ENTRY_OVERHEAD_BYTES + row.reading().payload.len())
                    * self.rules.quorum.slot_count()
        };
        let total_bytes: usize = series.list_unsealed_rows(range).map(get_cost).sum();
        if total_bytes <= budget_bytes {
            return (range.to_ms, total_bytes);
        }
        let mut costs: Vec<(u64, usize)> = series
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
}

impl Series {
    /// Returns the numbers of the stored testimony that may cover a certified, unsealed reading in
    /// `range`, which must be unpacked.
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

    /// Returns true if `leaf` has the earliest time of its `slot` for some row that is not packed.
    pub fn has_earliest_time(&self, leaf: &LeafRef<'_>, slot: u8) -> bool {
        leaf.iter().any(|(reading, received_s)| {
            self.find_reading(reading)
                .is_ok_and(|position| self.rows[position].get_time(slot) == Some(received_s))
        })
    }

    fn list_unsealed_rows(&self, range: SensorRange) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(move |row| {
            range.contains(row.timestamp_ms)
                && !row.has(flag::VARIANT | flag::SEALED)
                && !row.is_unsupported_testimony()
        })
    }

    /// Returns true if the window of `index` has all its blocks, and yet no vouch.
    fn has_mismatch(&self, index: u32) -> bool {
        self.find_open_window(index).is_some_and(|window| {
            let rows = self.get_rows(window.first_index, window.last_index);
            !window.is_changed
                && window.is_covered_by(rows)
                && rows.last().is_some_and(|row| row.has(flag::HAS_WITNESSES))
        })
    }
}
