//! The short form of testimony, from which a peer that holds the same readings rebuilds the leaves.
//!
//! Each leaf is a sensor number (as a difference from the previous leaf's) and runs of consecutive
//! indices with one delay: `count, index gap, zigzag(delay - the leaf's previous delay)`, all
//! varints, where a delay is `received_s - timestamp_ms / 1000`. A count of 0 ends the leaf.

use pastnet_evidence::{LeafRef, is_certified, push_varint};
use pastnet_protocol::ReadingRef;
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};

use super::prefetch::{RowAccess, prefetch_ahead};
use super::resolved::{Entry, MAX_TESTIMONY_READINGS, ResolvedLeaves};
use crate::ledger::CellState;
use crate::ledger::Ledger;
use crate::ledger::row::{Row, flag};

struct Run {
    first_index: u64,
    count: u64,
    delay_s: i64,
}

/// Encodes `leaves`, which are ordered by sensor and do not repeat an index.
pub fn encode_compact_leaves(leaves: &[LeafRef<'_>]) -> Vec<u8> {
    encode_entries((leaves.iter()).map(|leaf| (leaf.sensor().number(), leaf.iter())))
}

/// Encodes each sensor number with its readings and their receive times.
fn encode_entries<'a>(
    leaves: impl Iterator<Item = (u32, impl Iterator<Item = (ReadingRef<'a>, u32)>)>,
) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut previous_number = 0;
    let mut runs: Vec<Run> = Vec::new();
    for (number, entries) in leaves {
        push_varint(&mut bytes, u64::from(number - previous_number));
        previous_number = number;
        for (reading, received_s) in entries {
            let (index, delay_s) = (
                u64::from(reading.index),
                i64::from(received_s) - (reading.timestamp_ms / 1000) as i64,
            );
            match runs.last_mut() {
                Some(run) if run.first_index + run.count == index && run.delay_s == delay_s => {
                    run.count += 1
                }
                _ => runs.push(Run {
                    first_index: index,
                    count: 1,
                    delay_s,
                }),
            }
        }
        let (mut next_index, mut delay_s) = (0, 0);
        for run in runs.drain(..) {
            push_varint(&mut bytes, run.count);
            push_varint(&mut bytes, run.first_index - next_index);
            push_varint(&mut bytes, encode_zigzag(run.delay_s - delay_s));
            (next_index, delay_s) = (run.first_index + run.count, run.delay_s);
        }
        bytes.push(0);
    }
    bytes
}

/// The rows of each leaf with its number of runs, and the runs of all leaves.
type CompactLeaves = (Vec<(RowAccess, usize)>, Vec<Run>);

/// Returns `None` if `compact` is malformed. Every run ends below `u32::MAX`.
fn decode_compact_leaves(compact: &[u8]) -> Option<CompactLeaves> {
    let mut reader = ByteReader::new(compact);
    let (mut accesses, mut runs): CompactLeaves = Default::default();
    let mut reading_count = 0;
    while !reader.is_empty() {
        let previous_number = accesses.last().map(|(access, _)| access.series_number);
        let series_number = (previous_number.unwrap_or(0))
            .checked_add(reader.read_varint().ok()?)
            .filter(|number| Some(*number) != previous_number)?;
        let (first_run, first_reading, mut next_index) = (runs.len(), reading_count, 0u32);
        let mut delay_s = 0i64;
        while let count @ 1.. = reader.read_varint::<u16>().ok()? {
            let first_index = next_index.checked_add(reader.read_varint().ok()?)?;
            next_index = first_index.checked_add(count.into())?;
            reading_count += usize::from(count);
            if reading_count > MAX_TESTIMONY_READINGS {
                return None;
            }
            delay_s = delay_s.checked_add(decode_zigzag(reader.read_varint().ok()?))?;
            runs.push(Run {
                first_index: first_index.into(),
                count: count.into(),
                delay_s,
            });
        }
        let access = RowAccess {
            series_number,
            first_index: Some(runs.get(first_run)?.first_index as u32),
            row_count: reading_count - first_reading,
        };
        accesses.push((access, runs.len() - first_run));
    }
    Some((accesses, runs))
}

/// Returns the offset of the best supported of the rows with `index`, which start at `start`,
/// and the offset after them.
#[inline]
fn find_likeliest_row(
    state: &CellState,
    rows: &[Row],
    start: usize,
    index: u32,
) -> Option<(usize, usize)> {
    rows.get(start).filter(|row| row.index == index)?;
    if rows.get(start + 1).is_none_or(|row| row.index != index) {
        return Some((start, start + 1));
    }
    let end = start
        + rows[start..]
            .iter()
            .take_while(|row| row.index == index)
            .count();
    let readings = (start..end).filter(|row_offset| !rows[*row_offset].has(flag::VARIANT));
    Some((
        readings.max_by_key(|row_offset| {
            let row = &rows[*row_offset];
            (
                state.rules.is_binding(row),
                state.reputation.get_support(row),
            )
        })?,
        end,
    ))
}

impl Ledger {
    /// Returns the short form of `leaves`, which were built from the present rows.
    pub fn encode_resolved(&self, leaves: &ResolvedLeaves) -> Vec<u8> {
        encode_entries(leaves.list_leaves().map(|(number, entries)| {
            let rows = &self.series[number].rows;
            let get_reading =
                |entry: &Entry| (rows[entry.row_offset as usize].reading(), entry.received_s);
            (number as u32, entries.iter().map(get_reading))
        }))
    }

    /// Unpacks the rows that `compact` names, for testimony that arrives long after its readings.
    pub fn unpack_compact_leaves(&mut self, compact: &[u8]) {
        let (accesses, runs) = decode_compact_leaves(compact).unwrap_or_default();
        let mut runs = runs.iter();
        for (access, run_count) in accesses {
            for run in runs.by_ref().take(run_count) {
                if let Some(series) = self.series.get_mut(access.series_number) {
                    series.unpack_rows(
                        run.first_index as u32,
                        (run.first_index + run.count - 1) as u32,
                    );
                }
            }
        }
    }

    /// Rebuilds the `leaves` of a testimony from the likeliest local reading at each index, or
    /// returns `None` if a reading is missing. The caller checks the result against the signed root.
    pub fn rebuild_leaves(&self, compact: &[u8], leaves: &mut ResolvedLeaves) -> Option<()> {
        let (table, state) = (&self.series, &self.state);
        leaves.clear();
        let (accesses, runs) = decode_compact_leaves(compact)?;
        let mut runs = runs.as_slice();
        let mut entries = Vec::new();
        for (leaf_index, (access, run_count)) in accesses.iter().enumerate() {
            prefetch_ahead(table, leaf_index, |index| Some(accesses.get(index)?.0));
            let series = table.get(access.series_number)?;
            let mut row_offset = usize::MAX;
            entries.clear();
            for run in runs.split_off(..*run_count)? {
                let first_index = run.first_index as u32;
                row_offset = series.find_row_offset_near(first_index, row_offset);
                for index in first_index..first_index + run.count as u32 {
                    let (chosen, end) = find_likeliest_row(state, &series.rows, row_offset, index)?;
                    let received_s = ((series.rows[chosen].timestamp_ms / 1000) as i64)
                        .checked_add(run.delay_s)?;
                    let received_s = u32::try_from(received_s)
                        .ok()
                        .filter(|time| is_certified(*time))?;
                    entries.push(Entry {
                        row_offset: chosen as u32,
                        received_s,
                    });
                    row_offset = end;
                }
            }
            if leaves.push_leaf(series, &entries) < entries.len() {
                return None;
            }
        }
        Some(())
    }
}
