//! The short form of testimony, from which a peer that holds the same readings rebuilds the leaves.
//!
//! Each leaf is a sensor number (as a difference from the previous leaf's) and runs of consecutive
//! indices with one delay: `count, index gap, zigzag(received_s - timestamp_ms / 1000)`, all
//! varints. A count of 0 ends the leaf.

use pastnet_evidence::{LeafRef, is_certified};
use pastnet_protocol::ReadingRef;
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};

use super::Ledger;
use super::resolved::{Entry, ResolvedLeaves};
use super::row::{Row, flag};
use crate::packed::push_varint;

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
        let mut next_index = 0;
        for run in runs.drain(..) {
            push_varint(&mut bytes, run.count);
            push_varint(&mut bytes, run.first_index - next_index);
            push_varint(&mut bytes, encode_zigzag(run.delay_s));
            next_index = run.first_index + run.count;
        }
        bytes.push(0);
    }
    bytes
}

impl Ledger {
    /// Returns the short form of `leaves`, which were built from the present rows.
    pub fn encode_resolved(&self, leaves: &ResolvedLeaves) -> Vec<u8> {
        encode_entries(leaves.list_leaves().map(|(number, entries)| {
            let rows = &self.series[number].rows;
            let get_reading =
                |entry: &Entry| (rows[entry.position as usize].reading(), entry.received_s);
            (number as u32, entries.iter().map(get_reading))
        }))
    }

    /// Rebuilds the `leaves` of a testimony from the likeliest local reading at each index, or
    /// returns `None` if a reading is missing. The caller checks the result against the signed root.
    pub fn rebuild_leaves(&self, compact: &[u8], leaves: &mut ResolvedLeaves) -> Option<()> {
        leaves.clear();
        let mut reader = ByteReader::new(compact);
        let mut previous_number: Option<usize> = None;
        let mut entries = Vec::new();
        while !reader.is_empty() {
            let number = previous_number
                .unwrap_or(0)
                .checked_add(reader.read_varint().ok()?)?;
            let series = self
                .series
                .get(number)
                .filter(|_| previous_number.replace(number) != Some(number))?;
            let (mut next_index, mut position) = (0u32, usize::MAX);
            entries.clear();
            while let count @ 1.. = reader.read_varint::<u16>().ok()? {
                let first_index = next_index.checked_add(reader.read_varint().ok()?)?;
                let delay_s = decode_zigzag(reader.read_varint().ok()?);
                next_index = first_index.checked_add(count.into())?;
                if series
                    .rows
                    .get(position)
                    .is_none_or(|row| row.index != first_index)
                {
                    position = series.find_position(first_index);
                }
                for index in first_index..next_index {
                    let (chosen, end) = self.find_likeliest_row(&series.rows, position, index)?;
                    let received_s =
                        ((series.rows[chosen].timestamp_ms / 1000) as i64).checked_add(delay_s)?;
                    let received_s = u32::try_from(received_s)
                        .ok()
                        .filter(|time| is_certified(*time))?;
                    entries.push(Entry {
                        position: chosen as u32,
                        received_s,
                    });
                    position = end;
                }
            }
            if entries.is_empty() || leaves.push_leaf(series, &entries) < entries.len() {
                return None;
            }
        }
        Some(())
    }

    /// Returns the position of the best supported of the rows with `index`, which start at `start`,
    /// and the position after them.
    #[inline]
    fn find_likeliest_row(&self, rows: &[Row], start: usize, index: u32) -> Option<(usize, usize)> {
        rows.get(start).filter(|row| row.index == index)?;
        if rows.get(start + 1).is_none_or(|row| row.index != index) {
            return Some((start, start + 1));
        }
        let end = start
            + rows[start..]
                .iter()
                .take_while(|row| row.index == index)
                .count();
        let readings = (start..end).filter(|position| !rows[*position].has(flag::VARIANT));
        Some((
            readings.max_by_key(|position| {
                (
                    self.rules.is_fixed(&rows[*position]),
                    rows[*position].attested.count_ones(),
                )
            })?,
            end,
        ))
    }
}
