//! Testimony leaves that were encoded from the ledger's own rows, and so need no parsing or lookup.

use pastnet_evidence::{LeafWriter, MAX_TESTIMONY_LEAF_BYTES};
use pastnet_protocol::MAX_PAYLOAD_BYTES;

use super::Series;
use super::prefetch::prefetch_later_row;
use crate::packed::push_item;

/// The most readings under one signature.
pub const MAX_TESTIMONY_READINGS: usize = 65_536;
/// The longest packed list of a testimony's leaves.
pub const MAX_TESTIMONY_BYTES: usize = 2 << 20;
const MAX_ENTRY_BYTES: usize = MAX_PAYLOAD_BYTES + 32;

/// One reading of a testimony: its offset in `Series::rows`, and its signed receive time.
#[derive(Clone, Copy)]
pub(super) struct ResolvedReading {
    pub row_offset: u32,
    pub received_s: u32,
}

impl ResolvedReading {
    pub fn new(row_offset: usize, received_s: u32) -> Self {
        Self {
            row_offset: row_offset as u32,
            received_s,
        }
    }
}

/// The leaves of one testimony and the rows that they name. Valid until the ledger's rows change.
#[derive(Default)]
pub struct ResolvedLeaves {
    packed: Vec<u8>,
    pub(super) entries: Vec<ResolvedReading>,
    /// Entries of the testimony that name no row.
    pub(super) skipped_count: usize,
    /// For each leaf, its sensor number and the offset of its first entry.
    pub(super) starts: Vec<(usize, usize)>,
    leaf_buffer: Vec<u8>,
    /// The most by which a reading's timestamp exceeds its receive time.
    pub max_lead_ms: u64,
}

impl ResolvedLeaves {
    /// Returns the packed leaves.
    pub fn as_bytes(&self) -> &[u8] {
        &self.packed
    }

    pub(super) fn clear(&mut self) {
        self.packed.clear();
        self.entries.clear();
        self.starts.clear();
        self.max_lead_ms = 0;
    }

    /// Appends a leaf with the longest prefix of `entries` that the limits allow, and returns its
    /// length. Leaves must be appended in ascending order of sensor, and entries of index. The rows of
    /// the first `uncached_count` entries are prefetched.
    pub(super) fn push_leaf(
        &mut self,
        series: &Series,
        entries: impl Iterator<Item = ResolvedReading>,
        uncached_count: usize,
    ) -> usize {
        let has_capacity = self.packed.len() + MAX_TESTIMONY_LEAF_BYTES + 4 <= MAX_TESTIMONY_BYTES;
        let mut leaf =
            LeafWriter::with_buffer(series.sensor, std::mem::take(&mut self.leaf_buffer));
        let (start, rows) = (self.entries.len(), series.rows.as_slice());
        for entry in entries.take(usize::from(has_capacity) * (MAX_TESTIMONY_READINGS - start)) {
            if leaf.as_bytes().len() + MAX_ENTRY_BYTES > MAX_TESTIMONY_LEAF_BYTES {
                break;
            }
            let remaining_count = (start + uncached_count).saturating_sub(self.entries.len());
            prefetch_later_row(rows, entry.row_offset as usize, remaining_count);
            let reading = rows[entry.row_offset as usize].reading();
            let lead_ms = (reading.timestamp_ms).saturating_sub(u64::from(entry.received_s) * 1000);
            self.max_lead_ms = self.max_lead_ms.max(lead_ms);
            leaf.push(reading, entry.received_s);
            self.entries.push(entry);
        }
        self.leaf_buffer = leaf.finish();
        if self.entries.len() > start {
            push_item(&mut self.packed, &self.leaf_buffer);
            self.starts.push((series.sensor.number() as usize, start));
        }
        self.entries.len() - start
    }
}
