//! Copies the seals before the horizon in the background, newest first, and lowers the horizon.

use pastnet_evidence::{Scope, SlotId, SlotSet};

use super::catch_up::CatchUp;
use super::message::{SyncBody, SyncMessage};
use super::reconciler::{Peer, Reconciler, get_slot};
use super::segments::{SegmentSet, get_recent_start_ms};
use crate::Result;
use crate::context::{Context, SlotIo};
use crate::ledger::Horizon;
use crate::store::checkpoint;
use crate::store::rebuild::Rebuild;

/// The shortest and longest step of the horizon, in seal intervals. Each step needs its own list from every peer.
const MIN_STEP_INTERVALS: u64 = 16;
const MAX_STEP_INTERVALS: u64 = 256;
/// The pause before a peer that listed a segment without a copy is asked for its list again.
const RELIST_PAUSE_MS: u64 = 5000;
/// The longest pause after an answer.
const MAX_PAUSE_MS: u64 = 5000;

/// The seal intervals whose files one maintenance compares with the catalog.
const COMPARED_INTERVALS: u64 = 1024;

/// Continues the search for the latest seal that a recovery has put in the catalog, and that is not restored.
pub fn find_missing_seals(io: &mut SlotIo<'_>) -> Result<()> {
    let (until_ms, horizon_ms) = (
        io.store.ledger().get_missing_until_ms(),
        io.store.get_horizon_ms(),
    );
    let damaged_seals = io.store.ledger().list_damaged_seals().to_vec();
    for seal in damaged_seals
        .iter()
        .filter(|seal| seal.last_ms > horizon_ms)
    {
        let end_ms = seal.last_ms.saturating_add(1);
        let ids = (io.store.segments()).list_intact(seal.last_ms, end_ms, None, usize::MAX)?;
        if ids.iter().any(|id| id.is_signed && id.root == seal.root) {
            io.store.ledger_mut().remove_damaged_seal(&seal.root);
        }
    }
    if until_ms <= horizon_ms {
        return Ok(());
    }
    let (segments, interval_ms) = (
        io.store.segments(),
        io.context.parameters().seal_interval_ms,
    );
    let mut from_ms = until_ms.saturating_sub(interval_ms.saturating_mul(COMPARED_INTERVALS));
    if segments.list(0, from_ms, None, 1)?.is_empty() {
        from_ms = 0;
    }
    let end_ms = until_ms.saturating_add(1);
    let intact_ids = segments.list_intact(from_ms, end_ms, None, usize::MAX)?;
    let ids = segments
        .list(from_ms, end_ms, None, usize::MAX)?
        .into_iter();
    // The records have the indices of the later seals, and what is left of the damaged ones.
    let missing_ids = ids.filter(|id| {
        id.is_signed
            && id.last_ms <= until_ms
            && intact_ids.binary_search(id).is_err()
            && damaged_seals.iter().all(|seal| seal.root != id.root)
    });
    let missing_until_ms = missing_ids.fold(from_ms.max(horizon_ms), |ms, id| ms.max(id.last_ms));
    (io.store.ledger_mut()).lower_missing_until_ms(missing_until_ms);
    Ok(())
}

/// Returns the horizon from which a stale disk copies the seals before it votes.
pub fn choose_first_horizon_ms(context: &Context<'_>) -> u64 {
    let horizon_ms = get_recent_start_ms(context);
    let interval_ms = context.parameters().seal_interval_ms.max(1);
    limit_horizon_ms(context, horizon_ms - horizon_ms % interval_ms)
}

/// Returns 0 if `horizon_ms` precedes the deployment. Only a wrong clock gives an earlier timestamp.
fn limit_horizon_ms(context: &Context<'_>, horizon_ms: u64) -> u64 {
    let mut records = context.registry.list_scope_records(Scope::Global);
    match records.any(|record| record.get_issued_at_ms() < horizon_ms) {
        true => horizon_ms,
        false => 0,
    }
}

/// The copy of the seals from `from_ms` to the horizon.
struct Step {
    from_ms: u64,
    rebuild: Rebuild,
    /// The peers whose pass has started.
    listed_slots: SlotSet,
}

impl Step {
    /// The steps double in length, so that the last days arrive within minutes.
    fn new(context: &Context<'_>, horizon_ms: u64) -> Self {
        let (wall_ms, interval_ms) = (context.now.wall_ms, context.parameters().seal_interval_ms);
        let length_ms = (wall_ms.saturating_sub(horizon_ms))
            .min(interval_ms.saturating_mul(MAX_STEP_INTERVALS))
            .max(interval_ms.max(1).saturating_mul(MIN_STEP_INTERVALS));
        let from_ms = limit_horizon_ms(context, horizon_ms.min(wall_ms).saturating_sub(length_ms));
        Self {
            from_ms,
            rebuild: Rebuild::new(from_ms..horizon_ms),
            listed_slots: SlotSet::EMPTY,
        }
    }
}

#[derive(Default)]
pub struct HistoryCopy {
    pub segments: Reconciler<SegmentSet<true>>,
    step: Option<Step>,
    /// The monotonic time at which a pause ends.
    wake_ms: Option<u64>,
}

impl HistoryCopy {
    pub fn get_next_timeout(&self) -> u64 {
        self.wake_ms.unwrap_or(u64::MAX)
    }

    /// After an answer, pauses for as long as it took. So at least half of the peer's uplink stays
    /// free, whatever its rate, and a congested one is asked less often.
    pub fn handle_message(&mut self, io: &mut SlotIo<'_>, message: &SyncMessage) -> Result<()> {
        let (slot, now_ms) = (io.context.sender, io.context.now.monotonic_ms);
        if let SyncBody::Ids { .. } | SyncBody::Items(_) = message.body
            && let Some(sent_ms) = self.segments.find_request_ms(slot.into(), message.token)
        {
            let pause_ms = (now_ms - sent_ms)
                .min(MAX_PAUSE_MS)
                .max(io.context.tuning.history_pause_ms);
            self.segments.set.peers[slot].resume_ms = now_ms.saturating_add(pause_ms);
        }
        self.segments.handle_message(io, slot.into(), message)
    }

    /// Continues the copy from those of `peers` whose unsealed data `catch_up` has copied. Any other peer
    /// may hold a certificate instead of the seal.
    pub fn advance(
        &mut self,
        io: &mut SlotIo<'_>,
        catch_up: &CatchUp,
        peers: &[Peer],
    ) -> Result<()> {
        self.wake_ms = None;
        // The signatures of a retiring member do not count, so a valid seal could fail its check.
        if io.store.fence.has_retiring_station() {
            self.end_step();
            return Ok(());
        }
        while io.store.get_horizon_ms() > 0
            && let Some(from_ms) = self.advance_step(io, catch_up, peers)?
        {
            self.end_step();
            lower_horizon(io, from_ms)?;
        }
        Ok(())
    }

    fn end_step(&mut self) {
        let listed_slots = self.step.take().map(|step| step.listed_slots);
        for slot in listed_slots.unwrap_or_default().iter() {
            self.segments.remove_peer(slot.into());
        }
    }

    /// Returns the start of the step once enough peers have delivered all of it.
    fn advance_step(
        &mut self,
        io: &mut SlotIo<'_>,
        catch_up: &CatchUp,
        peers: &[Peer],
    ) -> Result<Option<u64>> {
        let (now_ms, horizon_ms) = (io.context.now.monotonic_ms, io.store.get_horizon_ms());
        let step = (self.step).get_or_insert_with(|| Step::new(io.context, horizon_ms));
        step.rebuild.advance(io)?;
        if !step.rebuild.is_complete() {
            self.wake_ms = Some(step.rebuild.get_next_timeout());
            return Ok(None);
        }
        let segments = &mut self.segments;
        for slot in io.context.membership.list_peer_slots() {
            let peer = Peer::from(slot);
            if !catch_up.complete_slots.contains(slot) {
                step.listed_slots.remove(slot);
                segments.remove_peer(peer);
                continue;
            }
            let is_lossy = segments.is_synchronized(peer) && segments.has_lost_segments(peer);
            if is_lossy && step.listed_slots.contains(slot) {
                segments.set.peers[slot].resume_ms = now_ms + RELIST_PAUSE_MS;
            }
            if is_lossy || !step.listed_slots.contains(slot) {
                step.listed_slots.insert(slot);
                segments.start_range_pass(peer, step.from_ms..horizon_ms);
            }
        }
        let get_resume_ms = |peer: &Peer| segments.set.peers[get_slot(*peer)].resume_ms;
        let resume_times_ms = peers.iter().map(get_resume_ms);
        self.wake_ms = resume_times_ms.filter(|time_ms| *time_ms > now_ms).min();
        let mut peers = peers.to_vec();
        peers.retain(|peer| get_resume_ms(peer) <= now_ms);
        segments.send_requests(io, &peers)?;
        let is_copied = |slot: &SlotId| segments.is_synchronized((*slot).into());
        let copied_slots = step.listed_slots.iter().filter(is_copied).collect();
        Ok((catch_up.has_enough_history(io, copied_slots)).then_some(step.from_ms))
    }
}

/// The next checkpoint logs the horizon with the closed ranges. After an earlier restart the step is
/// repeated from the stored files.
fn lower_horizon(io: &mut SlotIo<'_>, from_ms: u64) -> Result<()> {
    let horizon = (from_ms > 0).then(|| Horizon {
        from_ms,
        ..io.store.ledger().horizon().clone()
    });
    io.store.set_horizon(horizon.unwrap_or_default());
    if io.context.is_ready() {
        // The old holes count towards each sensor's limit until they are closed.
        checkpoint::remove_expired(io)?;
    }
    if from_ms == 0 {
        checkpoint::write_checkpoint(io)?;
        io.store.commit()?;
        tracing::info!(cell = io.context.membership.cell.0, "copied all old seals");
    }
    Ok(())
}
