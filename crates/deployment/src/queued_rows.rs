//! The sensors that wait to be signed. A row has no number, cell or installation time, so it cannot
//! collide with another machine's sensor or become outdated.

use anyhow::{Context, Result, ensure};
use pastnet_evidence::Registry;
use pastnet_rows::{SAME_REGISTER_ATTRIBUTE, is_attribute};
use pastnet_storage::config_files::read_file;
use serde::{Deserialize, Serialize};

use crate::{ChangeBuilder, Deployment, SensorSpec};

/// An empty or missing file has no rows.
pub const QUEUED_ROWS_FILE: &str = "queued-sensors.json";
const VERSION: u8 = 1;

/// A sensor to define.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueuedRow {
    pub sensor: SensorSpec,
    /// The name of the sensor that it replaces.
    pub predecessor: Option<String>,
}

impl From<SensorSpec> for QueuedRow {
    fn from(sensor: SensorSpec) -> Self {
        Self {
            sensor,
            predecessor: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct RowsFile<T> {
    version: u8,
    rows: T,
}

pub(crate) fn encode_rows(rows: &[QueuedRow]) -> Result<Vec<u8>> {
    let version = VERSION;
    Ok(match rows.is_empty() {
        true => Vec::new(),
        false => serde_json::to_vec_pretty(&RowsFile { version, rows })?,
    })
}

impl Deployment {
    /// Returns the rows that `publish` signs, oldest first.
    pub fn load_queued_rows(&self) -> Result<Vec<QueuedRow>> {
        let path = self.get_directory().join(QUEUED_ROWS_FILE);
        let bytes = match read_file(&path) {
            Err(_) if !path.exists() => Vec::new(),
            result => result?,
        };
        if bytes.is_empty() {
            return Ok(Vec::new());
        }
        let file: RowsFile<Vec<QueuedRow>> = serde_json::from_slice(&bytes)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(
            file.version == VERSION,
            "{} has version {}; this release reads version {VERSION}",
            path.display(),
            file.version
        );
        Ok(file.rows)
    }
}

/// Returns the rows of `rows` whose names neither `registry` nor an earlier row has.
fn list_new_rows<'a>(registry: &Registry, rows: &'a [QueuedRow]) -> Vec<&'a QueuedRow> {
    let mut names = std::collections::HashSet::new();
    let is_new = |row: &&'a QueuedRow| {
        registry.find_sensor(&row.sensor.name).is_none() && names.insert(&row.sensor.name)
    };
    rows.iter().filter(is_new).collect()
}

impl ChangeBuilder {
    /// Defines those of `rows` whose names are free, and returns their number.
    pub fn add_rows(&mut self, rows: &[QueuedRow]) -> Result<usize> {
        let registry = self.get_registry();
        let rows = list_new_rows(registry, rows);
        let additions = rows.iter().filter(|row| row.predecessor.is_none());
        let mut sensors = Vec::from_iter(additions.map(|row| row.sensor.clone()));
        // A station can have been discarded or retired since. Without any, a sensor gets the nearest ones.
        for sensor in &mut sensors {
            let stations = &mut sensor.audible_stations;
            sensor.audible_station_count = sensor.audible_station_count.max(stations.len());
            stations.retain(|name| {
                (registry.find_station(name)).is_some_and(|id| registry.is_station_in_service(id))
            });
        }
        self.add_sensors(&sensors)?;
        for QueuedRow {
            sensor,
            predecessor,
        } in &rows
        {
            if let Some(name) = predecessor {
                let predecessor = (self.get_registry().find_sensor(name)).with_context(|| {
                    format!("the predecessor of {:?} is undefined", sensor.name)
                })?;
                let has_same_register = (sensor.attributes.iter())
                    .any(|(name, _)| is_attribute(name, SAME_REGISTER_ATTRIBUTE));
                self.replace_logger(predecessor, &sensor.name, has_same_register)?;
            }
        }
        Ok(rows.len())
    }
}
