//! The kinds of registry record.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use pastnet_protocol::{
    CellId, MAX_SLOTS, MAX_WITNESS_LENGTH, MIN_WITNESS_LENGTH, Quorum, SensorId, StationId,
};
use serde::{Deserialize, Serialize};

use super::{Scope, SensorBatch, hex_list};
use crate::{Hash, get_key_period};

/// What a record states. An operator key may sign only the first four kinds: none of them
/// changes whose signatures count. Of two root-signed definitions of one thing, the one issued
/// later applies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordBody {
    Sensors(SensorBatch),
    /// Admits a transport key as a reader.
    Reader(NamedKey),
    Declaration(Declaration),
    Withdrawal(Withdrawal),
    Parameters(Parameters),
    Stations(Vec<Station>),
    Cells(Vec<Cell>),
    /// Certifies an operator key.
    Operator(NamedKey),
    Revocation(Revocation),
    Replacement(Replacement),
    Recovery(Recovery),
    Rekeys(Rekeys),
}

/// The settings that all stations and readers of a deployment share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parameters {
    /// Must not change during the life of a deployment.
    pub quorum: Quorum,
    /// In bytes. Must not change during the life of a deployment.
    pub witness_length: u8,
    pub clock_tolerance_ms: u64,
    pub testimony_interval_ms: u64,
    pub seal_interval_ms: u64,
    pub witness_retention_ms: u64,
}

impl Parameters {
    /// Returns a message that names the first parameter with an unusable value.
    pub fn validate(&self) -> Result<(), String> {
        let Quorum { f, k } = self.quorum;
        Quorum::new(f, k).map_err(|error| format!("f is {f} and k is {k}: {error}"))?;
        if !(MIN_WITNESS_LENGTH..=MAX_WITNESS_LENGTH).contains(&self.witness_length.into()) {
            return Err(format!(
                "witness_length is {}; expected {MIN_WITNESS_LENGTH} to {MAX_WITNESS_LENGTH}",
                self.witness_length
            ));
        }
        if self.testimony_interval_ms == 0 || self.seal_interval_ms == 0 {
            return Err("testimony_interval_ms and seal_interval_ms must be above 0".to_owned());
        }
        Ok(())
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            quorum: Quorum { f: 3, k: 2 },
            witness_length: 8,
            clock_tolerance_ms: 2_000,
            testimony_interval_ms: 5_000,
            seal_interval_ms: 3_600_000,
            witness_retention_ms: 180 * 86_400_000,
        }
    }
}

/// A position in decimal degrees (WGS 84).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coordinates {
    pub latitude: f64,
    pub longitude: f64,
}

/// A base station. A later definition may change everything but `signing_root`, on which the
/// station's past signatures depend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Station {
    pub id: StationId,
    pub name: String,
    pub region: String,
    pub coordinates: Option<Coordinates>,
    pub radio_address: SocketAddr,
    pub backhaul_address: SocketAddr,
    pub metrics_address: SocketAddr,
    /// The Ed25519 public key of its backhaul connections.
    #[serde(with = "hex")]
    pub transport_key: [u8; 32],
    /// The result of [`crate::Signer::get_signing_root`].
    #[serde(with = "hex")]
    pub signing_root: Hash,
}

/// A cell's first slot holders (generation 0), by slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    pub id: CellId,
    pub stations: Vec<StationId>,
}

/// An Ed25519 public key and the name of its holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedKey {
    pub name: String,
    #[serde(with = "hex")]
    pub key: [u8; 32],
}

/// Ends the authority of an operator, reader or station transport key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    #[serde(with = "hex")]
    pub key: [u8; 32],
    pub reason: String,
    /// The key's records that stay effective. A thief can backdate `issued_at_ms`, so only a list
    /// can separate the genuine records from the others.
    #[serde(with = "hex_list")]
    pub retained_records: Vec<Hash>,
}

/// Whose keys a [`Declaration`] states to be compromised.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// One or more sensors of one cell.
    Sensors(Vec<SensorId>),
    Station {
        station: StationId,
        /// The latest key period in which the station is known to have signed before `at_ms`.
        /// A station that stopped evolving its key exposes every period from this one on.
        last_proven_period: Option<u32>,
    },
}

/// States that `subject` is compromised from `at_ms` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    pub subject: Subject,
    pub at_ms: u64,
    pub reason: String,
}

impl Declaration {
    /// Returns the first key period whose keys the captor of a station may hold.
    pub fn get_capture_period(&self) -> u32 {
        let proven_period = match self.subject {
            Subject::Station {
                last_proven_period, ..
            } => last_proven_period,
            Subject::Sensors(_) => None,
        };
        get_key_period(self.at_ms).min(proven_period.unwrap_or(u32::MAX))
    }
}

/// Cancels a declaration. Only the root key can cancel one that the root key signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The id of the declaration's record.
    #[serde(with = "hex")]
    pub declaration: Hash,
    /// The scope of the declaration's record.
    pub scope: Scope,
    pub reason: String,
}

/// Gives a slot to a new holder and retires the previous one. It has no effect until the slot
/// has reached `generation - 1`, and none if `station` has held any slot of the cell before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotChange {
    pub slot: u8,
    pub generation: u16,
    pub station: StationId,
    /// The new holder's testimony counts from this timestamp on, the previous holder's before it.
    pub since_ms: u64,
    /// The latest key period in which the previous holder is known to have signed. Its keys from
    /// this period on, or from the period of `since_ms` if that is earlier, may still exist.
    pub last_proven_period: u32,
    /// The statement roots for which signatures by those remaining keys still count.
    #[serde(with = "hex_list")]
    pub listed_roots: Vec<Hash>,
}

/// Replaces one member of a cell that has a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub cell: CellId,
    pub change: SlotChange,
    pub reason: String,
}

/// Rebuilds a cell that has lost its quorum. Completeness before `at_ms` is unproven.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub cell: CellId,
    pub at_ms: u64,
    /// The stations whose data the new members copy.
    pub survivors: Vec<StationId>,
    pub changes: Vec<SlotChange>,
    pub reason: String,
}

/// The authority's encrypted message to one sensor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RekeyMessage {
    pub sensor: SensorId,
    #[serde(with = "hex")]
    pub message: Vec<u8>,
}

/// Carries the keys of a slot's new generation to sensors. A large cell needs several records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rekeys {
    pub cell: CellId,
    pub slot: u8,
    pub generation: u16,
    pub messages: Vec<RekeyMessage>,
}

impl RecordBody {
    /// Returns the kind's name in the signed JSON.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Sensors(_) => "sensors",
            Self::Reader(_) => "reader",
            Self::Declaration(_) => "declaration",
            Self::Withdrawal(_) => "withdrawal",
            Self::Parameters(_) => "parameters",
            Self::Stations(_) => "stations",
            Self::Cells(_) => "cells",
            Self::Operator(_) => "operator",
            Self::Revocation(_) => "revocation",
            Self::Replacement(_) => "replacement",
            Self::Recovery(_) => "recovery",
            Self::Rekeys(_) => "rekeys",
        }
    }

    /// Returns whether only the root key may sign this kind.
    pub fn needs_root_key(&self) -> bool {
        !matches!(
            self,
            Self::Sensors(_) | Self::Reader(_) | Self::Declaration(_) | Self::Withdrawal(_)
        )
    }

    pub(super) fn get_scope(&self) -> Scope {
        match self {
            Self::Sensors(batch) => Scope::Cell(batch.first_sensor.cell()),
            Self::Declaration(Declaration {
                subject: Subject::Sensors(sensors),
                ..
            }) => sensors
                .first()
                .map_or(Scope::Global, |sensor| Scope::Cell(sensor.cell())),
            Self::Withdrawal(withdrawal) => withdrawal.scope,
            Self::Rekeys(rekeys) => Scope::Cell(rekeys.cell),
            _ => Scope::Global,
        }
    }

    /// Returns the slot changes of a replacement or recovery, and none for other kinds.
    pub fn get_slot_changes(&self) -> &[SlotChange] {
        match self {
            Self::Replacement(replacement) => std::slice::from_ref(&replacement.change),
            Self::Recovery(recovery) => &recovery.changes,
            _ => &[],
        }
    }

    /// Checks the constraints that do not depend on other records.
    pub(super) fn validate(&self) -> Result<(), String> {
        match self {
            Self::Sensors(batch) => batch.validate(),
            Self::Parameters(parameters) => parameters.validate(),
            Self::Stations(stations) => {
                require_distinct("station ids", stations.iter().map(|station| station.id))
            }
            Self::Cells(cells) => {
                require_distinct("cell ids", cells.iter().map(|cell| cell.id))?;
                cells.iter().try_for_each(|cell| match cell.stations.len() {
                    1..=MAX_SLOTS => require_distinct("stations of a cell", cell.stations.iter()),
                    count => Err(format!("cell {} has {count} stations", cell.id.0)),
                })
            }
            Self::Declaration(Declaration {
                subject: Subject::Sensors(sensors),
                ..
            }) => {
                let cells: BTreeSet<CellId> = sensors.iter().map(|sensor| sensor.cell()).collect();
                match cells.len() {
                    1 => require_distinct("declared sensors", sensors.iter()),
                    count => Err(format!(
                        "a declaration names sensors of {count} cells; expected 1"
                    )),
                }
            }
            Self::Recovery(recovery) => require_distinct(
                "recovered slots",
                recovery.changes.iter().map(|change| change.slot),
            ),
            _ => Ok(()),
        }
    }
}

fn require_distinct<T: Ord>(name: &str, mut items: impl Iterator<Item = T>) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    if items.all(|item| seen.insert(item)) {
        Ok(())
    } else {
        Err(format!("the {name} are not distinct"))
    }
}
