//! The scenario file: a deployment, a workload, timed faults and expectations.
//!
//! The simulator and the runner of real processes read the same schema, which `docs/internals/scenarios.md`
//! introduces.

mod duration;
mod expectations;
mod fault;
mod link;
mod random;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub use duration::{Interval, Offset};
pub use expectations::{Deadline, Expectations};
pub use fault::{Attack, Behaviour, Direction, Fault, FaultKind, SensorSelector, StationSelector};
pub use link::{Backhaul, Link, LinkProfile};
pub use random::{generate_outage_scenario, generate_scenario};

/// Version of the scenario format.
pub const SCENARIO_VERSION: u32 = 1;

/// The most times that one fault may recur.
const MAX_REPETITIONS: u64 = 1_000;

/// A scenario file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub version: u32,
    /// Seeds every random choice of the workload, the faults and the adversaries.
    #[serde(default)]
    pub seed: u64,
    /// How long sensors sample before they close their windows.
    pub duration: Interval,
    /// How long after `duration` every reading must have its verdict.
    #[serde(default = "get_default_settle_timeout")]
    pub settle_timeout: Interval,
    /// Readings taken this early are left out of the latency percentiles.
    #[serde(default)]
    pub warm_up: Interval,
    pub deployment: DeploymentShape,
    pub sensors: Vec<SensorClass>,
    #[serde(default)]
    pub radio: RadioConditions,
    pub lora: Option<Lora>,
    #[serde(default)]
    pub backhaul: Backhaul,
    #[serde(default)]
    pub queries: QueryLoad,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub expect: Expectations,
}

fn get_default_settle_timeout() -> Interval {
    Interval::from_seconds(180)
}

/// The `[deployment]` table. Absent parameters have the defaults of `pastnet init`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeploymentShape {
    pub stations: usize,
    /// How many of the stations, from `station-0` on, have a low reliability.
    pub unreliable_stations: Option<usize>,
    pub cells: Option<usize>,
    pub f: Option<u8>,
    pub k: Option<u8>,
    pub testimony_interval: Option<Interval>,
    pub seal_interval: Option<Interval>,
    pub witness_retention: Option<Interval>,
    pub max_delivery_delay: Option<Interval>,
    /// Overrides the stations' batch window.
    pub batch_window: Option<Interval>,
    /// Limits the spool of each station.
    pub max_spool_bytes: Option<u64>,
    /// Overrides the recent time whose seals a stale disk copies before it votes.
    pub recent_history: Option<Interval>,
    /// The least pause of a station after each answer about its old seals.
    pub history_pause: Option<Interval>,
}

/// One `[[sensors]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SensorClass {
    pub class: String,
    pub count: usize,
    pub sample_period: Interval,
    pub channels: usize,
    pub window_length: Option<u8>,
    /// Each sensor hears this many of the stations nearest to it.
    pub audible_stations: usize,
    /// Each sensor's clock runs fast or slow by a random rate up to this.
    pub max_drift_ppm: u32,
    /// The index of the first reading.
    pub first_index: u32,
    pub blocks_per_ack: Option<u8>,
    /// The radio's largest packet.
    pub max_frame_bytes: Option<u16>,
    /// Whether the sensors run the firmware of release 0.2.0, with that release's default window.
    pub emulates_release_0_2: bool,
    /// Whether the sensors run the firmware of release 0.5.0.
    pub emulates_release_0_5: bool,
}

impl SensorClass {
    /// Returns the window length to register, or `None` for the present default.
    pub fn get_window_length(&self) -> Option<u8> {
        let released_length = pastnet_protocol::get_long_window_length(self.sample_period.ms);
        (self.window_length).or(self.emulates_release_0_2.then_some(released_length))
    }
}

impl Default for SensorClass {
    fn default() -> Self {
        Self {
            class: "default".to_owned(),
            count: 1,
            sample_period: Interval::from_seconds(10),
            channels: 1,
            window_length: None,
            audible_stations: 3,
            max_drift_ppm: 0,
            first_index: 0,
            blocks_per_ack: None,
            max_frame_bytes: None,
            emulates_release_0_2: false,
            emulates_release_0_5: false,
        }
    }
}

/// What happens to each datagram, independently in each direction. Rates are probabilities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RadioConditions {
    /// A frame is lost at all audible stations together.
    pub loss: f64,
    /// Each audible station loses a frame on its own.
    pub station_loss: f64,
    pub duplication: f64,
    /// One bit is inverted.
    pub corruption: f64,
    /// A copy arrives up to two minutes later.
    pub replay: f64,
    /// Delays are uniform up to this, which also reorders datagrams.
    pub max_delay: Interval,
}

/// The `[lora]` table, which puts all sensors on LoRa at 125 kHz, 8 frequencies and a duty cycle of 1%.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lora {
    pub spreading_factor: u8,
    /// Limits the stations to 1% too, without the second receive window's 10%.
    #[serde(default)]
    pub disables_second_window: bool,
    /// The sensors are switched on one after another during this time.
    #[serde(default)]
    pub installation_time: Interval,
}

/// The `[queries]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryLoad {
    /// The poll interval of the reader that follows each cell. This is the resolution of the
    /// verification latency.
    pub sweep_interval: Interval,
    /// Whether that reader keeps its proof fresh between polls, as the gateway does at an interval of 2 s.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keeps_proof: bool,
    /// Random queries per second, each for one sensor, skewed towards a few sensors.
    pub point_rate: f64,
}

impl Default for QueryLoad {
    fn default() -> Self {
        Self {
            sweep_interval: Interval::from_seconds(5),
            keeps_proof: false,
            point_rate: 1.0,
        }
    }
}

impl Scenario {
    /// Reads and validates the scenario file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read scenario {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("invalid scenario {}", path.display()))
    }

    /// Parses and validates a scenario.
    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Returns the scenario as TOML that [`Scenario::parse`] accepts.
    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }

    fn validate(&self) -> Result<()> {
        ensure!(
            self.version == SCENARIO_VERSION,
            "version is {}, expected {SCENARIO_VERSION}",
            self.version
        );
        ensure!(
            self.duration.ms > 0,
            "duration is 0, expected a positive duration"
        );
        ensure!(
            self.queries.sweep_interval.ms > 0,
            "sweep_interval is 0, expected a positive duration"
        );
        let point_rate = self.queries.point_rate;
        ensure!(
            (0.0..=1000.0).contains(&point_rate),
            "point_rate is {point_rate}, expected 0 to 1000"
        );
        ensure!(
            self.sensors.iter().any(|class| class.count > 0),
            "the scenario has no sensors"
        );
        self.radio.validate()?;
        if let Some(Lora {
            spreading_factor, ..
        }) = self.lora
        {
            ensure!(
                pastnet_protocol::lora::SPREADING_FACTORS.contains(&spreading_factor),
                "spreading_factor is {spreading_factor}, expected 7 to 12"
            );
        }
        for (fault_index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault)
                .with_context(|| format!("fault {}", fault_index + 1))?;
        }
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        ensure!(
            fault.at.ms <= self.duration.ms,
            "at is {} ms, expected at most duration, {} ms",
            fault.at.ms,
            self.duration.ms
        );
        if let Some(every) = fault.every {
            ensure!(
                fault
                    .duration
                    .is_some_and(|duration| duration.ms < every.ms),
                "every is {} ms, expected more than the fault's duration",
                every.ms
            );
            ensure!(
                self.duration.ms / every.ms <= MAX_REPETITIONS,
                "every is {} ms, which gives more than {MAX_REPETITIONS} repetitions",
                every.ms
            );
        }
        let (takes_stations, takes_sensors) = fault.kind.get_target_kinds();
        ensure!(
            takes_stations || fault.stations.is_none(),
            "this kind takes `sensors`, not `stations`"
        );
        ensure!(
            takes_sensors || fault.sensors.is_none(),
            "this kind takes `stations`, not `sensors`"
        );
        ensure!(
            fault.stations.is_some() || fault.sensors.is_some(),
            "`stations` or `sensors` is missing; `{{}}` selects all"
        );
        let station_fraction = fault
            .stations
            .as_ref()
            .and_then(|selector| selector.fraction);
        let sensor_fraction = fault
            .sensors
            .as_ref()
            .and_then(|selector| selector.fraction);
        for fraction in station_fraction.into_iter().chain(sensor_fraction) {
            validate_probability("fraction", fraction)?;
        }
        match &fault.kind {
            FaultKind::LossyBackhaul { loss } => validate_probability("loss", *loss)?,
            FaultKind::Interference { radio } => radio.validate()?,
            FaultKind::OldDisk { age } => ensure!(
                age.ms <= fault.at.ms,
                "age is {} ms, expected at most `at`, {} ms",
                age.ms,
                fault.at.ms
            ),
            FaultKind::Replace {} | FaultKind::Recover {} => {
                ensure!(fault.duration.is_none(), "this kind takes no duration")
            }
            FaultKind::Plant {} => ensure!(
                fault.duration.is_some(),
                "plant needs a duration, at whose end the sensor is stolen"
            ),
            _ => {}
        }
        Ok(())
    }
}

impl RadioConditions {
    fn validate(&self) -> Result<()> {
        validate_probability("loss", self.loss)?;
        validate_probability("station_loss", self.station_loss)?;
        validate_probability("duplication", self.duplication)?;
        validate_probability("corruption", self.corruption)?;
        validate_probability("replay", self.replay)
    }
}

fn validate_probability(name: &str, value: f64) -> Result<()> {
    ensure!(
        (0.0..=1.0).contains(&value),
        "{name} is {value}, expected 0 to 1"
    );
    Ok(())
}
