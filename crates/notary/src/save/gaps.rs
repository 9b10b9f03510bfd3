//! Decides which streamed frames an origin answers with a gap report. See `journal/cumulative-acks.md`.

use pastnet_evidence::SlotSet;
use pastnet_protocol::{BlockDigest, Frame, FrameMode, GapCheck};

use super::OriginIo;
use super::streamed::{Candidates, list_selections};
use crate::ledger::Ledger;

/// The loss rate is a moving average over about this many frames.
const LOSS_AVERAGE_FRAMES: f32 = 64.0;
/// Above this rate, sensors are made to repeat their frames before they have lost one themselves.
const MAX_UNREPEATED_LOSS_RATE: f32 = 0.04;
/// A slower sensor streams only to save LoRa airtime, which needless reports would use up.
const MAX_REPEATING_PERIOD_MS: u64 = 10_000;
/// How many indices before a frame are searched for contradictions.
const CONFLICT_INDICES: u32 = 8;

/// How much longer than two intervals and round trips a certificate may take.
const TESTIMONY_MARGIN_MS: u64 = 3000;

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
        io: &OriginIo<'_>,
        frame: &Frame<'_>,
        check: GapCheck,
    ) -> Option<u32> {
        let (ledger, streamed_blocks) = (io.ledger, &io.saver.streamed_blocks);
        let first_index = frame.first_index()?;
        let gap_index = find_gap(ledger, frame, check.block_count());
        if let Some(index) = find_overdue_index(io, frame, check).filter(|_| gap_index.is_none()) {
            return Some(index);
        }
        if check.block_count() == 0
            || ledger.get_series(frame.sensor())?.sample_period_ms > MAX_REPEATING_PERIOD_MS
            || streamed_blocks.is_repeated(frame.sensor(), first_index)
        {
            return gap_index;
        }
        self.loss_rate += (f32::from(gap_index.is_some()) - self.loss_rate) / LOSS_AVERAGE_FRAMES;
        let is_lossy = self.loss_rate > MAX_UNREPEATED_LOSS_RATE;
        gap_index.or(first_index.checked_sub(1).filter(|_| is_lossy))
    }
}

/// Returns the first checked index of `frame` whose split block should have led to a certificate by now.
/// No gap check covers the witnesses that its origin gave to the other slots.
fn find_overdue_index(io: &OriginIo<'_>, frame: &Frame<'_>, check: GapCheck) -> Option<u32> {
    let (context, end_index) = (io.context, frame.first_index()?);
    if !frame.is_version_3() || context.live_slots.len() < context.quorum().size() {
        return None;
    }
    let wait_ms =
        2 * (context.parameters().testimony_interval_ms + context.delays.max_round_trip_ms);
    let cutoff_s = (context
        .now
        .wall_ms
        .saturating_sub(wait_ms + TESTIMONY_MARGIN_MS)
        / 1000) as u32;
    let indices = end_index.checked_sub(check.block_count().into())?..end_index;
    (io.ledger).find_unproven_index(frame.sensor(), indices, cutoff_s)
}

/// Returns the first of the `block_count` indices before `frame` that has no credible block, or else
/// the first of all if `frame` is streamed and the candidates fail its gap check.
pub fn find_gap(ledger: &Ledger, frame: &Frame<'_>, block_count: u8) -> Option<u32> {
    let (sensor, end_index) = (frame.sensor(), frame.first_index()?);
    let first_index = end_index.checked_sub(block_count.into())?;
    let (junk_slots, mut candidates) = (list_junk_slots(ledger, frame, end_index), Vec::new());
    for index in first_index..end_index {
        // A settled index has no candidates, and no witnesses for a gap check.
        if let Some(blocks) = ledger.list_block_candidates(sensor, index) {
            let blocks = blocks.filter(|(slot, _)| !junk_slots.contains(*slot));
            let digests: Candidates = blocks
                .map(|(slot, block)| match frame.is_version_3() {
                    true => (slot, BlockDigest::compute_for_reading(block.reading)),
                    false => (slot, BlockDigest::compute(block)),
                })
                .collect();
            if digests.is_empty() {
                return Some(index);
            }
            candidates.push(digests);
        }
    }
    let link_key = ledger.get_series(sensor)?.link_key();
    let FrameMode::Streamed(check) = frame.mode() else {
        return None;
    };
    let is_intact = candidates.len() < block_count.into()
        || list_selections(&candidates).any(|digests| {
            let expected = GapCheck::compute(link_key, digests);
            match frame.is_version_3() {
                true => check == expected.with_split(check.allows_split()),
                false => check == expected,
            }
        });
    (!is_intact).then_some(first_index)
}

/// Returns the slots that the ledger suspects and that contradict another source near `end_index`,
/// the first index of `frame`. The 5 bits of a gap check would let their junk pass.
fn list_junk_slots(ledger: &Ledger, frame: &Frame<'_>, end_index: u32) -> SlotSet {
    let suspected_slots = ledger.get_suspected_slots();
    let indices = end_index.saturating_sub(CONFLICT_INDICES)..=end_index;
    let contradicted_slots = (indices.filter(|_| !suspected_slots.is_empty())).flat_map(|index| {
        let blocks = ledger.list_block_candidates(frame.sensor(), index);
        let slots = Vec::from_iter(blocks.into_iter().flatten().map(|(slot, _)| slot));
        // A block at the index of a new frame contradicts that frame.
        let is_contradicted = slots.len() > 1 || (index == end_index && !frame.requests_ack());
        slots.into_iter().filter(move |_| is_contradicted)
    });
    suspected_slots & contradicted_slots.collect()
}
