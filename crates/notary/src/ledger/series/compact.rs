//! The short form of testimony, from which a peer that holds the same readings rebuilds the leaves.
//!
//! Each leaf is a sensor number (as a difference from the previous leaf's) and runs of consecutive
//! indices with one delay: `count, index gap, zigzag(delay - the leaf's previous delay)`, all
//! varints, where a delay is `received_s - timestamp_ms / 1000`. A count of 0 ends the leaf.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_evidence::{LeafWriter, get_leaf_sensor, is_certified, list_leaf_entries, push_varint};
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};
use pastnet_protocol::{ReadingRef, SensorId};

use super::Series;
use super::prefetch::RowAccess;
use super::resolved::{MAX_TESTIMONY_READINGS, ResolvedLeaves, ResolvedReading};
use crate::ledger::row::{Row, flag};
use crate::ledger::{CellState, IndexRange, Ledger};
use crate::packed::{iterate_items, push_item};

/// Encodes the canonical `leaves`, which are ordered by sensor and do not repeat an index.
pub fn encode_compact_leaves<'a>(leaves: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let (mut bytes, mut delays, mut previous_number) = (Vec::new(), Vec::new(), 0);
    for leaf in leaves {
        let number = get_leaf_sensor(leaf).map_or(previous_number, SensorId::number);
        push_varint(&mut bytes, u64::from(number - previous_number));
        previous_number = number;
        delays.clear();
        delays.extend(list_leaf_entries(leaf).map(|(reading, received_s)| {
            let delay_s = i64::from(received_s) - (reading.timestamp_ms / 1000) as i64;
            (u64::from(reading.index), delay_s)
        }));
        let (mut next_index, mut previous_delay_s) = (0, 0);
        for run in delays.chunk_by(|(index, delay_s), next| (index + 1, *delay_s) == *next) {
            let (first_index, delay_s) = run[0];
            push_varint(&mut bytes, run.len() as u64);
            push_varint(&mut bytes, first_index - next_index);
            push_varint(&mut bytes, encode_zigzag(delay_s - previous_delay_s));
            (next_index, previous_delay_s) = (first_index + run.len() as u64, delay_s);
        }
        bytes.push(0);
    }
    bytes
}

/// The rows of each leaf with its number of runs, and the indices and delay of all leaves' runs.
type CompactLeaves = (Vec<(RowAccess, usize)>, Vec<(Range<u32>, i64)>);

/// Returns `None` if `compact` is malformed. No leaf and no run is empty.
fn decode_compact_leaves(compact: &[u8]) -> Option<CompactLeaves> {
    let mut reader = ByteReader::new(compact);
    let (mut accesses, mut runs): CompactLeaves = Default::default();
    let mut free_count = MAX_TESTIMONY_READINGS;
    while !reader.is_empty() {
        let previous_number = accesses.last().map(|(access, _)| access.series_number);
        let series_number = (previous_number.unwrap_or(0))
            .checked_add(reader.read_varint().ok()?)
            .filter(|number| Some(*number) != previous_number)?;
        let (first_run, mut row_count, mut next_index, mut delay_s) = (runs.len(), 0, 0u32, 0i64);
        while let count @ 1.. = reader.read_varint::<u16>().ok()? {
            let first_index = next_index.checked_add(reader.read_varint().ok()?)?;
            next_index = first_index.checked_add(count.into())?;
            free_count = free_count.checked_sub(count.into())?;
            row_count += usize::from(count);
            delay_s = delay_s.checked_add(decode_zigzag(reader.read_varint().ok()?))?;
            runs.push((first_index..next_index, delay_s));
        }
        let access = RowAccess {
            series_number,
            first_index: Some(runs.get(first_run)?.0.start),
            row_count,
        };
        accesses.push((access, runs.len() - first_run));
    }
    Some((accesses, runs))
}

fn compute_received_s(reading: ReadingRef<'_>, delay_s: i64) -> Option<u32> {
    let received_s = ((reading.timestamp_ms / 1000) as i64).checked_add(delay_s)?;
    (received_s.try_into().ok()).filter(|time_s| is_certified(*time_s))
}

impl CellState {
    /// Returns a key by which the likeliest reading at an index is the greatest.
    #[inline]
    fn rank_candidate(&self, row: &Row) -> impl Ord + use<> {
        let support = self.reputation.get_support(row);
        (!row.has(flag::VARIANT), self.rules.is_binding(row), support)
    }
}

impl Ledger {
    /// Iterates over the single indices that `compact` names and that an open window lacks.
    pub fn list_holes(&self, compact: &[u8]) -> impl Iterator<Item = IndexRange> {
        (self.list_named_indices(compact))
            .filter(|&(series, index)| {
                series.is_awaited(index) && series.get_rows(index, index).is_empty()
            })
            .map(|(series, index)| series.create_range(index, index))
    }

    /// Returns the indices that `compact` names and that have no row, ascending.
    pub fn list_missing_ranges(&self, compact: &[u8]) -> Vec<IndexRange> {
        let mut ranges = Vec::<IndexRange>::new();
        for (series, index) in self.list_named_indices(compact) {
            if series.get_index_rows(index).is_empty() && !series.has_packed_rows(index, index) {
                match ranges.last_mut() {
                    Some(last) if last.sensor == series.sensor && last.last_index + 1 == index => {
                        last.last_index = index
                    }
                    _ => ranges.push(series.create_range(index, index)),
                }
            }
        }
        ranges
    }

    fn list_named_indices(&self, compact: &[u8]) -> impl Iterator<Item = (&Series, u32)> + use<'_> {
        let (accesses, runs) = decode_compact_leaves(compact).unwrap_or_default();
        let run_series = accesses.into_iter().flat_map(|(access, run_count)| {
            std::iter::repeat_n(self.series.get(access.series_number), run_count)
        });
        (run_series.zip(runs)).flat_map(|(series, (indices, _))| {
            indices.filter_map(move |index| Some((series?, index)))
        })
    }

    /// Like [`Self::rebuild_leaves`], but prefers the readings of the packed leaves `supplement`, which need
    /// no row. Returns the packed leaves.
    pub fn complete_leaves(&mut self, compact: &[u8], supplement: &[u8]) -> Option<Vec<u8>> {
        let entries = iterate_items(supplement).flat_map(|leaf| {
            list_leaf_entries(leaf).map(|(it, _)| ((get_leaf_sensor(leaf), it.index), it))
        });
        let supplied = BTreeMap::from_iter(entries.take(MAX_TESTIMONY_READINGS));
        let (accesses, runs) = decode_compact_leaves(compact)?;
        let (mut other_runs, mut leaves) = (runs.as_slice(), Vec::new());
        for (access, run_count) in accesses {
            let series = self.series.get_mut(access.series_number)?;
            let runs = other_runs.split_off(..run_count)?;
            series.unpack_rows(access.first_index?, runs.last()?.0.end - 1);
            let mut leaf = LeafWriter::new(series.sensor);
            for (indices, delay_s) in runs {
                for index in indices.clone() {
                    let rows = series.get_index_rows(index).iter();
                    let reading =
                        (supplied.get(&(Some(series.sensor), index)).copied()).or_else(|| {
                            Some(
                                rows.max_by_key(|row| self.state.rank_candidate(row))?
                                    .reading(),
                            )
                        })?;
                    leaf.push(reading, compute_received_s(reading, *delay_s)?);
                }
            }
            push_item(&mut leaves, &leaf.finish());
        }
        Some(leaves)
    }

    /// Rebuilds the `leaves` of a testimony from the likeliest local reading at each index, or
    /// returns `None` if a reading is missing. The caller checks the result against the signed root.
    pub fn rebuild_leaves(&mut self, compact: &[u8], leaves: &mut ResolvedLeaves) -> Option<()> {
        leaves.clear();
        let (accesses, runs) = decode_compact_leaves(compact)?;
        let mut other_runs = runs.as_slice();
        for (leaf_index, (access, run_count)) in accesses.iter().enumerate() {
            self.prefetch_ahead(leaf_index, |index| Some(accesses.get(index)?.0));
            let (series, state) = (self.series.get_mut(access.series_number)?, &self.state);
            let runs = other_runs.split_off(..*run_count)?;
            // The rows of a backlog may be packed as soon as `q` slots have signed.
            series.unpack_rows(access.first_index?, runs.last()?.0.end - 1);
            let (rows, mut end) = (series.rows.as_slice(), usize::MAX);
            let (mut runs, mut indices, mut delay_s) = (runs.iter(), 0..0, 0);
            // Encoding each row as it is found overlaps the work with the cache misses.
            let find_entry = || {
                if indices.is_empty() {
                    (indices, delay_s) = runs.next()?.clone();
                    end = series.find_row_offset_near(indices.start, end);
                }
                let (index, start) = (indices.next()?, end);
                end += (rows[start..].iter().take_while(|row| row.index == index)).count();
                let row_offset = match end - start {
                    1 => start,
                    _ => (start..end).max_by_key(|offset| state.rank_candidate(&rows[*offset]))?,
                };
                let received_s = compute_received_s(rows[row_offset].reading(), delay_s)?;
                Some(ResolvedReading::new(row_offset, received_s))
            };
            (leaves.push_leaf(series, std::iter::from_fn(find_entry), access.row_count)
                == access.row_count)
                .then_some(())?;
        }
        Some(())
    }
}
