//! A station under a scenario's faults. Only the simulator and the hidden `scenario-station` command
//! construct one; the production station has no code path to it.

mod adversary;
mod evidence_replay;
mod hostile_notary;
mod hostile_reads;
mod hostile_relay;
mod hostile_seals;
mod testimony;

use std::collections::VecDeque;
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

/// Wraps the production [`Node`] with partitions, delays, a wrong clock and an adversary.
///
/// The driver passes the true wall time.
pub struct FaultyStation {
    node: Node,
    station: StationId,
    timeline: Arc<Timeline>,
    adversary: Adversary,
    /// Due at monotonic times.
    delayed_effects: Schedule<Effect>,
    /// When the last backhaul message is due. Later ones do not overtake it, as on a TCP connection.
    backhaul_due_ms: u64,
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
        Ok(Self {
            node: Node::open(config, keys, data, read_clock(&timeline, station, now))?,
            station,
            timeline,
            adversary,
            delayed_effects: Schedule::default(),
            backhaul_due_ms: 0,
            outputs: VecDeque::new(),
        })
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

    /// Delays the adversary's effects by the network's latency, and performs those that are due.
    fn perform_effects(&mut self, now: Now) -> Result<(), FatalError> {
        let slow_ms: u64 = (self.timeline.list_station_faults(self.station, now.wall_ms))
            .map(|kind| {
                if let FaultKind::Slow { delay } = kind {
                    delay.ms
                } else {
                    0
                }
            })
            .sum();
        loop {
            while let Some((delay_ms, effect)) = self.adversary.poll_effect() {
                let mut due_ms = now.monotonic_ms + slow_ms;
                if matches!(
                    effect,
                    Effect::Send(Output::Peer { .. } | Output::Response { .. })
                ) {
                    due_ms = (due_ms + self.timeline.get_backhaul_delay_ms(self.station))
                        .max(self.backhaul_due_ms);
                    self.backhaul_due_ms = due_ms;
                }
                self.delayed_effects.push(due_ms + delay_ms, effect);
            }
            match self.delayed_effects.pop_due(now.monotonic_ms) {
                Some(Effect::Send(Output::Peer { station, .. }))
                    if self.is_cut(self.station, station, now) || self.is_message_lost(now) => {}
                Some(Effect::Send(output)) => self.outputs.push_back(output),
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
        self.adversary
            .set_behaviours(self.timeline.list_behaviours(self.station, now.wall_ms));
        let is_dropped = match input {
            Input::Peer { station, .. } | Input::Unreachable { station } => {
                self.is_cut(station, self.station, now)
            }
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
        self.perform_effects(now)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn get_next_timeout(&self) -> u64 {
        self.node
            .get_next_timeout()
            .min(self.delayed_effects.get_next_due_ms())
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
