//! The exhibits that the observatory has made, so that it can tell who needs a later declaration.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Declaration, Registry, SeriesTarget, Subject, Tenure, get_key_period};
use pastnet_protocol::SensorId;
use pastnet_verify::{Findings, Header};
use serde::{Deserialize, Serialize};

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
        });
        Self {
            version: VERSION,
            id: findings.exhibit_id.clone(),
            created_at_ms,
            case_reference: header.case_reference.clone(),
            preparer: header.preparer.clone(),
            destination,
            sensors: sensors.collect(),
        }
    }

    pub fn list_sensor_ids(&self) -> Vec<SensorId> {
        self.sensors.iter().map(|sensor| sensor.id).collect()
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
            .map(|sensor| SensorRange {
                sensor: sensor.id,
                from_ms: sensor.from_ms,
                to_ms: (sensor.complete_until_ms).max(sensor.from_ms.saturating_add(1)),
            })
            .collect()
    }

    /// Returns whether the record `target` applies to a time and a sensor of this exhibit.
    pub fn overlaps_series_record(&self, registry: &Registry, target: &SeriesTarget<'_>) -> bool {
        self.sensors.iter().any(|sensor| {
            target.has_device(sensor.id)
                && (registry.list_sensor_versions(sensor.id))
                    .any(|(_, it)| it.get_site_id() == target.site_id)
                && target.entry.from_ms < sensor.complete_until_ms
                && target
                    .entry
                    .to_ms
                    .is_none_or(|to_ms| sensor.from_ms < to_ms)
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
