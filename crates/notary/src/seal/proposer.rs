//! Makes this slot's proposals.

use std::io::ErrorKind;

use pastnet_protocol::CellId;
use pastnet_storage::{Leaves, Segment};

use super::outline::outline_leaves;
use super::proposal::{Contents, Proposal};
use super::schedule::{BACKLOG_READINGS, Trigger};
use super::selection::{self, TARGET_SEGMENT_BYTES, truncate_leaves};
use super::{SealMessage, Sealer, uncertified};
use crate::Result;
use crate::context::SlotIo;
use crate::message::CellMessage::Seal;
use crate::store::seals;

impl Sealer {
    /// Sends and returns a proposal if this slot has a turn and something to seal.
    pub(super) fn propose_if_due(&mut self, io: &mut SlotIo<'_>) -> Result<Option<Proposal>> {
        let (now, membership, live_slots) =
            (io.context.now, io.context.membership, io.context.live_slots);
        let has_quorum = live_slots.len() >= io.context.quorum().size();
        let Some(signer) = io.context.get_signer().filter(|_| has_quorum) else {
            return Ok(None);
        };
        let (mut segment, selected_count) = self.select_certified(io)?;
        let schedule = &self.schedule;
        let epoch = schedule.get_epoch(now.wall_ms);
        if selected_count == 0
            && !schedule.is_postponed(now.monotonic_ms)
            && schedule.has_uncertified_turn(now.wall_ms, membership.slot, live_slots)
            && self.uncertified_epoch.replace(epoch) != Some(epoch)
        {
            // A marker of a fork that too few signers have seen must not hold back the readings.
            let marks_forks = self.unsealed_root.take().is_none();
            let leaves = uncertified::select_leaves(io, schedule, marks_forks)?;
            segment = build_segment(membership.cell, leaves.into_iter());
        }
        let Some(segment) = segment else {
            return Ok(None);
        };
        let (statement, bytes) = (segment.statement(), segment.to_bytes());
        let (reading_count, is_uncertified) = (segment.reading_count(), segment.is_uncertified());
        let cell = membership.cell.0;
        tracing::debug!(cell, reading_count, is_uncertified, "proposing a seal");
        io.store.commit_testimony()?;
        if is_uncertified {
            self.unsealed_root = Some(statement.root);
        }
        let message = if is_uncertified || bytes.len() <= io.context.tuning.max_whole_proposal_bytes
        {
            SealMessage::Propose { segment: bytes }
        } else {
            let leaves = outline_leaves(&statement.root, &segment);
            SealMessage::ProposeOutline { statement, leaves }
        };
        io.actions.broadcast(Seal(message));
        let contents = Contents::Decoded(segment);
        let mut proposal = Proposal::new(io.context, statement, contents);
        proposal.is_sufficient = reading_count as usize == selected_count;
        proposal.endorse(io, signer);
        Ok(Some(proposal))
    }

    /// Returns the segment of the certified readings and their count, or 0 unless a seal is due.
    fn select_certified(&mut self, io: &mut SlotIo<'_>) -> Result<(Option<Segment>, usize)> {
        let (context, certified_count) = (io.context, io.store.ledger().certified_count());
        let (now, slot, schedule) = (context.now, context.membership.slot, &mut self.schedule);
        let poll_trigger = || schedule.poll_trigger(now, slot, context.live_slots, certified_count);
        let Some(trigger) = (certified_count > 0).then(poll_trigger).flatten() else {
            return Ok((None, 0));
        };
        seals::prune_redundant_certificates(io)?;
        let delay_ms =
            selection::get_selection_delay_ms(context.parameters(), trigger == Trigger::Backlog);
        let epoch_start_ms = schedule.get_epoch_start_ms(now.wall_ms);
        let (reading_count, earlier_count) =
            selection::count_readings(io, delay_ms, epoch_start_ms);
        let is_due = match trigger {
            Trigger::Interval => earlier_count > 0,
            Trigger::Backlog => reading_count >= BACKLOG_READINGS / 2,
        };
        let leaves = is_due.then(|| selection::select_leaves(io, delay_ms));
        let segment = leaves.and_then(|leaves| build_segment(context.membership.cell, leaves));
        Ok((segment, reading_count * usize::from(is_due)))
    }
}

/// Cuts `leaves` to what fits a segment and returns that, unless there are none.
fn build_segment(cell: CellId, leaves: impl Leaves) -> Option<Segment> {
    let mut target_bytes = TARGET_SEGMENT_BYTES;
    while leaves.clone().next().is_some() {
        match Segment::collect(cell, truncate_leaves(leaves.clone(), target_bytes)) {
            Ok(segment) => return Some(segment),
            // Values chosen by a captured sensor can take more space compressed than canonical.
            Err(error) if error.kind() == ErrorKind::FileTooLarge && target_bytes > 1 => {
                target_bytes /= 2
            }
            Err(error) => {
                tracing::error!(cell = cell.0, %error, "cannot build a segment");
                break;
            }
        }
    }
    None
}
