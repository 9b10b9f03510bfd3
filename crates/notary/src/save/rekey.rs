//! Holds the authority's rekey messages, which a notary can deliver but not read.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{Hash, RecordBody, Registry, RekeyMessage, Scope, SlotId, SlotSet};
use pastnet_protocol::{CellId, Frame, SensorId};

use super::MIN_CHALLENGE;
use crate::context::Context;

/// An origin holds a message back for this long at most, because captured members can withhold the ack.
const MAX_HOLD_MS: u64 = 15_000;
/// How long an origin waits for an ack that needs no further message, if the sensor has a quorum of keys.
const PRECEDING_ACK_TIMEOUT_MS: u64 = MAX_HOLD_MS / 2;

/// When an origin sends the next rekey message in reply to a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    Immediate,
    /// Not in reply to this request.
    Held,
    /// Immediately before the ack of this request, if that ack needs the message's keys.
    WithAck,
}

/// A rekey message that waits for an ack.
pub struct HeldMessage {
    pub datagram: Vec<u8>,
    /// The slots whose keys the sensor still lacks after this message.
    pub pending_slots: SlotSet,
}

#[derive(Default)]
pub struct Rekeys {
    /// By sensor and the key epoch that the message applies to.
    messages: BTreeMap<(SensorId, u16), RekeyMessage>,
    /// By the key epoch that a message applies to, its slot, and the timestamp until which that slot
    /// checks the witnesses of the previous keys with an inherited secret, or 0.
    successions: BTreeMap<u16, (SlotId, u64)>,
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
        (self.messages, self.successions, self.first_own_epoch) = Default::default();
        for (key_epoch, rekeys) in registry.list_rekeys(cell) {
            let mut tenures = registry.list_tenures(cell).iter();
            let holder = tenures.find(|it| it.slot == rekeys.slot && it.until_ms.is_none());
            let secrets = holder.map(|holder| registry.list_usable_secrets(cell, holder));
            let until_ms = (secrets.into_iter().flatten())
                .find(|secret| secret.tenure.generation + 1 == rekeys.generation)
                .map_or(0, |secret| secret.timestamps.end);
            self.successions.insert(key_epoch, (rekeys.slot, until_ms));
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

    /// Returns the slots whose keys a sensor lacks in `key_epoch`.
    pub fn get_pending_slots(&self, key_epoch: u16) -> SlotSet {
        (self.successions.range(key_epoch..))
            .map(|(_, (slot, _))| *slot)
            .collect()
    }

    /// Returns copies of those of [`Self::list_messages`] that fit in the reply to `frame`.
    pub fn copy_messages(&self, frame: &Frame<'_>) -> Vec<HeldMessage> {
        let max_count = match frame.ack_request().needs_fragments {
            true => 1,
            false => usize::MAX,
        };
        (self.list_messages(frame).zip(frame.key_epoch()..u16::MAX))
            .take(max_count)
            .map(|(datagram, key_epoch)| HeldMessage {
                datagram: datagram.to_vec(),
                pending_slots: self.get_pending_slots(key_epoch + 1),
            })
            .collect()
    }

    /// Returns the slots whose predecessors' witnesses still count at `wall_ms`.
    fn get_inheriting_slots(&self, wall_ms: u64) -> SlotSet {
        (self.successions.values())
            .filter_map(|(slot, until_ms)| (wall_ms < *until_ms).then_some(*slot))
            .collect()
    }

    /// Iterates over the sensors that have a message with this notary's keys.
    pub fn list_rekeyed_sensors(&self) -> impl Iterator<Item = SensorId> {
        self.rekeyed_sensors.iter().copied()
    }
}

/// Lets an ack come between a sensor's rekey messages. See `journal/paced-rekeying.md`.
///
/// Firmware from 0.5 on gives a rekeyed slot no tags until an ack has proved its time. After `f` messages
/// without an ack its readings therefore never verify. Firmware 0.5 takes them at once, and later firmware
/// if an outage delays the ack. Each request until that ack is a challenge. If its ack needs further keys, the
/// origin sends their messages immediately before it.
#[derive(Default)]
pub struct RekeyPacing {
    /// When this origin first held back each message of [`Rekeys`].
    held_since_ms: BTreeMap<(SensorId, u16), u64>,
    /// When this origin last held back a message for lack of a quorum. Until then no ack was possible.
    no_quorum_ms: u64,
}

impl RekeyPacing {
    /// Returns when to send the next message to the sender of `frame`. No message waits for a quorum or
    /// an ack unless inherited secrets prove the readings meanwhile.
    pub fn choose_delivery(
        &mut self,
        context: &Context<'_>,
        rekeys: &Rekeys,
        frame: &Frame<'_>,
    ) -> Delivery {
        let (quorum, now) = (context.quorum(), context.now);
        let key = (frame.sensor(), frame.key_epoch());
        let mut pending = rekeys.successions.range(frame.key_epoch()..);
        if !rekeys.messages.contains_key(&key)
            || pending.any(|(_, (_, until_ms))| now.wall_ms >= *until_ms)
        {
            return Delivery::Immediate;
        }
        // With `n - k` new members no ack can precede message `f`. Later firmware, which encrypts, then
        // pauses once it has all messages, and a hold after `f` of them would make it sample without a quorum of tags.
        let inheriting_slots = rekeys.get_inheriting_slots(now.wall_ms);
        let pending_slots = rekeys.get_pending_slots(frame.key_epoch());
        let needs_all_messages = frame.is_encrypted()
            && inheriting_slots.len() + usize::from(quorum.k) >= quorum.slot_count();
        if needs_all_messages && (inheriting_slots - pending_slots).len() >= quorum.f.into() {
            return Delivery::Immediate;
        }
        if context.live_slots.len() < quorum.size() {
            self.no_quorum_ms = now.monotonic_ms;
            return Delivery::Held;
        }
        let f = usize::from(quorum.f);
        let can_ack_precede = !needs_all_messages && pending_slots.len() < f;
        // An ack that follows needs an origin whose keys the sensor has, and on a small radio only one message.
        let can_ack_follow = match frame.ack_request().needs_fragments {
            true => pending_slots.len() <= f,
            false => pending_slots.len() + f - 1 <= quorum.slot_count(),
        };
        if !(can_ack_precede || can_ack_follow)
            || usize::from(frame.key_epoch()) < f - 1
            || frame.header().attempt < MIN_CHALLENGE
        {
            return Delivery::Immediate;
        }
        let held_since_ms = *self.held_since_ms.entry(key).or_insert(now.monotonic_ms);
        match now.monotonic_ms - held_since_ms.max(self.no_quorum_ms) {
            MAX_HOLD_MS.. => Delivery::Immediate,
            // Only an ack that precedes the message is harmless to lose.
            ..PRECEDING_ACK_TIMEOUT_MS if can_ack_precede => Delivery::Held,
            _ => Delivery::WithAck,
        }
    }
}
