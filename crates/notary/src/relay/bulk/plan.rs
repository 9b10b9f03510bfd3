//! Turns one sensor's spooled frames into stretches, and decides which frames the cell no longer needs.

use std::ops::Range;

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{BlockRef, Frame, WindowLayout};

use crate::stretch::{
    Coverage, CoverageQuery, IndexRuns, Stretch, contains_index, hash_readings, hash_witnesses,
};

/// One corrupt frame voids its whole stretch, so a stretch certifies at most this many readings.
const MAX_CERTIFIABLE_READINGS: usize = 512;

/// The blocks of one sensor's frames.
pub struct Blocks<'a> {
    sensor_number: u32,
    layout: WindowLayout,
    /// That of the last frame's value key, if it is encrypted. Frames with another key have no blocks.
    key_epoch: Option<u16>,
    /// Ascending. An index at which two frames differ has no block.
    blocks: Vec<BlockRef<'a>>,
    /// The indices of each frame, or `None` if it has no blocks that a stretch can carry.
    frame_indices: Vec<Option<Range<u32>>>,
}

/// What one slot has reported.
struct Report {
    settled: Vec<Range<u32>>,
    /// The indices at which its digest shows the relay's readings, or `None` if the digest differs.
    compared: Option<Vec<Range<u32>>>,
}

/// The certified indices that each slot has reported.
pub struct Reports {
    reports: Vec<Report>,
    k: usize,
}

impl Reports {
    fn count_comparisons(&self, index: u32) -> usize {
        let compared = self.reports.iter().flat_map(|report| &report.compared);
        compared.filter(|it| contains_index(it, index)).count()
    }

    /// A successor's digest differs for witnesses of earlier keys. It counts once an honest slot has compared
    /// the reading, because an index has only one certified reading.
    fn count_slots(&self, index: u32) -> usize {
        let holders = (self.reports.iter()).filter(|it| contains_index(&it.settled, index));
        let is_counted =
            |it: &&Report| it.compared.is_some() || self.count_comparisons(index) > self.k;
        holders.filter(is_counted).count()
    }
}

/// A stretch, with each slot's witnessed offsets and witness.
pub struct PlannedStretch<'a> {
    pub stretch: Stretch<'a>,
    pub witnesses: Vec<(Range<usize>, u128)>,
}

/// The offsets at which a slot's windows start or end, each with the XOR of the witnesses before it.
type Boundaries = Vec<(usize, u128)>;

impl<'a> Blocks<'a> {
    pub fn decode(
        sensor_number: u32,
        layout: WindowLayout,
        frames: impl DoubleEndedIterator<Item = &'a [u8]> + Clone,
    ) -> Self {
        let mut blocks = Vec::<BlockRef<'a>>::new();
        let get_key_epoch = |frame: &Frame<'_>| frame.is_encrypted().then(|| frame.key_epoch());
        let last = frames.clone().flat_map(Frame::parse).next_back();
        let key_epoch = last.as_ref().and_then(get_key_epoch);
        let frame_indices = Vec::from_iter(frames.map(|bytes| {
            let (frame, start) = (Frame::parse(bytes).ok()?, blocks.len());
            (get_key_epoch(&frame) == key_epoch).then_some(())?;
            if frame
                .split_blocks(&layout, |block| blocks.push(block))
                .is_err()
            {
                blocks.truncate(start);
            }
            Some(blocks.get(start)?.reading.index..blocks.last()?.reading.index.checked_add(1)?)
        }));
        blocks.sort_by_key(|block| block.reading.index);
        let variants = blocks.chunk_by(|left, right| left.reading.index == right.reading.index);
        let blocks = (variants.filter(|variants| variants.iter().all(|it| *it == variants[0])))
            .map(|variants| variants[0])
            .filter(|block| block.reading.index < u32::MAX)
            .collect();
        Self {
            sensor_number,
            layout,
            key_epoch,
            blocks,
            frame_indices,
        }
    }

    pub fn count_blocks(&self) -> usize {
        self.blocks.len()
    }

    pub fn create_query(&self) -> CoverageQuery {
        let timestamps = self.blocks.iter().map(|block| block.reading.timestamp_ms);
        let first_ms = timestamps.clone().min().unwrap_or(0);
        let indices = self.blocks.iter().map(|block| block.reading.index);
        CoverageQuery {
            sensor_number: self.sensor_number,
            key_epoch: self.key_epoch,
            held: IndexRuns::from_ranges(indices.map(|index| index..index + 1)),
            first_ms,
            span_ms: timestamps.max().unwrap_or(0) - first_ms,
        }
    }

    /// Finds out which of the slots' `coverages` are about these very readings. `k` slots may be captured.
    pub fn check_coverages<'b>(
        &self,
        coverages: impl Iterator<Item = (SlotId, &'b Coverage)>,
        k: usize,
    ) -> Reports {
        let query = self.create_query();
        let reports = coverages.map(|(slot, coverage)| {
            let settled = coverage.settled.to_ranges();
            let readings = self.blocks.iter().map(|block| block.reading);
            let digest = hash_readings(readings.filter(|it| contains_index(&settled, it.index)));
            let compared = (digest == coverage.digest).then(|| settled.clone());
            let compared = compared.or_else(|| {
                let windows = query.list_compared_windows((self.layout, slot.0), &settled);
                let witnesses =
                    Vec::from_iter(windows.iter().map(|it| self.sum_witnesses(slot, it)));
                (hash_witnesses(&query, &witnesses) == coverage.digest).then_some(windows)
            });
            Report { settled, compared }
        });
        let reports = reports.collect();
        Reports { reports, k }
    }

    /// Returns the XOR of the witnesses of `slot` in the blocks at `indices`.
    fn sum_witnesses(&self, slot: SlotId, indices: &Range<u32>) -> u128 {
        let layout = &self.layout;
        let blocks = indices.clone().filter_map(|index| self.find_block(index));
        blocks
            .filter_map(|block| layout.get_witness(slot.0, block.reading.index, block.witnesses))
            .fold(0, |sum, witness| sum ^ layout.read_witness(witness))
    }

    /// Returns for each frame whether `quorum_size` slots hold a certificate of all that its witnesses cover,
    /// and none of the `remaining` stretches needs it.
    pub fn list_redundant_frames(
        &self,
        reports: &Reports,
        quorum_size: usize,
        remaining: &[PlannedStretch<'_>],
    ) -> Vec<bool> {
        let needed = remaining.iter().map(|planned| &planned.stretch.readings);
        let needed =
            IndexRuns::from_ranges(needed.map(|it| it[0].index..it[it.len() - 1].index + 1))
                .to_ranges();
        let length = u32::from(self.layout.window_length);
        let is_redundant = |index: u32| {
            let is_double =
                (index.checked_sub(length)).is_some_and(|end| self.may_be_deferred(end));
            let first_index = index.saturating_sub((length << u32::from(is_double)) - 1);
            self.find_block(index).is_some()
                && !contains_index(&needed, index)
                && reports.count_comparisons(index) > 0
                && (first_index..=index).all(|index| reports.count_slots(index) >= quorum_size)
        };
        let indices = self.frame_indices.iter().cloned();
        Vec::from_iter(indices.map(|indices| indices.is_some_and(|mut it| it.all(is_redundant))))
    }

    /// Returns the stretches of the readings for which `quorum_size` of `slots` have a witness, and whose
    /// certificates fewer than `holder_count` slots have reported.
    pub fn plan_stretches(
        &self,
        reports: &Reports,
        (slots, quorum_size): (SlotSet, usize),
        holder_count: usize,
    ) -> Vec<PlannedStretch<'a>> {
        let (mut planned, has_deferred) = (Vec::new(), self.has_deferred_block());
        for blocks in
            (self.blocks).chunk_by(|left, right| left.reading.index + 1 == right.reading.index)
        {
            let boundaries = Vec::from_iter(
                (0..self.layout.slot_count)
                    .map(|slot| self.list_boundaries(blocks, slot, has_deferred)),
            );
            let is_missing = |offset: &usize| {
                let has_witness = |slot: &SlotId| match boundaries[usize::from(*slot)][..] {
                    [(start, _), .., (end, _)] => (start..end).contains(offset),
                    _ => false,
                };
                reports.count_slots(blocks[*offset].reading.index) < holder_count
                    && slots.iter().filter(has_witness).count() >= quorum_size
            };
            let missing = Vec::from_iter((0..blocks.len()).filter(is_missing));
            let runs = missing.chunk_by(|left, right| left + 1 == *right);
            for offsets in runs.flat_map(|run| run.chunks(MAX_CERTIFIABLE_READINGS)) {
                let certifiable = offsets[0]..offsets[offsets.len() - 1] + 1;
                planned.push(self.plan_stretch(blocks, certifiable, &boundaries));
            }
        }
        planned
    }

    fn plan_stretch(
        &self,
        blocks: &[BlockRef<'a>],
        certifiable: Range<usize>,
        boundaries: &[Boundaries],
    ) -> PlannedStretch<'a> {
        let find_witness = |boundaries: &Boundaries| {
            let start = boundaries.iter().rfind(|it| it.0 <= certifiable.start);
            let end = boundaries.iter().find(|it| it.0 >= certifiable.end);
            let (start, end) = (start.or(boundaries.first())?, end.or(boundaries.last())?);
            (start.0 < end.0).then_some((start.0..end.0, start.1 ^ end.1))
        };
        let absent = (certifiable.start..certifiable.start, 0);
        let witnesses = Vec::from_iter(
            (boundaries.iter()).map(|it| find_witness(it).unwrap_or(absent.clone())),
        );
        let start = (witnesses.iter()).fold(certifiable.start, |start, it| start.min(it.0.start));
        let end = (witnesses.iter()).fold(certifiable.end, |end, it| end.max(it.0.end));
        let shift = |offsets: &Range<usize>| offsets.start - start..offsets.end - start;
        PlannedStretch {
            stretch: Stretch {
                sensor_number: self.sensor_number,
                key_epoch: self.key_epoch,
                readings: Vec::from_iter(blocks[start..end].iter().map(|block| block.reading)),
                certifiable: shift(&certifiable),
                witnessed: 0..0,
                witness: 0,
            },
            witnesses: Vec::from_iter(witnesses.iter().map(|it| (shift(&it.0), it.1))),
        }
    }

    /// `blocks` are consecutive. The one before them counts as deferred if it can be, and `has_deferred`.
    fn list_boundaries(&self, blocks: &[BlockRef<'a>], slot: u8, has_deferred: bool) -> Boundaries {
        let layout = &self.layout;
        let starts_window = blocks[0].reading.index.checked_sub(1).is_none_or(|index| {
            layout.get_due_slots(index).contains(&slot)
                && !(has_deferred && layout.can_defer(index))
        });
        let (mut boundaries, mut sum) = (Vec::from_iter(starts_window.then_some((0, 0))), 0);
        for (offset, block) in blocks.iter().enumerate() {
            if let Some(witness) = layout.get_witness(slot, block.reading.index, block.witnesses)
                && !self.is_deferred(block)
            {
                sum ^= layout.read_witness(witness);
                boundaries.push((offset + 1, sum));
            }
        }
        boundaries
    }

    fn find_block(&self, index: u32) -> Option<&BlockRef<'a>> {
        let found = (self.blocks).binary_search_by_key(&index, |block| block.reading.index);
        Some(&self.blocks[found.ok()?])
    }

    fn is_deferred(&self, block: &BlockRef<'_>) -> bool {
        self.layout.can_defer(block.reading.index) && block.witnesses.iter().all(|byte| *byte == 0)
    }

    fn has_deferred_block(&self) -> bool {
        self.blocks.iter().any(|block| self.is_deferred(block))
    }

    fn may_be_deferred(&self, index: u32) -> bool {
        self.layout.can_defer(index) && self.find_block(index).is_none_or(|it| self.is_deferred(it))
    }
}
