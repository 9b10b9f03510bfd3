//! The controller of a captured station. It sits between an honest node and the network, holds the
//! station's keys, and drops, delays, rewrites and adds traffic.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use pastnet_deployment::create_sensor_config;
use pastnet_evidence::read::Request;
use pastnet_evidence::{Hash, Registry, Signature, Signer, get_key_period};
use pastnet_notary::message::{CellMessage, PeerMessage};
use pastnet_notary::{Input, Output};
use pastnet_protocol::{CellId, Frame, LinkKey, SensorId, SlotSecret, StationId};
use pastnet_storage::FileSystem;
use pastnet_storage::config_files::decode_key;
use pastnet_storage::key_files::{SIGNER_FILE, get_slot_file_name};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::evidence_replay::RetainedEvidence;
use super::hostile_reads::InterceptedSession;
use super::testimony::FalseTestimony;
use crate::scenario::Behaviour;

/// The source of the frames that the adversary feeds to its own node. Replies to it are discarded.
pub(super) const INJECTION_SOURCE: SocketAddr =
    SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));
/// The longest delay of a replayed datagram or message.
pub(super) const MAX_REPLAY_DELAY_MS: u64 = 90_000;

pub(super) enum Effect {
    Send(Output),
    /// Feeds a datagram to the station's own node.
    Receive {
        source: SocketAddr,
        datagram: Vec<u8>,
    },
}

pub(super) struct Adversary {
    pub station: StationId,
    keys: Arc<dyn FileSystem>,
    signer: Option<Signer>,
    pub random: ChaCha8Rng,
    pub behaviours: Vec<Behaviour>,
    /// Each with its delay in milliseconds.
    effects: VecDeque<(u64, Effect)>,
    /// The readers' requests that the node has not answered yet.
    pub requests: BTreeMap<u64, Request>,
    /// By `session_id`.
    pub sessions: BTreeMap<u64, InterceptedSession>,
    /// The last index of each sensor that has been given conflicting readings.
    pub injected_indices: BTreeMap<SensorId, u32>,
    pub testimony: FalseTestimony,
    pub retained_evidence: RetainedEvidence,
}

impl Adversary {
    pub fn new(station: StationId, keys: Arc<dyn FileSystem>, random: ChaCha8Rng) -> Self {
        Self {
            station,
            keys,
            signer: None,
            random,
            behaviours: Vec::new(),
            effects: VecDeque::new(),
            requests: BTreeMap::new(),
            sessions: BTreeMap::new(),
            injected_indices: BTreeMap::new(),
            testimony: FalseTestimony::default(),
            retained_evidence: RetainedEvidence::new(),
        }
    }

    /// Without behaviours the adversary passes everything through.
    pub fn set_behaviours(&mut self, behaviours: impl Iterator<Item = Behaviour>) {
        self.behaviours.clear();
        self.behaviours.extend(behaviours);
    }

    pub fn has_behaviour(&self, behaviour: Behaviour) -> bool {
        self.behaviours.contains(&behaviour)
    }

    pub fn has_effect(&self) -> bool {
        !self.effects.is_empty()
    }

    pub fn poll_effect(&mut self) -> Option<(u64, Effect)> {
        self.effects.pop_front()
    }

    /// Observes `input`, and returns whether the node receives it.
    pub fn intercept_input(&mut self, registry: &Registry, now_ms: u64, input: Input<'_>) -> bool {
        if self.behaviours.is_empty() {
            return true;
        }
        self.sign_false_testimony(registry, now_ms);
        match input {
            Input::Radio { source, datagram } => {
                return self.intercept_frame(registry, now_ms, source, datagram);
            }
            Input::Peer { station, message } => {
                if let Some(message) = PeerMessage::decode(message) {
                    self.observe_message(registry, now_ms, &message);
                    if self.has_behaviour(Behaviour::ConfirmUnsaved)
                        && self.confirm_unsaved(station, &message)
                    {
                        return false;
                    }
                    if let (true, PeerMessage::Cell { cell, message }) =
                        (self.has_behaviour(Behaviour::ReplayTestimony), &message)
                    {
                        self.replay_evidence(station, *cell, message);
                    }
                }
            }
            Input::Request {
                request_id,
                message,
            } => {
                self.requests
                    .extend(Request::decode(message).map(|request| (request_id, request)));
            }
            Input::Unreachable { .. } | Input::Timeout => {}
        }
        true
    }

    /// Turns one of the node's outputs into any number of effects.
    pub fn intercept_output(&mut self, registry: &Registry, now_ms: u64, output: Output) {
        match output {
            Output::Radio {
                destination: INJECTION_SOURCE,
                ..
            } => {}
            output if self.behaviours.is_empty() => self.add_effect(0, Effect::Send(output)),
            Output::Radio {
                destination,
                datagram,
            } => self.intercept_reply(destination, datagram),
            Output::Peer { station, message } => {
                self.intercept_message(registry, now_ms, station, &message)
            }
            Output::Response {
                request_id,
                message,
            } => self.intercept_response(registry, now_ms, request_id, message),
            Output::Disconnect { .. } => self.effects.push_back((0, Effect::Send(output))),
        }
    }

    pub fn add_effect(&mut self, delay_ms: u64, effect: Effect) {
        self.effects.push_back((delay_ms, effect));
    }

    /// Sends `message` to `station`, with corrupted and replayed copies if that is a behaviour.
    pub fn send_message(&mut self, delay_ms: u64, station: StationId, message: &PeerMessage<'_>) {
        let message = message.encode();
        if self.has_behaviour(Behaviour::CorruptMessages) && self.random.random_ratio(1, 3) {
            let corrupted = self.corrupt_bytes(message.clone());
            self.add_effect(
                delay_ms,
                Effect::Send(Output::Peer {
                    station,
                    message: corrupted,
                }),
            );
            let replay_delay_ms = self.random.random_range(0..MAX_REPLAY_DELAY_MS);
            self.add_effect(
                replay_delay_ms,
                Effect::Send(Output::Peer {
                    station,
                    message: message.clone(),
                }),
            );
        }
        self.add_effect(delay_ms, Effect::Send(Output::Peer { station, message }));
    }

    pub fn send_cell_message(
        &mut self,
        station: StationId,
        cell: CellId,
        message: CellMessage<'_>,
    ) {
        self.send_message(0, station, &PeerMessage::Cell { cell, message });
    }

    /// Inverts a bit, overwrites a run with a huge varint, or truncates.
    pub fn corrupt_bytes(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        let offset = self.random.random_range(0..=bytes.len());
        match self.random.random_range(0..4) {
            0 => bytes.truncate(offset),
            1 => drop(bytes.splice(offset..offset, [0xff; 4])),
            _ => crate::invert_random_bit(&mut bytes, &mut self.random),
        }
        bytes
    }

    /// Returns the other members of `cell`.
    pub fn list_peers(&self, registry: &Registry, cell: CellId) -> Vec<StationId> {
        let members = registry.get_members(cell).unwrap_or_default();
        members
            .iter()
            .map(|member| member.station)
            .filter(|station| *station != self.station)
            .collect()
    }

    /// Signs with the stolen key, evolved to the present. Returns `None` if the keys are unreadable.
    pub fn sign_digest(&mut self, now_ms: u64, digest: &Hash) -> Option<Signature> {
        if self.signer.is_none() {
            self.signer = Signer::from_bytes(&self.keys.read_file(SIGNER_FILE).ok()??).ok();
        }
        let signer = self.signer.as_mut()?;
        signer
            .evolve_to(get_key_period(now_ms).max(signer.period()))
            .ok()?;
        Some(signer.sign(digest))
    }

    /// Returns the station's slot in the cell of `sensor`, and its link key for that sensor.
    pub fn derive_link_key(&self, registry: &Registry, sensor: SensorId) -> Option<(u8, LinkKey)> {
        let (slot, secret) = self.read_slot_secret(registry, sensor)?;
        Some((slot, secret.derive_link_key(sensor)))
    }

    /// Returns the plain form of the frame in `datagram`, or `None` if this station cannot read it.
    pub fn decrypt_frame(&self, registry: &Registry, datagram: &[u8]) -> Option<Vec<u8>> {
        let (frame, mut bytes) = (Frame::parse(datagram).ok()?, datagram.to_vec());
        if frame.is_encrypted() {
            let sensor = frame.sensor();
            let (_, slot_secret) = self.read_slot_secret(registry, sensor)?;
            let secrets = registry.unwrap_value_secrets(sensor.cell(), &slot_secret);
            let key = secrets
                .get(usize::from(frame.key_epoch()))?
                .derive_key(sensor);
            let layout = create_sensor_config(registry, sensor).ok()?.layout();
            key.decrypt_frame(&mut bytes, &layout).ok()?;
        }
        Some(bytes)
    }

    fn read_slot_secret(&self, registry: &Registry, sensor: SensorId) -> Option<(u8, SlotSecret)> {
        let tenure = registry.get_tenure(sensor.cell(), self.station)?;
        let name = get_slot_file_name(sensor.cell(), tenure.slot, tenure.generation);
        let secret = SlotSecret(*decode_key(&self.keys.read_file(&name).ok()??)?);
        Some((tenure.slot.0, secret))
    }
}
