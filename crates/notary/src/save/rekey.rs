//! Holds the authority's rekey messages, which a notary can deliver but not read.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{Hash, RecordBody, Registry, RekeyMessage, Scope, SlotId};
use pastnet_protocol::{CellId, Frame, SensorId};

#[derive(Default)]
pub struct Rekeys {
    /// By sensor and the key epoch that the message applies to.
    messages: BTreeMap<(SensorId, u16), RekeyMessage>,
    /// The `rekeys` records that [`Self::load`] has read.
    record_ids: BTreeSet<Hash>,
    /// The first key epoch in which sensors hold this notary's keys.
    first_own_epoch: u16,
    /// The sensors with a message for this notary's slot.
    rekeyed_sensors: BTreeSet<SensorId>,
}

impl Rekeys {
    /// Reads the new records. A change of the tenures needs a new instance.
    pub fn load(&mut self, registry: &Registry, cell: CellId, slot: SlotId) {
        let known_count = self.record_ids.len();
        for record in registry.list_scope_records(Scope::Cell(cell)) {
            if let RecordBody::Rekeys(rekeys) = record.get_body()
                && self.record_ids.insert(record.id())
                && rekeys.slot == slot
            {
                (self.rekeyed_sensors).extend(rekeys.messages.iter().map(|entry| entry.sensor));
            }
        }
        if self.record_ids.len() == known_count {
            return;
        }
        (self.messages, self.first_own_epoch) = Default::default();
        for (key_epoch, rekeys) in registry.list_rekeys(cell) {
            for entry in &rekeys.messages {
                (self.messages).insert((entry.sensor, key_epoch), entry.clone());
            }
            if rekeys.slot == slot {
                self.first_own_epoch = self.first_own_epoch.max(key_epoch.saturating_add(1));
            }
        }
    }

    /// Returns true if the sender of `frame` can check this notary's share.
    pub fn has_own_keys(&self, frame: &Frame<'_>) -> bool {
        frame.key_epoch() >= self.first_own_epoch
    }

    /// Iterates over the messages that the sender of `frame` needs, in order.
    pub fn list_messages(&self, frame: &Frame<'_>) -> impl Iterator<Item = &[u8]> {
        let (sensor, is_encrypted) = (frame.sensor(), frame.is_encrypted());
        (frame.key_epoch()..=u16::MAX).map_while(move |key_epoch| {
            let entry = self.messages.get(&(sensor, key_epoch))?;
            let message = match is_encrypted {
                true => &entry.value_message,
                false => &entry.message,
            };
            (!message.is_empty()).then_some(message.as_slice())
        })
    }

    /// Iterates over the sensors that have a message with this notary's keys.
    pub fn list_rekeyed_sensors(&self) -> impl Iterator<Item = SensorId> {
        self.rekeyed_sensors.iter().copied()
    }
}
