//! What a captured station does to sealing and to the repair of segments.

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{LeafRef, LeafWriter, Registry};
use pastnet_notary::message::{
    CellMessage, SealMessage, SetKind, SyncBody, SyncMessage, decode_value, encode_value,
};
use pastnet_notary::packed::push_item;
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::Segment;
use rand::Rng;

use super::adversary::Adversary;
use super::hostile_notary::rewrite_sync_answer;
use crate::forgery::OwnedReading;
use crate::scenario::Behaviour;

/// A change to the readings of an honest segment.
#[derive(Clone, Copy, strum::VariantArray)]
enum Tampering {
    /// Replaces one value per sensor.
    ForgeValue,
    /// Moves the receive times an hour back, which would hide a taint.
    ReceiveEarlier,
    /// Moves the receive times an hour ahead, which would cause a taint.
    ReceiveLater,
    /// Keeps one reading per sensor.
    Fragment,
    /// Keeps every second reading.
    Thin,
}

impl Adversary {
    /// Signs whatever another slot proposes, so that colluding proposers get their signatures.
    pub(super) fn observe_proposal(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        cell: CellId,
        bytes: &[u8],
    ) {
        if self.has_behaviour(Behaviour::HostileSeals)
            && let Ok((segment, _)) = Segment::parse(bytes)
        {
            for peer in self.list_peers(registry, cell) {
                if self.random.random() {
                    self.send_endorsement(registry, now_ms, peer, &segment);
                }
            }
        }
    }

    /// Rewrites a message of the node to `peer`, and returns whether it is sent.
    pub(super) fn rewrite_seal_message(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        peer: StationId,
        message: &mut SealMessage,
    ) -> bool {
        if self.has_behaviour(Behaviour::Withhold) {
            return false;
        }
        if !self.has_behaviour(Behaviour::HostileSeals) {
            return true;
        }
        match message {
            SealMessage::Propose { segment: bytes } => {
                if let Some(segment) = self.tamper_with_segment(now_ms, bytes) {
                    *bytes = segment.to_bytes();
                    self.send_endorsement(registry, now_ms, peer, &segment);
                }
            }
            SealMessage::ProposeOutline { statement, .. } if self.random.random() => {
                statement.root = self.random.random()
            }
            SealMessage::Leaves { segment: bytes } => {
                if let Some(segment) = self.tamper_with_segment(now_ms, bytes) {
                    *bytes = segment.to_bytes();
                }
            }
            SealMessage::Endorse { signature, .. } if self.random.random() => {
                crate::invert_random_bit(&mut signature.bytes, &mut self.random)
            }
            SealMessage::Announce { id } if self.random.random() => id.root = self.random.random(),
            SealMessage::Certificates { .. } => return false,
            _ => {}
        }
        self.random.random_ratio(7, 8)
    }

    /// Like [`Self::rewrite_seal_message`], for copies of segments.
    pub(super) fn rewrite_segment_message(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        message: &mut SyncMessage,
    ) -> bool {
        let is_answer = matches!(message.body, SyncBody::Ids { .. } | SyncBody::Items(_));
        if !(self.has_behaviour(Behaviour::HostileSeals) && is_answer) {
            return true;
        }
        if let (SetKind::Floors, SyncBody::Ids { ids, .. }) = (message.set, &mut message.body) {
            // Hides the true floors, and claims that the first sensors have used nearly all indices.
            ids.clear();
            for sensor_number in 0..self.random.random_range(0..4u32) {
                push_item(ids, &encode_value(&(sensor_number, u32::MAX)));
            }
        }
        if !matches!(message.set, SetKind::Segments | SetKind::History) {
            return true;
        }
        rewrite_sync_answer(message, |field, is_id| {
            if let Some(mut id) =
                decode_value::<SegmentId>(field).filter(|_| is_id && self.random.random())
            {
                id.root = self.random.random();
                *field = encode_value(&id);
            } else if let Some((_, bytes)) =
                decode_value::<(usize, &[u8])>(field).filter(|_| !is_id)
                && let Some(mut segment) = self.tamper_with_segment(now_ms, bytes)
            {
                let signature =
                    self.sign_digest(now_ms, &segment.statement().digest(&registry.fingerprint()));
                let copy_count = self
                    .random
                    .random_range(0..=registry.parameters().quorum.size());
                segment.set_signatures(
                    signature.map_or_else(Vec::new, |signature| vec![signature; copy_count]),
                );
                let file = segment.to_bytes();
                *field = encode_value(&(file.len(), file));
            }
        });
        self.random.random_ratio(7, 8)
    }

    fn send_endorsement(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        peer: StationId,
        segment: &Segment,
    ) {
        let statement = segment.statement();
        if let Some(signature) =
            self.sign_digest(now_ms, &statement.digest(&registry.fingerprint()))
        {
            self.send_cell_message(
                peer,
                statement.cell,
                CellMessage::Seal(SealMessage::Endorse {
                    root: statement.root,
                    signature,
                }),
            );
        }
    }

    /// Returns a changed copy of the segment file `bytes`, or at times none. All peers get the same
    /// change at one time, unless the station also equivocates.
    fn tamper_with_segment(&mut self, now_ms: u64, bytes: &[u8]) -> Option<Segment> {
        let variants = <Tampering as strum::VariantArray>::VARIANTS;
        let choice = if self.has_behaviour(Behaviour::Equivocate) {
            self.random.random()
        } else {
            now_ms
        };
        let tampering = *variants.get((choice % (variants.len() as u64 + 2)) as usize)?;
        let (segment, leaves) = Segment::parse(bytes).ok()?;
        let leaves: Vec<_> = leaves
            .iter()
            .filter_map(|leaf| Some(tamper_with_leaf(LeafRef::parse(leaf).ok()?, tampering)))
            .collect();
        Segment::build(segment.statement().cell, &leaves).ok()
    }
}

fn tamper_with_leaf(leaf: LeafRef<'_>, tampering: Tampering) -> Vec<u8> {
    let mut writer = LeafWriter::new(leaf.sensor());
    for (entry_index, (reading, received_s)) in leaf.iter().enumerate() {
        match tampering {
            Tampering::ForgeValue if entry_index == 0 => {
                writer.push(
                    OwnedReading::forge(reading.index, reading.timestamp_ms, 0).as_reading(),
                    received_s,
                );
            }
            Tampering::ReceiveEarlier => writer.push(reading, received_s.saturating_sub(3_600)),
            Tampering::ReceiveLater => writer.push(reading, received_s.saturating_add(3_600)),
            Tampering::Fragment if entry_index > 0 => {}
            Tampering::Thin if entry_index % 2 == 1 => {}
            _ => writer.push(reading, received_s),
        }
    }
    writer.finish()
}
