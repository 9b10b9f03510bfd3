//! Holds the authority's rekey messages, which a notary can deliver but not read.

use std::collections::BTreeMap;

use pastnet_evidence::{RecordBody, Registry, Scope};
use pastnet_protocol::{CellId, Frame, SensorId, get_rekey_epoch};

use crate::Now;

/// A sensor that has been silent for this long no longer counts as reachable.
const REACHABLE_MS: u64 = 600_000;

#[derive(Default)]
pub struct Rekeys {
    /// By sensor and the key epoch that the message applies to.
    messages: BTreeMap<(SensorId, u16), Vec<u8>>,
    record_count: usize,
    /// The first key epoch in which sensors hold this notary's keys.
    first_own_epoch: u16,
    /// When each sensor whose last frame had an outdated key epoch was heard.
    awaiting: BTreeMap<SensorId, u64>,
    /// The greatest key epoch above 0 in each sensor's frames. An older frame is a replay.
    epochs: BTreeMap<SensorId, u16>,
}

impl Rekeys {
    pub fn load(&mut self, registry: &Registry, cell: CellId, slot: u8) {
        let bodies = registry
            .list_scope_records(Scope::Cell(cell))
            .map(|record| record.get_body());
        let records: Vec<_> = bodies
            .filter_map(|body| {
                if let RecordBody::Rekeys(rekeys) = body {
                    Some(rekeys)
                } else {
                    None
                }
            })
            .collect();
        if std::mem::replace(&mut self.record_count, records.len()) != records.len() {
            let messages = records.iter().flat_map(|rekeys| &rekeys.messages);
            self.messages = messages
                .filter_map(|entry| {
                    Some((
                        (entry.sensor, get_rekey_epoch(&entry.message)?),
                        entry.message.clone(),
                    ))
                })
                .collect();
            let own_messages = records
                .iter()
                .filter(|rekeys| rekeys.slot == slot)
                .filter_map(|rekeys| rekeys.messages.first());
            self.first_own_epoch = own_messages
                .filter_map(|entry| get_rekey_epoch(&entry.message)?.checked_add(1))
                .max()
                .unwrap_or(0);
        }
    }

    /// Returns true if the sender of `frame` can check this notary's share.
    pub fn has_own_keys(&self, frame: &Frame<'_>) -> bool {
        frame.key_epoch() >= self.first_own_epoch
    }

    /// Returns the message that the sender of `frame` needs next.
    pub fn get_message(&self, frame: &Frame<'_>) -> Option<&[u8]> {
        self.messages
            .get(&(frame.sensor(), frame.key_epoch()))
            .map(Vec::as_slice)
    }

    pub fn record_frame(&mut self, frame: &Frame<'_>, now: Now) {
        let (sensor, epoch) = (frame.sensor(), frame.key_epoch());
        if self.epochs.get(&sensor).is_some_and(|seen| epoch < *seen) {
            return;
        }
        if epoch > 0 && self.messages.contains_key(&(sensor, epoch - 1)) {
            self.epochs.insert(sensor, epoch);
        }
        if self.get_message(frame).is_some() {
            self.awaiting.insert(frame.sensor(), now.monotonic_ms);
        } else {
            self.awaiting.remove(&frame.sensor());
        }
    }

    pub fn remove_silent_sensors(&mut self, now: Now) {
        self.awaiting
            .retain(|_, heard_ms| now.monotonic_ms - *heard_ms < REACHABLE_MS);
    }

    pub fn count_awaiting_sensors(&self) -> u64 {
        self.awaiting.len() as u64
    }
}
