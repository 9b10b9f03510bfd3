//! Start-up: decides when a notary has copied enough of what its peers hold to vouch, sign and
//! answer readers.

use pastnet_evidence::{Recovery, SlotId, SlotSet};
use pastnet_protocol::MAX_SLOTS;

use crate::Result;
use crate::context::SlotIo;
use crate::replacement::Restoration;
use crate::store::seals::Rebuild;
use crate::store::{Store, checkpoint};

/// How long a notary that has enough peers waits for the others, which may hold a vouch that it lost.
const STRAGGLER_WAIT_MS: u64 = 1500;

/// The set that is being copied from a peer.
#[derive(Clone, Copy, Default)]
pub enum Stage {
    #[default]
    Testimony,
    Certificates,
    Blocks,
    Segments,
    /// With the number of signers whose pass has started.
    Statements(usize),
}

/// The copy from one peer.
#[derive(Clone, Copy, Default)]
pub struct PeerCopy {
    pub stage: Stage,
    pub is_intact: bool,
    /// The monotonic time at which the first stage began, or 0 for the start of the catch-up.
    pub started_ms: u64,
}

#[derive(Default)]
pub struct CatchUp {
    pub is_complete: bool,
    pub copies: [PeerCopy; MAX_SLOTS],
    pub complete_slots: SlotSet,
    pub rebuild: Rebuild,
    restoration: Restoration,
    pub started_ms: u64,
    /// True if the catch-up ends at the first quorum.
    pub skips_stragglers: bool,
    /// The size of the peers' messages, which the end of the catch-up reports.
    pub received_bytes: usize,
    /// When enough peers were complete for the first time.
    sufficient_since_ms: Option<u64>,
}

impl CatchUp {
    /// Returns true if the ledger reflects every stored segment, so that further ones may be stored.
    pub fn is_rebuilt(&self, store: &Store) -> bool {
        !store.is_stale() || self.rebuild.is_complete()
    }

    /// Records what a heartbeat says about the disk of `slot`. What was copied while the peer was
    /// stale may be incomplete, so its recovery restarts the copy.
    pub fn set_intact(&mut self, slot: SlotId, is_intact: bool, now_ms: u64) {
        let copy = &mut self.copies[slot];
        if !std::mem::replace(&mut copy.is_intact, is_intact) && is_intact {
            (copy.stage, copy.started_ms) = (Stage::Testimony, now_ms);
            self.complete_slots.remove(slot);
        }
    }

    /// Ends the catch-up if enough peers are complete. `lossy_slots` list segments that nobody has delivered.
    pub fn finish_if_sufficient(
        &mut self,
        io: &mut SlotIo<'_>,
        lossy_slots: SlotSet,
    ) -> Result<()> {
        let (membership, now_ms) = (io.context.membership, io.context.now.monotonic_ms);
        if !self.is_rebuilt(io.store) || !self.has_enough_copies(io, lossy_slots) {
            self.sufficient_since_ms = None;
            return Ok(());
        }
        let waited_ms = now_ms - *self.sufficient_since_ms.get_or_insert(now_ms);
        if waited_ms < STRAGGLER_WAIT_MS
            && !self.skips_stragglers
            && self.complete_slots.len() < membership.slot_count() - 1
        {
            return Ok(());
        }
        if io.store.is_stale() {
            // `write_checkpoint` removes damaged log files, which would mark the disk stale at every start.
            checkpoint::write_checkpoint(io)?;
        }
        io.store.mark_caught_up()?;
        self.is_complete = true;
        tracing::info!(
            cell = membership.cell.0,
            slot = membership.slot.0,
            duration_ms = now_ms - self.started_ms,
            received_bytes = self.received_bytes,
            "caught up"
        );
        Ok(())
    }

    /// An intact disk and `q - 1` peers form a quorum. A stale disk needs `q` intact peers, unless it has
    /// restored all that it lost, or a recovery record rebuilds the cell from the survivors that it names.
    fn has_enough_copies(&mut self, io: &SlotIo<'_>, lossy_slots: SlotSet) -> bool {
        let (membership, registry) = (&io.context.membership, io.context.registry);
        let (quorum_size, fence) = (io.context.quorum().size(), &io.store.fence);
        if self.complete_slots.len() < quorum_size - 1 || io.store.needs_reopen() {
            return false;
        } else if !io.store.is_stale() {
            return true;
        }
        let is_intact = |slot: &SlotId| self.copies[*slot].is_intact;
        let intact_slots = (self.complete_slots - lossy_slots).iter().filter(is_intact);
        if fence.was_lifted() {
            // A member that has lifted its fence does not count as intact, so no second one does.
            let is_staying =
                |slot: &SlotId| !registry.is_station_revoked(membership.get_station(*slot));
            let peer_count = membership.list_peer_slots().filter(is_staying).count();
            return intact_slots.filter(is_staying).count() >= peer_count.max(quorum_size);
        }
        let is_joining = |recovery: &&Recovery| {
            !io.store.has_served()
                && (recovery.changes.iter())
                    .any(|change| change.station == membership.get_own_station())
        };
        let copied_slots = self.complete_slots.with(membership.slot);
        let is_copied = |station| {
            (membership.find_slot(station)).is_none_or(|slot| copied_slots.contains(slot))
        };
        intact_slots.count() >= quorum_size
            || (registry.list_recoveries(membership.cell).filter(is_joining))
                .any(|recovery| recovery.survivors.iter().copied().all(is_copied))
            || self.restoration.is_complete(io.store)
    }
}
