//! Compresses old certified rows, which are most of a station's memory, to about 12 bytes each.
//!
//! A packed row keeps its reading, vouch and testimony, and loses its witnesses. Rows near an
//! uncertified index are never packed, so vouching needs no packed row. Any change to an index
//! unpacks it first, and readers work on an unpacked copy.

use std::borrow::Cow;

use pastnet_evidence::{LeafRef, LeafWriter, push_varint};
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};
use pastnet_protocol::{Quorum, SensorId};

use super::{Series, SeriesView};
use crate::ledger::Rules;
use crate::ledger::closed::ClosedRange;
use crate::ledger::row::{Row, Source, flag};
use crate::packed::{iterate_items, push_item};
use crate::slots::SlotSet;

/// The span of timestamps between two attempts to pack one sensor's rows, in packing ages.
const PACKING_INTERVAL_AGES: u64 = 3;
const MIN_CHUNK_ROWS: usize = 4;
const MAX_CHUNK_ROWS: usize = 256;

/// Certified rows with consecutive indices and one candidate per index.
#[derive(Clone)]
pub struct Chunk {
    first_index: u32,
    last_index: u32,
    first_ms: u64,
    last_ms: u64,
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
            current.push(row.flags & (flag::VOUCHED | flag::INHERITED));
            push_varint(&mut current, row.attested.bits().into());
            push_varint(&mut current, row.trusted.bits().into());
            for received_s in row.attested.iter().filter_map(|slot| row.get_time(slot)) {
                push_varint(
                    &mut current,
                    encode_zigzag(i64::from(received_s) - i64::from(certified_s)),
                );
            }
            push_item(
                &mut details,
                if current == previous { &[] } else { &current },
            );
            std::mem::swap(&mut current, &mut previous);
        }
        let mut bytes = Vec::new();
        push_item(&mut bytes, leaf.as_bytes());
        let (first, last) = (&rows[0], &rows[rows.len() - 1]);
        Self {
            first_index: first.index,
            last_index: last.index,
            first_ms: rows
                .iter()
                .map(|row| row.timestamp_ms)
                .fold(u64::MAX, u64::min),
            last_ms: rows.iter().map(|row| row.timestamp_ms).fold(0, u64::max),
            bytes: [bytes, details].concat().into(),
        }
    }

    fn unpack(&self) -> Option<Vec<Row>> {
        let mut items = iterate_items(&self.bytes);
        let leaf = LeafRef::parse(items.next()?).ok()?;
        let mut details: &[u8] = &[];
        let unpack_row = |((reading, certified_s), item): (_, _)| {
            details = Some(item)
                .filter(|item: &&[u8]| !item.is_empty())
                .unwrap_or(details);
            let mut reader = ByteReader::new(details);
            // The source is forgotten. It must not be testimony, because the block may have been acked.
            let mut row = Row::new(reading, None, Source::Repair(0), 0);
            row.flags = reader.read_u8().ok()?;
            let attested = SlotSet::from_bits(reader.read_varint().ok()?);
            let trusted = SlotSet::from_bits(reader.read_varint().ok()?);
            for slot in attested.iter() {
                let received_s = i64::from(certified_s) + decode_zigzag(reader.read_varint().ok()?);
                row.add_testimony(slot, received_s as u32, trusted.contains(slot));
            }
            Some(row)
        };
        leaf.iter().zip(items).map(unpack_row).collect()
    }

    fn overlaps_indices(&self, first_index: u32, last_index: u32) -> bool {
        self.first_index <= last_index && first_index <= self.last_index
    }
}

impl Series {
    /// Returns true if a packed row has an index from `first_index` to `last_index`.
    #[inline]
    pub(super) fn has_packed_rows(&self, first_index: u32, last_index: u32) -> bool {
        if first_index >= self.packed_end {
            return false;
        }
        let row_offset = self
            .chunks
            .partition_point(|chunk| chunk.last_index < first_index);
        self.chunks
            .get(row_offset)
            .is_some_and(|chunk| chunk.overlaps_indices(first_index, last_index))
    }

    /// Iterates over the indices and timestamps that each chunk spans.
    pub(super) fn list_packed_ranges(&self) -> impl Iterator<Item = ClosedRange> {
        self.chunks.iter().map(|chunk| ClosedRange {
            first_index: chunk.first_index,
            last_index: chunk.last_index,
            first_ms: chunk.first_ms,
            last_ms: chunk.last_ms,
        })
    }

    /// Returns the number of rows, packed or not.
    pub(super) fn count_rows(&self) -> usize {
        self.rows.len()
            + self
                .chunks
                .iter()
                .map(|chunk| (chunk.last_index - chunk.first_index) as usize + 1)
                .sum::<usize>()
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
        self.view_chunks(|chunk| chunk.first_ms < to_ms && from_ms <= chunk.last_ms)
    }

    /// Packs the old certified rows, if the sensor's timestamps have advanced enough since the last attempt.
    #[inline]
    pub(super) fn pack_rows_if_due(&mut self, rules: &Rules) {
        if self.last_reading_ms >= self.packing_due_ms {
            self.packing_due_ms = self
                .last_reading_ms
                .saturating_add(rules.packing_age_ms.saturating_mul(PACKING_INTERVAL_AGES));
            self.pack_rows(
                rules.quorum,
                self.last_reading_ms.saturating_sub(rules.packing_age_ms),
            );
        }
    }

    fn pack_rows(&mut self, quorum: Quorum, aged_until_ms: u64) {
        let is_packable = |index_rows: &[Row]| matches!(index_rows, [row] if row.is_certified(quorum) && !row.has(flag::USES_QUOTA) && !row.has_repeated_testimony() && row.timestamp_ms <= aged_until_ms);
        // These rows at each end of a run complete the windows, and bound the timestamps, of its neighbours.
        let edge_length = usize::from(self.layout.get_max_window_length() - 1).max(1);
        let mut runs: Vec<std::ops::Range<usize>> = Vec::new();
        let mut row_offset = 0;
        for index_rows in self.rows.chunk_by(|left, right| left.index == right.index) {
            if is_packable(index_rows) {
                match runs.last_mut() {
                    Some(run)
                        if run.end == row_offset
                            && self.rows[row_offset - 1].index + 1 == index_rows[0].index =>
                    {
                        run.end += 1
                    }
                    _ => runs.push(row_offset..row_offset + 1),
                }
            }
            row_offset += index_rows.len();
        }
        let chunk_count = self.chunks.len();
        let mut new_chunks = Vec::new();
        for run in runs.into_iter().rev() {
            let follows_chunk = self.rows[run.start]
                .index
                .checked_sub(1)
                .is_some_and(|index| self.has_packed_rows(index, index));
            let (start, end) = (
                run.start + if follows_chunk { 0 } else { edge_length },
                run.end.saturating_sub(edge_length),
            );
            if end >= start + MIN_CHUNK_ROWS {
                new_chunks.extend(
                    self.rows[start..end]
                        .chunks(MAX_CHUNK_ROWS)
                        .map(|rows| Chunk::pack(self.sensor, rows, quorum)),
                );
                self.rows.drain(start..end);
            }
        }
        self.chunks.reserve_exact(new_chunks.len());
        self.chunks.extend(new_chunks);
        if self.chunks.len() > chunk_count {
            self.chunks.sort_unstable_by_key(|chunk| chunk.first_index);
            self.packed_end = self.chunks.last().map_or(0, |chunk| chunk.last_index + 1);
            self.rows.shrink_to(4 * self.rows.len());
        }
    }

    fn view_chunks(&self, is_selected: impl Fn(&Chunk) -> bool) -> SeriesView<'_> {
        let mut view = Cow::Borrowed(self);
        if self.chunks.iter().any(&is_selected) {
            view.to_mut().unpack_chunks(is_selected);
        }
        SeriesView::new(view)
    }

    fn unpack_chunks(&mut self, is_selected: impl Fn(&Chunk) -> bool) {
        let selected: Vec<Chunk> = self
            .chunks
            .extract_if(.., |chunk| is_selected(chunk))
            .collect();
        for chunk in selected {
            let row_offset = self.find_row_offset(chunk.first_index);
            self.rows.splice(
                row_offset..row_offset,
                chunk
                    .unpack()
                    .expect("a chunk is never modified after it is packed"),
            );
        }
    }
}
