//! Builds the signed records and the keys that add stations, cells and sensors to a deployment.

use std::collections::{BTreeMap, HashSet};
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{
    Cell, Device, EndOfService, MAX_BATCH_SENSORS, MAX_RECORD_BYTES, Record, RecordBody, RecordKey,
    Registry, Scope, Sensor, SensorBatch, Signer, Station, get_key_period,
};
use pastnet_protocol::{CellId, SensorId, StationId, get_default_window_length};
use pastnet_rows::{SAME_REGISTER_ATTRIBUTE, is_attribute};
use rand::CryptoRng;
use rayon::prelude::*;
use serde::Serialize;

use crate::coverage::{Coverage, StationList};
use crate::issuer::get_key_epoch;
use crate::planner::{Candidate, Topology, assign_regions, choose_cell_count, form_cells};
use crate::queued_rows::QueuedRow;
use crate::sites::SiteDirectory;
use crate::spec::{
    SensorClass, SensorSpec, StationAddresses, StationSpec, check_sensors, check_stations,
};
use crate::station_keys::{StationKeys, derive_public_key};
use pastnet_storage::config_files::generate_seed;

/// A third of the limit of a record, which leaves room for the fields of bounded length.
const MAX_VARIABLE_BYTES: usize = MAX_RECORD_BYTES / 3;

/// Splits `entries` into as few records as their number and the size of their unbounded parts allow.
pub(crate) fn split_entries<T, P: Serialize>(
    mut entries: &[T],
    get_unbounded_part: impl Fn(&T) -> &P,
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut size_bytes = 0;
        let fitting = entries.iter().take(MAX_BATCH_SENSORS).take_while(|entry| {
            let has_capacity = size_bytes < MAX_VARIABLE_BYTES;
            size_bytes +=
                serde_json::to_vec(get_unbounded_part(entry)).map_or(0, |json| json.len());
            has_capacity
        });
        let count = fitting.count();
        entries.split_off(..count).filter(|chunk| !chunk.is_empty())
    })
}

/// The new records and station keys, and the state of the deployment after them.
pub struct Change {
    pub registry: Registry,
    pub coverage: Coverage,
    /// In an order in which each record follows those that it depends on.
    pub records: Vec<Record>,
    pub stations: Vec<StationKeys>,
    /// The rows that replace the queued ones, if those change.
    pub queued_rows: Option<Vec<QueuedRow>>,
}

/// Accumulates a [`Change`]. After an error the builder must be discarded.
///
/// A new station and the record that gives it a slot must have one issue time, by which the registry
/// tells the station from another that has its id.
pub struct ChangeBuilder {
    pub(crate) change: Change,
    pub(crate) now_ms: u64,
    /// How far `now_ms` may be from the stations' time, beyond the clock tolerance.
    pub(crate) clock_error_ms: u64,
    pub(crate) key: RecordKey,
    /// The cells to which no new sensor is assigned.
    closed_cells: Vec<CellId>,
}

impl ChangeBuilder {
    /// Starts a change to the given state, signed by `key` at `now_ms`.
    pub fn new(registry: Registry, coverage: Coverage, key: RecordKey, now_ms: u64) -> Self {
        Self {
            change: Change {
                registry,
                coverage,
                records: Vec::new(),
                stations: Vec::new(),
                queued_rows: None,
            },
            now_ms,
            clock_error_ms: 0,
            key,
            closed_cells: Vec::new(),
        }
    }

    /// Returns this builder for a clock that may be wrong by `clock_error_ms`. A recovery then leaves
    /// completeness unproven for that much longer, and its rekey messages are dated that much earlier.
    pub fn with_clock_error(self, clock_error_ms: u64) -> Self {
        Self {
            clock_error_ms,
            ..self
        }
    }

    /// Assigns no new sensor to one of `cells`.
    pub fn close_cells(&mut self, cells: &[CellId]) {
        self.closed_cells.extend(cells);
    }

    /// Returns the registry including the records added so far.
    pub fn get_registry(&self) -> &Registry {
        &self.change.registry
    }

    /// Signs the following records with `key`.
    pub fn set_key(&mut self, key: RecordKey) {
        self.key = key;
    }

    /// Returns the accumulated change.
    pub fn finish(self) -> Change {
        self.change
    }

    /// Signs and adds `bodies`. Fails if the key lacks the authority for one of them. A record that
    /// supersedes another is dated after it, even if that one's date is in the future.
    pub fn add_records(&mut self, bodies: Vec<RecordBody>) -> Result<()> {
        let registry = &self.change.registry;
        ensure!(
            !registry.is_key_revoked(&self.key.get_public_key()),
            "the signing key is revoked"
        );
        let fingerprint = registry.fingerprint();
        let sign_record = |body| {
            let earliest_ms = (registry.get_superseded_time_ms(&body))
                .map_or(Some(0), |time_ms| time_ms.checked_add(1))
                .context(
                    "the record that this one supersedes has the latest possible date; void it with \
                     `pastnet key revoke`",
                )?;
            Ok((self.key).sign_record(&fingerprint, self.now_ms.max(earliest_ms), body)?)
        };
        let records: Vec<Record> = bodies
            .into_par_iter()
            .map(sign_record)
            .collect::<Result<_>>()?;
        self.insert_records(records)
    }

    /// Returns whether the issue time of `record` is ahead of this change by more than two valid clocks can differ,
    /// and its cell has not dated it instead.
    pub(crate) fn is_dated_in_future(&self, record: &Record) -> bool {
        let registry = &self.change.registry;
        record.get_issued_at_ms() > self.now_ms + 2 * registry.parameters().clock_tolerance_ms
            && !matches!(record.scope(), Scope::Cell(cell) if registry.is_dated_by_cell(record, cell))
    }

    pub(crate) fn insert_records(&mut self, records: Vec<Record>) -> Result<()> {
        self.change.registry.insert_all(records.clone())?;
        self.change.records.extend(records);
        Ok(())
    }

    /// Signs and adds `body`, and returns its record.
    pub fn add_record(&mut self, body: RecordBody) -> Result<Record> {
        self.add_records(vec![body])?;
        self.change
            .records
            .last()
            .cloned()
            .context("no record was added")
    }

    /// Generates keys for `stations`, which hold no slot yet, and returns their ids. A station
    /// without addresses gets placeholders that suit a simulated network only. Needs the root key.
    pub fn add_stations(
        &mut self,
        stations: &[StationSpec],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<StationId>> {
        let registry = &self.change.registry;
        check_stations(
            stations,
            registry
                .list_stations()
                .map(|station| station.name.as_str()),
        )?;
        let first_id = registry
            .list_stations()
            .last()
            .map_or(0, |station| usize::from(station.id.0) + 1);
        let ids = (first_id..first_id + stations.len()).map(|id| u16::try_from(id).map(StationId));
        let ids: Vec<StationId> = ids
            .collect::<Result<_, _>>()
            .context("a deployment holds at most 65,536 stations")?;
        let seeds: Vec<_> = ids
            .iter()
            .map(|id| (*id, generate_seed(rng), generate_seed(rng)))
            .collect();
        // The first period is an hour early, for a station whose clock is behind the authority's.
        let first_period = get_key_period(self.now_ms).saturating_sub(1);
        let keys: Vec<StationKeys> = seeds
            .into_par_iter()
            .map(|(station, transport_key, seed)| StationKeys {
                station,
                transport_key,
                signer: Signer::generate(station, &seed, first_period),
            })
            .collect();
        let regions = assign_regions(stations, registry.parameters().quorum.slot_count());
        let define_station = |((spec, keys), region): ((&StationSpec, &StationKeys), String)| {
            let addresses = spec
                .addresses
                .clone()
                .unwrap_or_else(|| create_placeholder_addresses(keys.station));
            Station {
                id: keys.station,
                name: spec.name.clone(),
                region,
                coordinates: spec.coordinates,
                radio_address: addresses.radio,
                backhaul_addresses: addresses.backhaul,
                metrics_address: addresses.metrics,
                transport_key: derive_public_key(&keys.transport_key),
                signing_root: keys.signer.get_signing_root(),
                reliability: spec.reliability,
                attributes: spec.attributes.clone(),
            }
        };
        let definitions: Vec<Station> = stations
            .iter()
            .zip(&keys)
            .zip(regions)
            .map(define_station)
            .collect();
        self.define_stations(&definitions)?;
        self.change.stations.extend(keys);
        Ok(ids)
    }

    /// Signs `stations`, which replace any earlier definitions. Needs the root key.
    pub fn define_stations(&mut self, stations: &[Station]) -> Result<()> {
        let chunks = split_entries(stations, |station| &station.attributes);
        self.add_records(
            chunks
                .map(|chunk| RecordBody::Stations(chunk.to_vec()))
                .collect(),
        )
    }

    /// Forms `cell_count` cells, by default as many as the reliable ones of `stations` fill. They
    /// must have been added in this change, since only a new station's directory receives slot
    /// secrets. Needs the root key.
    pub fn add_cells(
        &mut self,
        stations: &[StationId],
        cell_count: Option<usize>,
        rng: &mut impl CryptoRng,
    ) -> Result<()> {
        let registry = &self.change.registry;
        let candidates: Vec<Candidate<'_>> = stations
            .iter()
            .map(|id| registry.get_station(*id).map(Candidate::from))
            .collect::<Option<_>>()
            .context("a station of the new cells has no record")?;
        let slot_count = registry.parameters().quorum.slot_count();
        let cell_count = cell_count.unwrap_or_else(|| choose_cell_count(&candidates, slot_count));
        ensure!(
            cell_count <= stations.len() / slot_count,
            "{cell_count} cells need {slot_count} stations each, but there are {}",
            stations.len()
        );
        let groups = form_cells(&candidates, registry.parameters().quorum, cell_count, rng);
        let first_id = registry.list_cells().last().map_or(0, |cell| cell.0 + 1);
        ensure!(
            usize::from(first_id) + groups.len() <= CellId::MAX_COUNT,
            "a deployment holds at most {} cells",
            CellId::MAX_COUNT
        );
        let define_cell = |(group, id): (&Vec<usize>, u16)| Cell {
            id: CellId(id),
            stations: group.iter().map(|index| stations[*index]).collect(),
        };
        let cells: Vec<Cell> = groups.iter().zip(first_id..).map(define_cell).collect();
        if cells.is_empty() {
            return Ok(());
        }
        self.add_records(vec![RecordBody::Cells(cells)])
    }

    /// Assigns `sensors` to cells and relays, and returns their ids.
    pub fn add_sensors(&mut self, sensors: &[SensorSpec]) -> Result<Vec<SensorId>> {
        self.check_new_sensors(sensors)?;
        let assignments = Topology::new(&self.change.registry, &self.change.coverage)
            .assign_sensors(sensors, &self.closed_cells)?;
        let directory = SiteDirectory::new(&self.change.registry);
        let define_sensor = |spec| {
            let mut sensor = self.define_sensor(spec, None);
            directory.assign_ids(&mut sensor);
            sensor
        };
        let definitions = sensors.par_iter().map(define_sensor).collect();
        self.register_sensors(definitions, assignments)
    }

    /// Continues the site of `retired` under a new device called `name`, with the same cell,
    /// variables and relays, and new keys, and ends the old device's service.
    pub fn replace_sensor(&mut self, retired: SensorId, name: &str) -> Result<SensorId> {
        self.replace_logger(retired, name, false)
    }

    /// Like [`Self::replace_sensor`]. With `has_same_register`, the new device continues the old one's counters.
    pub fn replace_logger(
        &mut self,
        retired: SensorId,
        name: &str,
        has_same_register: bool,
    ) -> Result<SensorId> {
        let registry = &self.change.registry;
        let previous = registry
            .get_sensor(retired)
            .with_context(|| format!("sensor {retired} has no record"))?;
        if let Some(successor) = registry
            .get_successor(retired)
            .and_then(|id| registry.get_sensor(id))
        {
            anyhow::bail!(
                "sensor {:?} was already replaced by {:?}",
                previous.name,
                successor.name
            );
        }
        let mut spec = SensorSpec {
            name: name.to_owned(),
            ..SensorSpec::from(previous)
        };
        spec.attributes = (spec.attributes.iter())
            .filter(|(name, _)| !is_attribute(name, SAME_REGISTER_ATTRIBUTE))
            .map(|(name, text)| (name.clone(), text.clone()))
            .chain(
                has_same_register.then(|| (SAME_REGISTER_ATTRIBUTE.to_owned(), "yes".to_owned())),
            )
            .collect();
        self.check_new_sensors(std::slice::from_ref(&spec))?;
        let mut relays = StationList::from(self.change.coverage.get_audible_stations(retired));
        // Only the machine that added `retired` knows its relays.
        if relays.is_empty() {
            let spec = SensorSpec {
                audible_station_count: SensorClass::default().audible_station_count,
                ..spec.clone()
            };
            let mut topology = Topology::new(registry, &self.change.coverage);
            relays = topology.assign_sensors(&[spec], &[])?.remove(0).1;
        }
        let assignment = (retired.cell(), relays);
        let definition = Sensor {
            ids: previous.ids.clone(),
            ..self.define_sensor(&spec, Some(retired))
        };
        self.end_service(&[Device::Sensor(retired)], &format!("Replaced by {name}"))?;
        Ok(self.register_sensors(vec![definition], vec![assignment])?[0])
    }

    /// Ends the service of those of `devices` that are in service, from now on.
    pub fn end_service(&mut self, devices: &[Device], reason: &str) -> Result<()> {
        self.end_service_at(devices, reason, self.now_ms)
    }

    /// Like [`Self::end_service`], for the readings from `at_ms` on.
    pub(crate) fn end_service_at(
        &mut self,
        devices: &[Device],
        reason: &str,
        at_ms: u64,
    ) -> Result<()> {
        let registry = &self.change.registry;
        let mut seen = HashSet::new();
        // An end of service applies no earlier than its issue time, which a wrong clock may have chosen.
        let latest_ms = self.now_ms + 2 * registry.parameters().clock_tolerance_ms;
        let has_begun = |record: &Record| {
            matches!(record.get_body(), RecordBody::EndOfService(end)
                if end.at_ms.max(record.get_issued_at_ms()) <= latest_ms)
                && registry.is_record_in_force(record)
        };
        let in_service = devices.iter().filter(|device| {
            let mut ends = registry.list_service_end_records(**device).iter();
            seen.insert(**device) && !ends.any(has_begun)
        });
        let create_body = |device: &Device| {
            RecordBody::EndOfService(EndOfService {
                device: *device,
                at_ms,
                reason: reason.to_owned(),
            })
        };
        self.add_records(in_service.map(create_body).collect())
    }

    fn check_new_sensors(&self, sensors: &[SensorSpec]) -> Result<()> {
        let registry = &self.change.registry;
        check_sensors(
            sensors,
            registry.parameters(),
            registry
                .list_sensors()
                .map(|(_, sensor)| sensor.name.as_str()),
        )
    }

    fn define_sensor(&self, spec: &SensorSpec, predecessor: Option<SensorId>) -> Sensor {
        Sensor {
            name: spec.name.clone(),
            site: spec.site.clone(),
            coordinates: spec.coordinates,
            variables: spec.variables.clone(),
            sample_period_ms: spec.sample_period_ms,
            window_length: spec
                .window_length
                .unwrap_or_else(|| get_default_window_length(spec.sample_period_ms)),
            installed_at_ms: self.now_ms,
            predecessor,
            ids: Default::default(),
            attributes: spec.attributes.clone(),
        }
    }

    /// Gives each sensor the next unused number of its cell and signs the batches.
    fn register_sensors(
        &mut self,
        sensors: Vec<Sensor>,
        assignments: Vec<(CellId, StationList)>,
    ) -> Result<Vec<SensorId>> {
        let mut cells = BTreeMap::<CellId, (u32, Vec<Sensor>)>::new();
        let sites = Vec::from_iter(sensors.iter().map(|sensor| sensor.site.clone()));
        let mut ids = Vec::with_capacity(sensors.len());
        let mut counts = BTreeMap::<CellId, usize>::new();
        (assignments.iter()).for_each(|(cell, _)| *counts.entry(*cell).or_default() += 1);
        for (sensor, (cell, stations)) in sensors.into_iter().zip(assignments) {
            let (first_number, cell_sensors) = cells.entry(cell).or_insert_with(|| {
                (
                    self.change
                        .registry
                        .find_unused_sensor_numbers(cell, counts[&cell]),
                    Vec::new(),
                )
            });
            let id = SensorId::try_new(cell, *first_number + cell_sensors.len() as u32)
                .with_context(|| {
                    format!(
                        "cell {cell} would exceed {} sensors; add stations",
                        SensorId::MAX_PER_CELL
                    )
                })?;
            cell_sensors.push(sensor);
            self.change.coverage.set_audible_stations(id, stations);
            ids.push(id);
        }
        let registry = &self.change.registry;
        let batches = cells
            .into_par_iter()
            .flat_map_iter(|(cell, (first_number, sensors))| {
                let mut next_id = SensorId::new(cell, first_number);
                let create_batch = |chunk: &[Sensor]| {
                    let mut batch = SensorBatch::new(next_id, chunk.iter().cloned());
                    batch.key_epoch = get_key_epoch(registry, cell);
                    next_id.0 += chunk.len() as u32;
                    batch
                };
                Vec::from_iter(
                    split_entries(&sensors, |sensor| &sensor.attributes).map(create_batch),
                )
            });
        self.add_records(batches.map(RecordBody::Sensors).collect())?;
        let devices = Vec::from_iter(sites.into_iter().zip(ids.iter().copied()));
        self.add_site_records(devices)?;
        Ok(ids)
    }

    /// Signs the links and the device lists for `devices`, which join their sites.
    pub(crate) fn add_site_records(&mut self, devices: Vec<(String, SensorId)>) -> Result<()> {
        self.join_sites(&Vec::from_iter(devices.iter().map(|(_, id)| *id)))?;
        self.add_site_lists(devices)
    }
}

/// Returns addresses in 127.1.0.0/16 that are distinct for each station.
fn create_placeholder_addresses(station: StationId) -> StationAddresses {
    let [high, low] = station.0.to_be_bytes();
    crate::import::derive_addresses(SocketAddr::from((
        Ipv4Addr::new(127, 1, high, low),
        crate::import::DEFAULT_PORT,
    )))
}
