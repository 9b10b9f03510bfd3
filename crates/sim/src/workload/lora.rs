//! The LoRa medium: airtime, collisions, half-duplex radios and receive windows.
//!
//! Packets that overlap on one frequency destroy each other at every receiver that hears both; there
//! is no capture effect. Uplinks and downlinks have opposite polarity and do not interfere.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use pastnet_protocol::lora::{Region, get_airtime_us};
use pastnet_protocol::{Frame, SensorId, StationId, identify_uplink};
use pastnet_station::forwarder::{Downlink, ReceiveWindows, Uplink};
use rand::Rng;

use crate::scenario::Lora;
use crate::schedule::Schedule;
use crate::topology::Topology;

const FREQUENCY_COUNT: u32 = 8;
const FIRST_FREQUENCY_HZ: u32 = 867_100_000;
const FREQUENCY_STEP_HZ: u32 = 200_000;
/// Longer than any packet, so an emission that ended this long ago overlaps none in the air.
const HISTORY_MS: u64 = 10_000;

#[derive(Clone)]
struct Emission {
    sensor: SensorId,
    /// The sender of a downlink; `None` for an uplink.
    station: Option<StationId>,
    times_ms: Range<u64>,
    frequency_hz: u32,
}

/// A packet with the stations that received it, or with `None` if its sensor did.
pub struct Reception {
    pub sensor: SensorId,
    pub is_downlink: bool,
    pub receivers: Vec<Option<StationId>>,
    pub packet: Vec<u8>,
}

pub struct LoraMedium {
    settings: Lora,
    topology: Arc<Topology>,
    /// The recent and the scheduled emissions, with their sequence numbers.
    emissions: VecDeque<(u64, Emission)>,
    emission_count: u64,
    /// By the time at which they end.
    packets: Schedule<(u64, Emission, Vec<u8>)>,
    /// When each sensor's last packet ends.
    sensor_free_ms: BTreeMap<SensorId, u64>,
    transmitters: BTreeMap<StationId, ReceiveWindows>,
}

impl LoraMedium {
    pub fn new(settings: Lora, topology: Arc<Topology>) -> Self {
        Self {
            settings,
            topology,
            emissions: VecDeque::new(),
            emission_count: 0,
            packets: Schedule::default(),
            sensor_free_ms: BTreeMap::new(),
            transmitters: BTreeMap::new(),
        }
    }

    /// Transmits `packet` on a random frequency, after the sensor's earlier packets.
    pub fn send_uplink(
        &mut self,
        now_ms: u64,
        sensor: SensorId,
        packet: &[u8],
        random: &mut impl Rng,
    ) {
        let free_ms = self.sensor_free_ms.entry(sensor).or_default();
        let start_ms = now_ms.max(*free_ms);
        *free_ms =
            start_ms + get_airtime_us(self.settings.spreading_factor, packet.len()).div_ceil(1000);
        let emission = Emission {
            sensor,
            station: None,
            times_ms: start_ms..*free_ms,
            frequency_hz: FIRST_FREQUENCY_HZ
                + FREQUENCY_STEP_HZ * random.random_range(0..FREQUENCY_COUNT),
        };
        self.add_emission(emission, packet.to_vec());
    }

    /// Has `station` transmit `packet` in one of the sensor's receive windows.
    pub fn send_reply(&mut self, now_ms: u64, station: StationId, sensor: SensorId, packet: &[u8]) {
        let downlinks = self
            .get_transmitter(now_ms, station)
            .send_reply(now_ms, sensor, packet);
        self.add_downlinks(station, downlinks);
    }

    pub fn get_next_due_ms(&self) -> u64 {
        self.packets.get_next_due_ms()
    }

    /// Returns the next packet that has ended.
    pub fn poll_reception(&mut self, now_ms: u64) -> Option<Reception> {
        let (sequence, emission, packet) = self.packets.pop_due(now_ms)?;
        while self
            .emissions
            .pop_front_if(|(_, old)| old.times_ms.end + HISTORY_MS < now_ms)
            .is_some()
        {}
        let (sensor, times_ms) = (emission.sensor, &emission.times_ms);
        let overlapping: Vec<&Emission> = (self.emissions.iter())
            .filter(|(other_sequence, other)| {
                *other_sequence != sequence
                    && other.times_ms.start < times_ms.end
                    && times_ms.start < other.times_ms.end
            })
            .map(|(_, other)| other)
            .collect();
        let is_on_frequency = |other: &Emission| other.frequency_hz == emission.frequency_hz;
        if emission.station.is_some() {
            let is_lost = overlapping.iter().any(|other| match other.station {
                Some(station) => {
                    is_on_frequency(other) && self.get_audible_stations(sensor).contains(&station)
                }
                None => other.sensor == sensor,
            });
            let receivers = if is_lost { Vec::new() } else { vec![None] };
            return Some(Reception {
                sensor,
                is_downlink: true,
                receivers,
                packet,
            });
        }
        let mut stations = self.get_audible_stations(sensor).to_vec();
        stations.retain(|station| {
            !overlapping.iter().any(|other| match other.station {
                Some(sender) => sender == *station,
                None => {
                    is_on_frequency(other)
                        && self.get_audible_stations(other.sensor).contains(station)
                }
            })
        });
        let uplink = Uplink {
            end_ms: times_ms.end,
            counter_us: 0,
            frequency_hz: emission.frequency_hz,
            spreading_factor: self.settings.spreading_factor,
            is_synchronization: Frame::parse(&packet).is_ok_and(|frame| frame.is_empty()),
        };
        let is_last_fragment = identify_uplink(&packet).is_some_and(|(_, is_last)| is_last);
        for &station in &stations {
            let downlinks = self.get_transmitter(now_ms, station).handle_uplink(
                sensor,
                uplink,
                is_last_fragment,
            );
            self.add_downlinks(station, downlinks);
        }
        let receivers = stations.into_iter().map(Some).collect();
        Some(Reception {
            sensor,
            is_downlink: false,
            receivers,
            packet,
        })
    }

    fn get_audible_stations(&self, sensor: SensorId) -> &[StationId] {
        let index = self.topology.find_sensor(sensor);
        index.map_or(&[], |index| &self.topology.sensors[index].audible_stations)
    }

    fn get_transmitter(&mut self, now_ms: u64, station: StationId) -> &mut ReceiveWindows {
        self.transmitters.entry(station).or_insert_with(|| {
            let mut windows = ReceiveWindows::new(now_ms, Region::Eu868);
            if self.settings.disables_second_window {
                windows.disable_window(1);
            }
            windows
        })
    }

    fn add_downlinks(&mut self, station: StationId, downlinks: Vec<Downlink>) {
        for downlink in downlinks {
            let emission = Emission {
                sensor: downlink.sensor,
                station: Some(station),
                times_ms: downlink.times_ms,
                frequency_hz: downlink.frequency_hz,
            };
            self.add_emission(emission, downlink.packet);
        }
    }

    fn add_emission(&mut self, emission: Emission, packet: Vec<u8>) {
        self.emission_count += 1;
        self.emissions
            .push_back((self.emission_count, emission.clone()));
        (self.packets).push(
            emission.times_ms.end,
            (self.emission_count, emission, packet),
        );
    }
}
