//! The kinds of registry record.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_protocol::{
    CellId, MAX_SLOTS, MAX_WITNESS_LENGTH, MIN_WITNESS_LENGTH, Quorum, SensorId, StationId,
};
use serde::{Deserialize, Serialize};

use super::stations::{self, validate_backhaul_addresses};
use super::{
    AddressChange, Amendment, Attestation, ClosedIndices, FieldValue, Scope, SensorBatch,
    SeriesRecord, SiteLink, SiteList, SiteSeriesRecord, Station, ValueSecrets, hex_list,
};
use crate::hash::hash_parts;
use crate::{Hash, SlotId, get_key_period};

/// What a record states. An operator key may sign only the kinds before `Parameters`: none of them
/// changes whose signatures count. Of two root-signed definitions of one thing, the one issued
/// later applies. The serialized form is the header, which omits the fields that are entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordBody {
    #[serde(rename = "sensor_range")]
    Sensors(SensorBatch),
    /// Admits a transport key as a reader.
    Reader(NamedKey),
    Declaration(Declaration),
    Withdrawal(Withdrawal),
    EndOfService(EndOfService),
    Activation(Activation),
    Amendment(Amendment),
    /// The form of releases up to 0.5.0, which names devices.
    Series(SeriesRecord),
    SiteSeries(SiteSeriesRecord),
    SiteLink(SiteLink),
    Sites(SiteList),
    AddressChange(AddressChange),
    /// The IANA name of the zone in which people type local times.
    TimeZone(String),
    Parameters(Parameters),
    DeliveryLimit(DeliveryLimit),
    Stations(#[serde(with = "stations::header")] Vec<Station>),
    Cells(Vec<Cell>),
    /// Certifies an operator key.
    Operator(NamedKey),
    Revocation(Revocation),
    Replacement(Replacement),
    Recovery(Recovery),
    Rekeys(Rekeys),
    ValueSecrets(ValueSecrets),
    ClosedIndices(ClosedIndices),
    RootList(RootList),
    Migration(Migration),
    RecordList(RecordList),
    Lease(Lease),
    Confirmation(Confirmation),
    /// Only a cell makes one.
    #[serde(skip_deserializing)]
    Attestation(Attestation),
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

impl From<(f64, f64)> for Coordinates {
    fn from((latitude, longitude): (f64, f64)) -> Self {
        Self {
            latitude,
            longitude,
        }
    }
}

/// The columns of a spreadsheet that pastnet does not interpret, by name. No value is empty.
pub type Attributes = BTreeMap<String, String>;

/// The longest time that may pass between a reading's timestamp and its receipt. It applies to the
/// readings that a cell receives after it stored the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryLimit {
    pub max_delay_ms: u64,
    /// Whether a reading that is overdue at the stored time stays late. Under a raised limit without
    /// this, testimony of an earlier receipt can turn `verified` into `late`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_overdue: bool,
}

impl DeliveryLimit {
    pub fn new(max_delay_ms: u64) -> Self {
        Self {
            max_delay_ms,
            keeps_overdue: false,
        }
    }
}

impl Default for DeliveryLimit {
    fn default() -> Self {
        Self::new(7 * 86_400_000)
    }
}

/// Ends the rules of release 0.2, under which an [`Activation`] needed no attestation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The activations and the cells' declarations that stay effective.
    #[serde(with = "hex_list")]
    pub listed_records: Vec<Hash>,
}

/// States that definitions are the deployment's own. One of a cell or a relay then outranks all others of its
/// id, and one of a sensor is in service from the installation time that it states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    #[serde(with = "hex_list")]
    pub records: Vec<Hash>,
    /// Whether every other sensor that lacks an attestation by now has no keys yet.
    pub is_complete: bool,
}

/// Its signer's statement that every affected cell had stored `record` by `at_ms`. In a registry
/// with a [`Migration`] it counts only if that lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    #[serde(with = "hex")]
    pub record: Hash,
    /// The scope of `record`.
    pub scope: Scope,
    pub at_ms: u64,
}

/// A sensor or a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Device {
    Sensor(SensorId),
    Station(StationId),
}

/// States that a sensor, or a station that holds no slot, is out of service from `at_ms` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndOfService {
    pub device: Device,
    pub at_ms: u64,
    #[serde(skip)]
    pub reason: String,
}

/// A cell's first slot holders (generation 0), by slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    pub id: CellId,
    /// Empty if the entry is withheld.
    #[serde(skip)]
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    #[serde(with = "hex")]
    pub key: [u8; 32],
    pub reason: String,
    /// The key's records that stay effective. A thief can backdate `issued_at_ms`, so only a list
    /// can separate the genuine records from the others.
    #[serde(with = "hex_list")]
    pub retained_records: Vec<Hash>,
    /// The ids of the [`RecordList`] records that continue `retained_records`. A registry accepts the
    /// revocation only after them.
    #[serde(with = "hex_list", default, skip_serializing_if = "Vec::is_empty")]
    pub record_list_ids: Vec<Hash>,
    /// The cells that gave no quorum, so that their acknowledged records could not be listed. All
    /// records of their scopes stay effective.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exempt_cells: Vec<CellId>,
    /// The stations that have served only in `exempt_cells`. Their declarations stay effective.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exempt_stations: Vec<StationId>,
    /// If present, the stations discard the key's other void records. Release 0.6.0 ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_void_records: Option<RecordList>,
}

impl Revocation {
    /// Returns whether a record with `body` stays effective, even if it is not retained.
    pub fn is_exempt(&self, body: &RecordBody) -> bool {
        match (body.get_scope(), body) {
            (Scope::Cell(cell), _) => self.exempt_cells.contains(&cell),
            (
                _,
                RecordBody::Declaration(Declaration {
                    subject: Subject::Station { station, .. },
                    ..
                }),
            ) => self.exempt_stations.contains(station),
            _ => false,
        }
    }
}

/// Holds ids that do not fit into the record of their [`Revocation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordList {
    #[serde(with = "hex_list")]
    pub records: Vec<Hash>,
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
    #[serde(skip)]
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

/// Cancels a declaration or an end of service. Only the root key can cancel one that the root key signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The id of the cancelled record.
    #[serde(with = "hex")]
    pub declaration: Hash,
    /// The scope of the cancelled record.
    pub scope: Scope,
    #[serde(skip)]
    pub reason: String,
}

/// Gives a slot to a new holder and retires the previous one. It has no effect until the slot
/// has reached `generation - 1`, and none if `station` has held any slot of the cell before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotChange {
    pub slot: SlotId,
    pub generation: u16,
    pub station: StationId,
    /// The new holder's testimony counts from this timestamp on, the previous holder's before it.
    pub since_ms: u64,
    /// The latest key period in which the previous holder is known to have signed. Its keys from
    /// this period on, or from the period of `since_ms` if that is earlier, may still exist.
    pub last_proven_period: u32,
    /// The statement roots for which signatures by those remaining keys still count, and the
    /// [`ListedPart`] ids that limit or extend that for testimony.
    #[serde(with = "hex_list")]
    pub listed_roots: Vec<Hash>,
    /// The ids of the [`RootList`] records that continue `listed_roots`. The change has no effect
    /// without all of them.
    #[serde(with = "hex_list", default, skip_serializing_if = "Vec::is_empty")]
    pub root_list_ids: Vec<Hash>,
    /// The members whose final lists the roots include. Empty in a record of format version 1.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub listed_by: Vec<StationId>,
    /// The records that the cell made and that stay effective, whichever keys endorsed them.
    #[serde(with = "hex_list", default, skip_serializing_if = "Vec::is_empty")]
    pub listed_records: Vec<Hash>,
    /// Absent if the new holder does not get the previous holder's secret.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inheritance: Option<Inheritance>,
    /// Replaces `last_proven_period` for seals and summaries, if that is lowered to void hidden testimony.
    /// Release 0.6.0 ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_summary_period: Option<u32>,
    /// Whether the previous holder's slot secrets are erased or destroyed. Release 0.6.0 ignores it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disk_erased: bool,
}

/// An entry of [`SlotChange::listed_roots`] that is about a part of what has one root.
#[derive(Clone, Copy, Debug)]
pub enum ListedPart {
    /// The testimony counts for the leaf with this index.
    Leaf(u32),
    /// The listed root is a seal's. Testimony can have the same root, which does not count by it.
    OnlySeal,
}

impl ListedPart {
    pub fn compute_id(self, root: &Hash) -> Hash {
        match self {
            Self::Leaf(index) => {
                hash_parts(&[b"pastnet/listed-leaf/v1", root, &index.to_be_bytes()])
            }
            Self::OnlySeal => hash_parts(&[b"pastnet/listed-seal/v1", root]),
        }
    }
}

/// The terms on which a slot's later holders check witnesses with the secret of the one that a change retires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance {
    /// The secret counts for reading timestamps from `from_ms` up to and excluding `until_ms`.
    pub from_ms: u64,
    pub until_ms: u64,
    /// A vouch with the secret states a receive time of at least this long after the timestamp.
    pub delay_ms: u64,
}

impl Inheritance {
    /// Returns whether a vouch with the secret can have these times.
    #[inline]
    pub fn allows_vouch(&self, timestamp_ms: u64, received_s: u32) -> bool {
        (self.from_ms..self.until_ms).contains(&timestamp_ms)
            && u64::from(received_s) >= timestamp_ms.saturating_add(self.delay_ms) / 1000
    }
}

/// Holds roots for a [`SlotChange`], and has no effect until one names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootList {
    pub cell: CellId,
    #[serde(with = "hex_list")]
    pub roots: Vec<Hash>,
    /// The survivor of a recovery that signed `roots`. The change that retires it names this list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub survivor: Option<StationId>,
}

/// Announces that a machine is replacing `station`, so that other machines wait. It affects no row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub station: StationId,
    /// Is equal only for commands that cannot run at the same time.
    #[serde(with = "hex")]
    pub holder: Hash,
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
    /// The message for firmware that encrypts its values. Releases up to 0.5.0 made none.
    #[serde(with = "hex", default, skip_serializing_if = "Vec::is_empty")]
    pub value_message: Vec<u8>,
}

/// Carries the keys of a slot's new generation to sensors. A large cell needs several records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rekeys {
    pub cell: CellId,
    pub slot: SlotId,
    pub generation: u16,
    pub messages: Vec<RekeyMessage>,
}

impl RecordBody {
    /// Returns the kind's name in the signed JSON of version 2.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Sensors(_) => "sensor_range",
            Self::Reader(_) => "reader",
            Self::Declaration(_) => "declaration",
            Self::Withdrawal(_) => "withdrawal",
            Self::EndOfService(_) => "end_of_service",
            Self::Activation(_) => "activation",
            Self::Amendment(_) => "amendment",
            Self::Series(_) => "series",
            Self::SiteSeries(_) => "site_series",
            Self::SiteLink(_) => "site_link",
            Self::Sites(_) => "sites",
            Self::AddressChange(_) => "address_change",
            Self::TimeZone(_) => "time_zone",
            Self::Parameters(_) => "parameters",
            Self::DeliveryLimit(_) => "delivery_limit",
            Self::Stations(_) => "stations",
            Self::Cells(_) => "cells",
            Self::Operator(_) => "operator",
            Self::Revocation(_) => "revocation",
            Self::Replacement(_) => "replacement",
            Self::Recovery(_) => "recovery",
            Self::Rekeys(_) => "rekeys",
            Self::ValueSecrets(_) => "value_secrets",
            Self::ClosedIndices(_) => "closed_indices",
            Self::RootList(_) => "root_list",
            Self::Migration(_) => "migration",
            Self::RecordList(_) => "record_list",
            Self::Lease(_) => "lease",
            Self::Confirmation(_) => "confirmation",
            Self::Attestation(_) => "attestation",
        }
    }

    /// Returns the least format version that can express this body, with any spare attributes in their sensors' entries.
    pub(super) fn get_version(&self) -> u8 {
        match self {
            _ if (self.get_slot_changes().iter()).any(|change| change.inheritance.is_some()) => 7,
            Self::SiteSeries(body) if body.site_digest.is_some() => 8,
            Self::ClosedIndices(_) => 8,
            Self::SiteSeries(_) | Self::SiteLink(_) => 7,
            Self::ValueSecrets(_) | Self::Confirmation(_) => 7,
            Self::Rekeys(rekeys)
                if rekeys
                    .messages
                    .iter()
                    .any(|it| !it.value_message.is_empty()) =>
            {
                7
            }
            Self::Sensors(batch) if batch.sensors.iter().flatten().any(|it| !it.ids.is_empty()) => {
                7
            }
            Self::Amendment(amendment)
                if (amendment.sensors.iter().flat_map(|it| &it.changes)).any(FieldValue::is_id) =>
            {
                7
            }
            Self::RecordList(_) | Self::Lease(_) => 6,
            Self::RootList(list) if list.survivor.is_some() => 6,
            Self::Sensors(batch) if batch.key_epoch > 0 => 6,
            Self::Revocation(revocation)
                if !revocation.record_list_ids.is_empty()
                    || !revocation.exempt_cells.is_empty()
                    || !revocation.exempt_stations.is_empty() =>
            {
                6
            }
            Self::Series(_) => 5,
            Self::DeliveryLimit(limit) if limit.keeps_overdue => 4,
            Self::Migration(_) | Self::Attestation(_) => 3,
            _ if self.list_listed_records().next().is_some() => 3,
            _ => 2,
        }
    }

    /// Iterates over the ids that a migration, replacement or recovery keeps effective.
    pub(crate) fn list_listed_records(&self) -> impl Iterator<Item = &Hash> {
        let migrated = match self {
            Self::Migration(migration) => migration.listed_records.as_slice(),
            _ => &[],
        };
        let changes = self.get_slot_changes().iter();
        changes
            .flat_map(|change| &change.listed_records)
            .chain(migrated)
    }

    /// Returns whether only the root key may sign this body.
    pub fn needs_root_key(&self) -> bool {
        match self {
            Self::Sensors(_)
            | Self::Reader(_)
            | Self::Declaration(_)
            | Self::Withdrawal(_)
            | Self::EndOfService(_)
            | Self::Activation(_)
            | Self::Series(_)
            | Self::SiteSeries(_)
            | Self::Sites(_)
            | Self::AddressChange(_)
            | Self::TimeZone(_) => false,
            Self::Amendment(amendment) => amendment.corrected_from_ms.is_some(),
            Self::SiteLink(link) => link.migration.is_some(),
            _ => true,
        }
    }

    /// Returns whether a withdrawal can cancel this kind.
    pub fn is_withdrawable(&self) -> bool {
        matches!(self, Self::Declaration(_) | Self::EndOfService(_))
    }

    /// Returns whether this body applies from its stored time, and has no effect without one. The
    /// notaries attest every such record, and summaries list its attestations.
    pub fn needs_stored_time(&self) -> bool {
        match self {
            Self::DeliveryLimit(_) | Self::Amendment(_) | Self::Series(_) | Self::SiteSeries(_) => {
                true
            }
            Self::EndOfService(end) => matches!(end.device, Device::Sensor(_)),
            _ => false,
        }
    }

    /// Returns the id of the record that a withdrawal or an activation names.
    pub fn get_parent_id(&self) -> Option<Hash> {
        match self {
            Self::Withdrawal(withdrawal) => Some(withdrawal.declaration),
            Self::Activation(activation) => Some(activation.record),
            _ => None,
        }
    }

    /// Returns the reason that the signer gave, for the kinds that have one.
    pub fn get_reason(&self) -> Option<&str> {
        match self {
            Self::Declaration(Declaration { reason, .. })
            | Self::Withdrawal(Withdrawal { reason, .. })
            | Self::EndOfService(EndOfService { reason, .. })
            | Self::Amendment(Amendment { reason, .. })
            | Self::Revocation(Revocation { reason, .. })
            | Self::Replacement(Replacement { reason, .. })
            | Self::Recovery(Recovery { reason, .. }) => Some(reason),
            Self::Series(series) => Some(&series.entry.as_ref()?.reason),
            Self::SiteSeries(body) => Some(&body.entry.as_ref()?.series.reason),
            _ => None,
        }
    }

    pub(super) fn get_scope(&self) -> Scope {
        match self {
            Self::Sensors(batch) => Scope::Cell(batch.first_sensor.cell()),
            Self::Declaration(Declaration {
                subject: Subject::Sensors(sensors),
                ..
            })
            | Self::Series(SeriesRecord { sensors, .. })
            | Self::SiteLink(SiteLink {
                devices: sensors, ..
            }) => sensors
                .first()
                .map_or(Scope::Global, |sensor| Scope::Cell(sensor.cell())),
            Self::Withdrawal(withdrawal) => withdrawal.scope,
            Self::EndOfService(EndOfService {
                device: Device::Sensor(sensor),
                ..
            }) => Scope::Cell(sensor.cell()),
            Self::Amendment(amendment) => (amendment.sensors.first())
                .map_or(Scope::Global, |first| Scope::Cell(first.sensor.cell())),
            Self::Activation(activation) => activation.scope,
            Self::Attestation(attestation) => Scope::Cell(attestation.cell),
            Self::SiteSeries(body) => Scope::Cell(body.home.cell()),
            Self::Sites(list) => Scope::Cell(list.cell),
            Self::Rekeys(rekeys) => Scope::Cell(rekeys.cell),
            Self::ValueSecrets(secrets) => Scope::Cell(secrets.cell),
            Self::ClosedIndices(closed) => Scope::Cell(closed.cell),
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
                stations.iter().try_for_each(Station::validate)?;
                require_distinct("station ids", stations.iter().map(|station| station.id))
            }
            Self::AddressChange(change) => (change.addresses.iter())
                .try_for_each(|addresses| validate_backhaul_addresses(&addresses.backhaul)),
            Self::Cells(cells) => {
                require_distinct("cell ids", cells.iter().map(|cell| cell.id))?;
                cells.iter().try_for_each(|cell| match cell.stations.len() {
                    0..=MAX_SLOTS => require_distinct("stations of a cell", cell.stations.iter()),
                    count => Err(format!("cell {} has {count} stations", cell.id.0)),
                })
            }
            Self::Declaration(Declaration {
                subject: Subject::Sensors(sensors),
                ..
            }) => require_one_cell("declared sensors", sensors.iter().copied()),
            Self::Amendment(amendment) => require_one_cell(
                "amended sensors",
                amendment.sensors.iter().map(|amended| amended.sensor),
            ),
            Self::Series(series) => {
                require_one_cell("sensors of a series record", series.sensors.iter().copied())?;
                series.entry.iter().try_for_each(|entry| entry.validate())
            }
            Self::SiteSeries(body) => {
                (body.entry.iter()).try_for_each(|entry| entry.series.validate())
            }
            Self::SiteLink(link) => {
                require_one_cell("linked devices", link.devices.iter().copied())
            }
            Self::Sites(list) => list.sites.iter().try_for_each(|site| {
                match site.devices.iter().any(|device| device.cell() == list.cell) {
                    true => require_distinct("devices of a site", site.devices.iter()),
                    false => Err(format!("a site has no device in cell {}", list.cell)),
                }
            }),
            Self::ClosedIndices(closed) => {
                match closed
                    .spans
                    .iter()
                    .all(|it| it.sensor.cell() == closed.cell)
                {
                    true => Ok(()),
                    false => Err(format!("a span's sensor is not in cell {}", closed.cell)),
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

fn require_one_cell(
    name: &str,
    sensors: impl Iterator<Item = SensorId> + Clone,
) -> Result<(), String> {
    let cells: BTreeSet<CellId> = sensors.clone().map(|sensor| sensor.cell()).collect();
    match cells.len() {
        1 => require_distinct(name, sensors),
        count => Err(format!("the {name} are of {count} cells; expected 1")),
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
