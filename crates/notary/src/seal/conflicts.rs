//! Moves the blocks that conflict with sealed readings to unsigned segments, and logs what their
//! suppliers are still charged.

use pastnet_evidence::read::SegmentId;
use pastnet_protocol::StationId;

use crate::Result;
use crate::ledger::ArchivedCharges;
use crate::notary::{LogRecord, Notary};
use crate::shared::Shared;

impl Notary {
    /// Archives the conflicting blocks after `seal` was applied and pruned, if they are worth a segment.
    pub(super) fn archive_conflicts(
        &mut self,
        shared: &mut Shared,
        seal: &SegmentId,
    ) -> Result<()> {
        if self.ledger.count_conflicts() >= shared.tuning.min_archived_conflicts.max(1)
            && self.store_unsigned(&self.ledger.collect_conflicts(), seal.last_ms)?
        {
            self.ledger.remove_conflicts(shared.now.wall_ms);
            self.prune_memory();
            self.write_checkpoint(shared)?;
        }
        Ok(())
    }

    /// Appends the archived charges to a checkpoint.
    pub fn append_charge_checkpoint(&mut self) {
        let charges = self.ledger.get_archived_charges().clone();
        if !charges.counts.is_empty() {
            let members = self.members.clone();
            self.append_record(&LogRecord::ArchivedCharges { members, charges });
        }
    }

    /// Replays a [`LogRecord::ArchivedCharges`]. A station that has replaced one of `members` is
    /// not charged for its predecessor's blocks.
    pub fn restore_archived_charges(
        &mut self,
        members: &[StationId],
        mut charges: ArchivedCharges,
    ) {
        charges.counts.retain(|((_, supplier), _)| {
            let slot = usize::from(supplier.get_slot());
            members.get(slot) == Some(&self.members[slot])
        });
        self.ledger.replace_archived_charges(charges);
    }
}
