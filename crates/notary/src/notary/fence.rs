//! Fixes the set of a revoked member's testimony that this notary holds, so that the replacement
//! record can list all of it. `docs/protocol.md` has the quorum argument.
//!
//! After a revocation the notary first copies the testimony of `q - 1` peers that hold the
//! revocation too. It then answers `Request::ListFinalStatements`, and from its first answer until
//! the replacement it stores no other testimony of that signer.

use std::collections::BTreeSet;

use pastnet_evidence::read::Refusal;
use pastnet_protocol::StationId;

use super::{LogRecord, Notary};
use crate::Result;
use crate::message::{Evidence, Heartbeat};
use crate::shared::Shared;

/// The state of the replacements in progress.
#[derive(Default)]
pub struct Fence {
    /// The other slot holders whose transport keys are revoked.
    revoked_members: BTreeSet<StationId>,
    /// Bitmap of the intact peers whose heartbeat has shown the records of this station.
    informed_slots: u16,
    /// The subset of `informed_slots` whose testimony has been copied since that heartbeat.
    copied_slots: u16,
    /// The signers whose further testimony is refused. Durable in the log.
    fenced_signers: BTreeSet<StationId>,
}

impl Notary {
    /// Restarts the copy from the peers if the registry has revoked another member.
    pub(super) fn update_revoked_members(&mut self, shared: &Shared) {
        let revoked_members = (self.members.iter().copied())
            .filter(|member| *member != shared.station)
            .filter(|member| shared.registry().is_station_revoked(*member))
            .collect();
        if self.fence.revoked_members != revoked_members {
            self.fence.revoked_members = revoked_members;
            (self.fence.informed_slots, self.fence.copied_slots) = (0, 0);
        }
    }

    /// Returns true while a member is revoked and fewer than `q - 1` peers have been copied since.
    pub(super) fn is_awaiting_informed_peers(&self) -> bool {
        !self.fence.revoked_members.is_empty()
            && (self.fence.copied_slots.count_ones() as usize) < self.ledger.rules.quorum.size() - 1
    }

    /// Must be followed by the handling of the inventory in `heartbeat`.
    pub(super) fn note_informed_peer(&mut self, shared: &Shared, slot: u8, heartbeat: &Heartbeat) {
        let is_informed = heartbeat.is_intact
            && heartbeat.registry_digest == shared.replica.get_cell_digest(self.cell)
            && !(self.fence.revoked_members).contains(&self.members[usize::from(slot)]);
        self.fence.informed_slots |= u16::from(is_informed) << slot;
    }

    pub(super) fn note_copied_peers(&mut self) {
        if self.is_awaiting_informed_peers() {
            for slot in self.list_peer_slots() {
                let synchronized_slot = u16::from(self.exchange.is_synchronized(slot)) << slot;
                self.fence.copied_slots |= synchronized_slot & self.fence.informed_slots;
            }
        }
    }

    /// Durably refuses the further testimony of `signer`, or returns why that is not safe yet.
    pub(super) fn fence_signer(
        &mut self,
        shared: &mut Shared,
        signer: StationId,
    ) -> Result<Option<Refusal>> {
        if !self.fence.revoked_members.contains(&signer) {
            return Ok(Some(Refusal::Invalid(format!(
                "station {signer} is not a revoked member of cell {}",
                self.cell.0
            ))));
        }
        let is_fenced = self.fence.fenced_signers.contains(&signer);
        if !self.is_caught_up() || (!is_fenced && self.is_awaiting_informed_peers()) {
            return Ok(Some(Refusal::CatchingUp));
        }
        if !is_fenced {
            self.fence.fenced_signers.insert(signer);
            self.append_record(&LogRecord::Fence(signer));
            self.commit_log(shared)?;
        }
        Ok(None)
    }

    /// Replays a [`LogRecord::Fence`], which the replacement of `signer` supersedes.
    pub(super) fn restore_fence(&mut self, signer: StationId) {
        if self.members.contains(&signer) {
            self.fence.fenced_signers.insert(signer);
        }
    }

    pub(super) fn append_fence_checkpoint(&mut self) {
        for signer in self.fence.fenced_signers.clone() {
            self.append_record(&LogRecord::Fence(signer));
        }
    }

    /// Returns true if the signer of `evidence` is fenced and this notary has not listed its
    /// statement. A stale disk cannot tell what it listed, and must get its certificates back.
    pub(super) fn is_fenced(&self, evidence: &Evidence<'_>) -> bool {
        evidence.get_parts().is_some_and(|(statement, signature)| {
            self.fence.fenced_signers.contains(&signature.station)
                && !self.catch_up.is_stale
                && !self.recent_statements.contains(statement, signature)
        })
    }
}
