//! The exhibits that the observatory has made, so that it can tell who needs a later declaration.

use std::collections::BTreeSet;
use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{
    Declaration, Record, RecordBody, Registry, Subject, Tenure, get_key_period,
};
use pastnet_protocol::SensorId;
use pastnet_verify::totals::ranges::collect_ranges;
use pastnet_verify::{Findings, Header, list_series_changes};
use serde::{Deserialize, Serialize};

use crate::RecordsRequest;

const VERSION: u32 = 1;

/// One sensor of an exhibit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedSensor {
    pub id: SensorId,
    pub name: String,
    pub from_ms: u64,
    pub complete_until_ms: u64,
    /// See [`pastnet_verify::SensorFindings::last_certified_ms`].
    pub last_certified_ms: Option<u64>,
    /// The times at which it was at another site. Entries of earlier releases lack them.
    #[serde(default)]
    pub absences_ms: Vec<std::ops::Range<u64>>,
}

impl ListedSensor {
    /// Returns its range until `to_ms`, without the absences.
    fn list_ranges(&self, to_ms: u64) -> Vec<SensorRange> {
        let absent_ms = collect_ranges(self.absences_ms.iter().cloned());
        let range_ms = self.from_ms..to_ms.max(self.from_ms);
        Vec::from_iter(
            (absent_ms.gaps(&range_ms)).map(|it| SensorRange::new(self.id, it.start, it.end)),
        )
    }
}

/// One exhibit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExhibitEntry {
    version: u32,
    pub id: String,
    pub created_at_ms: u64,
    pub case_reference: String,
    pub preparer: String,
    /// The directory that it was written to, or `gateway`.
    pub destination: String,
    pub sensors: Vec<ListedSensor>,
    /// See [`Header::list_site_ids`]. Entries of earlier releases lack them.
    #[serde(default)]
    site_ids: Option<BTreeSet<String>>,
}

impl ExhibitEntry {
    pub fn new(
        header: &Header,
        findings: &Findings,
        destination: String,
        created_at_ms: u64,
    ) -> Self {
        let sensors = findings.sensors.iter().map(|sensor| ListedSensor {
            id: sensor.id,
            name: sensor.sensor.clone(),
            from_ms: sensor.from_ms,
            complete_until_ms: sensor.complete_until_ms,
            last_certified_ms: sensor.last_certified_ms,
            absences_ms: sensor.absences_ms.clone(),
        });
        Self {
            version: VERSION,
            id: findings.exhibit_id.clone(),
            created_at_ms,
            case_reference: header.case_reference.clone(),
            preparer: header.preparer.clone(),
            destination,
            sensors: sensors.collect(),
            site_ids: Some(findings.site_ids.clone()),
        }
    }

    pub fn list_sensor_ids(&self) -> Vec<SensorId> {
        self.sensors.iter().map(|sensor| sensor.id).collect()
    }

    /// Returns the request for the exhibit's records. An entry of an earlier release does not tell a stay from
    /// an absence, and so has only the sites that its sensors had at the ends of their ranges when it was made.
    pub fn create_records_request(&self, registry: &Registry) -> RecordsRequest {
        let list_end_site_ids = || {
            let is_later_amendment = |record: &Record| {
                matches!(record.get_body(), RecordBody::Amendment(_))
                    && record.get_issued_at_ms() > self.created_at_ms
            };
            let mut amendments =
                (self.sensors.iter()).flat_map(|it| registry.list_amendments(it.id));
            let earlier = amendments.any(is_later_amendment).then(|| {
                let records = registry.list_records().filter(|it| !is_later_amendment(it));
                let mut earlier = Registry::new(registry.fingerprint());
                earlier.insert_valid(records.cloned().collect());
                earlier
            });
            let registry = earlier.as_ref().unwrap_or(registry);
            let ends = self.sensors.iter().flat_map(|it| {
                [
                    it.from_ms,
                    it.complete_until_ms.saturating_sub(1).max(it.from_ms),
                ]
                .map(|time_ms| SensorRange::new(it.id, time_ms, time_ms + 1))
            });
            registry.list_covered_site_ids(&Vec::from_iter(ends), &[])
        };
        RecordsRequest {
            sensors: self.list_sensor_ids(),
            site_ids: self.site_ids.clone().unwrap_or_else(list_end_site_ids),
            ..RecordsRequest::default()
        }
    }

    /// Returns whether `declaration` taints one of its rows, or exposes a key that can have signed it.
    pub fn is_affected_by(&self, registry: &Registry, declaration: &Declaration) -> bool {
        self.sensors
            .iter()
            .any(|sensor| match &declaration.subject {
                Subject::Sensors(ids) => {
                    ids.contains(&sensor.id) && sensor.last_certified_ms >= Some(declaration.at_ms)
                }
                Subject::Station { station, .. } => {
                    registry.get_tenure(sensor.id.cell(), *station).is_some()
                        && declaration.get_capture_period() <= get_key_period(self.created_at_ms)
                }
            })
    }

    /// Returns the ranges of the sensors in whose cells a declaration or a replacement can void a
    /// signature of this exhibit. The entry does not name the signers.
    pub fn list_exposed_ranges(&self, registry: &Registry) -> Vec<SensorRange> {
        let period = get_key_period(self.created_at_ms);
        let is_exposed = |tenure: &Tenure| {
            // The exhibit's own records had an earlier replacement.
            let is_recent = (tenure.until_ms)
                .is_none_or(|until_ms| get_key_period(until_ms).saturating_add(1) >= period);
            let capture_period = registry.get_capture_period(tenure.station);
            is_recent
                && (tenure.is_key_retired(period)
                    || capture_period.is_some_and(|capture_period| capture_period <= period))
        };
        (self.sensors.iter())
            .filter(|sensor| {
                registry
                    .list_tenures(sensor.id.cell())
                    .iter()
                    .any(is_exposed)
            })
            .flat_map(|sensor| {
                let to_ms = (sensor.complete_until_ms).max(sensor.from_ms.saturating_add(1));
                sensor.list_ranges(to_ms)
            })
            .collect()
    }

    /// Returns whether `verify --records` objects to the difference between the series records of `registries`.
    pub fn has_series_change(&self, registries: [&Registry; 2]) -> bool {
        self.sensors.iter().any(|sensor| {
            (sensor.list_ranges(sensor.complete_until_ms).into_iter())
                .any(|range| !list_series_changes(registries, range).is_empty())
        })
    }
}

/// Directories with one JSON file for each exhibit. New entries go to the first.
#[derive(Clone, Debug)]
pub struct ExhibitList {
    pub(crate) directories: [PathBuf; 2],
}

impl ExhibitList {
    /// Opens the list in `own_directory`, together with the one in `other_directory`. The command
    /// line and the gateway each write their own, since they may run as different users.
    pub fn new(own_directory: &Path, other_directory: &Path) -> Self {
        Self {
            directories: [own_directory, other_directory]
                .map(|directory| directory.join("exhibits")),
        }
    }

    /// Durably stores `entry`, and the summaries of its exhibit in `exhibit_directory`.
    pub fn add_entry(&self, entry: &ExhibitEntry, exhibit_directory: &Path) -> Result<()> {
        let directory = &self.directories[0];
        write_file(
            directory,
            &format!("{}.json", entry.id),
            &serde_json::to_vec(entry)?,
        )
        .and_then(|()| self.store_summaries(&entry.id, exhibit_directory))
        .with_context(|| format!("cannot list the exhibit in {}", directory.display()))
    }

    /// Returns all entries, oldest first.
    pub fn list_entries(&self) -> Result<Vec<ExhibitEntry>> {
        let mut entries = Vec::new();
        for directory in &self.directories {
            for path in list_files(directory)? {
                if path
                    .extension()
                    .is_some_and(|extension| extension == "json")
                {
                    entries.push(read_entry(&path)?);
                }
            }
        }
        entries.sort_by_key(|entry| entry.created_at_ms);
        Ok(entries)
    }

    /// Returns the entry of the exhibit `id`, if there is one.
    pub fn find_entry(&self, id: &str) -> Result<Option<ExhibitEntry>> {
        let is_id = id.len() <= 64
            && (id.chars()).all(|character| character.is_ascii_hexdigit() || character == '-');
        let mut paths =
            (self.directories.iter()).map(|directory| directory.join(format!("{id}.json")));
        (paths.find(|path| is_id && path.exists()))
            .map(|path| read_entry(&path))
            .transpose()
    }
}

/// Replaces the file `name` in `directory` atomically and durably.
pub(crate) fn write_file(directory: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name))?;
    Ok(fs::File::open(directory)?.sync_all()?)
}

/// Returns the paths in `directory`, and none if it does not exist.
pub(crate) fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => result.and_then(|files| files.map(|file| Ok(file?.path())).collect()),
    }
    .with_context(|| format!("cannot read {}", directory.display()))
}

fn read_entry(path: &Path) -> Result<ExhibitEntry> {
    let parse_entry = || {
        let entry: ExhibitEntry = serde_json::from_slice(&fs::read(path)?)?;
        ensure!(
            entry.version == VERSION,
            "its version is {}; expected {VERSION}",
            entry.version
        );
        Ok(entry)
    };
    parse_entry().with_context(|| format!("cannot read {}", path.display()))
}
