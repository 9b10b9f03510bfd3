//! What the log states about a seal or a record.
//!
//! The log's writer is not trusted. A verifier therefore compares all fields of an entry with the
//! evidence that it proves: evidence that was logged under other sensors or times, where a search
//! would miss it, counts as unlogged.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_evidence::{
    Device, Hash, MAX_ATTESTED_RECORDS, Record, RecordBody, Scope, SeriesEffect, Subject,
    get_leaf_sensor, is_certified, list_leaf_entries,
};
use pastnet_protocol::bytes::ByteReader;
use pastnet_protocol::{CellId, SensorId, StationId};

use crate::number_set::MAX_RUN_COUNT;
use crate::{Error, NumberSet, Result, hash_parts};

const CERTIFIED_SEAL_TYPE: u8 = 1;
const UNCERTIFIED_SEAL_TYPE: u8 = 2;
const RECORD_TYPE: u8 = 3;
const MAX_GROUP_COUNT: usize = 32;
/// Twice the default seal interval, so that the timely leaves of a seal form one group.
const GROUP_RESOLUTION_MS: u64 = 7_200_000;
/// Stands for no cell and for no station.
const NO_NUMBER: u32 = u32::MAX;

/// Hides a seal's digest, from which the values of a seal with few readings could be guessed.
pub type Salt = [u8; 16];

/// One leaf of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    Seal(SealEntry),
    Record(RecordEntry),
}

/// One statement that a cell sealed. Its signatures and kept testimony differ between copies, so
/// the entry does not cover them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealEntry {
    pub cell: CellId,
    /// False for a seal of readings without certificates, which is no evidence for a verdict.
    pub is_certified: bool,
    /// See [`Self::compute_commitment`].
    pub commitment: Hash,
    /// Usually one. Without further groups, one sensor's backlog would widen the range of all.
    pub groups: Vec<SensorGroup>,
}

/// Sensors of a seal whose leaves have about the same time range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SensorGroup {
    /// The lowest timestamp of their leaves.
    pub first_ms: u64,
    /// The highest timestamp of their leaves.
    pub last_ms: u64,
    pub sensors: NumberSet,
}

/// One registry record, without its text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordEntry {
    pub id: Hash,
    /// The result of [`RecordBody::get_kind`].
    pub kind: String,
    /// The name of a series record's effect, such as `rating`. Empty for other kinds.
    pub effect: String,
    pub issued_at_ms: u64,
    /// The time from which the record states that it applies, or 0.
    pub from_ms: u64,
    /// The excluded end of a series record's range, or `u64::MAX`.
    pub to_ms: u64,
    pub cell: Option<CellId>,
    pub station: Option<StationId>,
    /// The sensors that the header names. A site record names its home, and a link its devices.
    pub sensors: NumberSet,
    /// The homes of a link.
    pub homes: NumberSet,
    /// The records that a withdrawal, an activation or an attestation names.
    pub references: Vec<Hash>,
}

/// The secret from which the salts of one log's seals are derived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SealSalter(pub [u8; 32]);

impl SealSalter {
    /// Returns the salt of the seal with this statement digest.
    pub fn derive_salt(&self, digest: &Hash) -> Salt {
        let hash = hash_parts(&[b"pastnet/log-salt/v1", &self.0, digest]);
        std::array::from_fn(|index| hash[index])
    }

    /// Returns the commitment of the seal with this statement digest.
    pub fn compute_commitment(&self, digest: &Hash) -> Hash {
        SealEntry::compute_commitment(&self.derive_salt(digest), digest)
    }
}

impl SealEntry {
    /// Returns what an entry holds for the statement `digest`.
    pub fn compute_commitment(salt: &Salt, digest: &Hash) -> Hash {
        hash_parts(&[b"pastnet/log-seal/v1", salt, digest])
    }

    /// Returns the entry of a seal with the canonical `leaves`, of which there is at least one.
    pub fn from_leaves(cell: CellId, commitment: Hash, leaves: &[impl AsRef<[u8]>]) -> Self {
        let (mut spans, mut has_certificate) = (Vec::new(), false);
        for leaf in leaves.iter().map(AsRef::as_ref) {
            let (mut first_ms, mut last_ms) = (u64::MAX, 0);
            for (reading, received_s) in list_leaf_entries(leaf) {
                has_certificate |= is_certified(received_s);
                first_ms = first_ms.min(reading.timestamp_ms);
                last_ms = last_ms.max(reading.timestamp_ms);
            }
            spans.extend(get_leaf_sensor(leaf).map(|id| (id, first_ms.min(last_ms), last_ms)));
        }
        let mut resolution_ms = GROUP_RESOLUTION_MS;
        let groups = loop {
            let groups = group_sensors(&spans, resolution_ms);
            let runs = groups.iter().flat_map(|group| group.sensors.list_runs());
            if groups.len() <= MAX_GROUP_COUNT && runs.count() <= MAX_RUN_COUNT {
                break groups;
            }
            resolution_ms = resolution_ms.saturating_mul(2);
        };
        Self {
            cell,
            is_certified: has_certificate,
            commitment,
            groups,
        }
    }

    /// Returns the lowest timestamp of the seal.
    pub fn get_first_ms(&self) -> u64 {
        (self.groups.iter().map(|group| group.first_ms).min()).unwrap_or(0)
    }

    /// Returns the highest timestamp of the seal.
    pub fn get_last_ms(&self) -> u64 {
        (self.groups.iter().map(|group| group.last_ms).max()).unwrap_or(0)
    }

    /// Returns whether this is an entry of the certified seal `digest`, under which a search for the
    /// sensor and the timestamps of `leaf` finds it. The caller checks that the seal has that leaf.
    pub fn covers_leaf(&self, salt: &Salt, digest: &Hash, leaf: &[u8]) -> bool {
        let is_inside = |group: &SensorGroup| {
            let range_ms = group.first_ms..=group.last_ms;
            list_leaf_entries(leaf).all(|(reading, _)| range_ms.contains(&reading.timestamp_ms))
        };
        self.is_certified
            && self.commitment == Self::compute_commitment(salt, digest)
            && get_leaf_sensor(leaf).is_some_and(|sensor| self.list_groups(sensor).any(is_inside))
    }

    /// Returns whether the seal has a leaf of `sensor` in a group that overlaps `range_ms`.
    pub fn overlaps(&self, sensor: SensorId, range_ms: &Range<u64>) -> bool {
        (self.list_groups(sensor))
            .any(|group| group.first_ms < range_ms.end && range_ms.start <= group.last_ms)
    }

    fn list_groups(&self, sensor: SensorId) -> impl Iterator<Item = &SensorGroup> {
        (self.groups.iter())
            .filter(move |group| sensor.cell() == self.cell && group.sensors.contains(sensor.0))
    }
}

/// Groups `spans` (sensor, first and last timestamp) by the distances of their ends from the latest
/// timestamp, in units of `resolution_ms`.
fn group_sensors(spans: &[(SensorId, u64, u64)], resolution_ms: u64) -> Vec<SensorGroup> {
    let end_ms = spans.iter().map(|span| span.2).max().unwrap_or(0);
    let count_units = |time_ms: u64| (end_ms - time_ms).min(u64::MAX - 1) / resolution_ms;
    let mut groups = BTreeMap::<_, (u64, u64, Vec<u32>)>::new();
    for &(sensor, first_ms, last_ms) in spans {
        let group = groups.entry((count_units(first_ms), count_units(last_ms)));
        let group = group.or_insert((first_ms, last_ms, Vec::new()));
        (group.0, group.1) = (group.0.min(first_ms), group.1.max(last_ms));
        group.2.push(sensor.0);
    }
    let create_group = |(first_ms, last_ms, sensors)| SensorGroup {
        first_ms,
        last_ms,
        sensors: NumberSet::from_iter(sensors),
    };
    groups.into_values().map(create_group).collect()
}

impl RecordEntry {
    /// Returns the entry of `record`. A series record must not withhold its entry.
    pub fn from_record(record: &Record) -> Self {
        let body = record.get_body();
        let to_set = |sensors: &[SensorId]| sensors.iter().map(|id| id.0).collect();
        let mut entry = Self {
            id: record.id(),
            kind: body.get_kind().to_owned(),
            effect: String::new(),
            issued_at_ms: record.get_issued_at_ms(),
            from_ms: 0,
            to_ms: u64::MAX,
            cell: match record.scope() {
                Scope::Cell(cell) => Some(cell),
                Scope::Global => None,
            },
            station: None,
            sensors: NumberSet::default(),
            homes: NumberSet::default(),
            references: Vec::from_iter(body.get_parent_id()),
        };
        match body {
            RecordBody::Sensors(batch) => {
                let numbers = (batch.first_sensor.0..=u32::MAX).take(batch.sensors.len());
                entry.sensors = numbers.collect();
            }
            RecordBody::Declaration(declaration) => {
                entry.from_ms = declaration.at_ms;
                match &declaration.subject {
                    Subject::Sensors(sensors) => entry.sensors = to_set(sensors),
                    Subject::Station { station, .. } => entry.station = Some(*station),
                }
            }
            RecordBody::EndOfService(end) => {
                entry.from_ms = end.at_ms;
                match end.device {
                    Device::Sensor(sensor) => entry.sensors = to_set(&[sensor]),
                    Device::Station(station) => entry.station = Some(station),
                }
            }
            RecordBody::Amendment(amendment) => {
                entry.from_ms = amendment.corrected_from_ms.unwrap_or(entry.issued_at_ms);
                entry.sensors = amendment.sensors.iter().map(|it| it.sensor.0).collect();
            }
            RecordBody::Series(series) => entry.sensors = to_set(&series.sensors),
            RecordBody::SiteSeries(series) => entry.sensors = to_set(&[series.home]),
            RecordBody::SiteLink(link) => {
                (entry.sensors, entry.homes) = (to_set(&link.devices), to_set(&link.homes));
            }
            RecordBody::Sites(list) => {
                let devices = list.sites.iter().flat_map(|site| &site.devices);
                entry.sensors = devices.map(|id| id.0).collect();
            }
            RecordBody::Activation(activation) => entry.from_ms = activation.at_ms,
            RecordBody::Attestation(attestation) => {
                entry.from_ms = attestation.at_ms;
                entry.references = attestation.records.clone();
            }
            RecordBody::Replacement(replacement) => entry.cell = Some(replacement.cell),
            RecordBody::Recovery(recovery) => entry.cell = Some(recovery.cell),
            RecordBody::RootList(list) => entry.cell = Some(list.cell),
            _ => {}
        }
        if let Some(series) = record.get_series_entry() {
            entry.effect = get_effect_name(&series.effect).to_owned();
            // The range of a withdrawal is ignored.
            if !matches!(series.effect, SeriesEffect::Withdrawal(_)) {
                (entry.from_ms, entry.to_ms) = (series.from_ms, series.to_ms.unwrap_or(u64::MAX));
            }
        }
        entry
    }

    /// Returns whether this is the entry of `record`, as far as that copy discloses.
    pub fn describes(&self, record: &Record) -> bool {
        let mut expected = Self::from_record(record);
        if expected.is_series() && record.get_series_entry().is_none() {
            expected.effect.clone_from(&self.effect);
            (expected.from_ms, expected.to_ms) = (self.from_ms, self.to_ms);
        }
        *self == expected
    }

    /// Returns whether this is a rating, a shift or an annotation.
    pub fn is_series(&self) -> bool {
        matches!(self.kind.as_str(), "series" | "site_series")
    }
}

fn get_effect_name(effect: &SeriesEffect) -> &'static str {
    match effect {
        SeriesEffect::Rating(_) => "rating",
        SeriesEffect::Shift(_) => "shift",
        SeriesEffect::Flag(_) => "flag",
        SeriesEffect::Exclude => "exclude",
        SeriesEffect::Offset(_) => "offset",
        SeriesEffect::MeterChange { .. } => "meter_change",
        SeriesEffect::Counter(_) => "counter",
        SeriesEffect::Withdrawal(_) => "withdrawal",
    }
}

impl Entry {
    /// Returns what identifies the logged object: a seal's commitment or a record's id.
    pub fn get_key(&self) -> Hash {
        match self {
            Self::Seal(seal) => seal.commitment,
            Self::Record(record) => record.id,
        }
    }

    /// Returns the bytes of the leaf.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(128);
        match self {
            Self::Seal(seal) => {
                bytes.push(match seal.is_certified {
                    true => CERTIFIED_SEAL_TYPE,
                    false => UNCERTIFIED_SEAL_TYPE,
                });
                bytes.extend(seal.commitment);
                bytes.extend(seal.cell.0.to_be_bytes());
                for group in &seal.groups {
                    bytes.extend(group.first_ms.to_be_bytes());
                    bytes.extend(group.last_ms.to_be_bytes());
                    group.sensors.encode(&mut bytes);
                }
            }
            Self::Record(record) => {
                bytes.push(RECORD_TYPE);
                bytes.extend(record.id);
                for word in [&record.kind, &record.effect] {
                    bytes.push(word.len() as u8);
                    bytes.extend(word.as_bytes());
                }
                for time_ms in [record.issued_at_ms, record.from_ms, record.to_ms] {
                    bytes.extend(time_ms.to_be_bytes());
                }
                for number in [record.cell.map(|id| id.0), record.station.map(|id| id.0)] {
                    bytes.extend(number.map_or(NO_NUMBER, u32::from).to_be_bytes());
                }
                record.sensors.encode(&mut bytes);
                record.homes.encode(&mut bytes);
                bytes.extend(record.references.as_flattened());
            }
        }
        bytes
    }

    /// Reverses [`Self::encode`]. An entry has only one encoding.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let entry = match reader.read_u8().unwrap_or(0) {
            CERTIFIED_SEAL_TYPE => decode_seal(&mut reader, true).map(Self::Seal),
            UNCERTIFIED_SEAL_TYPE => decode_seal(&mut reader, false).map(Self::Seal),
            RECORD_TYPE => decode_record(&mut reader).map(Self::Record),
            other => {
                let cause = format!("its type is {other}; this release knows 1 to {RECORD_TYPE}");
                return Err(Error::malformed("log entry", cause));
            }
        };
        (entry.filter(|_| reader.is_empty()))
            .ok_or_else(|| Error::malformed("log entry", "a field or its length is invalid"))
    }
}

fn decode_seal(reader: &mut ByteReader<'_>, is_certified: bool) -> Option<SealEntry> {
    let mut seal = SealEntry {
        is_certified,
        commitment: reader.read_array().ok()?,
        cell: CellId(u16::from_be_bytes(reader.read_array().ok()?)),
        groups: Vec::new(),
    };
    while seal.groups.is_empty() || (!reader.is_empty() && seal.groups.len() < MAX_GROUP_COUNT) {
        let first_ms = read_time(reader)?;
        seal.groups.push(SensorGroup {
            first_ms,
            last_ms: read_time(reader).filter(|last_ms| first_ms <= *last_ms)?,
            sensors: NumberSet::decode(reader)?,
        });
    }
    Some(seal)
}

fn decode_record(reader: &mut ByteReader<'_>) -> Option<RecordEntry> {
    let mut record = RecordEntry {
        id: reader.read_array().ok()?,
        kind: read_word(reader)?,
        effect: read_word(reader)?,
        issued_at_ms: read_time(reader)?,
        from_ms: read_time(reader)?,
        to_ms: read_time(reader)?,
        cell: read_optional_number(reader)?.map(CellId),
        station: read_optional_number(reader)?.map(StationId),
        sensors: NumberSet::decode(reader)?,
        homes: NumberSet::decode(reader)?,
        references: Vec::new(),
    };
    while !reader.is_empty() && record.references.len() < MAX_ATTESTED_RECORDS {
        record.references.push(reader.read_array().ok()?);
    }
    Some(record)
}

fn read_time(reader: &mut ByteReader<'_>) -> Option<u64> {
    reader.read_array().ok().map(u64::from_be_bytes)
}

fn read_optional_number(reader: &mut ByteReader<'_>) -> Option<Option<u16>> {
    match u32::from_be_bytes(reader.read_array().ok()?) {
        NO_NUMBER => Some(None),
        number => number.try_into().ok().map(Some),
    }
}

/// Accepts only `[a-z_]*`, so that a report can print the word.
fn read_word(reader: &mut ByteReader<'_>) -> Option<String> {
    let length = reader.read_u8().ok()?;
    let bytes = reader.read_bytes(length.into()).ok()?;
    (bytes.iter())
        .map(|&byte| matches!(byte, b'a'..=b'z' | b'_').then_some(char::from(byte)))
        .collect()
}
