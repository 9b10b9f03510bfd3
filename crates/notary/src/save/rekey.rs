//! Holds the authority's rekey messages, which a notary can deliver but not read.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{Hash, RecordBody, Registry, Scope, SlotId};
use pastnet_protocol::{CellId, Frame, SensorId, get_rekey_epoch};

use crate::Now;

/// A sensor that has been silent for this long no longer counts as reachable.
const REACHABLE_MS: u64 = 600_000;

#[derive(Default)]
pub struct Rekeys {
    /// By sensor and the key epoch that the message applies to.
    messages: BTreeMap<(SensorId, u16), Vec<u8>>,
    /// The records that [`Self::load`] has read.
    record_ids: BTreeSet<Hash>,
    /// The first key epoch in which sensors hold this notary's keys.
    first_own_epoch: u16,
    /// For each sensor with a message, the greatest key epoch in its frames and when that last arrived.
    epochs: BTreeMap<SensorId, (u16, u64)>,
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

    /// Records the key epoch of `frame`, unless it is lower than an earlier one and thus a replay.
    pub fn record_frame(&mut self, frame: &Frame<'_>, now: Now) {
        let (sensor, epoch) = (frame.sensor(), frame.key_epoch());
        let known_epochs = (sensor, epoch.saturating_sub(1))..=(sensor, epoch);
        if self.messages.range(known_epochs).next().is_some() {
            let latest = self.epochs.entry(sensor).or_default();
            *latest = (epoch, now.monotonic_ms).max(*latest);
        }
    }

    /// Counts the reachable sensors whose last frame had an outdated key epoch.
    pub fn count_awaiting_sensors(&self, now: Now) -> u64 {
        let sensors = self.epochs.iter().filter(|(sensor, (epoch, heard_ms))| {
            now.monotonic_ms - heard_ms < REACHABLE_MS
                && self.messages.contains_key(&(**sensor, *epoch))
        });
        sensors.count() as u64
    }
}
