//! Why a read or a registry operation is incomplete.

use std::fmt;

use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, StationId};

use crate::get_station_name;

/// A failed or incomplete operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// Too few of the cell's stations took part. Pages of the cell may lack readings, and a written
    /// record may or may not take effect.
    #[error("cell {} has no quorum of {quorum_size} stations{}", cell.0, FailureList(failures))]
    NoQuorum {
        cell: CellId,
        quorum_size: usize,
        failures: Vec<StationFailure>,
    },
    #[error("cell {} is not in the registry", .0.0)]
    UnknownCell(CellId),
    #[error("station {} is not in the registry", .0.0)]
    UnknownStation(StationId),
    #[error("request to {0}")]
    Request(StationFailure),
    #[error("the record is invalid: {0}")]
    InvalidRecord(String),
    /// `offset_ms` is the stations' time minus this machine's.
    #[error(
        "this machine's clock is {:.1} s {} the stations' clocks, so nothing more was signed; correct it and repeat the command",
        offset_ms.unsigned_abs() as f64 / 1000.0,
        if *offset_ms < 0 { "ahead of" } else { "behind" }
    )]
    ClockOffset { offset_ms: i64 },
}

impl ClientError {
    pub(crate) fn new_no_quorum<'a>(
        registry: &Registry,
        cell: CellId,
        failures: impl Iterator<Item = (StationId, Option<&'a str>)>,
    ) -> Self {
        let create_failure = |(station, cause): (_, Option<&str>)| {
            StationFailure::new(registry, station, cause.unwrap_or("no response"))
        };
        Self::NoQuorum {
            cell,
            quorum_size: registry.parameters().quorum.size(),
            failures: failures.map(create_failure).collect(),
        }
    }
}

/// Why one station did not count.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StationFailure {
    pub station: StationId,
    pub station_name: String,
    pub cause: String,
}

impl StationFailure {
    /// A refusal's text comes from an untrusted station and ends up in terminals.
    const MAX_CAUSE_CHARACTERS: usize = 200;

    pub(crate) fn new(registry: &Registry, station: StationId, cause: &str) -> Self {
        let printable = cause.chars().filter(|character| !character.is_control());
        Self {
            station,
            station_name: get_station_name(registry, station),
            cause: printable.take(Self::MAX_CAUSE_CHARACTERS).collect(),
        }
    }
}

impl fmt::Display for StationFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.station_name, self.cause)
    }
}

struct FailureList<'a>(&'a [StationFailure]);

impl fmt::Display for FailureList<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0
            .iter()
            .try_for_each(|failure| write!(formatter, "; {failure}"))
    }
}
