//! All sensors of a scenario, their faults and their thieves, behind the radio channel.

use std::collections::{BTreeSet, VecDeque};

use anyhow::Result;
use pastnet_deployment::{SensorIssuer, create_sensor_config};
use pastnet_protocol::{Reply, SensorId, StationId};
use pastnet_sensor::{Sensor, SensorConfig};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::RunContext;
use super::device::{Device, Environment};
use super::radio::{RadioChannel, Transmission};
use super::thief::{Strategy, Thief};
use crate::history::Event;
use crate::scenario::{FaultKind, Lora};
use crate::schedule::Schedule;
use crate::timeline::{ScheduledFault, Transition};
use crate::topology::{SensorPlan, Topology};

/// The devices that one call wakes. All erase a key at the same time, and on real sockets one
/// thread must also receive their acks meanwhile. See `journal/tail-latency.md`.
const MAX_DEVICES_PER_CALL: usize = 256;

/// The sensors' side of the radio.
pub struct Field {
    context: RunContext,
    random: ChaCha8Rng,
    /// The index in [`Topology::sensors`] of the first of `devices`.
    first_index: usize,
    devices: Vec<Device>,
    /// The due time of each device, as it is in `timers`.
    timeouts_ms: Vec<u64>,
    timers: BTreeSet<(u64, usize)>,
    transitions: Vec<Transition>,
    thieves: Schedule<Thief>,
    channel: RadioChannel,
    delivered_frames: VecDeque<(StationId, Vec<u8>)>,
}

/// Issues the state of every sensor of `topology`, with keys from the time `now_ms`.
pub fn issue_sensors(
    topology: &Topology,
    lora: Option<Lora>,
    issuer: &SensorIssuer,
    now_ms: u64,
) -> Result<Vec<Sensor>> {
    let issue_sensor = |plan: &SensorPlan| {
        let defaults = create_sensor_config(&topology.registry, plan.id)?;
        let defaults = lora.map_or(defaults, |lora| defaults.with_lora(lora.spreading_factor));
        let config = SensorConfig {
            blocks_per_ack: plan.class.blocks_per_ack.unwrap_or(defaults.blocks_per_ack),
            max_frame_bytes: plan
                .class
                .max_frame_bytes
                .unwrap_or(defaults.max_frame_bytes),
            ..defaults
        };
        let (registry, class) = (&topology.registry, &plan.class);
        let mut sensor =
            issuer.issue_configured_state(registry, config, class.first_index, now_ms)?;
        if class.emulates_release_0_2 || class.emulates_release_0_5 {
            sensor.disable_encryption();
        }
        Ok(sensor)
    };
    topology
        .sensors
        .par_iter()
        .with_min_len(256)
        .map(issue_sensor)
        .collect()
}

impl Field {
    /// Boots the part of the result of [`issue_sensors`] that starts at `first_index`, at the start
    /// of the timeline.
    pub fn new(context: RunContext, first_index: usize, sensors: Vec<Sensor>) -> Result<Self> {
        let RunContext {
            topology, timeline, ..
        } = &context;
        let mut random = timeline.create_random("field", first_index as u64);
        let (mut devices, mut timeouts_ms) = (Vec::new(), Vec::new());
        let installation_ms = (context.scenario.lora).map_or(0, |lora| lora.installation_time.ms);
        for (plan, sensor) in topology.sensors[first_index..].iter().zip(sensors) {
            let mut device = Device::new(plan.clone(), sensor, timeline.end_ms, &mut random);
            let boot_ms = timeline.start_ms
                + installation_ms * devices.len() as u64 / topology.sensors.len() as u64;
            device.power_on(boot_ms, boot_ms)?;
            devices.push(device);
            timeouts_ms.push(boot_ms);
        }
        Ok(Self {
            random,
            timers: timeouts_ms.iter().copied().zip(0..).collect(),
            timeouts_ms,
            first_index,
            devices,
            transitions: timeline.list_transitions(),
            thieves: Schedule::default(),
            channel: RadioChannel::new(context.clone(), first_index as u64),
            delivered_frames: VecDeque::new(),
            context,
        })
    }

    /// Takes a datagram that `station` sent. Call [`Self::handle_timeout`] afterwards.
    pub fn handle_reply(&mut self, now_ms: u64, station: StationId, datagram: &[u8]) {
        if let Ok(Reply { sensor, .. }) = Reply::parse(datagram) {
            self.channel.send_reply(now_ms, station, sensor, datagram);
        }
    }

    /// Performs what is due, or a part of it if [`Self::get_next_timeout`] has then passed. It may
    /// be called at any time.
    pub fn handle_timeout(&mut self, now_ms: u64) -> Result<()> {
        while let Some(transition) = self
            .transitions
            .pop_if(|transition| transition.at_ms <= now_ms)
        {
            self.apply_transition(now_ms, transition)?;
        }
        self.channel.record_traffic(now_ms);
        while let Some(mut thief) = self.thieves.pop_due(now_ms) {
            let mut frames = Vec::new();
            let mut environment = Environment {
                recorder: &self.context.recorder,
                random: &mut self.random,
                frames: &mut frames,
            };
            if let Some(due_ms) = thief.run_attack(now_ms, &mut environment) {
                self.thieves.push(due_ms, thief);
            }
            let frames = frames.into_iter();
            (self.delivered_frames)
                .extend(frames.filter_map(|(station, frame)| Some((station?, frame))));
        }
        for _ in 0..MAX_DEVICES_PER_CALL {
            let Some(&(_, device_index)) =
                self.timers.first().filter(|(due_ms, _)| *due_ms <= now_ms)
            else {
                break;
            };
            self.drive_device(now_ms, device_index, |device, environment| {
                device.handle_timeout(now_ms, environment)
            });
        }
        while let Some(Transmission {
            sensor,
            receiver,
            datagram,
        }) = self.channel.poll_transmission(now_ms)
        {
            if let Some(station) = receiver {
                self.delivered_frames.push_back((station, datagram));
            } else if let Some(device_index) = self.find_device(sensor) {
                self.drive_device(now_ms, device_index, |device, environment| {
                    device.handle_reply(now_ms, &datagram, environment)
                });
            }
        }
        Ok(())
    }

    /// Returns the next frame that reaches a station.
    pub fn poll_frame(&mut self) -> Option<(StationId, Vec<u8>)> {
        self.delivered_frames.pop_front()
    }

    /// Returns the time at which to call [`Self::handle_timeout`].
    pub fn get_next_timeout(&self) -> u64 {
        let device_ms = self.timers.first().map_or(u64::MAX, |(due_ms, _)| *due_ms);
        let transition_ms = self
            .transitions
            .last()
            .map_or(u64::MAX, |transition| transition.at_ms);
        device_ms
            .min(transition_ms)
            .min(self.thieves.get_next_due_ms())
            .min(self.channel.get_next_due_ms())
    }

    /// Returns whether the last fault has ended and every sensor that is not isolated has drained.
    pub fn is_finished(&self) -> bool {
        self.transitions.is_empty()
            && self.devices.iter().all(|device| {
                device.is_drained() || self.context.timeline.is_isolated(&device.plan)
            })
    }

    /// Returns whether the genuine device of a stolen sensor still has blocks to deliver.
    pub fn has_undrained_stolen_device(&self) -> bool {
        let faults = self.context.timeline.faults.iter();
        faults
            .filter(|fault| {
                matches!(
                    fault.kind,
                    FaultKind::Steal { .. } | FaultKind::Clone { .. }
                )
            })
            .flat_map(|fault| &fault.sensors)
            .filter_map(|sensor| self.find_device(*sensor))
            .any(|device_index| !self.devices[device_index].is_drained())
    }

    /// Returns the index in `devices`.
    fn find_device(&self, sensor: SensorId) -> Option<usize> {
        let index = self.context.topology.find_sensor(sensor)?;
        (index.checked_sub(self.first_index)).filter(|index| *index < self.devices.len())
    }

    fn drive_device(
        &mut self,
        now_ms: u64,
        device_index: usize,
        drive: impl FnOnce(&mut Device, &mut Environment<'_>),
    ) {
        let device = &mut self.devices[device_index];
        let mut frames = Vec::new();
        drive(
            device,
            &mut Environment {
                recorder: &self.context.recorder,
                random: &mut self.random,
                frames: &mut frames,
            },
        );
        for (_, packet) in frames {
            self.channel.broadcast_frame(now_ms, &device.plan, &packet);
        }
        let due_ms = device.get_next_timeout().max(now_ms + 1);
        self.timers.remove(&(
            std::mem::replace(&mut self.timeouts_ms[device_index], due_ms),
            device_index,
        ));
        self.timers.insert((due_ms, device_index));
    }

    /// Records every transition, including those of stations, and applies those of sensors.
    fn apply_transition(&mut self, now_ms: u64, transition: Transition) -> Result<()> {
        let RunContext {
            topology,
            timeline,
            recorder,
            ..
        } = self.context.clone();
        if self.first_index == 0 {
            let description = timeline.describe_transition(transition, &topology);
            tracing::info!(
                "{:.3} s: {description}",
                (now_ms - timeline.start_ms) as f64 / 1000.0
            );
            recorder.record_event(Event::Fault {
                description,
                at_ms: now_ms,
            });
        }
        let fault = &timeline.faults[transition.fault_index];
        for sensor in &fault.sensors {
            let Some(device_index) = self.find_device(*sensor) else {
                continue;
            };
            if transition.is_end {
                self.end_fault(now_ms, device_index, fault)?;
            } else {
                self.start_fault(now_ms, device_index, fault)?;
            }
        }
        Ok(())
    }

    fn start_fault(
        &mut self,
        now_ms: u64,
        device_index: usize,
        fault: &ScheduledFault,
    ) -> Result<()> {
        match fault.kind {
            FaultKind::SensorPowerLoss {
                after_steps: None, ..
            } => self.devices[device_index].power_off(),
            FaultKind::SensorPowerLoss { after_steps, .. } => {
                self.devices[device_index].steps_until_power_loss = after_steps
            }
            FaultKind::Destroy {} => self.destroy_device(now_ms, device_index),
            FaultKind::Burst { count } => {
                self.drive_device(now_ms, device_index, |device, environment| {
                    device.take_burst(now_ms, count, environment)
                });
            }
            FaultKind::Steal { attack, sends_runs } => {
                let strategy = Strategy::Attack { attack, sends_runs };
                self.steal_device(now_ms, device_index, strategy, fault)?
            }
            FaultKind::Clone { offset } => {
                let start_ms = now_ms.saturating_add_signed(-offset.ms);
                self.steal_device(now_ms, device_index, Strategy::Clone { start_ms }, fault)?
            }
            FaultKind::Plant {} => {
                self.destroy_device(now_ms, device_index);
                let RunContext {
                    topology, timeline, ..
                } = &self.context;
                let origin = topology
                    .list_members(self.devices[device_index].plan.id.cell())
                    .position(|station| timeline.list_behaviours(station, now_ms).next().is_some());
                self.start_thief(
                    now_ms,
                    device_index,
                    Strategy::Plant {
                        origin: origin.unwrap_or(0) as u8,
                    },
                    fault,
                )?;
            }
            _ => {}
        }
        Ok(())
    }

    fn end_fault(
        &mut self,
        now_ms: u64,
        device_index: usize,
        fault: &ScheduledFault,
    ) -> Result<()> {
        let device = &mut self.devices[device_index];
        match fault.kind {
            FaultKind::SensorPowerLoss {
                resets_clock,
                clock_offset,
                ..
            } => {
                let is_power_loss = |other: &ScheduledFault| {
                    matches!(other.kind, FaultKind::SensorPowerLoss { .. })
                };
                if !self
                    .context
                    .timeline
                    .list_sensor_faults(device.plan.id, now_ms)
                    .any(is_power_loss)
                {
                    let clock_ms = if resets_clock { 0 } else { now_ms };
                    device.power_on(now_ms, clock_ms.saturating_add_signed(clock_offset.ms))?;
                    self.drive_device(now_ms, device_index, |device, environment| {
                        device.handle_timeout(now_ms, environment)
                    });
                }
            }
            FaultKind::Plant {} => self.record_theft(now_ms, device_index),
            _ => {}
        }
        Ok(())
    }

    fn destroy_device(&mut self, now_ms: u64, device_index: usize) {
        let device = &mut self.devices[device_index];
        device.power_off();
        device.is_destroyed = true;
        self.context.recorder.record_event(Event::Destroyed {
            sensor: device.plan.name.clone(),
            at_ms: now_ms,
        });
    }

    fn record_theft(&self, now_ms: u64, device_index: usize) {
        let device = &self.devices[device_index];
        let event = Event::Stolen {
            sensor: device.plan.name.clone(),
            last_sample_ms: device.erased_until_ms,
            at_ms: now_ms,
        };
        self.context.recorder.record_event(event);
    }

    fn steal_device(
        &mut self,
        now_ms: u64,
        index: usize,
        strategy: Strategy,
        fault: &ScheduledFault,
    ) -> Result<()> {
        self.drive_device(now_ms, index, |device, environment| {
            device.handle_timeout(now_ms, environment)
        });
        self.record_theft(now_ms, index);
        self.start_thief(now_ms, index, strategy, fault)
    }

    fn start_thief(
        &mut self,
        now_ms: u64,
        device_index: usize,
        strategy: Strategy,
        fault: &ScheduledFault,
    ) -> Result<()> {
        let device = &self.devices[device_index];
        let members = self
            .context
            .topology
            .list_members(device.plan.id.cell())
            .collect();
        let end_ms = if matches!(strategy, Strategy::Plant { .. }) {
            fault.end_ms
        } else {
            fault.end_ms.min(self.context.timeline.end_ms)
        };
        let registry = self.context.topology.get_latest_registry();
        let thief = Thief::new(device, &registry, members, strategy, end_ms)?;
        self.thieves.push(now_ms, thief);
        Ok(())
    }
}
