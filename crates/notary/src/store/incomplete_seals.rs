//! The overdue seals that were copied without all of their testimony. A notary stores the first valid
//! copy, which may be the only one, and then asks each peer for a better one.

use std::collections::BTreeMap;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{SlotId, SlotSet};
use pastnet_storage::{Segment, SegmentReader};

use crate::Result;
use crate::context::SlotIo;
use crate::read::has_bounded_testimony;

const MAX_SEAL_COUNT: usize = 4096;

/// For each seal, the number of readings without a proof, and the peers whose copies were not compared yet.
#[derive(Default)]
pub struct IncompleteSeals(BTreeMap<SegmentId, (usize, SlotSet)>);

impl IncompleteSeals {
    pub fn contains(&self, id: &SegmentId) -> bool {
        self.0.contains_key(id)
    }

    /// Iterates over the seals of which `slot` has not delivered its copy.
    pub fn list_awaited_ids(&self, slot: SlotId) -> impl Iterator<Item = SegmentId> {
        (self.0.iter()).filter_map(move |(id, (_, slots))| slots.contains(slot).then_some(*id))
    }

    /// Returns true if the copy of `id` from `slot` is to be compared with the stored one.
    pub fn awaits_copy(&self, id: &SegmentId, slot: SlotId) -> bool {
        (self.0.get(id)).is_some_and(|(_, slots)| slots.contains(slot))
    }

    fn update_seal(&mut self, id: SegmentId, unproven_count: usize, slots: SlotSet) {
        self.0.remove(&id);
        if unproven_count > 0 && !slots.is_empty() {
            if self.0.len() == MAX_SEAL_COUNT {
                self.0.pop_first();
            }
            self.0.insert(id, (unproven_count, slots));
        }
    }
}

/// Checks the testimony with which the copied seal `segment` has just been stored.
pub(super) fn check_stored_copy(io: &mut SlotIo<'_>, segment: &Segment) {
    let (context, id) = (io.context, segment.id());
    if segment.is_overdue(context.parameters()) {
        let count = |reader: SegmentReader<'_>| reader.count_unproven_readings(context.registry);
        let unproven_count = (io.store.segments.read_segment(&id, count)).unwrap_or(usize::MAX);
        let peers = context.membership.list_peer_slots().collect();
        (io.store.incomplete_seals).update_seal(id, unproven_count, peers);
    }
}

/// Replaces the stored copy with the sender's `segment`, if that proves more readings.
pub(super) fn compare_copy(io: &mut SlotIo<'_>, segment: &Segment) -> Result<()> {
    let (context, id) = (io.context, segment.id());
    let Some(&(mut unproven_count, slots)) = io.store.incomplete_seals.0.get(&id) else {
        return Ok(());
    };
    if has_bounded_testimony(segment)
        && let Ok(reader) = SegmentReader::from_bytes(&segment.to_bytes())
        && let Ok(count) = reader.count_unproven_readings(context.registry)
        && count < unproven_count
    {
        io.store.segments.insert(segment)?;
        unproven_count = count;
    }
    let slots = slots - SlotSet::EMPTY.with(context.sender);
    (io.store.incomplete_seals).update_seal(id, unproven_count, slots);
    Ok(())
}
