//! Holds the authority's rekey messages, which a notary can deliver but not read.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{Hash, RecordBody, Registry, Scope, SlotId};
use pastnet_protocol::{CellId, Frame, SensorId, get_rekey_epoch};

#[derive(Default)]
pub struct Rekeys {
    /// By sensor and the key epoch that the message applies to.
    messages: BTreeMap<(SensorId, u16), Vec<u8>>,
    /// The records that [`Self::load`] has read.
    record_ids: BTreeSet<Hash>,
    /// The first key epoch in which sensors hold this notary's keys.
    first_own_epoch: u16,
    /// The sensors with a message for this notary's slot.
    rekeyed_sensors: BTreeSet<SensorId>,
}

impl Rekeys {
    pub fn load(&mut self, registry: &Registry, cell: CellId, slot: SlotId) {
        let records = registry.list_scope_records(Scope::Cell(cell));
        for record in records.filter(|record| self.record_ids.insert(record.id())) {
            let RecordBody::Rekeys(rekeys) = record.get_body() else {
                continue;
            };
            for entry in &rekeys.messages {
                if let Some(epoch) = get_rekey_epoch(&entry.message) {
                    (self.messages).insert((entry.sensor, epoch), entry.message.clone());
                    if rekeys.slot == slot {
                        self.rekeyed_sensors.insert(entry.sensor);
                        self.first_own_epoch = self.first_own_epoch.max(epoch.saturating_add(1));
                    }
                }
            }
        }
    }

    /// Returns true if the sender of `frame` can check this notary's share.
    pub fn has_own_keys(&self, frame: &Frame<'_>) -> bool {
        frame.key_epoch() >= self.first_own_epoch
    }

    /// Returns the message that the sender of `frame` needs next.
    pub fn get_message(&self, frame: &Frame<'_>) -> Option<&[u8]> {
        Some(self.messages.get(&(frame.sensor(), frame.key_epoch()))?)
    }

    /// Iterates over the sensors that have a message with this notary's keys.
    pub fn list_rekeyed_sensors(&self) -> impl Iterator<Item = SensorId> {
        self.rekeyed_sensors.iter().copied()
    }
}
