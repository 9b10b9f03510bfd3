//! Compresses old certified rows, which are most of a station's memory, to about 12 bytes each.
//!
//! A packed row keeps its reading, vouch and testimony, and loses its witnesses. Rows near an
//! uncertified index are never packed, so vouching needs no packed row. Any change to an index
//! unpacks it first, and readers work on an unpacked copy.
//!
//! The sealed rows beside a hole are packed too, because a lost relay leaves holes for months. A new
//! row near them unpacks them.

use std::borrow::Cow;

use pastnet_evidence::{LeafRef, LeafWriter, SlotId, SlotSet, push_varint};
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};
use pastnet_protocol::{Quorum, SensorId};

use super::Series;
use super::view::SeriesView;
use crate::ledger::Rules;
use crate::ledger::closed::ClosedRange;
use crate::ledger::row::{Row, Source, flag};
use crate::packed::{iterate_items, push_item};

/// The span of timestamps between two attempts to pack one sensor's rows, in packing ages.
const PACKING_INTERVAL_AGES: u64 = 3;
const MIN_CHUNK_ROWS: usize = 4;
const MAX_CHUNK_ROWS: usize = 256;

/// Certified or sealed rows with consecutive indices and one candidate per index.
#[derive(Clone)]
pub struct Chunk {
    pub range: ClosedRange,
    is_sealed: bool,
    /// A packed list: a leaf of the readings with their certified times, then for each row its
    /// flags and testimony, or an empty item if they equal the previous row's.
    bytes: Box<[u8]>,
}

impl Chunk {
    fn pack(sensor: SensorId, rows: &[Row], quorum: Quorum) -> Self {
        let mut leaf = LeafWriter::new(sensor);
        let (mut details, mut current, mut previous) = (Vec::new(), Vec::new(), Vec::new());
        for row in rows {
            let certified_s = row.get_certified_time(quorum).unwrap_or(0);
            leaf.push(row.reading(), certified_s);
            current.clear();
            current.push(row.flags & (flag::VOUCHED | flag::INHERITED | flag::SEALED));
            push_varint(&mut current, row.attested.bits().into());
            push_varint(&mut current, row.trusted.bits().into());
            for [stated, bounded] in row.list_slot_times() {
                let delay_s = i64::from(stated.earliest_s) - i64::from(certified_s);
                let raise_s = bounded.earliest_s - stated.earliest_s;
                // The lowest bit says whether `raise_s` follows.
                push_varint(
                    &mut current,
                    encode_zigzag(delay_s) << 1 | u64::from(raise_s > 0),
                );
                if raise_s > 0 {
                    push_varint(&mut current, raise_s.into());
                }
            }
            let item: &[u8] = if current == previous { &[] } else { &current };
            push_item(&mut details, item);
            std::mem::swap(&mut current, &mut previous);
        }
        let mut bytes = Vec::new();
        push_item(&mut bytes, leaf.as_bytes());
        Self {
            range: Row::get_span(rows),
            is_sealed: rows[0].has(flag::SEALED),
            bytes: [bytes, details].concat().into(),
        }
    }

    fn unpack(&self) -> Option<Vec<Row>> {
        let mut items = iterate_items(&self.bytes);
        let leaf = LeafRef::parse(items.next()?).ok()?;
        let mut details: &[u8] = &[];
        let mut rows = Vec::with_capacity(leaf.len());
        for ((reading, certified_s), item) in leaf.iter().zip(items) {
            details = if item.is_empty() { details } else { item };
            let mut reader = ByteReader::new(details);
            // `source` is not packed. It must not be `Testimony`, because the block may have been acked.
            let mut row = Row::new(reading, None, Source::Repair(SlotId(0)), 0);
            row.flags = reader.read_u8().ok()?;
            let attested = SlotSet::from_bits(reader.read_varint().ok()?);
            let trusted = SlotSet::from_bits(reader.read_varint().ok()?);
            for slot in attested.iter() {
                let code: u64 = reader.read_varint().ok()?;
                let stated_s = (i64::from(certified_s) + decode_zigzag(code >> 1)) as u32;
                let raise_s: u32 = if code & 1 == 1 {
                    reader.read_varint().ok()?
                } else {
                    0
                };
                row.add_testimony(slot, [stated_s, stated_s + raise_s], trusted.contains(slot));
            }
            rows.push(row);
        }
        Some(rows)
    }

    fn count_rows(&self) -> usize {
        (self.range.last_index - self.range.first_index) as usize + 1
    }

    fn overlaps_indices(&self, first_index: u32, last_index: u32) -> bool {
        self.range.first_index <= last_index && first_index <= self.range.last_index
    }
}

impl Series {
    /// Returns true if a packed row has an index from `first_index` to `last_index`.
    #[inline]
    pub(super) fn has_packed_rows(&self, first_index: u32, last_index: u32) -> bool {
        let is_before = |chunk: &Chunk| chunk.range.last_index < first_index;
        first_index < self.packed_end
            && (self.chunks.get(self.chunks.partition_point(is_before)))
                .is_some_and(|chunk| chunk.overlaps_indices(first_index, last_index))
    }

    /// Returns the number of rows, packed or not.
    pub fn count_rows(&self) -> usize {
        self.rows.len() + self.chunks.iter().map(Chunk::count_rows).sum::<usize>()
    }

    /// Returns the number of packed rows that are sealed.
    pub(super) fn count_packed_edges(&self) -> usize {
        let sealed = self.chunks.iter().filter(|chunk| chunk.is_sealed);
        sealed.map(Chunk::count_rows).sum()
    }

    /// Packs the sealed rows that only wait for a hole to be filled. Those of the last closed range stay,
    /// as do the rows near an unsealed one, and those whose witnesses a window may still need.
    pub(super) fn pack_sealed_edges(&mut self, quorum: Quorum) {
        let [_, .., last] = self.closed.as_slice() else {
            return;
        };
        let reach = u32::from(self.layout.get_max_window_length());
        let is_packable = |row: &Row| {
            let near_rows = self.get_rows(
                row.index.saturating_sub(reach),
                row.index.saturating_add(reach),
            );
            row.index < last.first_index
                && !row.has(flag::HAS_WITNESSES)
                && (near_rows.iter())
                    .all(|row| row.flags & (flag::SEALED | flag::USES_QUOTA) == flag::SEALED)
                && self.get_index_rows(row.index).len() == 1
        };
        let mut selection = Vec::from_iter(self.rows.iter().map(is_packable)).into_iter();
        let rows = Vec::from_iter((self.rows).extract_if(.., |_| selection.next() == Some(true)));
        let Some(last_row) = rows.last() else {
            return;
        };
        self.packed_end = self.packed_end.max(last_row.index + 1);
        let runs = rows.chunk_by(|row, next| row.index + 1 == next.index);
        (self.chunks).extend(runs.map(|rows| Chunk::pack(self.sensor, rows, quorum)));
        (self.chunks).sort_unstable_by_key(|chunk| chunk.range.first_index);
        self.last_index = self.rows.last().map(|row| row.index);
        self.rows.shrink_to(2 * self.rows.len());
    }

    /// Unpacks the sealed rows that share a window with an index from `first_index` to `last_index`.
    #[inline]
    pub(super) fn unpack_sealed_edges(&mut self, first_index: u32, last_index: u32) {
        let reach = u32::from(self.layout.get_max_window_length()) - 1;
        let (first_index, last_index) = (
            first_index.saturating_sub(reach),
            last_index.saturating_add(reach),
        );
        if self.has_packed_rows(first_index, last_index) {
            self.unpack_chunks(|chunk| {
                chunk.is_sealed && chunk.overlaps_indices(first_index, last_index)
            });
        }
    }

    /// Moves the rows from `first_index` to `last_index`, and some around them, back into `rows`.
    /// Returns true if there were any.
    #[inline]
    pub(super) fn unpack_rows(&mut self, first_index: u32, last_index: u32) -> bool {
        let has_packed_rows = self.has_packed_rows(first_index, last_index);
        if has_packed_rows {
            self.unpack_chunks(|chunk| chunk.overlaps_indices(first_index, last_index));
        }
        has_packed_rows
    }

    /// Returns a view with at least the rows from `first_index` to `last_index`.
    pub fn view_indices(&self, first_index: u32, last_index: u32) -> SeriesView<'_> {
        self.view_chunks(|chunk| chunk.overlaps_indices(first_index, last_index))
    }

    /// Returns a view of every row.
    pub fn view_all_rows(&self) -> SeriesView<'_> {
        self.view_chunks(|_| true)
    }

    /// Returns a view with at least the rows from `from_ms` to before `to_ms`.
    pub fn view_timestamps(&self, from_ms: u64, to_ms: u64) -> SeriesView<'_> {
        self.view_chunks(|chunk| chunk.range.first_ms < to_ms && from_ms <= chunk.range.last_ms)
    }

    /// Packs the old certified rows, if the sensor's timestamps have advanced enough since the last attempt.
    #[inline]
    pub(super) fn pack_rows_if_due(&mut self, rules: &Rules) {
        if self.last_reading_ms >= self.packing_due_ms {
            self.pack_rows(rules);
        }
    }

    fn pack_rows(&mut self, rules: &Rules) {
        let interval_ms = rules.packing_age_ms.saturating_mul(PACKING_INTERVAL_AGES);
        self.packing_due_ms = self.last_reading_ms.saturating_add(interval_ms);
        let is_packable = |row: &Row| {
            row.timestamp_ms <= self.last_reading_ms.saturating_sub(rules.packing_age_ms)
                && row.is_certified(rules.quorum)
                && !row.has(flag::USES_QUOTA)
                && !row.has_repeated_testimony()
                && self.get_index_rows(row.index).len() == 1
        };
        let indices =
            Vec::from_iter((self.rows.iter().filter(|row| is_packable(row))).map(|row| row.index));
        // `edge_length` rows at each end of a run stay unpacked, for the windows and order of adjacent indices.
        let edge_length = usize::from(self.layout.get_max_window_length() - 1).max(1);
        for run in indices.chunk_by(|index, next| index + 1 == *next).rev() {
            let follows_chunk =
                (run[0].checked_sub(1)).is_some_and(|index| self.has_packed_rows(index, index));
            let row_offset = self.find_row_offset(run[0]);
            let start = row_offset + if follows_chunk { 0 } else { edge_length };
            let end = (row_offset + run.len()).saturating_sub(edge_length);
            if end >= start + MIN_CHUNK_ROWS {
                let chunks = self.rows[start..end].chunks(MAX_CHUNK_ROWS);
                self.chunks.reserve_exact(chunks.len());
                let offset = (self.chunks).partition_point(|chunk| chunk.range.last_index < run[0]);
                let chunks = chunks.map(|rows| Chunk::pack(self.sensor, rows, rules.quorum));
                self.chunks.splice(offset..offset, chunks);
                self.packed_end = self.packed_end.max(self.rows[end].index);
                self.rows.drain(start..end);
                self.rows.shrink_to(4 * self.rows.len());
            }
        }
    }

    fn view_chunks(&self, is_selected: impl Fn(&Chunk) -> bool) -> SeriesView<'_> {
        let mut view = Cow::Borrowed(self);
        if self.chunks.iter().any(&is_selected) {
            view.to_mut().unpack_chunks(is_selected);
        }
        SeriesView(view)
    }

    fn unpack_chunks(&mut self, is_selected: impl Fn(&Chunk) -> bool) {
        let row_count = self.count_rows();
        let chunks = Vec::from_iter(self.chunks.extract_if(.., |chunk| is_selected(chunk)));
        // Growing `rows` in steps would touch a page of the allocator for each size.
        self.rows.reserve_exact(row_count - self.count_rows());
        for chunk in chunks {
            let row_offset = self.find_row_offset(chunk.range.first_index);
            let rows = chunk.unpack().expect("a packed chunk is never modified");
            self.last_index = self.last_index.max(Some(chunk.range.last_index));
            self.rows.splice(row_offset..row_offset, rows);
        }
    }
}
