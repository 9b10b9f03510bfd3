//! Whether a LoRa radio carries a deployment's sensors. `docs/spec/radio-planning.md` has the model.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, bail, ensure};
use pastnet_evidence::Registry;
use pastnet_protocol::lora::{DutyCycle, Region, SPREADING_FACTORS, get_airtime_us};
use pastnet_protocol::{MAX_FRAGMENT_BYTES, SensorId, StationId, split_datagram};
use pastnet_sensor::SensorConfig;
use pastnet_storage::LoraSettings;
use pastnet_storage::config_files::{ConfigFile, Table};
use serde::{Deserialize, Serialize};

use crate::coverage::Coverage;
use crate::spec::SensorSpec;

const FREQUENCY_COUNT: f64 = 8.0;
/// The first byte, the packed header, the flags or gap check, and the link tag.
const FRAME_OVERHEAD_BYTES: usize = 16;
/// What the general layout adds for a sample period that is no multiple of 5 s.
const GENERAL_HEADER_BYTES: usize = 7;
const CHALLENGE_BYTES: f64 = 8.0;
const CHALLENGE_INTERVAL_S: f64 = 600.0;
const ACK_BYTES: usize = 24;
/// The sensor's 1%, which it keeps in every region, as far as its token bucket lets it use that without end.
const MAX_SENSOR_DUTY: f64 = 0.01 * DutyCycle::SUSTAINED_PERCENT as f64 / 100.0;
/// Each lost frame is repeated, so above this offered load per frequency the losses feed themselves.
const MAX_CHANNEL_LOAD: f64 = 0.06;
/// Both windows allow 8.8%. Half is left for losses, and a transmitting station hears nothing.
const MAX_STATION_DUTY: f64 = 0.04;
/// In order of preference: a sensor notices a loss sooner with more frequent acks.
const BLOCKS_PER_ACK_CHOICES: [u8; 4] = [1, 2, 4, 7];
const SUGGESTED_PERIODS_S: [u64; 14] = [
    10, 15, 20, 30, 60, 120, 180, 300, 600, 900, 1_800, 3_600, 21_600, 86_400,
];

const BATTERY_MAH: f64 = 19_000.0;
const USABLE_BATTERY_SHARE: f64 = 0.7;
const TRANSMIT_MA: f64 = 45.0;
const RECEIVE_MA: f64 = 5.0;
/// An empty receive window lasts as long as this packet would.
const EMPTY_WINDOW_BYTES: usize = 0;
/// 100 ms at 15 mA for the hashes and the state write.
const READING_MA_S: f64 = 1.5;
const SLEEP_MA: f64 = 0.01;
const HOURS_PER_YEAR: f64 = 8_766.0;

/// A deployment's LoRa settings, which stations and exported sensor states receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioSettings {
    pub spreading_factor: u8,
    /// A sensor asks for at most one ack per this many samples.
    pub min_blocks_per_ack: u8,
    pub lora: LoraSettings,
}

impl ConfigFile for RadioSettings {
    const VERSION: i64 = 2;

    fn upgrade_table(table: &mut Table) {
        LoraSettings::upgrade_table(table);
    }
}

impl RadioSettings {
    pub fn configure_sensor(self, config: SensorConfig) -> SensorConfig {
        SensorConfig {
            blocks_per_ack: config.blocks_per_ack.max(self.min_blocks_per_ack),
            max_frame_bytes: self.get_max_packet_bytes().unwrap_or(0),
            ..config.with_lora(self.spreading_factor)
        }
    }

    fn get_max_packet_bytes(self) -> Option<u16> {
        self.lora.region.get_max_uplink_bytes(self.spreading_factor)
    }
}

/// The worst figures of any sensor or station. Shares are from 0 to 1.
#[derive(Clone, Debug, PartialEq)]
pub struct RadioPlan {
    pub settings: RadioSettings,
    pub max_audible_sensor_count: usize,
    /// Airtime per second and frequency at a station.
    pub channel_load: f64,
    pub sensor_duty: f64,
    pub station_duty: f64,
    pub battery_years: f64,
}

impl RadioPlan {
    /// Plans the sensors in service on `spreading_factor`. The error names what would fit instead.
    pub fn create(
        registry: &Registry,
        coverage: &Coverage,
        spreading_factor: u8,
        lora: LoraSettings,
    ) -> Result<Self> {
        lora.get_power_dbm()?;
        let carries_frames = |factor: &u8| lora.region.get_max_uplink_bytes(*factor).is_some();
        ensure!(
            carries_frames(&spreading_factor),
            "lora-sf{spreading_factor} cannot carry the frames in {}: a packet of {MAX_FRAGMENT_BYTES} bytes exceeds the dwell time of {} ms. Use at most lora-sf{}",
            lora.region.name(),
            Region::MAX_DWELL_TIME_US / 1000,
            SPREADING_FACTORS.filter(carries_frames).max().unwrap_or(0)
        );
        let plan = Self::choose(registry, coverage, spreading_factor, lora, 0);
        let Some((problem, excess)) = plan.find_problem() else {
            return Ok(plan);
        };
        let fits = |factor, min_period_s: u64| {
            Self::choose(registry, coverage, factor, lora, 1000 * min_period_s)
                .find_problem()
                .is_none()
        };
        let mut remedies = Vec::new();
        if let Some(period_s) = SUGGESTED_PERIODS_S
            .into_iter()
            .find(|period_s| fits(spreading_factor, *period_s))
        {
            remedies.push(format!("sample periods of at least {period_s}s"));
        }
        if let Some(lower) =
            (*SPREADING_FACTORS.start()..spreading_factor).rfind(|lower| fits(*lower, 0))
        {
            remedies.push(format!("--radio lora-sf{lower}, where its range suffices"));
        }
        if plan.sensor_duty <= MAX_SENSOR_DUTY {
            let count = (plan.max_audible_sensor_count as f64 / excess) as usize;
            remedies.push(format!("at most {count} sensors audible at each station"));
        }
        bail!(
            "lora-sf{spreading_factor} cannot carry this deployment: {problem}.\n{plan}\nWhat would fit: {}",
            remedies.join("; or ")
        )
    }

    /// Gives the long window, which saves airtime, to the `sensors` that have no length.
    pub fn assign_window_lengths(sensors: &mut [SensorSpec]) {
        for sensor in sensors {
            let long_length = pastnet_protocol::get_long_window_length(sensor.sample_period_ms);
            sensor.window_length.get_or_insert(long_length);
        }
    }

    /// Fails if the deployment after a change, `next`, exceeds a limit further than `previous` does.
    pub fn check_change(
        settings: RadioSettings,
        [previous, next]: [(&Registry, &Coverage); 2],
    ) -> Result<()> {
        let [previous, plan] = [previous, next]
            .map(|(registry, coverage)| Self::compute(registry, coverage, settings, 0));
        let previous_excess = previous.find_problem().map_or(0.0, |(_, excess)| excess);
        match plan.find_problem() {
            Some((problem, excess)) if excess > previous_excess => bail!(
                "the radio cannot carry the new sensors: {problem}.\n{plan}\n\
                 Give them longer sample periods or other audible stations"
            ),
            _ => Ok(()),
        }
    }

    /// Returns the plan with the most frequent acks that the stations have airtime for.
    fn choose(
        registry: &Registry,
        coverage: &Coverage,
        spreading_factor: u8,
        lora: LoraSettings,
        min_period_ms: u64,
    ) -> Self {
        let compute = |min_blocks_per_ack| {
            Self::compute(
                registry,
                coverage,
                RadioSettings {
                    spreading_factor,
                    min_blocks_per_ack,
                    lora,
                },
                min_period_ms,
            )
        };
        let [choices @ .., last_choice] = BLOCKS_PER_ACK_CHOICES;
        (choices.into_iter().map(compute))
            .find(|plan| plan.station_duty <= MAX_STATION_DUTY)
            .unwrap_or_else(|| compute(last_choice))
    }

    /// Sensors with a period below `min_period_ms` count with that period and its default window.
    fn compute(
        registry: &Registry,
        coverage: &Coverage,
        settings: RadioSettings,
        min_period_ms: u64,
    ) -> Self {
        let mut plan = Self {
            settings,
            max_audible_sensor_count: 0,
            channel_load: 0.0,
            sensor_duty: 0.0,
            station_duty: 0.0,
            battery_years: f64::INFINITY,
        };
        let get_airtime_s = |bytes| get_airtime_us(settings.spreading_factor, bytes) as f64 / 1e6;
        let bandwidth_khz = f64::from(settings.lora.region.get_downlink_bandwidth_khz());
        let get_downlink_s = |bytes| get_airtime_s(bytes) * 125.0 / bandwidth_khz;
        // The audible sensors, their uplink duty and the station's own duty.
        let mut stations = BTreeMap::<StationId, (usize, f64, f64)>::new();
        for (id, sensor) in registry
            .list_sensors()
            .filter(|(id, _)| registry.get_successor(*id).is_none())
        {
            let period_ms = sensor.sample_period_ms.max(min_period_ms);
            let mut config = SensorConfig::new(id, registry.parameters().quorum, period_ms);
            config.witness_length = registry.parameters().witness_length;
            config.window_length = match period_ms == sensor.sample_period_ms {
                true => sensor.window_length,
                false => pastnet_protocol::get_long_window_length(period_ms),
            };
            let period_s = period_ms as f64 / 1000.0;
            let ack_period_s =
                period_s * f64::from(settings.configure_sensor(config).blocks_per_ack);
            let challenge_bytes =
                CHALLENGE_BYTES * period_s / ack_period_s.max(CHALLENGE_INTERVAL_S);
            let frame = vec![
                0;
                estimate_frame_bytes(&config, sensor.variables.len())
                    + challenge_bytes as usize
            ];
            let max_bytes = settings.get_max_packet_bytes().unwrap_or(0).into();
            let mut uplink_duty = 0.0;
            split_datagram(SensorId(0), &frame, max_bytes, |packet| {
                uplink_duty += get_airtime_s(packet.len()) / period_s
            });
            let ack_duty = get_downlink_s(ACK_BYTES) / ack_period_s;
            let audible_stations = coverage.get_audible_stations(id);
            for &station in audible_stations {
                let (count, received_duty, sent_duty) = stations.entry(station).or_default();
                *count += 1;
                *received_duty += uplink_duty;
                *sent_duty += ack_duty / audible_stations.len() as f64;
            }
            let receive_duty = ack_duty + 2.0 * get_downlink_s(EMPTY_WINDOW_BYTES) / period_s;
            let mean_ma = TRANSMIT_MA * uplink_duty
                + RECEIVE_MA * receive_duty
                + READING_MA_S / period_s
                + SLEEP_MA;
            let years = BATTERY_MAH * USABLE_BATTERY_SHARE / mean_ma / HOURS_PER_YEAR;
            plan.battery_years = plan.battery_years.min(years);
            plan.sensor_duty = plan.sensor_duty.max(uplink_duty);
        }
        for (count, received_duty, sent_duty) in stations.into_values() {
            plan.max_audible_sensor_count = plan.max_audible_sensor_count.max(count);
            plan.channel_load = plan.channel_load.max(received_duty / FREQUENCY_COUNT);
            plan.station_duty = plan.station_duty.max(sent_duty);
        }
        plan
    }

    fn list_figures(&self) -> [(&'static str, f64, f64); 3] {
        [
            ("channel load", self.channel_load, MAX_CHANNEL_LOAD),
            ("sensor duty", self.sensor_duty, MAX_SENSOR_DUTY),
            ("station duty", self.station_duty, MAX_STATION_DUTY),
        ]
    }

    /// Describes the figure that is furthest above its limit, and returns their ratio.
    fn find_problem(&self) -> Option<(String, f64)> {
        let ratios = self
            .list_figures()
            .map(|(name, value, limit)| (name, value / limit));
        let (name, ratio) = ratios
            .into_iter()
            .max_by(|left, right| left.1.total_cmp(&right.1))?;
        (ratio > 1.0).then(|| (format!("the {name} is {ratio:.1} times its limit"), ratio))
    }
}

/// The mean size of a frame whose values take two bytes each.
pub(super) fn estimate_frame_bytes(config: &SensorConfig, channel_count: usize) -> usize {
    let payload_bytes = match channel_count {
        1 => 3,
        _ => 3 + 4 * channel_count,
    };
    let witness_bytes = (config.quorum.slot_count() * usize::from(config.witness_length))
        .div_ceil(config.window_length.into());
    let is_general = !config.sample_period_ms.is_multiple_of(5_000);
    FRAME_OVERHEAD_BYTES
        + GENERAL_HEADER_BYTES * usize::from(is_general)
        + payload_bytes
        + witness_bytes
}

impl fmt::Display for RadioPlan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RadioSettings {
            spreading_factor,
            min_blocks_per_ack,
            lora,
        } = self.settings;
        writeln!(
            formatter,
            "radio             LoRa SF{spreading_factor}, 125 kHz, {FREQUENCY_COUNT} frequencies, {}; at most one ack per {min_blocks_per_ack} reading(s), at {} dBm",
            lora.region.name(),
            lora.get_power_dbm().map_err(|_| fmt::Error)?
        )?;
        writeln!(
            formatter,
            "audible sensors   at most {} at one station",
            self.max_audible_sensor_count
        )?;
        for (name, value, limit) in self.list_figures() {
            writeln!(
                formatter,
                "{name:<17} {:.2}% (limit {:.1}%)",
                100.0 * value,
                100.0 * limit
            )?;
        }
        // The vulnerable time of unslotted ALOHA is two packets.
        let collision_share = 1.0 - (-2.0 * self.channel_load).exp();
        writeln!(
            formatter,
            "collisions        {:.1}% of packets at the busiest station",
            100.0 * collision_share
        )?;
        write!(
            formatter,
            "battery life      {:.1} years, for {:.0}% of {BATTERY_MAH} mAh; {TRANSMIT_MA} mA sending, {RECEIVE_MA} mA listening,\n\
             {:18}{READING_MA_S} mAs per reading, {SLEEP_MA} mA asleep; without the probe, losses and self-discharge",
            self.battery_years,
            100.0 * USABLE_BATTERY_SHARE,
            ""
        )
    }
}
