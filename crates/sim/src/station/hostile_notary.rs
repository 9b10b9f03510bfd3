//! What a captured station does on the backhaul.

use pastnet_evidence::{Hash, RecordBody, Registry, decode_records};
use pastnet_notary::message::{
    CellMessage, PeerMessage, RegistryMessage, SaveBatch, SealMessage, SetKind, SyncBody,
    SyncMessage, decode_saved_blocks, expand_backlog,
};
use pastnet_notary::packed::{iterate_items, push_item};
use pastnet_protocol::{Frame, FrameMode, GapCheck, LinkTag, Run, StationId, WindowLayout};
use rand::Rng;

use super::adversary::{Adversary, Effect, INJECTION_SOURCE};
use crate::forgery::{
    OwnedBlock, OwnedReading, create_request_header, decode_frame, encode_frames, encode_run_frame,
};
use crate::scenario::Behaviour;
use pastnet_deployment::create_sensor_config;

/// Just below the sensors' initial retransmission timeout.
const LATE_SHARE_DELAY_MS: std::ops::Range<u64> = 400..950;
/// Around the notaries' repair and catch-up timeouts.
const LATE_MESSAGE_DELAY_MS: std::ops::Range<u64> = 900..5_000;

impl Adversary {
    pub(super) fn observe_message(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        message: &PeerMessage<'_>,
    ) {
        match message {
            PeerMessage::Cell {
                cell,
                message: CellMessage::Seal(SealMessage::Propose { segment }),
            } => self.observe_proposal(registry, now_ms, *cell, segment),
            PeerMessage::Forward { frame, .. } | PeerMessage::Backlog { frame, .. } => {
                self.observe_frame(registry, frame)
            }
            PeerMessage::Cell {
                message: CellMessage::Save(batch),
                ..
            } => {
                let frames = batch.expand_frames().unwrap_or_default();
                for frame in iterate_items(&frames) {
                    let padded = self.pad_witnesses(registry, frame);
                    self.observe_frame(registry, padded.as_deref().unwrap_or(frame));
                }
            }
            PeerMessage::Spooled { frames, .. } | PeerMessage::Orphaned { frames, .. } => {
                let frames = expand_backlog(frames).unwrap_or_default();
                iterate_items(&frames).for_each(|frame| self.observe_frame(registry, frame));
            }
            _ => {}
        }
    }

    /// Returns true if `message` delivers the spool of `relay`, and then confirms its frames.
    pub(super) fn confirm_unsaved(&mut self, relay: StationId, message: &PeerMessage<'_>) -> bool {
        let answer = match *message {
            PeerMessage::Spooled { token, .. } | PeerMessage::Orphaned { token, .. } => {
                PeerMessage::Duplicate { token }
            }
            PeerMessage::Recheck { token, .. } => PeerMessage::Rechecked {
                token,
                deferred: Vec::new(),
                contested: Vec::new(),
            },
            PeerMessage::Stretches { token, .. } => PeerMessage::StretchesTaken { token },
            _ => return false,
        };
        self.send_message(0, relay, &answer);
        true
    }

    /// Returns the saved frame in `bytes` with zeros for all its witnesses, if it is split.
    fn pad_witnesses(&self, registry: &Registry, bytes: &[u8]) -> Option<Vec<u8>> {
        let frame = Frame::parse(bytes).ok()?;
        let layout = create_sensor_config(registry, frame.sensor())
            .ok()?
            .layout();
        let slot = registry.get_slot(frame.sensor().cell(), self.station)?;
        let (body_end, mut padded) = (bytes.len() - size_of::<LinkTag>(), None);
        decode_saved_blocks(&frame, (&layout, slot), |block| {
            let witness_bytes = layout.get_witness_bytes(block.reading.index);
            let header = &bytes[..body_end - frame.block_bytes().len()];
            let zeros = vec![0; witness_bytes + size_of::<LinkTag>()];
            padded = (block.witnesses.len() != witness_bytes)
                .then(|| [header, block.reading.payload, &zeros].concat());
        });
        padded
    }

    /// Notes the readings of a frame for false testimony, and injects conflicting ones.
    pub(super) fn observe_frame(&mut self, registry: &Registry, datagram: &[u8]) {
        let Some(datagram) = &self.decrypt_frame(registry, datagram) else {
            return;
        };
        if self.has_behaviour(Behaviour::InjectRuns) {
            self.inject_run(registry, datagram);
        }
        let Some((frame, layout, blocks)) = decode_frame(registry, datagram) else {
            return;
        };
        let sensor = frame.sensor();
        let readings: Vec<OwnedReading> = blocks.into_iter().map(|block| block.reading).collect();
        // Only a new genuine reading counts, or two captured origins would answer each other without end.
        if self.has_behaviour(Behaviour::InjectCandidates)
            && let Some(last) = readings.last().filter(|reading| !reading.is_forged())
            && self
                .injected_indices
                .get(&sensor)
                .is_none_or(|index| *index < last.index)
        {
            self.injected_indices.insert(sensor, last.index);
            self.inject_candidates(registry, &frame, &layout, last);
        }
        self.note_readings(sensor, readings);
    }

    /// Has the node originate a run with some readings of the frame in `datagram`, and then forged ones.
    fn inject_run(&mut self, registry: &Registry, datagram: &[u8]) -> Option<()> {
        let frame = Frame::parse(datagram).ok()?;
        let sensor = frame.sensor();
        let (slot, link_key) = self.derive_link_key(registry, sensor)?;
        let layout = create_sensor_config(registry, sensor).ok()?.layout();
        let mut readings = Vec::new();
        match frame.run_bytes() {
            Some(bytes) => (Run::parse(bytes, &layout).ok()?)
                .for_each_reading(|reading| readings.push(OwnedReading::from(reading))),
            None => {
                let (_, _, blocks) = decode_frame(registry, datagram)?;
                readings.extend(blocks.into_iter().map(|block| block.reading));
            }
        }
        // Each injected run has a forgery, so that two captured origins do not answer each other.
        if readings.is_empty() || readings.iter().any(OwnedReading::is_forged) {
            return None;
        }
        readings.drain(..self.random.random_range(0..readings.len()));
        readings.truncate(self.random.random_range(1..20));
        let last = readings.last()?.clone();
        readings.retain(|_| self.random.random_ratio(2, 3));
        let indices = last.index.checked_add(1)?..last.index.saturating_add(12);
        let indices = indices.take(self.random.random_range(1..12));
        readings.extend(indices.map(|index| OwnedReading::forge(index, last.timestamp_ms, 0)));
        let header = create_request_header(sensor, frame.key_epoch(), slot);
        let get_tag = |_, _: &OwnedReading| self.random.random();
        let datagram = encode_run_frame(header, &link_key, &layout, &readings, get_tag)?;
        let source = INJECTION_SOURCE;
        self.add_effect(0, Effect::Receive { source, datagram });
        Some(())
    }

    /// Has the node originate the genuine reading with wrong witnesses, and forgeries of it and of the
    /// readings to come.
    fn inject_candidates(
        &mut self,
        registry: &Registry,
        frame: &Frame<'_>,
        layout: &WindowLayout,
        genuine: &OwnedReading,
    ) {
        let Some((slot, link_key)) = self.derive_link_key(registry, frame.sensor()) else {
            return;
        };
        let first_index = genuine.index.saturating_sub(self.random.random_range(0..3));
        let indices = first_index..first_index.saturating_add(self.random.random_range(1..12));
        let variant = self.random.random();
        let forgeries =
            indices.map(|index| OwnedReading::forge(index, genuine.timestamp_ms, variant));
        let copy = self.random.random_ratio(1, 3).then(|| genuine.clone());
        let blocks: Vec<_> = (copy.into_iter().chain(forgeries))
            .map(|reading| {
                let witnesses = (0..layout.get_witness_bytes(reading.index))
                    .map(|_| self.random.random())
                    .collect();
                OwnedBlock { reading, witnesses }
            })
            .collect();
        let mode = match self.random.random() {
            true => FrameMode::Streamed(GapCheck(0)),
            false => FrameMode::Unicast,
        };
        for datagram in encode_frames(
            frame.sensor(),
            frame.key_epoch(),
            slot,
            &link_key,
            mode,
            &blocks,
        ) {
            self.add_effect(
                0,
                Effect::Receive {
                    source: INJECTION_SOURCE,
                    datagram,
                },
            );
        }
    }

    pub(super) fn intercept_message(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        station: StationId,
        bytes: &[u8],
    ) {
        let Some(mut message) = PeerMessage::decode(bytes) else {
            return;
        };
        let invalid_shares: Vec<u8>;
        let mut late_delay_ms = LATE_MESSAGE_DELAY_MS;
        match &mut message {
            PeerMessage::Saved { ack: shares, .. }
            | PeerMessage::Cell {
                message: CellMessage::Shares { shares, .. },
                ..
            } => {
                if self.has_behaviour(Behaviour::Withhold) {
                    return;
                }
                if self.has_behaviour(Behaviour::InvalidShares) {
                    invalid_shares = invert_share_bits(shares, self.station);
                    *shares = &invalid_shares;
                }
                late_delay_ms = LATE_SHARE_DELAY_MS;
            }
            PeerMessage::Cell {
                message: CellMessage::Seal(seal),
                ..
            } => {
                let is_sent = self.rewrite_seal_message(registry, now_ms, station, seal);
                if !is_sent {
                    return;
                }
            }
            PeerMessage::Cell { cell, message } => {
                if !self.rewrite_cell_message(message) {
                    return;
                }
                if let CellMessage::Sync(message) = message
                    && !self.rewrite_segment_message(registry, now_ms, message)
                {
                    return;
                }
                if self.has_behaviour(Behaviour::ReplayTestimony) {
                    self.announce_retained_evidence(*cell, message);
                }
            }
            PeerMessage::Registry(RegistryMessage::Sync(message)) => {
                let is_hidden =
                    |id: Option<Hash>| id.is_some_and(|id| self.is_hidden(registry, &id));
                rewrite_sync_answer(message, |field, is_id| {
                    let id = match is_id {
                        true => field[..].try_into().ok(),
                        false => decode_records(field)
                            .ok()
                            .and_then(|records| Some(records.first()?.id())),
                    };
                    if is_hidden(id) {
                        field.clear();
                    }
                });
            }
            _ => {}
        }
        let delay_ms = if self.has_behaviour(Behaviour::AnswerLate) {
            self.random.random_range(late_delay_ms)
        } else {
            0
        };
        self.send_message(delay_ms, station, &message);
    }

    /// Returns whether the message is sent.
    fn rewrite_cell_message(&mut self, message: &mut CellMessage<'_>) -> bool {
        let is_withholding = self.has_behaviour(Behaviour::Withhold);
        let hides_blocks = self.has_behaviour(Behaviour::OmitRows);
        let hides_testimony = is_withholding
            || self.has_behaviour(Behaviour::SelectiveTestimony)
            || self.has_behaviour(Behaviour::LieAboutTimes);
        match message {
            CellMessage::Save(SaveBatch { stated_time_ms, .. }) => {
                if self.has_behaviour(Behaviour::LieAboutTimes) {
                    *stated_time_ms = self.falsify_time_ms(*stated_time_ms);
                }
                return !self.has_behaviour(Behaviour::Equivocate) || self.random.random();
            }
            CellMessage::Heartbeat(heartbeat) => {
                if self.has_behaviour(Behaviour::LieAboutTimes) {
                    heartbeat.clock.wall_ms = self.falsify_time_ms(heartbeat.clock.wall_ms);
                    heartbeat.clock.is_plausible = true;
                }
                if hides_testimony || hides_blocks {
                    (heartbeat.is_intact, heartbeat.horizon_ms) = (true, 0);
                    heartbeat.inventory.ids.clear();
                }
            }
            CellMessage::Testimony { .. } => return !hides_testimony,
            CellMessage::Sync(SyncMessage { set, body, .. }) => match (set, body) {
                (_, SyncBody::Ids { .. } | SyncBody::Items(_)) if is_withholding => return false,
                (SetKind::Testimony, SyncBody::Ids { ids, .. }) if hides_testimony => ids.clear(),
                (SetKind::Statements, _) => {}
                // A segment that it has announced is still delivered.
                (SetKind::Segments, SyncBody::Items(_)) => {}
                (_, SyncBody::Ids { ids: list, .. } | SyncBody::Items(list)) if hides_blocks => {
                    list.clear()
                }
                _ => {}
            },
            _ => {}
        }
        true
    }

    /// Returns `time_ms` unchanged, shifted within the clock tolerance, or shifted by an hour or a year.
    pub(super) fn falsify_time_ms(&mut self, time_ms: u64) -> u64 {
        let offset_ms = [0, 1_900, 3_600_000, 31_536_000_000][self.random.random_range(0..4)];
        if self.random.random() {
            time_ms.saturating_add(offset_ms)
        } else {
            time_ms.saturating_sub(offset_ms)
        }
    }

    pub(super) fn hide_declarations(&self, registry: &Registry, ids: &mut Vec<Hash>) {
        ids.retain(|id| !self.is_hidden(registry, id));
    }

    pub(super) fn is_hidden(&self, registry: &Registry, id: &Hash) -> bool {
        self.has_behaviour(Behaviour::HideDeclarations)
            && registry.get_record(id).is_some_and(|record| {
                matches!(
                    record.get_body(),
                    RecordBody::Declaration(_) | RecordBody::Withdrawal(_)
                )
            })
    }
}

/// Lets `rewrite_field` change each id or item of an answer. Its second argument is true for an id.
pub(super) fn rewrite_sync_answer(
    message: &mut SyncMessage,
    mut rewrite_field: impl FnMut(&mut Vec<u8>, bool),
) {
    let mut rewrite_list = |list: &[u8], is_id| {
        let mut fields = Vec::from_iter(iterate_items(list).map(<[u8]>::to_vec));
        fields
            .iter_mut()
            .for_each(|field| rewrite_field(field, is_id));
        fields
    };
    match &mut message.body {
        SyncBody::Ids { ids, .. } => {
            for id in rewrite_list(&std::mem::take(ids), true) {
                push_item(ids, &id);
            }
        }
        body @ SyncBody::Items(_) => {
            *body = SyncBody::from_items(rewrite_list(&body.unpack_items(), false))
        }
        _ => {}
    }
}

/// Inverts bits of every share, counted from the end, where an ack has its shares. The mask depends
/// on `station`, so the errors of two stations do not cancel in an XOR ack.
fn invert_share_bits(bytes: &[u8], station: StationId) -> Vec<u8> {
    let mask = (!station.0).to_le_bytes();
    let mut bytes = bytes.to_vec();
    for share in bytes.rchunks_exact_mut(pastnet_protocol::SHARE_BYTES) {
        (share.iter_mut().rev().zip(mask)).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
    }
    bytes
}
