//! Start-up: decides when a notary has copied enough of what its peers hold to vouch, sign and
//! answer readers.

use pastnet_evidence::{Recovery, Registry, SlotId, SlotSet};
use pastnet_protocol::MAX_SLOTS;

use super::blocks::BlockFilter;
use super::floors::FloorSet;
use super::history::choose_first_horizon_ms;
use crate::Result;
use crate::context::{Membership, SlotIo};
use crate::ledger::Horizon;
use crate::replacement::Restoration;
use crate::store::rebuild::Rebuild;
use crate::store::{Store, checkpoint};

/// How long a notary that has enough peers waits for the others, which may hold a vouch that it lost.
const STRAGGLER_WAIT_MS: u64 = 1500;

/// The set that is being copied from a peer.
#[derive(Clone, Copy, Debug, Default)]
pub enum Stage {
    #[default]
    Testimony,
    Certificates,
    Blocks,
    Floors,
    Segments,
    /// With the number of signers whose pass has started.
    Statements(usize),
    /// The peer counts for the catch-up.
    Complete,
    /// The blocks that an intact disk has left out, because it holds all that it acknowledged. That is false
    /// after a rollback of the keys together with the data, which the station cannot detect.
    EarlierBlocks,
    Finished,
}

/// The copy from one peer.
#[derive(Clone, Copy, Default)]
pub struct PeerCopy {
    pub stage: Stage,
    /// The peer's horizon, or `None` while its disk is stale.
    horizon_ms: Option<u64>,
    /// The monotonic time at which the first stage began, or 0 for the start of the catch-up.
    pub started_ms: u64,
    /// The filter of [`Stage::EarlierBlocks`].
    pub earlier_blocks: Option<BlockFilter>,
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
    /// When a peer last restarted. It may have passed a seal to a peer that had been copied, and then lost it.
    peer_restart_ms: u64,
}

impl CatchUp {
    /// Returns true if the ledger reflects every stored segment, so that further ones may be stored.
    pub fn is_rebuilt(&self, store: &Store) -> bool {
        !store.is_stale() || self.rebuild.is_complete()
    }

    /// Chooses the seals that the stale disk copies before it votes.
    pub fn begin_refill(&mut self, io: &mut SlotIo<'_>) {
        // A disk that only lost voided proofs may need fewer peers than its old seals would, and only a
        // stale one stores the signatures of a retiring member.
        let needs_all_seals = io.store.get_only_loss().is_some() || io.store.fence.was_lifted();
        let from_ms = choose_first_horizon_ms(io.context) * u64::from(!needs_all_seals);
        io.store.set_horizon(Horizon {
            from_ms,
            floors: Vec::new(),
            is_first_refill: from_ms > 0 && !io.store.has_served(),
        });
        self.rebuild = Rebuild::new(from_ms..u64::MAX);
        (self.copies, self.complete_slots) = Default::default();
    }

    /// Records what a heartbeat says about the disk of `slot`. What was copied while the peer was
    /// refilling may be incomplete, so its recovery restarts the copy.
    pub fn set_peer_horizon(&mut self, io: &SlotIo<'_>, slot: SlotId, horizon_ms: Option<u64>) {
        let list_coverage = |catch_up: &Self| {
            [u64::MAX, io.store.get_horizon_ms(), 0]
                .map(|from_ms| catch_up.holds_seals(slot, from_ms))
        };
        let previous = list_coverage(self);
        self.copies[slot].horizon_ms = horizon_ms;
        if list_coverage(self) > previous && (!self.is_complete || io.store.is_refilling()) {
            self.restart_copy(slot, io.context.now.monotonic_ms);
        }
    }

    /// Returns true if the copy from one of `slots` has a stage left.
    pub fn has_unfinished_copy(&self, mut slots: impl Iterator<Item = SlotId>) -> bool {
        slots.any(|slot| !matches!(self.copies[slot].stage, Stage::Finished))
    }

    pub fn restart_copy(&mut self, slot: SlotId, now_ms: u64) {
        let copy = &mut self.copies[slot];
        (copy.stage, copy.started_ms) = (Stage::Testimony, now_ms);
        self.complete_slots.remove(slot);
    }

    /// Returns true if the disk of `slot` is intact and has its seals from `from_ms` on.
    fn holds_seals(&self, slot: SlotId, from_ms: u64) -> bool {
        (self.copies[slot].horizon_ms).is_some_and(|horizon_ms| horizon_ms <= from_ms)
    }

    /// Records that `slot` has a new incarnation, and so may have lost and refilled its disk unnoticed.
    pub fn handle_peer_restart(&mut self, io: &SlotIo<'_>, slot: SlotId) {
        self.peer_restart_ms = io.context.now.monotonic_ms;
        if self.is_complete && io.store.is_refilling() {
            self.restart_copy(slot, self.peer_restart_ms);
        }
    }

    /// Returns true if fewer than `q` peers have their old seals, so that those must be copied from all peers.
    /// That takes more than `k` peers with all seals, and none with a stale disk.
    fn needs_all_peers(&self, io: &SlotIo<'_>) -> bool {
        let (quorum, list_peers) = (io.context.quorum(), || {
            io.context.membership.list_peer_slots()
        });
        let complete_count = list_peers()
            .filter(|slot| self.holds_seals(*slot, 0))
            .count();
        (usize::from(quorum.k) + 1..quorum.size()).contains(&complete_count)
            && list_peers().all(|slot| self.holds_seals(slot, u64::MAX))
    }

    /// If the old seals need all peers, restarts the copies that began before a peer's restart.
    pub fn restart_outdated_copies(&mut self, io: &SlotIo<'_>) {
        if io.store.get_horizon_ms() > 0 && self.needs_all_peers(io) {
            for slot in io.context.membership.list_peer_slots() {
                if self.copies[slot].started_ms < self.peer_restart_ms {
                    self.restart_copy(slot, io.context.now.monotonic_ms);
                }
            }
        }
    }

    /// Returns true if the old seals of `copied_slots` are all that this disk must hold, or all that the cell does.
    pub fn has_enough_history(&self, io: &SlotIo<'_>, copied_slots: SlotSet) -> bool {
        let complete_slots = (copied_slots.iter()).filter(|slot| self.holds_seals(*slot, 0));
        let is_copied = |slot| {
            copied_slots.contains(slot) && self.copies[slot].started_ms >= self.peer_restart_ms
        };
        complete_slots.count() >= io.context.quorum().size()
            || (self.needs_all_peers(io) && io.context.membership.list_peer_slots().all(is_copied))
            || (io.store.ledger().horizon().is_first_refill
                && find_copied_survivors(io, copied_slots).is_some())
    }

    /// Ends the catch-up if enough peers are complete. `lossy_slots` list segments that nobody has delivered,
    /// or floors that nobody has proved.
    pub fn finish_if_sufficient(
        &mut self,
        io: &mut SlotIo<'_>,
        lossy_slots: SlotSet,
        floors: &FloorSet,
    ) -> Result<()> {
        let (membership, now_ms) = (io.context.membership, io.context.now.monotonic_ms);
        if !self.is_rebuilt(io.store) || !self.has_enough_copies(io, lossy_slots) {
            self.sufficient_since_ms = None;
            return Ok(());
        }
        let waited_ms = now_ms - *self.sufficient_since_ms.get_or_insert(now_ms);
        if waited_ms < STRAGGLER_WAIT_MS
            && !self.skips_stragglers
            && self.has_unfinished_copy(membership.list_peer_slots())
        {
            return Ok(());
        }
        if io.store.is_stale() {
            let mut horizon = io.store.ledger().horizon().clone();
            if horizon.from_ms > 0 {
                let survivors = find_copied_survivors(io, self.complete_slots);
                let survivors = survivors
                    .filter(|_| horizon.is_first_refill)
                    .unwrap_or_default();
                horizon.floors = floors.list_floors(io.store, survivors);
                io.store.set_horizon(horizon);
            }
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
            horizon_ms = io.store.get_horizon_ms(),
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
        let is_intact = |slot: &SlotId| self.holds_seals(*slot, io.store.get_horizon_ms());
        let intact_slots = (self.complete_slots - lossy_slots).iter().filter(is_intact);
        if fence.was_lifted() {
            // A member that has lifted its fence does not count as intact, so no second one does.
            let is_staying =
                |slot: &SlotId| !registry.is_station_revoked(membership.get_station(*slot));
            let peer_count = membership.list_peer_slots().filter(is_staying).count();
            return intact_slots.filter(is_staying).count() >= peer_count.max(quorum_size);
        }
        intact_slots.count() >= quorum_size
            || (!io.store.has_served() && find_copied_survivors(io, self.complete_slots).is_some())
            || self.restoration.is_complete(io.store)
    }
}

/// Returns the survivors of a recovery that made this station a member, if `copied_slots` are `q - 1`
/// and include them all.
fn find_copied_survivors(io: &SlotIo<'_>, copied_slots: SlotSet) -> Option<SlotSet> {
    let (membership, registry) = (&io.context.membership, io.context.registry);
    let list_survivors = |recovery: &Recovery| {
        let stations = recovery.survivors.iter();
        SlotSet::from_iter(stations.filter_map(|station| membership.find_slot(*station)))
    };
    let copied_slots = copied_slots.with(membership.slot);
    (list_own_recoveries(registry, *membership).map(list_survivors))
        .find(|survivors| (*survivors - copied_slots).is_empty())
        .filter(|_| copied_slots.len() >= io.context.quorum().size())
}

/// Iterates over the recoveries that made this station a member.
pub fn list_own_recoveries(
    registry: &Registry,
    membership: Membership,
) -> impl Iterator<Item = &Recovery> {
    registry
        .list_recoveries(membership.cell)
        .filter(move |recovery| {
            (recovery.changes.iter()).any(|change| change.station == membership.get_own_station())
        })
}
