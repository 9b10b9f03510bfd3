//! Makes this slot's proposals.

use std::io::ErrorKind;

use pastnet_evidence::Hash;
use pastnet_storage::Segment;

use super::outline::outline_leaves;
use super::proposal::{Contents, Proposal};
use super::redundancy::prune_redundant_certificates;
use super::schedule::{BACKLOG_READINGS, Schedule, Trigger};
use super::selection::{Leaves, Selection, TARGET_SEGMENT_BYTES, split_leaves};
use super::{SealMessage, uncertified};
use crate::Result;
use crate::context::{Actions, Context};
use crate::store::{Store, checkpoint};

/// Time beyond `witness_retention` for the last testimony to be signed and to arrive.
const EXPIRY_MARGIN_MS: u64 = 60_000;

#[derive(Default)]
pub struct Proposer {
    /// The epochs in which this slot last had its turn for an uncertified seal, and expired rows.
    uncertified_epoch: Option<u64>,
    expiry_epoch: Option<u64>,
    /// The root of this slot's last uncertified proposal, until it is sealed.
    unsealed_root: Option<Hash>,
}

impl Proposer {
    /// Sends and returns a proposal if this slot has a turn and something to seal.
    pub fn propose_if_due(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        schedule: &mut Schedule,
    ) -> Result<Option<Proposal>> {
        let has_quorum = context.live_slots.len() >= context.quorum().size();
        let Some(signer) = context.get_signer().filter(|_| has_quorum) else {
            return Ok(None);
        };
        let (leaves, reading_count) = match select_certified(context, store, actions, schedule)? {
            Some(selected) => selected,
            None => (self.select_uncertified(context, store, schedule)?, 0),
        };
        let Some((segment, leaves)) = build_segment(context, leaves) else {
            return Ok(None);
        };
        tracing::debug!(
            cell = context.membership.cell.0,
            slot = context.membership.slot,
            reading_count = segment.reading_count(),
            is_uncertified = segment.is_uncertified(),
            "proposing a seal"
        );
        store.commit_testimony()?;
        let (statement, bytes) = (segment.statement(), segment.to_bytes());
        if segment.is_uncertified() {
            self.unsealed_root = Some(statement.root);
        }
        actions.broadcast_seal(
            match segment.is_uncertified() || bytes.len() <= context.tuning.max_whole_proposal_bytes
            {
                true => SealMessage::Propose { segment: bytes },
                false => SealMessage::ProposeOutline {
                    statement,
                    leaves: outline_leaves(&statement.root, &leaves),
                },
            },
        );
        let is_sufficient = segment.reading_count() as usize == reading_count;
        let mut proposal = Proposal::new(
            statement,
            Contents::Decoded { segment, leaves },
            context.now.monotonic_ms,
        );
        proposal.is_sufficient = is_sufficient;
        proposal.endorse(context, signer, actions);
        Ok(Some(proposal))
    }

    fn select_uncertified(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        schedule: &Schedule,
    ) -> Result<Leaves> {
        let (wall_ms, slot) = (context.now.wall_ms, context.membership.slot);
        let epoch = schedule.get_epoch(wall_ms);
        let turn = schedule.find_uncertified_turn(wall_ms, slot, context.live_slots);
        let Some(start_ms) = turn.filter(|_| self.uncertified_epoch.replace(epoch) != Some(epoch))
        else {
            return Ok(Vec::new());
        };
        // A marker of a fork that too few signers have seen must not hold back the readings.
        let marks_forks = self.unsealed_root.take().is_none();
        Ok(uncertified::select_leaves(
            context,
            store,
            (epoch, start_ms),
            marks_forks,
        )?)
    }

    pub fn handle_stored_seal(&mut self, root: &Hash) {
        self.unsealed_root.take_if(|unsealed| unsealed == root);
    }

    /// Drops the expired rows once per seal interval. The clock must be confirmed.
    pub fn expire_if_due(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        schedule: &Schedule,
    ) -> Result<()> {
        let epoch = schedule.get_epoch(context.now.wall_ms);
        if self.expiry_epoch.replace(epoch) == Some(epoch) {
            return Ok(());
        }
        let age_ms = (context.parameters().witness_retention_ms).saturating_add(EXPIRY_MARGIN_MS);
        let row_count = store.ledger().row_count();
        store
            .ledger_mut()
            .remove_expired(context.now.wall_ms.saturating_sub(age_ms));
        if store.ledger().row_count() < row_count {
            // A log record of the expiry could remove other rows when replayed under a later registry.
            checkpoint::prune_memory(store);
            checkpoint::write_checkpoint(context, store, actions)?;
        }
        Ok(())
    }
}

/// Returns the leaves of the certified readings and their count, if a seal of them is due.
fn select_certified(
    context: &Context<'_>,
    store: &mut Store,
    actions: &mut Actions,
    schedule: &mut Schedule,
) -> Result<Option<(Leaves, usize)>> {
    let certified_count = store.ledger().certified_count();
    let poll_trigger = || {
        schedule.poll_trigger(
            context.now,
            context.membership.slot,
            context.live_slots,
            certified_count,
        )
    };
    let Some(trigger) = (certified_count > 0).then(poll_trigger).flatten() else {
        return Ok(None);
    };
    prune_redundant_certificates(context, store, actions)?;
    let selection = Selection::new(context, schedule.turn_ms, trigger == Trigger::Backlog);
    let (leaves, reading_count, earliest_s) = selection.collect_leaves(store.ledger());
    let is_due = match trigger {
        Trigger::Interval { start_ms } => {
            reading_count > 0 && u64::from(earliest_s) * 1000 < start_ms
        }
        Trigger::Backlog => reading_count >= BACKLOG_READINGS / 2,
    };
    Ok(is_due.then_some((leaves, reading_count)))
}

/// Returns a segment of as much of `leaves` as fits, and its leaves, unless there are none.
fn build_segment(context: &Context<'_>, mut leaves: Leaves) -> Option<(Segment, Leaves)> {
    let (cell, mut target_bytes) = (context.membership.cell, TARGET_SEGMENT_BYTES);
    while !leaves.is_empty() {
        (leaves, _) = split_leaves(leaves, target_bytes);
        match Segment::build(cell, &leaves) {
            Ok(segment) => return Some((segment, leaves)),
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
