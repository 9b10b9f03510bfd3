//! The health of a deployment, from what its stations report about themselves and each other.
//!
//! Reports are not evidence. Figures of a cell are medians over its stations, and a peer counts as
//! faulty only if `k + 1` stations say so, so captured stations cannot decide the outcome.

mod assessment;
mod collection;
mod limited;
mod public_log;
mod setup;

use std::collections::BTreeMap;

pub use assessment::{Observation, assess_cells, assess_health};
pub use collection::{collect_cell_health, collect_health, sample_verdicts};
use pastnet_evidence::CompromiseCause;
use pastnet_protocol::{CellId, SensorId, StationId};
pub use public_log::{CosignerProgress, LogProgress};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One observation of the assessed cells, with their stations and sensors.
#[derive(Clone, Debug, Serialize)]
pub struct Health {
    pub state: DeploymentState,
    pub as_of_ms: u64,
    /// Every station that is not retired, in registry order.
    pub stations: Vec<StationHealth>,
    /// Ascending.
    pub cells: Vec<CellHealth>,
    /// What is affected, by cause, most severe cause first.
    pub problems: BTreeMap<Cause, Vec<String>>,
    /// Sensors that are not retired.
    pub sensor_count: usize,
    /// Those of them whose cell has no serving station, so that it is unknown whether they are silent.
    pub unknown_sensor_count: usize,
    /// Sensors whose readings are overdue. They do not affect `state`.
    pub silent_sensors: Vec<SilentSensor>,
    /// Sensors without any reading whose first one is not overdue yet.
    #[serde(skip)]
    awaited_sensors: Vec<SensorId>,
    /// The names of the sensors that have sent readings far faster than their sample period in the
    /// last day. They do not affect `state`: `replay` does the same.
    pub off_schedule_sensors: Vec<String>,
    /// The declarations in force that cells have made by themselves.
    pub cell_declarations: Vec<CellDeclaration>,
}

/// A sensor that its cell has declared.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct CellDeclaration {
    /// The sensor's name.
    pub id: String,
    /// `fork` or `tamper`.
    #[schema(value_type = String)]
    pub cause: CompromiseCause,
    /// The timestamp of the evidence. Readings from it to `compromised_at_ms` may be a thief's.
    pub suspect_from_ms: u64,
    pub compromised_at_ms: u64,
    /// The arguments of the command that moves the compromise back, unless an operator has declared it.
    pub remedy: Option<Vec<String>>,
}

impl Health {
    /// Iterates over the sensors that are silent or have never been heard, with their last reading.
    pub fn list_unreported_sensors(&self) -> impl Iterator<Item = (SensorId, Option<u64>)> {
        let silent = self
            .silent_sensors
            .iter()
            .map(|silent| (silent.sensor, silent.last_reading_ms));
        silent.chain(self.awaited_sensors.iter().map(|sensor| (*sensor, None)))
    }

    /// Returns whether `cell` was assessed.
    pub fn has_cell(&self, cell: CellId) -> bool {
        (self.cells.binary_search_by_key(&cell.0, |known| known.id)).is_ok()
    }

    fn add_problem(&mut self, cause: Cause, subject: &str) {
        let subjects = self.problems.entry(cause).or_default();
        if subjects.last().is_none_or(|last| last != subject) {
            subjects.push(subject.to_owned());
        }
        self.state = match self.problems.contains_key(&Cause::CellWithoutQuorum) {
            true => DeploymentState::Unavailable,
            false => DeploymentState::Degraded,
        };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeploymentState {
    Healthy,
    /// There is a problem, and every cell has a quorum.
    Degraded,
    /// A cell has no quorum.
    Unavailable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StationState {
    Serving,
    /// It answers, and one of its slots does not count towards a quorum.
    CatchingUp,
    /// It answers, and too few others of its cell do for it to serve.
    WithoutQuorum,
    /// It does not answer.
    Unknown,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct StationHealth {
    #[serde(skip)]
    pub station: StationId,
    /// The station's name.
    pub id: String,
    pub state: StationState,
    /// The version of its program, as it reports it.
    pub release: Option<String>,
    /// Why the state is unknown.
    pub error: Option<String>,
    /// The least distance of the station's clock from this machine's that the round trip allows.
    pub clock_offset_ms: Option<i64>,
    /// Free disk space divided by the expected growth of the station's sealed segments.
    pub disk_days_left: Option<u64>,
    /// The UTC date on which those days end, and the station stops acking.
    pub disk_full_on: Option<String>,
    pub spooled_frames: Option<u64>,
    /// The further hours of an outage for which the station's spool would take all frames that it hears.
    pub spool_hours: Option<u64>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct CellHealth {
    pub id: u16,
    /// Station names by slot.
    pub stations: Vec<String>,
    pub serving_count: usize,
    /// The least number of copies of a seal: the members that answer, and lack no seal.
    pub copy_count: usize,
    pub quorum_size: usize,
    pub unsealed_readings: Option<u64>,
    pub pending_readings: Option<u64>,
    pub oldest_pending_ms: Option<u64>,
    /// Since the stations started.
    pub skipped_samples: Option<u64>,
    pub last_seal_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SilentSensor {
    #[serde(skip)]
    pub sensor: SensorId,
    /// The sensor's name.
    pub id: String,
    /// `None` if no reading is known.
    pub last_reading_ms: Option<u64>,
}

/// Why the deployment needs attention, in order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    CellWithoutQuorum,
    HistoryWithoutQuorum,
    TimeUnconfirmed,
    SensorDeclaredByCell,
    CellAtRisk,
    DiskFull,
    StationUnknown,
    StationDeclared,
    StationMisbehaving,
    BlocksWithoutWitnesses,
    MessagesRejected,
    StationIsolated,
    StationWithoutQuorum,
    LinkSaturated,
    StationSlow,
    DiskDamaged,
    StationCatchingUp,
    OldSealsMissing,
    ClockOffset,
    DiskLow,
    SealOverdue,
    RelaySpooling,
    RadioCannotAnswer,
    RadioPowerChanged,
    KeyOnline,
    AnchorMissing,
    ArchiveOverdue,
    LogOverdue,
    CosignerFailing,
    DeliveryLimitMissing,
    ReplacedSensorInService,
    RecordUnpublished,
    RecordUnmigrated,
}

impl Cause {
    /// Returns a heading for the affected stations or cells.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::CellWithoutQuorum => "Cells without a quorum",
            Self::HistoryWithoutQuorum => "Cells without a quorum for their old readings",
            Self::TimeUnconfirmed => "Stations that await `pastnet confirm-time`",
            Self::SensorDeclaredByCell => "Sensors that their cell has declared cloned or opened",
            Self::CellAtRisk => "Cells that one more failure would stop",
            Self::StationUnknown => "Stations that do not answer",
            Self::StationDeclared => "Declared stations that still hold a slot",
            Self::BlocksWithoutWitnesses => "Sources of blocks without valid witnesses",
            Self::StationMisbehaving => "Stations whose own signatures prove that they misbehave",
            Self::MessagesRejected => {
                "Stations whose messages their peers reject, as from another release"
            }
            Self::StationIsolated => "Stations that their peers do not hear",
            Self::StationWithoutQuorum => "Stations that hear too few members of their cell",
            Self::LinkSaturated => "Stations whose link is saturated",
            Self::StationSlow => "Members with a round trip of over 2 s",
            Self::DiskDamaged => "Stations with a stale, empty or damaged disk",
            Self::StationCatchingUp => "Stations that are catching up",
            Self::OldSealsMissing => "Stations that still copy their old seals",
            Self::ClockOffset => "Stations with a wrong clock",
            Self::DiskFull => "Stations that ack nothing, because their disks are full",
            Self::DiskLow => "Stations with under 30 days of disk left",
            Self::SealOverdue => "Cells without a seal for three intervals",
            Self::RelaySpooling => "Relays with undelivered frames",
            Self::RadioCannotAnswer => "Stations that hear LoRa frames but cannot answer them",
            Self::RadioPowerChanged => "Stations whose concentrator lacks the transmit power",
            Self::KeyOnline => "Keys on this machine that belong offline",
            Self::AnchorMissing => "No timestamp authority has anchored the recent seals",
            Self::ArchiveOverdue => "Cells whose archive is not advancing",
            Self::LogOverdue => "Gateways whose public log is over 5 minutes behind",
            Self::CosignerFailing => "Cosigners without a recent signature",
            Self::DeliveryLimitMissing => {
                "Settings without which a stolen sensor can backdate readings"
            }
            Self::ReplacedSensorInService => "Replaced sensors whose new readings still verify",
            Self::RecordUnpublished => "Records that do not apply yet",
            Self::RecordUnmigrated => {
                "Records that await `pastnet migrate`, after an upgrade or a recovery"
            }
        }
    }
}

/// What the gateway has last done, which it keeps in its directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveProgress {
    pub last_archived_ms: Option<u64>,
    pub last_anchor_ms: Option<u64>,
    /// The cells whose last complete pass is overdue.
    pub unarchived_cells: Vec<u16>,
}

impl ArchiveProgress {
    /// The JSON file in the gateway's directory.
    pub const FILE_NAME: &str = "progress.json";

    /// Reads the file in `gateway_directory`. A missing or invalid one means no progress.
    pub fn load(gateway_directory: &std::path::Path) -> Self {
        let json = std::fs::read(gateway_directory.join(Self::FILE_NAME)).unwrap_or_default();
        serde_json::from_slice(&json).unwrap_or_default()
    }
}
