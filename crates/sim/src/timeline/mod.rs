//! A scenario's faults, resolved to nodes and absolute times.
//!
//! Every component derives its present conditions from the timeline and a clock, so no driver needs a
//! control channel to a station.

mod selection;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_protocol::{SensorId, StationId};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use self::selection::select_sensors;
use crate::scenario::{Behaviour, Direction, FaultKind, Link, Scenario};
use crate::topology::{SensorPlan, Topology};

/// The `end_ms` of a fault without a duration.
pub const NEVER: u64 = u64::MAX;
/// A relay has started, or has spooled a frame that its cell does not save, within this time.
const MAX_SPOOL_DELAY_MS: u64 = 30_000;

/// One fault with its targets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScheduledFault {
    pub start_ms: u64,
    pub end_ms: u64,
    pub kind: FaultKind,
    pub stations: BTreeSet<StationId>,
    pub sensors: BTreeSet<SensorId>,
}

impl ScheduledFault {
    pub fn is_active(&self, now_ms: u64) -> bool {
        (self.start_ms..self.end_ms).contains(&now_ms)
    }

    /// Returns whether the fault drops messages from `sender` to `receiver`; `None` is a reader.
    fn cuts_link(&self, sender: Option<StationId>, receiver: Option<StationId>) -> bool {
        let is_selected =
            |node: Option<StationId>| node.is_some_and(|station| self.stations.contains(&station));
        match self.kind {
            FaultKind::Partition { direction } => {
                match (is_selected(sender), is_selected(receiver)) {
                    (true, false) => direction != Direction::Inbound,
                    (false, true) => direction != Direction::Outbound,
                    _ => false,
                }
            }
            FaultKind::BackhaulOutage {} => is_selected(sender) || is_selected(receiver),
            FaultKind::ReaderPartition {} => {
                sender.and(receiver).is_none() && is_selected(sender.or(receiver))
            }
            _ => false,
        }
    }

    fn impairs_stations(&self) -> bool {
        !self.kind.is_succession()
            && !matches!(
                self.kind,
                FaultKind::Declare { .. } | FaultKind::ReaderPartition {}
            )
    }
}

/// The start or the end of the fault at `fault_index` in [`Timeline::faults`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transition {
    pub at_ms: u64,
    pub fault_index: usize,
    pub is_end: bool,
}

/// All times are Unix milliseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub seed: u64,
    pub start_ms: u64,
    /// Latency is measured for the readings taken from this time on.
    pub warm_up_end_ms: u64,
    /// When sensors close their windows.
    pub end_ms: u64,
    /// When the final queries start at the latest.
    pub deadline_ms: u64,
    pub faults: Vec<ScheduledFault>,
    links: BTreeMap<StationId, Link>,
    /// True if all audible stations receive the same frames.
    has_uniform_reception: bool,
    has_radio_corruption: bool,
}

impl Timeline {
    /// Resolves `scenario` for a workload that starts at `start_ms`.
    pub fn new(scenario: &Scenario, topology: &Topology, start_ms: u64) -> Result<Self> {
        let end_ms = start_ms + scenario.duration.ms;
        let mut timeline = Self {
            seed: scenario.seed,
            start_ms,
            warm_up_end_ms: start_ms + scenario.warm_up.ms,
            end_ms,
            deadline_ms: end_ms + scenario.settle_timeout.ms,
            has_uniform_reception: scenario.lora.is_none()
                && scenario.radio.station_loss == 0.0
                && !(scenario.faults.iter())
                    .any(|it| matches!(it.kind, FaultKind::Interference { .. })),
            has_radio_corruption: scenario.radio.corruption > 0.0,
            ..Self::default()
        };
        let mut random = timeline.create_random("timeline", 0);
        for station in topology.registry.list_stations() {
            let extra_ms = random.random_range(0..=scenario.backhaul.max_extra_delay.ms);
            let profile = scenario.backhaul.profiles.choose(&mut random);
            let mut link = profile.copied().map(Link::from).unwrap_or_default();
            link.delay_ms += scenario.backhaul.delay.ms + extra_ms;
            timeline.links.insert(station.id, link);
        }
        let occurrences = (scenario.faults.iter().enumerate()).flat_map(|(fault_index, fault)| {
            fault
                .list_start_times_ms(scenario.duration.ms)
                .map(move |at_ms| (fault_index, fault, start_ms + at_ms))
        });
        for (fault_index, fault, start_ms) in occurrences {
            let mut scheduled = ScheduledFault {
                start_ms,
                end_ms: fault
                    .duration
                    .map_or(NEVER, |duration| start_ms + duration.ms),
                kind: fault.kind.clone(),
                stations: BTreeSet::new(),
                sensors: BTreeSet::new(),
            };
            let describe = || format!("fault {}", fault_index + 1);
            if let Some(selector) = &fault.stations {
                scheduled.stations = timeline
                    .select_stations(selector, &scheduled, topology, &mut random)
                    .with_context(describe)?;
            }
            if let Some(selector) = &fault.sensors {
                scheduled.sensors =
                    select_sensors(selector, topology, &mut random).with_context(describe)?;
            }
            ensure!(
                !scheduled.stations.is_empty() || !scheduled.sensors.is_empty(),
                "{} selects no node",
                describe()
            );
            timeline.faults.push(scheduled);
        }
        Ok(timeline)
    }

    /// Returns a generator that depends only on the scenario's seed, `purpose` and `number`.
    pub fn create_random(&self, purpose: &str, number: u64) -> ChaCha8Rng {
        crate::create_random(self.seed, purpose, number)
    }

    /// Returns the starts and ends of all faults, latest first, so that `pop` yields the next one.
    pub fn list_transitions(&self) -> Vec<Transition> {
        let mut transitions: Vec<_> = (self.faults.iter().enumerate())
            .flat_map(|(fault_index, fault)| {
                [(fault.start_ms, false), (fault.end_ms, true)].map(|(at_ms, is_end)| Transition {
                    at_ms,
                    fault_index,
                    is_end,
                })
            })
            .filter(|transition| transition.at_ms != NEVER)
            .collect();
        transitions.sort_by(|left, right| right.cmp(left));
        transitions
    }

    /// Describes `transition` in one line, for the history and for logs.
    pub fn describe_transition(&self, transition: Transition, topology: &Topology) -> String {
        let fault = &self.faults[transition.fault_index];
        let stations = fault
            .stations
            .iter()
            .map(|station| topology.get_station_name(*station));
        let sensors = fault
            .sensors
            .iter()
            .filter_map(|sensor| Some(&*topology.sensors[topology.find_sensor(*sensor)?].name));
        let names: Vec<_> = stations.chain(sensors).collect();
        let targets = if names.len() > 16 {
            format!("{} nodes", names.len())
        } else {
            names.join(" ")
        };
        format!(
            "{} {:?}: {targets}",
            if transition.is_end { "end" } else { "start" },
            fault.kind
        )
    }

    /// Iterates over the faults that are active at `station`.
    pub fn list_station_faults(
        &self,
        station: StationId,
        now_ms: u64,
    ) -> impl Iterator<Item = &FaultKind> {
        let faults = self
            .faults
            .iter()
            .filter(move |fault| fault.is_active(now_ms) && fault.stations.contains(&station));
        faults.map(|fault| &fault.kind)
    }

    /// Iterates over the faults that are active at `sensor`.
    pub fn list_sensor_faults(
        &self,
        sensor: SensorId,
        now_ms: u64,
    ) -> impl Iterator<Item = &ScheduledFault> {
        self.faults
            .iter()
            .filter(move |fault| fault.is_active(now_ms) && fault.sensors.contains(&sensor))
    }

    /// Returns whether messages from `sender` to `receiver` are dropped; `None` is a reader.
    pub fn is_link_cut(
        &self,
        sender: Option<StationId>,
        receiver: Option<StationId>,
        now_ms: u64,
    ) -> bool {
        self.faults
            .iter()
            .any(|fault| fault.is_active(now_ms) && fault.cuts_link(sender, receiver))
    }

    /// Returns whether one fault separates readers from `station` from `from_ms` to `to_ms` inclusive.
    pub fn is_unreachable(&self, station: StationId, from_ms: u64, to_ms: u64) -> bool {
        let may_have_successor = self
            .list_station_faults(station, to_ms)
            .any(FaultKind::is_succession);
        !may_have_successor
            && self.faults.iter().any(|fault| {
                fault.is_active(from_ms)
                    && fault.is_active(to_ms)
                    && (fault.cuts_link(None, Some(station))
                        || fault.cuts_link(Some(station), None))
            })
    }

    /// Returns the conditions of what `station` sends on the backhaul.
    pub fn get_link(&self, station: StationId, now_ms: u64) -> Link {
        let mut link = self
            .list_station_faults(station, now_ms)
            .find_map(|kind| match kind {
                FaultKind::Link { profile } => Some(Link::from(*profile)),
                _ => None,
            })
            .or_else(|| self.links.get(&station).copied())
            .unwrap_or_default();
        link.delay_ms += self.get_slowdown_ms(station, now_ms);
        link
    }

    /// Returns how long each sync of `station` takes.
    pub fn get_sync_latency_ms(&self, station: StationId, now_ms: u64) -> u64 {
        self.list_station_faults(station, now_ms)
            .map(|kind| match kind {
                FaultKind::SlowDisk { latency } => latency.ms,
                _ => 0,
            })
            .sum()
    }

    /// Returns the delay that `slow` faults add to everything that `station` sends.
    pub fn get_slowdown_ms(&self, station: StationId, now_ms: u64) -> u64 {
        self.list_station_faults(station, now_ms)
            .map(|kind| match kind {
                FaultKind::Slow { delay } => delay.ms,
                _ => 0,
            })
            .sum()
    }

    /// Returns the reading of the wall clock of `station` at the true time `now_ms`.
    pub fn get_station_clock_ms(&self, station: StationId, now_ms: u64) -> u64 {
        self.list_station_faults(station, now_ms)
            .fold(now_ms, |clock_ms, kind| match kind {
                FaultKind::ClockOffset { offset } => clock_ms.saturating_add_signed(offset.ms),
                _ => clock_ms,
            })
    }

    /// Iterates over the hostile behaviours of `station`.
    pub fn list_behaviours(
        &self,
        station: StationId,
        now_ms: u64,
    ) -> impl Iterator<Item = Behaviour> {
        self.list_station_faults(station, now_ms)
            .flat_map(|kind| match kind {
                FaultKind::Capture { behaviours } => behaviours.iter().copied(),
                _ => [].iter().copied(),
            })
    }

    /// Returns whether a fault other than a delay impairs `station` at `now_ms`.
    pub fn is_impaired(&self, station: StationId, now_ms: u64) -> bool {
        self.faults.iter().any(|fault| {
            fault.is_active(now_ms)
                && fault.impairs_stations()
                && !matches!(
                    fault.kind,
                    FaultKind::Slow { .. } | FaultKind::SlowDisk { .. } | FaultKind::Link { .. }
                )
                && fault.stations.contains(&station)
        })
    }

    /// Returns whether `station` has a delay or a fault that acts inside its process.
    pub fn needs_wrapper(&self, station: StationId) -> bool {
        let acts_inside = |fault: &ScheduledFault| {
            fault.impairs_stations()
                && !matches!(
                    fault.kind,
                    FaultKind::Crash {}
                        | FaultKind::Pause {}
                        | FaultKind::EmptyDisk {}
                        | FaultKind::DeletedSegments {}
                        | FaultKind::OldDisk { .. }
                        | FaultKind::CorruptDisk { .. }
                )
        };
        self.get_link(station, 0) != Link::default()
            || self
                .faults
                .iter()
                .any(|fault| fault.stations.contains(&station) && acts_inside(fault))
    }

    /// Returns the timeline without the faults of other nodes. Each end of a cut link enforces its own faults.
    pub fn extract_station_part(&self, station: StationId) -> Self {
        Self {
            faults: self
                .faults
                .iter()
                .filter(|fault| fault.stations.contains(&station))
                .cloned()
                .collect(),
            links: self.links.clone(),
            ..*self
        }
    }

    /// Returns whether no fault impairs `station` at any time.
    pub fn is_always_healthy(&self, station: StationId) -> bool {
        !self
            .faults
            .iter()
            .any(|fault| fault.impairs_stations() && fault.stations.contains(&station))
    }

    /// Returns whether a relay of `sensor` is captured, loses data or stays impaired, and no custodian
    /// hears every frame.
    pub fn may_lose_custody(&self, sensor: &SensorPlan) -> bool {
        let relays = &sensor.audible_stations;
        let breaks_custody = |fault: &ScheduledFault| {
            fault.kind.may_lose_certificates()
                && relays.iter().any(|id| fault.stations.contains(id))
        };
        let has_custodian = self.has_uniform_reception
            && sensor.class.max_frame_bytes.is_none()
            && relays
                .iter()
                .any(|relay| self.is_custodian(*relay, sensor, 0..NEVER));
        !has_custodian
            && (self.faults.iter().any(breaks_custody)
                || (relays.iter()).any(|relay| self.is_impaired(*relay, NEVER - 1)))
    }

    /// Returns whether `station` must deliver every block of `sensor` that it hears in `heard_ms`: it is
    /// honest and keeps its data from then on, runs until it has spooled the block, and the radio corrupts no
    /// frame. Released firmware evicts streamed blocks, which no relay spools, for forged receipts.
    pub fn is_custodian(
        &self,
        station: StationId,
        sensor: &SensorPlan,
        heard_ms: Range<u64>,
    ) -> bool {
        let class = &sensor.class;
        let is_released = class.emulates_release_0_2 || class.emulates_release_0_5;
        let spooled_ms = heard_ms.end.saturating_add(MAX_SPOOL_DELAY_MS);
        let keeps_frames = |fault: &ScheduledFault| match fault.kind {
            FaultKind::Interference { radio } => radio.corruption == 0.0,
            FaultKind::Capture { .. } if is_released => {
                !(sensor.audible_stations.iter()).any(|id| fault.stations.contains(id))
                    && !fault.stations.contains(&station)
            }
            FaultKind::BackhaulOutage {}
            | FaultKind::Partition { .. }
            | FaultKind::Link { .. }
            | FaultKind::Slow { .. } => true,
            _ if !fault.stations.contains(&station) => true,
            _ if fault.kind.may_lose_certificates() => false,
            _ => {
                fault.end_ms.saturating_add(MAX_SPOOL_DELAY_MS) <= heard_ms.start
                    || spooled_ms <= fault.start_ms
            }
        };
        !(self.has_radio_corruption || self.is_impaired(station, NEVER - 1))
            && self.faults.iter().all(keeps_frames)
    }

    /// Returns whether faults without an end jam `sensor` or impair every station that it hears.
    pub fn is_isolated(&self, sensor: &SensorPlan) -> bool {
        let is_silencing = |fault: &ScheduledFault| {
            matches!(
                fault.kind,
                FaultKind::Jam { .. } | FaultKind::SensorPowerLoss { .. }
            )
        };
        sensor
            .audible_stations
            .iter()
            .all(|station| self.is_impaired(*station, NEVER - 1))
            || self
                .list_sensor_faults(sensor.id, NEVER - 1)
                .any(is_silencing)
    }
}
