//! The record of what sensors, operators, adversaries and readers sent and received.
//!
//! A history is JSON Lines, one [`Event`] per line, in causal order. It is a superset of the history
//! that `pastnet fleet --history` writes. `at_ms` is always the observer's Unix time in milliseconds,
//! never a sensor's or a station's.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// Version of the history format, stated in [`Setup`].
pub const HISTORY_VERSION: u32 = 1;

/// Exact decimals as text, one per channel; `None` is a missing value.
pub type Values = Vec<Option<String>>;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The deployment's parameters. Precedes every other event.
    Setup(Setup),
    /// Facts about one sensor. Precedes the sensor's other events.
    Sensor(SensorFacts),
    /// A sensor persisted a reading. Recorded before the first transmission.
    Taken(Reading),
    /// A sensor accepted an ack for a reading.
    Acked {
        sensor: String,
        index: u32,
        /// When the sensor first asked for the ack, if the reading's own frame did not.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        requested_at_ms: Option<u64>,
        at_ms: u64,
    },
    /// A frame with a block at `index` reached a station for the first time. Simulator only.
    Heard {
        sensor: String,
        index: u32,
        at_ms: u64,
    },
    /// A run that starts at `index` reached a station. It may hold any later reading that has been taken, because
    /// it can be encrypted. Simulator only.
    RunHeard {
        sensor: String,
        index: u32,
        at_ms: u64,
    },
    /// Like [`Self::Heard`] for an honest station that never stops or loses data, and an intact frame. Simulator only,
    /// and only with [`SensorFacts::may_lose_custody`].
    HeardByCustodian {
        sensor: String,
        index: u32,
        at_ms: u64,
    },
    /// Testimony of a quorum of slots for `index` has reached other stations. Simulator only.
    Certified {
        sensor: String,
        index: u32,
        at_ms: u64,
    },
    /// A sensor skipped a sample for lack of buffer space.
    Skipped { sensor: String, at_ms: u64 },
    /// A sensor with a full buffer removed the block at `index`, which had a custody receipt or an ack.
    Evicted {
        sensor: String,
        index: u32,
        at_ms: u64,
    },
    /// A sensor deferred the witnesses of the block at `index`, which starts double windows.
    Deferred {
        sensor: String,
        index: u32,
        at_ms: u64,
    },
    /// A sensor applied a rekey message.
    Rekeyed { sensor: String, at_ms: u64 },
    /// A sensor stopped for good without closing its windows.
    Destroyed { sensor: String, at_ms: u64 },
    /// A thief copied a sensor's state. `last_sample_ms` is the latest sampling time that the sensor
    /// had processed, by its own clock: the keys of all earlier key periods must be erased.
    Stolen {
        sensor: String,
        last_sample_ms: u64,
        at_ms: u64,
    },
    /// An adversary sent a reading that the sensor did not take. Recorded at the first transmission.
    Forged(Reading),
    /// An operator started to submit a declaration.
    Declaring {
        id: String,
        subject: Subject,
        compromise_ms: u64,
        /// If present, the record is an end of service at `compromise_ms`, with this stored time
        /// unless an [`Event::Attested`] states one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        stored_ms: Option<u64>,
        at_ms: u64,
    },
    /// A reader or the operator holds attestations that give the end of service `id` this stored time.
    Attested {
        id: String,
        stored_ms: u64,
        at_ms: u64,
    },
    /// The declaration `id` was acknowledged.
    Declared { id: String, at_ms: u64 },
    /// An operator started to withdraw the declaration `id`.
    Withdrawing { id: String, at_ms: u64 },
    /// The withdrawal of the declaration `id` was acknowledged.
    Withdrawn { id: String, at_ms: u64 },
    /// An operator signed a recovery record for the cell with this index into [`Setup::cells`].
    Recovered { cell: usize, at_ms: u64 },
    /// From `from_ms` to `to_ms` readers will reach a quorum of honest, caught-up stations of `cell`.
    /// Simulator only.
    QuorumAssured {
        cell: usize,
        from_ms: u64,
        to_ms: u64,
        at_ms: u64,
    },
    /// A reader finished a query.
    Query(Query),
    /// The driver omitted a scheduled point query, because too many were open.
    QuerySkipped { at_ms: u64 },
    /// The follower of `cell` reported that it has no quorum.
    SweepFailed { cell: usize, at_ms: u64 },
    /// A station sent a response of `bytes` to a sweep.
    SweepTraffic { bytes: u64, at_ms: u64 },
    /// The driver sampled the stations' resource use.
    Usage(Usage),
    /// The radio's totals so far.
    RadioTraffic(RadioTraffic),
    /// A fault started or ended. Informational.
    Fault { description: String, at_ms: u64 },
    /// The driver saw a violation that queries cannot show, such as a panic or a leaked key.
    Violation {
        rule: Rule,
        detail: String,
        at_ms: u64,
    },
}

/// The parameters on which the promises depend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    pub version: u32,
    pub k: usize,
    /// Station names by cell.
    pub cells: Vec<Vec<String>>,
    /// The stations that the run replaces or recovers, if the driver states them.
    #[serde(default)]
    pub predecessors: Option<Vec<String>>,
    pub clock_tolerance_ms: u64,
    pub witness_retention_ms: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_delivery_delay_ms: Option<u64>,
    /// The longest delay between a scheduled sample and its `taken` event, if the driver bounds it.
    pub max_sampling_delay_ms: Option<u64>,
    /// Latency is measured for the readings taken from this time on.
    pub warm_up_end_ms: u64,
    /// A seal replaces only testimony that is at most this much older.
    #[serde(default)]
    pub seal_interval_ms: u64,
    pub at_ms: u64,
}

/// What the checker knows about a sensor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SensorFacts {
    pub sensor: String,
    /// Index into [`Setup::cells`].
    pub cell: usize,
    pub window_length: u32,
    /// Whether one of the sensor's audible stations has no fault during the run.
    pub has_healthy_relay: bool,
    /// Whether faults without an end may keep the sensor from reaching any station.
    pub is_isolated: bool,
    /// Whether a fault may forge the sensor's custody receipts, or destroy the frames that have them.
    #[serde(default)]
    pub may_lose_custody: bool,
    /// From this time a captured member of the cell may add uncertified copies of a reading.
    #[serde(default)]
    pub copies_from_ms: Option<u64>,
    /// From this time a member of the cell is captured or has lost data, so a certificate may vanish.
    #[serde(default)]
    pub certificate_loss_from_ms: Option<u64>,
    pub at_ms: u64,
}

/// A reading as its producer made it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub sensor: String,
    pub index: u32,
    pub timestamp_ms: u64,
    pub values: Values,
    pub at_ms: u64,
}

/// The node that a declaration names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Sensor(String),
    Station(String),
}

/// The answer to a query for one sensor's readings with timestamps in `from_ms..to_ms`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub sensor: String,
    pub from_ms: u64,
    pub to_ms: u64,
    pub started_ms: u64,
    /// Whether the reader claimed a fresh quorum for the whole range.
    pub is_complete: bool,
    /// Whether the reader could reach fewer than a quorum of the cell at the start of the query, and
    /// either until its end or for long enough that fewer than a quorum responded.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_off: bool,
    /// Whether this is the sensor's last query, after the faults stopped and the system settled.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_final: bool,
    /// Whether a first-time reader asked for this sensor alone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_point: bool,
    /// The rows of the default output.
    pub rows: Vec<Row>,
    /// The rows that `--all-rows` adds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub omitted_rows: Vec<Row>,
    /// For each page, the time of the declaration that the cell itself had made of the sensor, as the
    /// reader knew it. Repeated values are left out, and so is a sole `None`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cell_declarations_ms: Vec<Option<u64>>,
    pub at_ms: u64,
}

/// One reading in the answer to a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub index: u32,
    pub timestamp_ms: u64,
    pub values: Values,
    pub verdict: Verdict,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub reason: String,
    pub received_at_ms: Option<u64>,
    /// `None` if the sensor's clock was unknown.
    pub clock_error_ms: Option<u64>,
}

/// A verdict as a reader reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Verified,
    Tainted,
    Unverifiable,
    Pending,
}

/// The largest value of each resource over the stations that answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub resident_bytes: u64,
    pub open_descriptors: u64,
    pub unsealed_readings: u64,
    pub log_bytes: u64,
    pub at_ms: u64,
}

/// The packets that genuine sensors sent, and that stations sent to sensors, since the last such event of their thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RadioTraffic {
    pub uplink_count: u64,
    pub downlink_count: u64,
    pub bytes: u64,
    pub max_packet_bytes: u64,
    pub at_ms: u64,
}

/// A property that the checker tests.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Rule {
    /// An acked reading is in every complete answer.
    Durability,
    /// A verified reading is exactly what the sensor's keys produced.
    Authenticity,
    /// Stolen sensor state verifies nothing for a used index or a past key period.
    SensorForwardSecurity,
    /// Verified readings have distinct indices and timestamps that do not decrease with index.
    Ordering,
    /// No reading at or after a declared compromise time is verified.
    Taint,
    /// No reading beyond the delivery limit or its sensor's end of service is verified.
    Deadline,
    /// A verified reading stays verified, and under the same records only timely evidence changes a verdict.
    Stability,
    /// A cell declares only a sensor whose keys a thief has used, and from no earlier time.
    FalseAlarm,
    /// A cell declares a sensor whose fork it holds.
    MissedAlarm,
    /// A verdict other than `pending` has its cause and a quorum behind it.
    Soundness,
    /// Default output has every certified row, and no refuted row of a sensor that is not compromised.
    Invention,
    /// `received_at` and `clock_error` are true bounds.
    TimeBounds,
    /// Stolen station keys cannot sign for a past key period.
    StationForwardSecurity,
    /// No witness key leaves a station.
    Secrecy,
    /// Unsealed storage is bounded.
    Boundedness,
    /// Once faults stop, every reading reaches its verdict, and no node stops without a fault.
    Liveness,
}

impl Event {
    /// Returns the observer's time of the event.
    pub fn get_time_ms(&self) -> u64 {
        match self {
            Self::Setup(Setup { at_ms, .. })
            | Self::Sensor(SensorFacts { at_ms, .. })
            | Self::Taken(Reading { at_ms, .. })
            | Self::Forged(Reading { at_ms, .. })
            | Self::Query(Query { at_ms, .. })
            | Self::Usage(Usage { at_ms, .. })
            | Self::RadioTraffic(RadioTraffic { at_ms, .. })
            | Self::Acked { at_ms, .. }
            | Self::Attested { at_ms, .. }
            | Self::Heard { at_ms, .. }
            | Self::RunHeard { at_ms, .. }
            | Self::HeardByCustodian { at_ms, .. }
            | Self::Certified { at_ms, .. }
            | Self::QuerySkipped { at_ms }
            | Self::SweepFailed { at_ms, .. }
            | Self::SweepTraffic { at_ms, .. }
            | Self::Skipped { at_ms, .. }
            | Self::Evicted { at_ms, .. }
            | Self::Deferred { at_ms, .. }
            | Self::Rekeyed { at_ms, .. }
            | Self::Destroyed { at_ms, .. }
            | Self::Stolen { at_ms, .. }
            | Self::Declaring { at_ms, .. }
            | Self::Declared { at_ms, .. }
            | Self::Withdrawing { at_ms, .. }
            | Self::Withdrawn { at_ms, .. }
            | Self::QuorumAssured { at_ms, .. }
            | Self::Recovered { at_ms, .. }
            | Self::Fault { at_ms, .. }
            | Self::Violation { at_ms, .. } => *at_ms,
        }
    }
}

/// Writes events as JSON Lines.
pub struct HistoryWriter {
    path: PathBuf,
    output: BufWriter<File>,
}

impl HistoryWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path)
            .with_context(|| format!("cannot create history {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            output: BufWriter::new(file),
        })
    }

    /// Appends one event.
    pub fn write_event(&mut self, event: &Event) -> Result<()> {
        serde_json::to_writer(&mut self.output, event)
            .map_err(std::io::Error::from)
            .and_then(|()| self.output.write_all(b"\n"))
            .with_context(|| format!("cannot write history {}", self.path.display()))
    }

    /// Writes the buffered events to the file.
    pub fn flush(&mut self) -> Result<()> {
        self.output
            .flush()
            .with_context(|| format!("cannot write history {}", self.path.display()))
    }
}

/// Streams the events of the history at `path`. An error names the file and the line.
pub fn read_history(path: &Path) -> Result<impl Iterator<Item = Result<Event>> + use<>> {
    let file =
        File::open(path).with_context(|| format!("cannot open history {}", path.display()))?;
    let path = path.to_owned();
    let lines = BufReader::new(file).lines().enumerate();
    Ok(lines
        .filter(|(_, line)| !matches!(line, Ok(text) if text.trim().is_empty()))
        .map(move |(line_index, line)| {
            parse_event(line).with_context(|| format!("{} line {}", path.display(), line_index + 1))
        }))
}

fn parse_event(line: std::io::Result<String>) -> Result<Event> {
    let event = serde_json::from_str(&line?)?;
    if let Event::Setup(Setup { version, .. }) = event {
        ensure!(
            version == HISTORY_VERSION,
            "history version is {version}, expected {HISTORY_VERSION}"
        );
    }
    Ok(event)
}
