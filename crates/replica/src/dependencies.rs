//! The records that the rows of one sensor depend on, for the change feed and the rollups.

use pastnet_evidence::{Device, FieldValue, Record, RecordBody, Registry};
use pastnet_protocol::{CellId, SensorId};
use serde::{Deserialize, Serialize};

/// The time of a term that affects only readings without a certificate.
pub const UNCERTIFIED_MS: u64 = u64::MAX;

/// Ascending terms, each a time and a digest. A term affects only the readings that were dated,
/// received or signed at or after its time, and those without a certificate.
///
/// Besides what is in force, the terms name records that no longer are. Two records that cancel each
/// other therefore do not restore the earlier dependencies, whose successor a client may have seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordDependencies(Vec<(u64, Digest)>);

pub type Digest = [u8; 8];

/// The value of the term at a sensor's compromise time.
const COMPROMISE_TERM: &str = "compromised";

pub fn digest_value(value: impl Serialize) -> Digest {
    let bytes = postcard::to_stdvec(&value).expect("terms have no type that postcard rejects");
    let digest = blake3::hash(&bytes);
    std::array::from_fn(|index| digest.as_bytes()[index])
}

impl RecordDependencies {
    pub fn add_term(&mut self, time_ms: u64, value: impl Serialize) {
        self.0.push((time_ms, digest_value(value)));
    }

    fn add_record(&mut self, registry: &Registry, time_ms: u64, record: &Record) {
        for record in registry
            .list_withdrawals(&record.id())
            .iter()
            .chain([record])
        {
            self.add_term(time_ms, record.id());
        }
    }

    /// Returns the terms that all sensors of `cell` share. [`crate::captures`] has the effect of declared
    /// stations on certified readings.
    pub fn from_cell(registry: &Registry, cell: CellId) -> Self {
        let mut dependencies = Self::default();
        for station in registry.list_tenures(cell).iter().map(|own| own.station) {
            for record in registry.list_station_declarations(station) {
                dependencies.add_record(registry, UNCERTIFIED_MS, record);
            }
            if registry.get_capture_period(station).is_some() {
                dependencies.add_term(UNCERTIFIED_MS, ("captured", station.0));
            }
        }
        for (record, _) in registry.list_delivery_limits() {
            if let Some(stored_ms) = registry.get_stored_time_ms(record, cell) {
                dependencies.add_term(stored_ms, record.id());
            }
        }
        for recovery in registry.list_recoveries(cell) {
            dependencies.add_term(UNCERTIFIED_MS, ("recovery", recovery.at_ms));
        }
        dependencies
    }

    /// Returns the terms of the declarations of `sensor`.
    pub fn from_declarations(registry: &Registry, sensor: SensorId) -> Self {
        let mut dependencies = Self::default();
        for record in registry.list_sensor_declarations(sensor) {
            if let RecordBody::Declaration(declaration) = record.get_body() {
                dependencies.add_record(registry, declaration.at_ms, record);
            }
        }
        if let Some(time_ms) = registry.get_compromise_time_ms(sensor) {
            dependencies.add_term(time_ms, COMPROMISE_TERM);
        }
        dependencies
    }

    /// Returns these dependencies without `declarations` and without their compromise time.
    pub fn remove_declarations(&self, declarations: &Self) -> Self {
        let compromise = digest_value(COMPROMISE_TERM);
        let is_kept =
            |term: &&(u64, Digest)| term.1 != compromise && !declarations.0.contains(term);
        Self(self.0.iter().filter(is_kept).copied().collect())
    }

    /// Returns the dependencies of `sensor`, if `self` has those of its cell.
    pub fn extend_to_sensor(&self, registry: &Registry, sensor: SensorId) -> Self {
        let mut dependencies = Self::from_declarations(registry, sensor);
        dependencies.0.extend(&self.0);
        for record in registry.list_service_end_records(Device::Sensor(sensor)) {
            if let RecordBody::EndOfService(end) = record.get_body() {
                dependencies.add_record(registry, end.at_ms, record);
            }
        }
        for (record, end) in registry.list_service_ends(sensor) {
            dependencies.add_term(
                end.at_ms,
                registry.get_stored_time_ms(record, sensor.cell()),
            );
        }
        for change in registry.list_sensor_changes(sensor) {
            let time_ms = match change.new_value {
                // These change no row, only the selections that have the sensor.
                FieldValue::Coordinates(_) | FieldValue::Attribute(..) => UNCERTIFIED_MS,
                _ => change.from_ms,
            };
            dependencies.add_term(time_ms, change.record.id());
        }
        for stored in registry.list_series_records(sensor) {
            // `stored_ms` orders the records, and a later attestation can change it.
            let withdrawal = stored.withdrawal.map(|(record, _)| record.id());
            let term = (stored.record.id(), stored.stored_ms, withdrawal);
            dependencies.add_term(stored.entry.from_ms, term);
        }
        let series_records = registry.list_series_history(sensor);
        for record in registry
            .list_amendments(sensor)
            .iter()
            .chain(series_records)
        {
            if !registry.is_record_effective(record) {
                dependencies.add_term(0, record.id());
            }
        }
        dependencies.0.sort_unstable();
        dependencies
    }

    /// Returns the terms that affect readings which were dated, received and signed by `latest_ms`.
    pub fn restrict(&self, latest_ms: u64) -> Self {
        Self(
            self.0
                .iter()
                .copied()
                .take_while(|(time_ms, _)| *time_ms <= latest_ms)
                .collect(),
        )
    }

    /// Returns the earliest time of a term that only one of the bases has.
    pub fn find_first_difference_ms(&self, other: &Self) -> Option<u64> {
        let shared = self
            .0
            .iter()
            .zip(&other.0)
            .take_while(|(own, other)| own == other);
        let index = shared.count();
        [self, other]
            .iter()
            .filter_map(|dependencies| Some(dependencies.0.get(index)?.0))
            .min()
    }
}

fn convert_period_to_ms(period: u32) -> u64 {
    u64::from(period) * super::HOUR_MS
}

/// Returns the latest time of a term that can affect `facts`.
pub fn get_latest_time_ms(facts: &pastnet_evidence::ReadingFacts) -> u64 {
    let signed_times = facts.proofs.iter().flat_map(|proof| &proof.0);
    let convert_to_ms = |time_s: u32| u64::from(time_s) * 1000 + 999;
    (signed_times
        .map(|signed| convert_to_ms(signed.received_s).max(convert_period_to_ms(signed.period))))
    .chain(facts.listed_s.map(convert_to_ms))
    .max()
    .map_or(UNCERTIFIED_MS, |time_ms| time_ms.max(facts.timestamp_ms))
}
