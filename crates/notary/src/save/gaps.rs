//! Decides which streamed frames an origin answers with a gap report. See `journal/cumulative-acks.md`.

use pastnet_protocol::{BlockDigest, Frame, GapCheck};

use super::streamed::{Candidates, StreamedBlocks, list_selections};
use crate::ledger::Ledger;
use crate::slots::SlotSet;

/// The loss rate is a moving average over about this many frames.
const LOSS_AVERAGE_FRAMES: f32 = 64.0;
/// Above this rate, sensors are made to repeat their frames before they have lost one themselves.
const MAX_UNREPEATED_LOSS_RATE: f32 = 0.04;
/// How many indices before a frame are searched for contradictions.
const CONFLICT_INDICES: u32 = 8;

#[derive(Default)]
pub struct GapReporter {
    /// The share of frames that revealed a gap, among sensors that do not repeat their frames.
    loss_rate: f32,
}

impl GapReporter {
    /// Returns the index from which the sensor of an authentic streamed `frame` should retransmit.
    /// While the cell's sensors lose many frames, that is the previous block even if it has
    /// arrived, because every released firmware starts its repetition on such a report.
    pub fn choose_index(
        &mut self,
        ledger: &Ledger,
        streamed_blocks: &StreamedBlocks,
        frame: &Frame<'_>,
        check: GapCheck,
    ) -> Option<u32> {
        let (gap_index, first_index) = (find_gap(ledger, frame, check), frame.first_index()?);
        if check.block_count() == 0 || streamed_blocks.is_repeated(frame.sensor(), first_index) {
            return gap_index;
        }
        self.loss_rate += (f32::from(gap_index.is_some()) - self.loss_rate) / LOSS_AVERAGE_FRAMES;
        let is_lossy = self.loss_rate > MAX_UNREPEATED_LOSS_RATE;
        gap_index.or(first_index.checked_sub(1).filter(|_| is_lossy))
    }
}

/// Returns the first of the `block_count` indices before `frame` that has no credible block.
pub fn find_hole(ledger: &Ledger, frame: &Frame<'_>, block_count: u8) -> Option<u32> {
    let (first_index, candidates) = list_credible_candidates(ledger, frame, block_count)?;
    get_first_hole(first_index, &candidates)
}

/// Returns the first hole that `check` covers, or its first index if the candidates fail it.
fn find_gap(ledger: &Ledger, frame: &Frame<'_>, check: GapCheck) -> Option<u32> {
    let (first_index, candidates) = list_credible_candidates(ledger, frame, check.block_count())?;
    get_first_hole(first_index, &candidates).or_else(|| {
        let candidates: Vec<Candidates> = candidates.into_iter().collect::<Option<_>>()?;
        let link_key = ledger.get_series(frame.sensor())?.link_key();
        let is_intact = list_selections(&candidates)
            .any(|digests| GapCheck::compute(link_key, digests) == check);
        (!is_intact).then_some(first_index)
    })
}

fn get_first_hole(first_index: u32, candidates: &[Option<Candidates>]) -> Option<u32> {
    let is_hole = |candidates: &Option<Candidates>| candidates.as_deref() == Some(&[]);
    Some(first_index + candidates.iter().position(is_hole)? as u32)
}

/// Returns the first of the `block_count` indices before `frame`, and the candidates of each, or
/// `None` for one that is settled. It leaves out the slots that the ledger suspects and that
/// contradict another source about this sensor: 5 bits of a gap check would let their junk pass.
fn list_credible_candidates(
    ledger: &Ledger,
    frame: &Frame<'_>,
    block_count: u8,
) -> Option<(u32, Vec<Option<Candidates>>)> {
    let end_index = frame.first_index()?;
    let first_index = end_index.checked_sub(block_count.into())?;
    let list_candidates = |index| -> Option<Candidates> {
        let blocks = ledger.list_block_candidates(frame.sensor(), index)?;
        Some((blocks.map(|(slot, block)| (slot, BlockDigest::compute(block)))).collect())
    };
    let mut candidates: Vec<_> = (first_index..end_index).map(list_candidates).collect();
    let suspected_slots = ledger.get_suspected_slots();
    if !suspected_slots.is_empty() {
        let list_slots = |index| {
            let blocks = ledger.list_block_candidates(frame.sensor(), index);
            Vec::from_iter(blocks.into_iter().flatten().map(|(slot, _)| slot))
        };
        // A block at the index of a new frame contradicts that frame.
        let contradicted_slots: SlotSet = (end_index.saturating_sub(CONFLICT_INDICES)..=end_index)
            .map(|index| (index, list_slots(index)))
            .filter(|(index, slots)| {
                slots.len() > 1 || (*index == end_index && !frame.requests_ack())
            })
            .flat_map(|(_, slots)| slots)
            .collect();
        for candidates in candidates.iter_mut().flatten() {
            candidates.retain(|(slot, _)| {
                !(suspected_slots.contains(*slot) && contradicted_slots.contains(*slot))
            });
        }
    }
    Some((first_index, candidates))
}
