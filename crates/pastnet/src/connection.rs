//! A blocking client of a deployment's stations, for commands.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use pastnet_client::{Client, ClientError, Page, Query, list_sensor_cells, list_site_cells};
use pastnet_deployment::Deployment;
use pastnet_evidence::{Record, Registry, Scope};
use pastnet_protocol::{CellId, SensorId, StationId};
use tokio::runtime::Runtime;

/// The workers only move bytes and handle short responses; verification has its own threads.
const WORKER_THREAD_COUNT: usize = 4;
/// In the run directory. Holds the length that `registry` had when a quorum of every cell last answered.
const FULL_REFRESH_FILE: &str = "full-refresh";
/// How long that file spares a selection the records of the other cells.
const MAX_FULL_REFRESH_AGE: Duration = Duration::from_secs(600);

/// A deployment, its client and the runtime that drives the client.
pub struct Connection {
    pub deployment: Deployment,
    pub client: Client,
    pub runtime: Runtime,
}

impl Connection {
    /// Opens the deployment in `directory`. Stations are dialled on demand.
    pub fn open(directory: &Path) -> Result<Self> {
        Self::open_selection(directory, &[], &[])
    }

    /// Like [`Self::open`], for a command that concerns only the `sensors` and `sites` with these names,
    /// unless there are none. It loads only their cells' records.
    pub fn open_selection(directory: &Path, sensors: &[String], sites: &[String]) -> Result<Self> {
        let deployment = Deployment::open(directory)?.with_reader_selection(sensors, sites);
        let client = Client::open(&deployment)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .enable_all()
            .build()?;
        Ok(Self {
            deployment,
            client,
            runtime,
        })
    }

    /// Like [`Self::open_selection`] if every cell has recently answered and `registry` is unchanged since.
    /// Otherwise it asks every cell, since any can hold another sensor with one of the names.
    pub fn open_complete_selection(
        directory: &Path,
        sensors: &[String],
        sites: &[String],
    ) -> Result<Self> {
        let deployment = Deployment::open(directory)?;
        let path = deployment.get_run_directory().join(FULL_REFRESH_FILE);
        let read_age = || fs::metadata(&path).ok()?.modified().ok()?.elapsed().ok();
        if read_age().is_some_and(|age| age < MAX_FULL_REFRESH_AGE)
            && fs::read_to_string(&path).ok()
                == Some(deployment.read_registry_length()?.to_string())
        {
            return Self::open_selection(directory, sensors, sites);
        }
        let connection = Self::open(directory)?;
        if connection.list_unreachable_cells().is_empty() {
            let length = deployment.read_registry_length()?.to_string();
            // A failure, as in a read-only directory, only costs the next command time.
            let _ = fs::create_dir_all(deployment.get_run_directory())
                .and_then(|()| fs::write(&path, length));
        }
        Ok(connection)
    }

    /// Fetches the acknowledged records of every cell; see [`Client::refresh_all_scopes`].
    pub fn refresh_registry(&self) -> Result<Arc<Registry>, ClientError> {
        self.runtime.block_on(self.client.refresh_all_scopes())
    }

    /// See [`Client::refresh_required_cells`].
    pub fn refresh_required_cells(
        &self,
        list_required_cells: impl Fn(&Registry) -> Option<Vec<CellId>>,
    ) -> Result<Arc<Registry>, ClientError> {
        (self.runtime).block_on(self.client.refresh_required_cells(list_required_cells))
    }

    /// Fetches the records that decide which sensors `sensor_names` and `sites` select, and what they measure.
    pub fn refresh_selection(
        &self,
        sensor_names: &[String],
        sites: &[String],
    ) -> Result<Arc<Registry>, ClientError> {
        self.refresh_required_cells(|registry| {
            let cells = list_sensor_cells(registry, sensor_names)?;
            Some([cells, list_site_cells(registry, sites)?].concat())
        })
    }

    /// Like [`Self::refresh_registry`], with a quorum only of the cells that `list_cells` returns; see
    /// [`Client::refresh_required_cells`].
    pub fn refresh_cell_records(
        &self,
        list_cells: impl Fn(&Registry) -> Option<Vec<CellId>>,
    ) -> Result<Arc<Registry>, ClientError> {
        let registry = self
            .runtime
            .block_on(self.client.refresh_all_cells(&list_cells))?;
        let scopes = Vec::from_iter(list_cells(&registry).into_iter().flatten().map(Scope::Cell));
        match scopes.is_empty() {
            true => Ok(registry),
            false => (self.runtime).block_on(self.client.refresh_and_write_back(&scopes)),
        }
    }

    /// Asks, once, the other cells that store ratings or annotations of the sites of `sensors`. After an
    /// error the verdicts are still right, but derived and corrected values can be outdated.
    pub fn refresh_remote_homes(&self, sensors: &[SensorId]) -> Result<(), ClientError> {
        let cells = self
            .client
            .get_registry()
            .list_home_cells(sensors.iter().copied());
        if cells.is_empty() {
            return Ok(());
        }
        let results = self.runtime.block_on(self.client.try_refresh_cells(cells));
        (results.into_values().collect::<Result<(), _>>()).inspect_err(|_| {
            tracing::warn!(
                "the verdicts are current, but a site's ratings and annotations may not be"
            )
        })
    }

    /// Asks every cell for its records, and warns of one that has no quorum.
    pub fn try_refresh_all_cells(&self) -> Arc<Registry> {
        self.list_unreachable_cells();
        self.client.get_registry()
    }

    /// Like [`Self::try_refresh_all_cells`], and returns the cells without a quorum.
    pub fn list_unreachable_cells(&self) -> Vec<CellId> {
        let mut results = self.runtime.block_on(self.client.try_refresh_all_cells());
        results.retain(|_, result| result.is_err());
        if let Some(Err(error)) = results.values().next() {
            tracing::warn!("recently added sensors may be unknown: {error}");
        }
        results.into_keys().collect()
    }

    /// Returns the sensor called `name`, after it has fetched the records of its cell. Without a quorum
    /// the local registry decides, so the caller must need one too.
    pub fn find_sensor(&self, name: &str) -> Result<SensorId> {
        let refresh_result = self.refresh_selection(&[name.to_owned()], &[]);
        add_refresh_error(
            find_sensor(&self.client.get_registry(), name),
            &refresh_result,
        )
    }

    /// Iterates over the pages of `query`; see [`pastnet_client::PageStream`].
    pub fn read_pages(&self, query: Query) -> impl Iterator<Item = Result<Page, ClientError>> {
        let mut pages = self.client.read(query);
        std::iter::from_fn(move || self.runtime.block_on(pages.next()))
    }

    /// Writes `records` to a quorum of every affected cell, and then to the local registry.
    pub fn write_records(&self, records: &[Record]) -> Result<()> {
        self.runtime.block_on(self.client.write_records(records.to_vec())).with_context(|| {
            "the write was not acknowledged, but the stations that stored it may still spread it; \
             check `pastnet log` before repeating it"
        })
    }
}

/// Returns the sensor called `name`.
fn find_sensor(registry: &Registry, name: &str) -> Result<SensorId> {
    registry.find_sensor(name).with_context(|| {
        let hint = suggest_sensor(registry, name);
        format!("sensor {name:?} is not in the registry{hint}")
    })
}

/// Returns every sensor that has one of `names`; see [`Registry::list_named_sensors`].
pub fn list_named_sensors(registry: &Registry, names: &[String]) -> Result<Vec<SensorId>> {
    let mut sensors = Vec::new();
    for name in names {
        find_sensor(registry, name)?;
        sensors.extend(registry.list_named_sensors(name));
    }
    Ok(sensors)
}

/// Returns the station called `name`.
pub fn find_station(registry: &Registry, name: &str) -> Result<StationId> {
    (registry.find_station(name))
        .with_context(|| format!("station {name:?} is not in the registry"))
}

/// Adds the error of `refresh_result`, if any, to that of `result`, which used the local registry.
pub fn add_refresh_error<T, R>(
    result: Result<T>,
    refresh_result: &Result<R, ClientError>,
) -> Result<T> {
    result.map_err(|error| match refresh_result {
        Ok(_) => error,
        Err(cause) => anyhow!("{error:#}\nThe local registry may be out of date: {cause}"),
    })
}

/// Returns the end of an error message for `name`, which is not a sensor of `registry`.
fn suggest_sensor(registry: &Registry, name: &str) -> String {
    if registry.find_station(name).is_some() {
        return "; it is a station".to_owned();
    }
    let site_sensors = registry.list_site_sensors(name);
    if let Some(sensor) = site_sensors.last().and_then(|id| registry.get_sensor(*id)) {
        return format!("; it is a site, with the sensor {:?}", sensor.name);
    }
    // A spreadsheet drops leading zeros, and people drop prefixes and letter case.
    let lowercase_name = name.to_lowercase();
    let list_names = || registry.list_sensors().map(|(_, sensor)| &sensor.name);
    list_names()
        .filter(|candidate| candidate.to_lowercase().ends_with(&lowercase_name))
        .min_by_key(|candidate| candidate.len())
        .or_else(|| list_names().next())
        .map(|candidate| format!("; one known sensor is {candidate:?}"))
        .unwrap_or_default()
}
