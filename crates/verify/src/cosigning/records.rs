//! Which records an exhibit depends on, and whether each was cosigned when it claims to have existed.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem::take;
use std::ops::Range;

use pastnet_evidence::{
    Device, EndOfService, FieldValue, Hash, Record, RecordBody, Registry, Scope,
};
use pastnet_log::{NumberSet, Policy, RecordEntry};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::format_timestamp;
use serde::Serialize;

use super::proof::LoggedRecords;
use super::{PolicyChecker, compute_deadline_ms};

/// The kinds whose times are checked although their entries do not show which sensors they affect.
const COMMON_KINDS: [&str; 3] = ["stations", "cells", "confirmation"];
/// The kinds that are listed if they were cosigned after the exhibit's start.
const LISTED_KINDS: [&str; 11] = [
    "sensor_range",
    "declaration",
    "withdrawal",
    "end_of_service",
    "amendment",
    "series",
    "site_series",
    "site_link",
    "revocation",
    "replacement",
    "recovery",
];

/// A record that can change the exhibit, and that is proved to exist only after its start.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct LaterRecord {
    /// The time by which the record, and the attestation that it needs, had been cosigned.
    pub cosigned_ms: u64,
    pub id: String,
    pub kind: String,
    /// The time from which it states that it applies.
    pub applies_from_ms: Option<u64>,
}

/// Selects the records, or their entries, that can affect an exhibit's devices.
pub(super) struct RecordSelector<'a> {
    pub registry: &'a Registry,
    pub devices: BTreeSet<SensorId>,
    homes: BTreeSet<SensorId>,
    cells: BTreeSet<CellId>,
    /// The relevant records of `registry`.
    relevant_ids: HashSet<Hash>,
}

fn has_sensor(numbers: &NumberSet, sensors: &BTreeSet<SensorId>) -> bool {
    let mut runs = numbers.list_runs();
    runs.any(|run| {
        (sensors
            .range(SensorId(*run.start())..=SensorId(*run.end()))
            .next())
        .is_some()
    })
}

impl<'a> RecordSelector<'a> {
    pub fn new(registry: &'a Registry, sensors: &[SensorId], sites: &BTreeSet<&String>) -> Self {
        let site_devices = sites.iter().flat_map(|site| {
            let voided = registry.list_void_site_devices(site).into_keys();
            registry.list_site_devices(site).into_iter().chain(voided)
        });
        let defined = site_devices.filter(|id| registry.was_sensor_defined(*id));
        let devices = BTreeSet::from_iter(defined.chain(sensors.iter().copied()));
        let homes = sensors.iter().flat_map(|id| registry.list_site_homes(*id));
        let homes = BTreeSet::from_iter(homes.chain(devices.iter().copied()));
        let mut selector = Self {
            registry,
            devices,
            cells: homes.iter().map(|id| id.cell()).collect(),
            homes,
            relevant_ids: HashSet::new(),
        };
        let entries = Vec::from_iter(registry.list_records().map(RecordEntry::from_record));
        // The longest chain is the attestation of a withdrawal of a declaration.
        for _ in 0..3 {
            let relevant = entries.iter().filter(|entry| selector.is_relevant(entry));
            selector.relevant_ids = relevant.map(|entry| entry.id).collect();
        }
        selector
    }

    pub fn is_relevant(&self, entry: &RecordEntry) -> bool {
        let is_of_cell = || entry.cell.is_some_and(|cell| self.cells.contains(&cell));
        let names_record = || (entry.references.iter()).any(|id| self.relevant_ids.contains(id));
        let is_member = |station| {
            (self.cells.iter()).any(|cell| self.registry.get_tenure(*cell, station).is_some())
        };
        match entry.kind.as_str() {
            "parameters" | "delivery_limit" | "migration" | "revocation" => true,
            "replacement" | "recovery" | "root_list" => is_of_cell(),
            "withdrawal" | "activation" => names_record(),
            "attestation" => is_of_cell() && names_record(),
            "series" | "site_series" => has_sensor(&entry.sensors, &self.homes),
            // Each cell of a site has a copy of the list.
            "sites" => {
                let devices = self
                    .devices
                    .iter()
                    .filter(|id| Some(id.cell()) == entry.cell);
                has_sensor(&entry.sensors, &devices.copied().collect())
            }
            "declaration" if entry.station.is_some_and(is_member) => true,
            _ => has_sensor(&entry.sensors, &self.devices),
        }
    }

    /// Returns whether the registry has the record of `entry`, or a definition that reissues it.
    pub fn holds_record(&self, entry: &RecordEntry) -> bool {
        self.registry.get_record(&entry.id).is_some()
            || (self.registry.get_superseding_record(&entry.id)).is_some_and(|successor| {
                entry.kind == "sensor_range" && successor.get_body().get_kind() == entry.kind
            })
    }

    fn is_checked(&self, record: &Record) -> bool {
        let is_needed = COMMON_KINDS.contains(&record.get_body().get_kind())
            || self.relevant_ids.contains(&record.id())
            || record.get_superseded_id().is_some();
        is_needed && self.registry.is_record_effective(record)
    }

    fn list_relevant_records(&self) -> impl Iterator<Item = &'a Record> {
        (self.registry.list_records()).filter(|record| self.relevant_ids.contains(&record.id()))
    }
}

/// The inputs of the rules for records.
pub(super) struct RecordChecker<'a> {
    pub checker: &'a PolicyChecker<'a>,
    pub selector: &'a RecordSelector<'a>,
    pub logged: &'a LoggedRecords,
    /// The first verified timestamp of each sensor that has one.
    pub first_verified_ms: BTreeMap<SensorId, u64>,
    /// From the exhibit's start to its end.
    pub period_ms: Range<u64>,
}

fn describe_record(record: &Record) -> String {
    let entry = RecordEntry::from_record(record);
    format!("{} {:.12}", get_kind_name(&entry), hex::encode(entry.id))
}

/// Returns the effect of a series record, and the kind of any other.
pub(super) fn get_kind_name(entry: &RecordEntry) -> &str {
    match entry.effect.as_str() {
        "" => &entry.kind,
        "exclude" => "exclusion",
        effect => effect,
    }
}

/// Returns whether `record` may state something new about the past, and may be voided or restored at any time.
fn is_interpretation(registry: &Registry, record: &Record) -> bool {
    use RecordBody::{Declaration, Series, SiteLink, SiteSeries, Withdrawal};
    match record.get_body() {
        Withdrawal(_) => registry
            .get_parent(record)
            .is_some_and(|it| is_interpretation(registry, it)),
        body => matches!(
            body,
            Declaration(_) | Series(_) | SiteSeries(_) | SiteLink(_)
        ),
    }
}

/// Returns whether the revocation `earlier`, which a later one has replaced, voided `record`.
fn was_voided(registry: &Registry, earlier: &Record, record: &Record) -> bool {
    let RecordBody::Revocation(revocation) = earlier.get_body() else {
        return false;
    };
    let mut lists = revocation
        .record_list_ids
        .iter()
        .filter_map(|id| registry.get_record(id));
    revocation.key == *record.get_signer()
        && !revocation.is_exempt(record.get_body())
        && !revocation.retained_records.contains(&record.id())
        && !lists.any(|it| matches!(it.get_body(), RecordBody::RecordList(list) if list.records.contains(&record.id())))
}

/// Iterates over the effective corrections of `registry` whose own issue time is after the deadline of what they correct.
pub(crate) fn list_late_corrections(
    policy: &Policy,
    registry: &Registry,
) -> impl Iterator<Item = Hash> {
    let is_late = |(record, from_ms): &(&Record, u64)| {
        let RecordBody::Amendment(amendment) = record.get_body() else {
            return false;
        };
        let sensors =
            (amendment.sensors.iter()).filter_map(|it| registry.get_original_sensor(it.sensor));
        let first_ms = sensors.map(|it| it.installed_at_ms.max(*from_ms)).min();
        registry.is_record_effective(record)
            && first_ms
                .is_some_and(|it| record.get_issued_at_ms() > compute_deadline_ms(policy, it))
    };
    registry
        .list_corrections()
        .filter(is_late)
        .map(|(record, _)| record.id())
}

impl RecordChecker<'_> {
    /// Objects to the omission of the correction `record` unless it is late, and follows every reading of the exhibit.
    /// A maker therefore cannot choose between a correction and its omission. The maker chooses the devices, so it must be late
    /// for each: `claims_ms` has the first time that it corrects of every device.
    fn describe_omission_fault(
        &self,
        record: &Record,
        claims_ms: Vec<u64>,
        cosigned_ms: u64,
    ) -> Option<String> {
        let (signed_ms, end_ms) = (
            record.get_issued_at_ms().min(cosigned_ms),
            self.period_ms.end,
        );
        let claimed_ms = claims_ms.into_iter().filter(|it| *it < end_ms).max()?;
        let is_late = signed_ms > self.checker.get_deadline_ms(claimed_ms) && signed_ms >= end_ms;
        (!is_late).then(|| {
            format!(
                "it does not apply the {} of {}, which is timely or precedes the exhibit's end",
                describe_record(record),
                format_timestamp(signed_ms)
            )
        })
    }

    /// Returns an objection for each record that is unlogged or late.
    pub fn list_objections(&self) -> Vec<String> {
        let (registry, mut claims) = (self.selector.registry, self.collect_relative_claims());
        let describe_fault = |record: &Record| {
            let Some(cosigned_ms) = self.logged.find_cosigned_ms(record) else {
                return Some(format!("the {} is not cosigned", describe_record(record)));
            };
            let mut own_claims_ms = self.list_claims_ms(record);
            if registry.get_omitted_corrections().contains(&record.id())
                && let Some(fault) =
                    self.describe_omission_fault(record, take(&mut own_claims_ms), cosigned_ms)
            {
                return Some(fault);
            }
            let is_correction =
                matches!(record.get_body(), RecordBody::Amendment(_)) && !own_claims_ms.is_empty();
            let remedy = match is_correction {
                true => {
                    " (`exhibit --omit-correction` proves the earlier readings as they were logged)"
                }
                false => "",
            };
            let claims_ms = (own_claims_ms.into_iter())
                .chain(claims.remove(&record.id()).into_iter().flatten())
                .chain([record.get_issued_at_ms()]);
            let end_ms = self.period_ms.end;
            let claimed_ms =
                (claims_ms.min()).filter(|it| *it < end_ms || self.interprets_period(record))?;
            let deadline_ms = self.checker.get_deadline_ms(claimed_ms);
            // A maker can hide an early tree head, so a correction that is dated ahead could otherwise pass both
            // as timely and, omitted, as late.
            let (event, time_ms) = match record.get_issued_at_ms() {
                issued_ms if is_correction && issued_ms > cosigned_ms => {
                    ("issued only at", issued_ms)
                }
                _ => ("cosigned only by", cosigned_ms),
            };
            (time_ms > deadline_ms.max(self.period_ms.start)).then(|| {
                format!(
                    "the {} claims to date from {}, but was {event} {}{remedy}",
                    describe_record(record),
                    format_timestamp(claimed_ms),
                    format_timestamp(time_ms)
                )
            })
        };
        let checked = (registry.list_records()).filter(|record| self.selector.is_checked(record));
        let mut objections = Vec::from_iter(checked.filter_map(describe_fault));
        let devices = Vec::from_iter(self.selector.devices.iter().copied());
        objections.extend(
            registry
                .check_disclosure(&devices)
                .err()
                .map(|it| it.to_string()),
        );
        objections
    }

    /// Returns whether `record` is, withdraws or attests a declaration or series record that applies from
    /// before the exhibit's end. Its date then matters even if that is later.
    fn interprets_period(&self, record: &Record) -> bool {
        let (registry, entry) = (self.selector.registry, RecordEntry::from_record(record));
        if entry.is_series() || entry.kind == "declaration" {
            return self.selector.relevant_ids.contains(&entry.id)
                && entry.from_ms < self.period_ms.end;
        }
        let mut named = entry
            .references
            .iter()
            .filter_map(|id| registry.get_record(id));
        named.any(|it| self.interprets_period(it))
    }

    fn find_first_time_ms(&self, sensor: SensorId) -> Option<u64> {
        let installed_ms = (self.selector.registry.get_sensor(sensor)).map(|it| it.installed_at_ms);
        let verified_ms = self.first_verified_ms.get(&sensor).copied();
        installed_ms.into_iter().chain(verified_ms).min()
    }

    /// Lists the past times that `record` defines.
    fn list_claims_ms(&self, record: &Record) -> Vec<u64> {
        let list_first_times = |is_defined: &dyn Fn(CellId) -> bool| {
            let sensors = self
                .checker
                .ranges
                .keys()
                .filter(|id| is_defined(id.cell()));
            Vec::from_iter(sensors.filter_map(|id| self.find_first_time_ms(*id)))
        };
        let registry = self.selector.registry;
        let limit_to_device = |id: SensorId, from_ms: u64| {
            let is_device = self.selector.devices.contains(&id);
            is_device.then(|| from_ms.max(self.find_first_time_ms(id).unwrap_or(0)))
        };
        let parent = registry.get_parent(record);
        match record.get_body() {
            _ if record.get_superseded_id().is_some() => vec![0],
            // A stored time is never before the issue of its record.
            RecordBody::Activation(activation) => {
                vec![(activation.at_ms).max(parent.map_or(0, Record::get_issued_at_ms))]
            }
            RecordBody::Parameters(_) | RecordBody::Migration(_) => list_first_times(&|_| true),
            RecordBody::Cells(cells) => list_first_times(&|id| cells.iter().any(|it| it.id == id)),
            RecordBody::Amendment(amendment) => {
                // Only the position is known to change no row and no total. Its omission is still called late.
                let is_omitted = registry.get_omitted_corrections().contains(&record.id());
                let is_position = |field: &FieldValue| matches!(field, FieldValue::Coordinates(_));
                let amended = (amendment.sensors.iter())
                    .filter(|it| is_omitted || !it.changes.iter().all(is_position));
                Vec::from_iter(
                    amended
                        .filter_map(|it| limit_to_device(it.sensor, amendment.corrected_from_ms?)),
                )
            }
            RecordBody::EndOfService(EndOfService {
                device: Device::Sensor(id),
                at_ms,
                ..
            }) => Vec::from_iter(limit_to_device(*id, *at_ms)),
            RecordBody::Withdrawal(_) => parent.map_or(Vec::new(), |it| self.list_claims_ms(it)),
            _ => Vec::new(),
        }
    }

    /// Returns, by id, the times that records claim because of other records.
    fn collect_relative_claims(&self) -> BTreeMap<Hash, Vec<u64>> {
        let registry = self.selector.registry;
        let mut claims = BTreeMap::<Hash, Vec<u64>>::new();
        let mut definitions = BTreeMap::<SensorId, Vec<(&Record, bool)>>::new();
        let is_revocation = |it: &&Record| matches!(it.get_body(), RecordBody::Revocation(_));
        let revocations = Vec::from_iter(registry.list_records().filter(is_revocation));
        for record in self.selector.list_relevant_records() {
            let body = record.get_body();
            if let RecordBody::Attestation(attestation) = body
                && registry.is_record_effective(record)
            {
                for id in &attestation.records {
                    claims.entry(*id).or_default().push(attestation.at_ms);
                }
            }
            if let RecordBody::Sensors(batch) = body {
                for (id, sensor) in batch.list_ids().zip(&batch.sensors) {
                    if self.selector.devices.contains(&id) {
                        (definitions.entry(id).or_default()).push((record, sensor.is_some()));
                    }
                }
            }
            if let Some(revocation) = registry.get_revocation(record.get_signer())
                && !is_interpretation(registry, record)
            {
                let claims_ms = claims.entry(revocation.id()).or_default();
                let find_cosigned_ms = |record| self.logged.find_cosigned_ms(record);
                if registry.is_record_effective(record) {
                    let voiding = revocations
                        .iter()
                        .filter(|it| was_voided(registry, it, record));
                    claims_ms.extend(voiding.copied().filter_map(find_cosigned_ms));
                } else {
                    claims_ms.extend(find_cosigned_ms(record));
                }
            }
        }
        for (device, records) in definitions {
            let defining = records.iter().filter(|(_, is_definition)| *is_definition);
            let times_ms = defining.filter_map(|(record, _)| self.logged.find_cosigned_ms(record));
            let claimed_ms = times_ms.chain(self.find_first_time_ms(device)).min();
            for (record, is_definition) in records {
                if is_definition || registry.is_root_key(record.get_signer()) {
                    claims.entry(record.id()).or_default().extend(claimed_ms);
                }
            }
        }
        claims
    }

    /// Lists the records of [`LISTED_KINDS`] that were cosigned after the exhibit's start, earliest first.
    pub fn list_later_records(&self) -> Vec<LaterRecord> {
        let registry = self.selector.registry;
        let find_later_record = |record: &Record| {
            let entry = RecordEntry::from_record(record);
            let attested_ms = match record.scope() {
                Scope::Cell(cell) => (registry.list_stored_times(&entry.id, cell))
                    .filter(|(attestation, _)| self.selector.is_checked(attestation))
                    .filter_map(|(attestation, _)| self.logged.find_cosigned_ms(attestation))
                    .min(),
                Scope::Global => None,
            };
            let cosigned_ms = (self.logged.find_cosigned_ms(record)?).max(attested_ms.unwrap_or(0));
            let is_listed = LISTED_KINDS.contains(&entry.kind.as_str())
                && registry.is_record_effective(record)
                && cosigned_ms > self.period_ms.start;
            is_listed.then(|| LaterRecord {
                cosigned_ms,
                id: hex::encode(entry.id),
                kind: get_kind_name(&entry).to_owned(),
                applies_from_ms: Some(entry.from_ms).filter(|from_ms| *from_ms > 0),
            })
        };
        let records = self.selector.list_relevant_records();
        Vec::from_iter(BTreeSet::from_iter(records.filter_map(find_later_record)))
    }
}
