//! The short form of testimony, from which a peer that holds the same readings rebuilds the leaves.
//!
//! Each leaf is a sensor number (as a difference from the previous leaf's) and runs of consecutive
//! indices with one delay: `count, index gap, zigzag(received_s - timestamp_ms / 1000)`, all
//! varints. A count of 0 ends the leaf.

use pastnet_evidence::{LeafRef, LeafWriter};
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};

use super::Ledger;
use super::row::{Row, flag};
use super::series::Series;
use super::testimony::MAX_TESTIMONY_READINGS;
use crate::packed::{push_item, push_varint};

struct Run {
    first_index: u64,
    count: u64,
    delay_s: i64,
}

/// Encodes `leaves`, which are ordered by sensor and do not repeat an index.
pub fn encode_compact_leaves(leaves: &[LeafRef<'_>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut previous_number = 0;
    let mut runs: Vec<Run> = Vec::new();
    for leaf in leaves {
        push_varint(
            &mut bytes,
            u64::from(leaf.sensor().number() - previous_number),
        );
        previous_number = leaf.sensor().number();
        for (reading, received_s) in leaf.iter() {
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
    /// Rebuilds the packed leaves of a testimony from the likeliest local reading at each index.
    /// The caller checks the result against the signed root.
    pub fn rebuild_leaves(&self, compact: &[u8]) -> Option<Vec<u8>> {
        let mut reader = ByteReader::new(compact);
        let mut leaves = Vec::new();
        let mut number = 0usize;
        let mut remaining = MAX_TESTIMONY_READINGS;
        while !reader.is_empty() {
            number = number.checked_add(reader.read_varint().ok()?)?;
            let series = self.series.get(number)?;
            let mut leaf = LeafWriter::new(series.sensor);
            let mut next_index = 0u64;
            loop {
                let count: usize = reader.read_varint().ok()?;
                if count == 0 {
                    break;
                }
                remaining = remaining.checked_sub(count)?;
                let first_index = next_index + u64::from(reader.read_varint::<u32>().ok()?);
                let delay_s = decode_zigzag(reader.read_varint().ok()?);
                next_index = first_index + count as u64;
                let (first_index, last_index) = (
                    u32::try_from(first_index).ok()?,
                    u32::try_from(next_index - 1).ok()?,
                );
                let mut found_count = 0;
                for row in self.list_likeliest_rows(series, first_index, last_index) {
                    let received_s = ((row.timestamp_ms / 1000) as i64).checked_add(delay_s)?;
                    leaf.push(
                        row.reading(),
                        u32::try_from(received_s).ok().filter(|time| *time != 0)?,
                    );
                    found_count += 1;
                }
                if found_count != count {
                    return None;
                }
            }
            if leaf.is_empty() {
                return None;
            }
            push_item(&mut leaves, &leaf.finish());
        }
        Some(leaves)
    }

    fn list_likeliest_rows<'a>(
        &self,
        series: &'a Series,
        first_index: u32,
        last_index: u32,
    ) -> impl Iterator<Item = &'a Row> {
        let rules = self.rules;
        series
            .get_rows(first_index, last_index)
            .chunk_by(|left, right| left.index == right.index)
            .filter_map(move |rivals| match rivals {
                [only] => Some(only),
                _ => rivals.iter().max_by_key(|row| {
                    (
                        rules.is_fixed(row),
                        row.attested.count_ones(),
                        !row.has(flag::VARIANT),
                    )
                }),
            })
    }
}
