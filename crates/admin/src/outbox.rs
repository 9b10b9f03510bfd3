//! Checks the queued changes against the records that other machines have published since.
//!
//! Ids are consecutive, so another machine can use the id of a queued station, or of a sensor whose
//! publication was interrupted. A failed write may have reached some stations, so a queued record may also be published.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use pastnet_client::Client;
use pastnet_client::list_defining_cells;
use pastnet_deployment::{
    Change, SignedSensors, UnpublishedChange, is_topology_record, list_defined_sensors,
    list_new_cells,
};
use pastnet_evidence::{
    Device, Record, RecordBody, Registry, Scope, SeriesEffect, Station, Subject,
};
use pastnet_protocol::{CellId, SensorId, StationId};

use crate::Session;

/// The ids that a discarded change had assigned. They now mean something else, or nothing.
#[derive(Default)]
struct DiscardedIds {
    stations: BTreeSet<StationId>,
    cells: BTreeSet<CellId>,
    sensors: HashSet<SensorId>,
}

impl DiscardedIds {
    fn is_named_by(&self, record: &Record) -> bool {
        let has_station = |station| self.stations.contains(station);
        let has_sensor = |sensor| self.sensors.contains(sensor);
        let has_id = match record.get_body() {
            // The ids of cells have no gaps.
            RecordBody::Cells(_) => !self.cells.is_empty(),
            RecordBody::Stations(stations) => stations.iter().any(|it| has_station(&it.id)),
            RecordBody::AddressChange(change) => has_station(&change.station),
            RecordBody::Amendment(body) => body.sensors.iter().any(|it| has_sensor(&it.sensor)),
            RecordBody::Series(series) => series.sensors.iter().any(has_sensor),
            RecordBody::SiteSeries(body) => (body
                .entry
                .iter()
                .flat_map(|it| &it.devices)
                .chain([&body.home]))
            .any(has_sensor),
            RecordBody::SiteLink(link) => link.devices.iter().chain(&link.homes).any(has_sensor),
            RecordBody::Sites(list) => {
                (list.sites.iter().flat_map(|it| &it.devices)).any(has_sensor)
            }
            RecordBody::EndOfService(end) => match &end.device {
                Device::Sensor(sensor) => has_sensor(sensor),
                Device::Station(station) => has_station(station),
            },
            RecordBody::Declaration(declaration) => match &declaration.subject {
                Subject::Sensors(sensors) => sensors.iter().any(has_sensor),
                Subject::Station { station, .. } => has_station(station),
            },
            _ => false,
        };
        has_id || matches!(record.scope(), Scope::Cell(cell) if self.cells.contains(&cell))
    }
}

/// Iterates over the stations that `records` define or amend.
pub(crate) fn list_stations<'a>(
    records: impl IntoIterator<Item = &'a Record>,
) -> impl Iterator<Item = &'a Station> {
    records
        .into_iter()
        .flat_map(|record| match record.get_body() {
            RecordBody::Stations(stations) => stations.as_slice(),
            _ => &[],
        })
}

/// Returns the records of those of `changes` that add sensors.
fn list_addition_records(changes: &[UnpublishedChange]) -> Vec<Record> {
    let additions = changes.iter().filter(|change| change.adds_sensors());
    Vec::from_iter(additions.flat_map(|change| change.records.clone()))
}

/// Returns whether a definition in `registry` gives the id of `station` its signing root.
pub(crate) fn has_station(registry: &Registry, station: &Station) -> bool {
    (registry.list_signing_roots(station.id)).any(|root| *root == station.signing_root)
}

/// Returns whether `records` give other keys to a station of `published`, or define one of its cells.
fn has_id_collision(published: &Registry, records: &[Record]) -> bool {
    list_new_cells(records).any(|cell| published.get_members(cell).is_some())
        || list_stations(records).any(|station| {
            published.get_station(station.id).is_some() && !has_station(published, station)
        })
}

/// Returns the name of the operator key that `record` revokes, if `published` lacks `record`.
fn find_unstored_revocation<'a>(published: &'a Registry, record: &Record) -> Option<&'a str> {
    match record.get_body() {
        RecordBody::Revocation(revocation) if published.get_record(&record.id()).is_none() => {
            published.get_signer_name(&revocation.key)
        }
        _ => None,
    }
}

/// Returns whether `record` is not in `published`, which has a later one that sets or ends the same thing. Such records
/// apply in the order of their attestations, so it would override that one, or miss it.
fn is_superseded(published: &Registry, record: &Record) -> bool {
    let is_later = |other: &Record| {
        other.get_issued_at_ms() > record.get_issued_at_ms() && published.is_record_effective(other)
    };
    published.get_record(&record.id()).is_none()
        && match record.get_body() {
            RecordBody::DeliveryLimit(_) => {
                (published.list_delivery_limits()).any(|(other, _)| is_later(other))
            }
            RecordBody::Amendment(body) => body.sensors.iter().any(|it| {
                let ends = published.list_service_end_records(Device::Sensor(it.sensor));
                (published.list_amendments(it.sensor).iter().chain(ends)).any(is_later)
            }),
            RecordBody::Sensors(_) => (list_defined_sensors(record)
                .filter_map(|(_, sensor)| sensor.predecessor))
            .any(|predecessor| published.list_amendments(predecessor).iter().any(is_later)),
            RecordBody::SiteSeries(body) => body.entry.iter().any(|entry| {
                let is_conversion = |effect: &SeriesEffect| {
                    matches!(effect, SeriesEffect::Rating(_) | SeriesEffect::Shift(_))
                };
                is_conversion(&entry.series.effect)
                    && (published.list_site_records(&entry.site_id)).any(|(other, target)| {
                        is_conversion(&target.entry.effect) && is_later(other)
                    })
            }),
            _ => false,
        }
}

/// Describes `records` as the kinds of record that they are, such as "2 series, 1 sites".
pub(crate) fn describe_records(records: &[Record]) -> String {
    let mut kinds = Vec::from_iter(records.iter().map(|record| record.get_body().get_kind()));
    kinds.sort_unstable();
    let counts = kinds.chunk_by(|left, right| left == right);
    Vec::from_iter(counts.map(|kinds| format!("{} {}", kinds.len(), kinds[0]))).join(", ")
}

/// The records that stay in each queued change, oldest change first, and why others do not.
#[derive(Default)]
struct Revision {
    remaining: Vec<Vec<Record>>,
    causes: Vec<String>,
}

impl Session {
    /// Discards the queued records that can no longer be published, and returns the sensors whose ids
    /// are in use to the queued rows. Fails once if it has discarded something. Without a quorum, the
    /// provisional records stay unchecked.
    pub(crate) fn check_outbox(&mut self) -> Result<()> {
        let changes = self.deployment.list_unpublished_changes()?;
        if changes.is_empty() {
            return Ok(());
        }
        let (published, refresh_result) = self.fetch_published_records(&changes)?;
        let mut causes = self.discard_unusable_records(&published, &changes)?;
        let result = refresh_result.and_then(|()| self.revise_additions(&published));
        self.client = Client::open(&self.deployment)?;
        self.client.merge_registry(&published);
        self.merge_records(self.deployment.list_final_records()?)?;
        let mut provisional = self.deployment.list_provisional_records()?;
        match result {
            Ok(more_causes) => causes.extend(more_causes),
            Err(error) => {
                self.unchecked_cause = Some(format!("{error:#}"));
                // Their ids stay reserved, so that this session's new stations get others.
                provisional.retain(is_topology_record);
            }
        }
        self.merge_records(provisional)?;
        ensure!(
            causes.is_empty(),
            "{}\nThis command has done nothing else; run it again",
            causes.join("\n")
        );
        Ok(())
    }

    /// Returns what is known without `changes`, after every cell was asked, and an error unless a
    /// quorum has confirmed which ids are in use.
    fn fetch_published_records(
        &self,
        changes: &[UnpublishedChange],
    ) -> Result<(Arc<Registry>, Result<()>)> {
        let queued = Vec::from_iter(changes.iter().flat_map(|change| change.records.clone()));
        let queued_ids = HashSet::<_>::from_iter(queued.iter().map(Record::id));
        let local = self.get_registry();
        let earlier = (local.list_records()).filter(|record| !queued_ids.contains(&record.id()));
        let mut published = Registry::new(local.fingerprint());
        published.insert_valid(earlier.cloned().collect());
        let client = self.client.with_unstored_registry(published);
        // A recovery is for a cell that has no quorum.
        if !changes.iter().any(UnpublishedChange::is_provisional) {
            self.runtime.block_on(client.try_refresh_all_cells());
            return Ok((client.get_registry(), Ok(())));
        }
        let new_cells = BTreeSet::from_iter(list_new_cells(&queued));
        let additions = list_addition_records(changes);
        let result = self.run_refresh(client.refresh_all_cells(|registry| {
            let mut sensors = additions.iter().flat_map(list_defined_sensors);
            let has_sensors = sensors.next().is_some();
            let mut known_cells = list_defining_cells(registry);
            known_cells.retain(|cell| has_sensors && !new_cells.contains(cell));
            Some(known_cells)
        }));
        Ok((client.get_registry(), result))
    }

    /// Discards the records of revoked keys, the revocations of operator keys that no station has, superseded settings,
    /// the changes whose station or cell ids are in use, and the records that name those ids. Returns a message for each.
    fn discard_unusable_records(
        &self,
        published: &Registry,
        changes: &[UnpublishedChange],
    ) -> Result<Vec<String>> {
        let (mut revision, mut discarded_ids) = (Revision::default(), DiscardedIds::default());
        for change in changes {
            let records = &change.records;
            let is_stored = |record: &Record| published.get_record(&record.id()).is_some();
            // It would void whatever the key has signed since, and nobody has reviewed that.
            if let Some(name) = records
                .iter()
                .find_map(|it| find_unstored_revocation(published, it))
            {
                revision.causes.push(format!(
                    "no station that answers has the queued revocation of the key {name:?}, so it is \
                     discarded, and the key may still be valid; repeat `pastnet key revoke`"
                ));
                revision.remaining.push(Vec::new());
                continue;
            }
            // A change that a station holds in part spreads, and is completed.
            if !records
                .iter()
                .any(|it| is_stored(it) || is_topology_record(it))
                && records.iter().any(|it| is_superseded(published, it))
            {
                let sensors = records.iter().flat_map(list_defined_sensors);
                discarded_ids.sensors.extend(sensors.map(|(id, _)| id));
                let cause = "another machine has published a later change of the same thing";
                let remaining = revision.discard_records(records, |_| true, cause);
                revision.remaining.push(remaining);
                continue;
            }
            let topology = Vec::from_iter(records.iter().filter(|it| is_topology_record(it)));
            // Gossip spreads what one station has stored, so those stations must keep their keys.
            let is_discarded = !topology.iter().any(|record| is_stored(record))
                && (topology.iter()).all(|record| record.get_superseded_id().is_none())
                && (has_id_collision(published, records)
                    || !topology.is_empty()
                        && records.iter().any(|it| discarded_ids.is_named_by(it)));
            if is_discarded {
                let mut names = Vec::new();
                for station in list_stations(records).filter(|it| !has_station(published, it)) {
                    self.retire_unpublished_station(published, station)?;
                    discarded_ids.stations.insert(station.id);
                    names.push(station.name.as_str());
                }
                discarded_ids.cells.extend(list_new_cells(records));
                revision.causes.push(format!(
                    "another machine has used the ids of the queued stations {names:?}, so their change \
                     is discarded ({}); repeat its command, and destroy any bundle of theirs",
                    describe_records(records)
                ));
                revision.remaining.push(Vec::new());
                continue;
            }
            let is_void = |record: &Record| !published.is_record_effective(record);
            let records =
                revision.discard_records(records, is_void, "their signing key is revoked");
            // New sensors get another cell instead.
            let is_orphan = |record: &Record| {
                !change.adds_sensors() && !is_stored(record) && discarded_ids.is_named_by(record)
            };
            let records =
                revision.discard_records(&records, is_orphan, "their devices are discarded");
            revision.remaining.push(records);
        }
        if !revision.causes.is_empty() {
            self.commit_revision(published, changes, &revision, None)?;
        }
        Ok(revision.causes)
    }

    /// Erases the keys of `station`, unless they are in `published` or the directory is another station's.
    fn retire_unpublished_station(&self, published: &Registry, station: &Station) -> Result<()> {
        let is_published = list_stations(published.list_scope_records(Scope::Global))
            .any(|other| other.signing_root == station.signing_root);
        let directory = self.deployment.open_station(&station.name);
        match !is_published && directory.is_ok_and(|directory| directory.station == station.id) {
            true => self.retire_local_station(&station.name),
            false => Ok(()),
        }
    }

    /// Replaces the signed additions of sensors by one change with the same definitions, if one joins a
    /// site, whose devices may have changed, or is displaced. A displaced sensor becomes a queued row.
    /// Returns a message for whatever it had to discard.
    fn revise_additions(&self, published: &Registry) -> Result<Vec<String>> {
        let changes = self.deployment.list_unpublished_changes()?;
        let records = changes.iter().flat_map(|change| &change.records);
        let topology = Vec::from_iter(records.filter(|record| is_topology_record(record)).cloned());
        let mut registry = published.clone();
        registry.insert_all(topology)?;
        let additions = list_addition_records(&changes);
        let sensors = SignedSensors::new(&registry, &additions);
        if sensors.displaced.is_empty() && !sensors.has_joining_sensor(&registry) {
            return Ok(Vec::new());
        }
        let discarded_ids = DiscardedIds {
            sensors: sensors.displaced.iter().map(|(id, _)| *id).collect(),
            ..DiscardedIds::default()
        };
        let (mut revision, mut revised_registry) = (Revision::default(), registry.clone());
        for change in &changes {
            let is_orphan = |record: &Record| {
                published.get_record(&record.id()).is_none() && discarded_ids.is_named_by(record)
            };
            let mut records = change.records.clone();
            if change.adds_sensors() {
                records.retain(is_topology_record);
            }
            let records =
                revision.discard_records(&records, is_orphan, "their sensors have new ids");
            revised_registry.insert_all(records.clone())?;
            revision.remaining.push(records);
        }
        let mut builder =
            self.start_change_from(revised_registry, self.deployment.load_operator_key()?)?;
        (builder.repeat_sensors(&additions, &sensors.kept))
            .context("cannot complete the queued sensors")?;
        let mut change = builder.finish();
        if !sensors.displaced.is_empty() {
            let mut rows = sensors.create_rows(&self.get_registry(), &change.coverage);
            rows.retain(|row| {
                let predecessor = row.predecessor.as_ref().and_then(|name| registry.find_sensor(name));
                let is_obsolete = predecessor.is_some_and(|id| registry.get_successor(id).is_some())
                    && registry.find_sensor(&row.sensor.name).is_none();
                if is_obsolete {
                    revision.causes.push(format!(
                        "the queued sensor {:?} is discarded, because another has replaced its predecessor",
                        row.sensor.name
                    ));
                }
                !is_obsolete
            });
            tracing::warn!(
                "another machine has used the numbers or names of {} signed sensors; they wait for `pastnet publish`",
                rows.len()
            );
            rows.extend(self.deployment.load_queued_rows()?);
            change.queued_rows = Some(rows);
        }
        self.commit_revision(published, &changes, &revision, Some(&change))?;
        Ok(revision.causes)
    }

    fn commit_revision(
        &self,
        published: &Registry,
        changes: &[UnpublishedChange],
        revision: &Revision,
        replacement: Option<&Change>,
    ) -> Result<()> {
        let remaining = Vec::from_iter(changes.iter().zip(&revision.remaining));
        (self.editor).revise_outbox(published, &remaining, replacement)
    }

    /// Adds `records`, which the outbox holds, to the client's registry.
    pub(crate) fn merge_records(&self, records: Vec<Record>) -> Result<()> {
        if !records.is_empty() {
            let mut registry = Registry::clone(&self.get_registry());
            registry.insert_all(records)?;
            self.client.merge_registry(&Arc::new(registry));
        }
        Ok(())
    }
}

impl Revision {
    /// Returns `records` without those for which `is_discarded` returns true, and notes `cause` for them.
    fn discard_records(
        &mut self,
        records: &[Record],
        is_discarded: impl Fn(&Record) -> bool,
        cause: &str,
    ) -> Vec<Record> {
        let (discarded, remaining): (Vec<_>, Vec<_>) =
            records.iter().cloned().partition(is_discarded);
        if !discarded.is_empty() {
            self.causes.push(format!(
                "queued records are discarded ({}), because {cause}; repeat their command",
                describe_records(&discarded)
            ));
        }
        remaining
    }
}
