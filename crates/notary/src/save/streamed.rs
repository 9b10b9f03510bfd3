//! The blocks that sensors sent without asking for an ack: which ones a later request covers.
//! See `journal/cumulative-acks.md`.

use std::collections::HashMap;
use std::ops::Range;

use pastnet_evidence::{SlotId, SlotSet};
use pastnet_protocol::{
    BlockDigest, BlockRange, Frame, MAX_RANGE_BLOCKS, MAX_SLOTS, RangeDigest, SensorId,
    WindowLayout,
};
use smallvec::SmallVec;

use super::MIN_CHALLENGE;
use super::split::{decode_saved_blocks, is_split};
use crate::ledger::{Ledger, Series};

/// The sources whose candidates a search tries to do without, in every combination.
const MAX_SUSPECTED_SOURCES: usize = 4;
/// After a gap a sensor retransmits a few blocks, and then repeats at least 64 frames.
const REPEATED_BLOCKS: u32 = 66;

/// The digests that slots supplied for one index.
pub type Candidates = SmallVec<[(SlotId, BlockDigest); 2]>;

struct SuppliedDigest {
    index: u32,
    origin: SlotId,
    /// False if `digest` is that of the reading alone.
    has_witnesses: bool,
    digest: BlockDigest,
}

/// The blocks that a request names.
#[derive(Clone, Copy, PartialEq)]
pub struct FoundRange {
    pub digest: RangeDigest,
    first_index: u32,
    /// How many of the first blocks `digest` covers without their witnesses.
    split_count: u32,
}

impl FoundRange {
    /// Returns true if this slot holds each block's witnesses, or the certificates of all that those cover.
    pub fn is_provable(&self, ledger: &Ledger, series: &Series) -> bool {
        let reach = u32::from(series.layout().window_length) - 1;
        let indices: Range<u32> =
            self.first_index.saturating_sub(reach)..self.first_index + self.split_count;
        self.split_count == 0 || {
            let settled =
                series.list_settled_indices(indices.clone(), ledger.rules().quorum.size());
            settled.to_ranges() == [indices]
        }
    }
}

/// The digests of each sensor's latest streamed blocks, at most [`MAX_RANGE_BLOCKS`] of each kind per origin.
/// The
/// ledger cannot serve for this, because packing and sealing drop the witnesses.
#[derive(Default)]
pub struct StreamedBlocks {
    entries: HashMap<SensorId, Vec<SuppliedDigest>>,
    /// The index from which each sensor last retransmitted streamed blocks.
    repaired_indices: HashMap<SensorId, u32>,
}

impl StreamedBlocks {
    /// Records the blocks of a frame that the ledger has admitted. They displace only blocks of
    /// the same origin.
    pub fn record_frame(&mut self, frame: &Frame<'_>, receiver: (&WindowLayout, SlotId)) {
        let request = frame.ack_request();
        if (1..MIN_CHALLENGE).contains(&frame.header().attempt) && !request.is_retry {
            (self.repaired_indices)
                .extend(frame.first_index().map(|index| (frame.sensor(), index)));
        }
        // If the ack of a range is lost, the next range can include this frame's blocks.
        if frame.requests_ack() && request.range.is_none() {
            return;
        }
        let entries = self.entries.entry(frame.sensor()).or_default();
        let origin = SlotId(frame.origin());
        // The ledger has decoded the frame already.
        decode_saved_blocks(frame, receiver, |block| {
            let index = block.reading.index;
            let needed_indices = index.saturating_sub(MAX_RANGE_BLOCKS.into())..;
            entries.retain(|entry| {
                entry.origin != origin
                    || (entry.index != index && needed_indices.contains(&entry.index))
            });
            let digests = [
                (frame.is_version_3()).then(|| BlockDigest::compute_for_reading(block.reading)),
                (!is_split(frame)).then(|| BlockDigest::compute(block)),
            ];
            for (digest, has_witnesses) in digests.into_iter().zip([false, true]) {
                let entry = digest.map(|digest| SuppliedDigest {
                    index,
                    origin,
                    has_witnesses,
                    digest,
                });
                entry
                    .into_iter()
                    .for_each(|entry| push_entry(entries, entry));
            }
        });
    }

    /// Returns true if a recent gap has made `sensor` send the frame of `index` twice.
    pub fn is_repeated(&self, sensor: SensorId, index: u32) -> bool {
        (self.repaired_indices.get(&sensor))
            .is_some_and(|repaired_index| index.abs_diff(*repaired_index) <= REPEATED_BLOCKS)
    }

    /// Returns the stored blocks that `frame` names by `range`. In version 3 any number of the first ones
    /// may count without their witnesses.
    pub fn find_range(&self, frame: &Frame<'_>, range: BlockRange) -> Option<FoundRange> {
        let first_index = frame.first_index()?.checked_sub(range.block_count.into())?;
        let mut readings = vec![Candidates::new(); range.block_count.into()];
        let mut candidates = readings.clone();
        for entry in self.entries.get(&frame.sensor())? {
            let offset = entry.index.wrapping_sub(first_index) as usize;
            let lists = if entry.has_witnesses {
                &mut candidates
            } else {
                &mut readings
            };
            if let Some(candidates) = lists.get_mut(offset) {
                candidates.push((entry.origin, entry.digest));
            }
        }
        let max_count = readings.len() * usize::from(frame.is_version_3());
        (0..=max_count).find_map(|split_count| {
            if let Some(offset) = split_count.checked_sub(1) {
                candidates[offset] = std::mem::take(&mut readings[offset]);
            }
            let mut digests = list_selections(&candidates).map(RangeDigest::from_iter);
            Some(FoundRange {
                digest: digests.find(|digest| digest.to_range() == range)?,
                first_index,
                split_count: split_count as u32,
            })
        })
    }
}

/// Appends `entry`, instead of the oldest of its origin and kind if they are too many.
fn push_entry(entries: &mut Vec<SuppliedDigest>, entry: SuppliedDigest) {
    let mut similar = (entries.iter().enumerate())
        .filter(|(_, it)| (it.origin, it.has_witnesses) == (entry.origin, entry.has_witnesses));
    if let Some((oldest, _)) = similar.next()
        && similar.count() + 1 >= MAX_RANGE_BLOCKS.into()
    {
        entries.remove(oldest);
    }
    if entries.len() == entries.capacity() {
        entries.reserve_exact(8 + usize::from(MAX_RANGE_BLOCKS).saturating_sub(entries.len()));
    }
    entries.push(entry);
}

/// Iterates over plausible choices of one candidate per index. Junk comes from few sources, and those
/// disagree with others most often, so each choice avoids a subset of the sources that do.
pub fn list_selections(
    candidates: &[Candidates],
) -> impl Iterator<Item = impl Iterator<Item = BlockDigest>> {
    let mut conflict_counts = [0usize; MAX_SLOTS];
    let has_conflict = |pairs: &&Candidates| pairs.iter().any(|pair| pair.1 != pairs[0].1);
    for (slot, _) in candidates.iter().filter(has_conflict).flatten() {
        conflict_counts[*slot] += 1;
    }
    let mut suspects: SmallVec<[SlotId; MAX_SLOTS]> = (SlotSet::ALL.iter())
        .filter(|slot| conflict_counts[*slot] > 0)
        .collect();
    suspects.sort_by_key(|slot| std::cmp::Reverse(conflict_counts[*slot]));
    suspects.truncate(MAX_SUSPECTED_SOURCES);
    let is_complete = candidates.iter().all(|candidates| !candidates.is_empty());
    (0..u32::from(is_complete) << suspects.len()).map(move |subset| {
        let avoided = (suspects.iter().enumerate()).filter(|(bit, _)| subset >> bit & 1 == 1);
        let avoided_slots = SlotSet::from_iter(avoided.map(|(_, slot)| *slot));
        candidates.iter().map(move |candidates| {
            let preferred = (candidates.iter()).find(|(slot, _)| !avoided_slots.contains(*slot));
            preferred.unwrap_or(&candidates[0]).1
        })
    })
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::{
        BlockRef, FrameHeader, FrameMode, FrameWriter, GapCheck, LinkKey, MAX_FRAME_BYTES,
        ReadingRef,
    };

    use super::*;

    const LAYOUT: WindowLayout = WindowLayout {
        slot_count: 7,
        window_length: 7,
        witness_length: 8,
    };
    const GENUINE: &[u8; 8] = &[0; 8];

    fn create_block(index: u32, witnesses: &[u8; 8]) -> BlockRef<'_> {
        let reading = ReadingRef {
            index,
            timestamp_ms: 1,
            payload: &[0x5c],
        };
        BlockRef { reading, witnesses }
    }

    fn encode_frame(origin: SlotId, block: BlockRef<'_>) -> Vec<u8> {
        let mut output = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(
            &mut output,
            FrameHeader {
                origin: origin.0,
                mode: FrameMode::Streamed(GapCheck(0)),
                ..FrameHeader::default()
            },
        );
        assert!(writer.push(block));
        let length = writer.finish(&LinkKey([0; 16])).length;
        output[..length].to_vec()
    }

    fn record_block(cache: &mut StreamedBlocks, origin: SlotId, index: u32, witnesses: &[u8; 8]) {
        let frame = encode_frame(origin, create_block(index, witnesses));
        cache.record_frame(&Frame::parse(&frame).unwrap(), (&LAYOUT, SlotId(0)));
    }

    fn has_genuine_range(cache: &StreamedBlocks) -> bool {
        let expected: RangeDigest = (100..126)
            .map(|index| BlockDigest::compute(create_block(index, GENUINE)))
            .collect();
        let request = encode_frame(SlotId(0), create_block(126, GENUINE));
        let found = cache.find_range(&Frame::parse(&request).unwrap(), expected.to_range());
        found.is_some_and(|found| found.digest == expected)
    }

    #[test]
    fn a_range_is_found_among_the_junk_of_two_origins_whose_flood_is_bounded() {
        let mut cache = StreamedBlocks::default();
        for index in 100..126 {
            record_block(&mut cache, SlotId(5), index, &[5; 8]);
            record_block(&mut cache, SlotId(6), index, &[6; 8]);
            record_block(&mut cache, SlotId((index % 5) as u8), index, GENUINE);
        }
        assert!(has_genuine_range(&cache));
        (200..1_000)
            .rev()
            .for_each(|index| record_block(&mut cache, SlotId(6), index, &[6; 8]));
        assert!(has_genuine_range(&cache));
        assert_eq!(cache.entries[&SensorId(0)].len(), 26 + 26 + 32);
    }

    #[test]
    fn a_range_with_a_hole_or_with_one_other_witness_is_not_found() {
        let mut cache = StreamedBlocks::default();
        for index in (100..126).filter(|index| *index != 110) {
            record_block(&mut cache, SlotId((index % 5) as u8), index, GENUINE);
        }
        assert!(!has_genuine_range(&cache));
        record_block(&mut cache, SlotId(5), 110, &[5; 8]);
        assert!(!has_genuine_range(&cache));
        record_block(&mut cache, SlotId(0), 110, GENUINE);
        assert!(has_genuine_range(&cache));
    }
}
