//! A station under a scenario's faults. Only the simulator and the hidden `scenario-station` command
//! construct one; the production station has no code path to it.

mod adversary;
mod evidence_replay;
mod hostile_notary;
mod hostile_reads;
mod hostile_relay;
mod hostile_seals;
mod slow_disk;
mod testimony;
mod traffic;
mod uplink;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pastnet_evidence::Registry;
use pastnet_notary::{FatalError, Input, Node, NodeConfig, Now, Output, StationLogic, Status};
use pastnet_protocol::StationId;
use pastnet_storage::FileSystem;
use rand::Rng;

use crate::scenario::FaultKind;
use crate::schedule::Schedule;
use crate::timeline::Timeline;
use adversary::{Adversary, Effect};
use slow_disk::SlowDisk;
pub use traffic::Traffic;
use uplink::Uplink;

/// The transport closes a connection after this long without an acknowledgement.
const PARTITION_DETECTION_MS: u64 = 8_000;
/// After that, it reports further messages for the peer after this delay.
const KNOWN_PARTITION_DETECTION_MS: u64 = 100;

/// Wraps the production [`Node`] with a slow link and disk, partitions, a wrong clock and an adversary.
///
/// The driver passes the true wall time.
pub struct FaultyStation {
    node: Node,
    station: StationId,
    timeline: Arc<Timeline>,
    adversary: Adversary,
    /// Due at monotonic times.
    delayed_effects: Schedule<Effect>,
    uplink: Uplink,
    disk: SlowDisk,
    /// The peers whose last message a partition has dropped, each with the monotonic time at which
    /// the connection is closed, or `u64::MAX` if it has been.
    cut_peers: BTreeMap<StationId, u64>,
    outputs: VecDeque<Output>,
}

impl FaultyStation {
    /// Opens the node like [`Node::open`].
    pub fn open(
        config: NodeConfig,
        keys: Arc<dyn FileSystem>,
        data: Arc<dyn FileSystem>,
        now: Now,
        timeline: Arc<Timeline>,
    ) -> Result<Self, FatalError> {
        let station = config.station;
        let adversary = Adversary::new(
            station,
            keys.clone(),
            timeline.create_random("adversary", config.seed),
        );
        let disk = SlowDisk::default();
        let (keys, data) = (disk.wrap_directory(keys), disk.wrap_directory(data));
        Ok(Self {
            disk,
            uplink: Uplink::new(timeline.create_random("uplink", config.seed)),
            node: Node::open(config, keys, data, read_clock(&timeline, station, now))?,
            station,
            timeline,
            adversary,
            delayed_effects: Schedule::default(),
            cut_peers: BTreeMap::new(),
            outputs: VecDeque::new(),
        })
    }

    /// Returns what the station has sent since the last call.
    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::take(&mut self.uplink.traffic)
    }

    fn process_input(&mut self, now: Now, input: Input<'_>) -> Result<(), FatalError> {
        self.perform_effects(now)?;
        self.adversary
            .set_behaviours(self.timeline.list_behaviours(self.station, now.wall_ms));
        let is_dropped = match input {
            Input::Peer { station, .. } => {
                !self.pass_message(station, self.is_cut(station, self.station, now), now)
            }
            Input::Unreachable { station } => {
                self.uplink.reset_connection(station);
                false
            }
            Input::Request { request_id, .. } => self.uplink.handle_cancellation(request_id),
            Input::Timeout => self.node.get_next_timeout() > now.monotonic_ms,
            _ => false,
        };
        if !is_dropped
            && self
                .adversary
                .intercept_input(self.node.get_registry(), now.wall_ms, input)
        {
            self.run_node(now, input)?;
        }
        let latency_ms = self.timeline.get_sync_latency_ms(self.station, now.wall_ms);
        self.disk.apply_latency(now.monotonic_ms, latency_ms);
        // The outputs that follow a sync wait for it.
        if self.disk.blocked_until_ms <= now.monotonic_ms {
            self.perform_effects(now)?;
        }
        Ok(())
    }

    /// Passes `input` to the node and its outputs through the adversary.
    fn run_node(&mut self, now: Now, input: Input<'_>) -> Result<(), FatalError> {
        self.node
            .handle_input(read_clock(&self.timeline, self.station, now), input)?;
        while let Some(output) = self.node.poll_output() {
            self.adversary
                .intercept_output(self.node.get_registry(), now.wall_ms, output);
        }
        Ok(())
    }

    /// Performs the adversary's effects that are due.
    fn perform_effects(&mut self, now: Now) -> Result<(), FatalError> {
        let slowdown_ms = self.timeline.get_slowdown_ms(self.station, now.wall_ms);
        loop {
            while let Some((mut delay_ms, effect)) = self.adversary.poll_effect() {
                if matches!(
                    effect,
                    Effect::Send(Output::Radio { .. }) | Effect::Receive { .. }
                ) {
                    delay_ms += slowdown_ms;
                }
                self.delayed_effects
                    .push(now.monotonic_ms + delay_ms, effect);
            }
            match self.delayed_effects.pop_due(now.monotonic_ms) {
                Some(Effect::Send(output @ Output::Radio { .. })) => self.outputs.push_back(output),
                Some(Effect::Send(Output::Disconnect { station })) => self.disconnect_peer(station),
                Some(Effect::Send(output)) => {
                    if let Some(peer) = self.uplink.queue_output(output) {
                        self.disconnect_peer(peer);
                    }
                }
                Some(Effect::Receive { source, datagram }) => self.run_node(
                    now,
                    Input::Radio {
                        source,
                        datagram: &datagram,
                    },
                )?,
                None => return Ok(()),
            }
        }
    }

    fn release_arrivals(&mut self, now: Now) {
        let link = self.timeline.get_link(self.station, now.wall_ms);
        let slowdown_ms = self.timeline.get_slowdown_ms(self.station, now.wall_ms);
        while let Some(output) = (self.uplink).poll_arrival(now.monotonic_ms, link, slowdown_ms) {
            match output {
                Output::Peer { station, .. } if self.is_message_lost(now) => {
                    self.disconnect_peer(station)
                }
                Output::Peer { station, .. }
                    if !self.pass_message(
                        station,
                        self.is_cut(self.station, station, now),
                        now,
                    ) => {}
                output => self.outputs.push_back(output),
            }
        }
        while let Some((&peer, _)) =
            (self.cut_peers.iter()).find(|(_, close_ms)| **close_ms <= now.monotonic_ms)
        {
            self.disconnect_peer(peer);
        }
    }

    /// Returns whether a message to or from `peer` gets through. After a partition has dropped one,
    /// none does until the connection has been closed.
    fn pass_message(&mut self, peer: StationId, is_cut: bool, now: Now) -> bool {
        match (self.cut_peers.get(&peer).copied(), is_cut) {
            (None, false) => return true,
            (Some(u64::MAX), false) => return self.cut_peers.remove(&peer).is_some(),
            (Some(_), false) => self.disconnect_peer(peer),
            (None, true) => {
                self.cut_peers
                    .insert(peer, now.monotonic_ms + PARTITION_DETECTION_MS);
            }
            (Some(u64::MAX), true) => {
                self.cut_peers
                    .insert(peer, now.monotonic_ms + KNOWN_PARTITION_DETECTION_MS);
            }
            (Some(_), true) => {}
        }
        false
    }

    fn disconnect_peer(&mut self, peer: StationId) {
        self.uplink.reset_connection(peer);
        self.cut_peers
            .entry(peer)
            .and_modify(|close_ms| *close_ms = u64::MAX);
        self.outputs.push_back(Output::Disconnect { station: peer });
    }

    fn is_message_lost(&mut self, now: Now) -> bool {
        let mut faults = self.timeline.list_station_faults(self.station, now.wall_ms);
        faults.any(|kind| matches!(kind, FaultKind::LossyBackhaul { loss } if self.adversary.random.random_bool(*loss)))
    }

    fn is_cut(&self, sender: StationId, receiver: StationId, now: Now) -> bool {
        self.timeline
            .is_link_cut(Some(sender), Some(receiver), now.wall_ms)
    }
}

fn read_clock(timeline: &Timeline, station: StationId, now: Now) -> Now {
    Now {
        wall_ms: timeline.get_station_clock_ms(station, now.wall_ms),
        ..now
    }
}

impl StationLogic for FaultyStation {
    fn handle_input(&mut self, now: Now, input: Input<'_>) -> Result<(), FatalError> {
        while self.disk.blocked_until_ms <= now.monotonic_ms
            && let Some(queued_input) = self.disk.inputs.pop_front()
        {
            self.process_input(now, queued_input.as_input())?;
        }
        if self.disk.blocked_until_ms <= now.monotonic_ms {
            self.process_input(now, input)?;
        } else {
            self.disk.queue_input(input);
        }
        self.release_arrivals(now);
        Ok(())
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn get_next_timeout(&self) -> u64 {
        let has_backlog = !self.disk.inputs.is_empty() || self.adversary.has_effect();
        let due_ms = self
            .node
            .get_next_timeout()
            .min(self.delayed_effects.get_next_due_ms());
        let station_ms = self
            .disk
            .blocked_until_ms
            .max(if has_backlog { 0 } else { due_ms });
        (self.cut_peers.values().copied())
            .fold(station_ms, u64::min)
            .min(self.uplink.get_next_timeout())
    }

    fn is_collecting_batch(&self) -> bool {
        self.node.is_collecting_batch()
    }

    fn is_peer_deferrable(&self, station: StationId) -> bool {
        self.node.is_peer_deferrable(station)
    }

    fn get_registry(&self) -> &Registry {
        self.node.get_registry()
    }

    fn get_status(&self, now: Now) -> Status {
        self.node
            .get_status(read_clock(&self.timeline, self.station, now))
    }
}
