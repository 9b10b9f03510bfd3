//! Brings a client's registry up to date, with a quorum of the cells that a result depends on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_evidence::{Registry, Scope};
use pastnet_protocol::CellId;

use crate::{Client, ClientError, RegistrySync};

/// For each cell that was asked, whether a quorum delivered its records.
type CellResults = BTreeMap<CellId, Result<(), ClientError>>;

impl Client {
    /// Fetches every acknowledged record of `scopes`; see [`RegistrySync`]. After an error,
    /// [`Self::get_registry`] still has all that could be reached.
    pub async fn refresh_registry(&self, scopes: &[Scope]) -> Result<Arc<Registry>, ClientError> {
        self.sync_scopes(scopes).await?;
        Ok(self.get_registry())
    }

    /// Like [`Self::refresh_registry`], and then writes back the records of the cells among `scopes`
    /// that a later reader could miss; see [`Registry::list_unacknowledged_records`].
    pub async fn refresh_and_write_back(
        &self,
        scopes: &[Scope],
    ) -> Result<Arc<Registry>, ClientError> {
        let records = (self.sync_scopes(scopes).await?).list_unacknowledged_records();
        if !records.is_empty() {
            self.write_records(records).await?;
        }
        Ok(self.get_registry())
    }

    /// Like [`Self::refresh_and_write_back`] for the global records and those of every cell,
    /// including the cells that only the fetched records define.
    pub async fn refresh_all_scopes(&self) -> Result<Arc<Registry>, ClientError> {
        loop {
            let cells = self.get_registry().list_cells();
            let cell_scopes = cells.iter().copied().map(Scope::Cell);
            let scopes: Vec<Scope> = cell_scopes.chain([Scope::Global]).collect();
            let result = self.refresh_and_write_back(&scopes).await;
            if self.get_registry().list_cells() == cells {
                return result;
            }
        }
    }

    /// Fetches what the members of `cells` deliver at the first attempt, and needs no quorum.
    pub async fn try_refresh_cells(&self, cells: impl IntoIterator<Item = CellId>) -> CellResults {
        let scopes = cells.into_iter().map(Scope::Cell).collect();
        let sync = self.create_sync(scopes).with_optional_quorums();
        self.run_sync(sync).await.list_cell_results()
    }

    /// Like [`Self::try_refresh_cells`] for every cell, including those that only the fetched records define.
    pub async fn try_refresh_all_cells(&self) -> CellResults {
        let mut results = CellResults::new();
        loop {
            let mut cells = self.get_registry().list_cells();
            cells.retain(|cell| !results.contains_key(cell));
            if cells.is_empty() {
                return results;
            }
            results.extend(self.try_refresh_cells(cells).await);
        }
    }

    /// Fetches records until a quorum of each cell has answered that `list_required_cells` returns for
    /// the resulting registry. If it returns none, any one cell suffices.
    ///
    /// `None` says that the registry lacks a name. Then every cell is asked, and if the name is still
    /// unknown, the result is the error of a cell without a quorum, if there is one.
    pub async fn refresh_required_cells(
        &self,
        list_required_cells: impl Fn(&Registry) -> Option<Vec<CellId>>,
    ) -> Result<Arc<Registry>, ClientError> {
        self.continue_refresh(None, list_required_cells).await
    }

    /// Like [`Self::refresh_required_cells`], but always asks every cell: for a result that can
    /// also rest on a record that only another cell has acknowledged, such as the next free id.
    pub async fn refresh_all_cells(
        &self,
        list_required_cells: impl Fn(&Registry) -> Option<Vec<CellId>>,
    ) -> Result<Arc<Registry>, ClientError> {
        let results = self.try_refresh_all_cells().await;
        self.continue_refresh(Some(results), list_required_cells)
            .await
    }

    /// Returns the registry with the current records of every cell that has a device or a record of one of `sites`.
    /// Such a cell lists all devices of the site, but only a device's own cell knows when it was there.
    pub async fn refresh_sites(
        &self,
        sites: &[impl AsRef<str>],
    ) -> Result<Arc<Registry>, ClientError> {
        if sites.is_empty() {
            return Ok(self.get_registry());
        }
        self.refresh_required_cells(|registry| list_site_cells(registry, sites))
            .await
    }

    /// `all_results` are those of [`Self::try_refresh_all_cells`], if that has just run.
    async fn continue_refresh(
        &self,
        mut all_results: Option<CellResults>,
        list_required_cells: impl Fn(&Registry) -> Option<Vec<CellId>>,
    ) -> Result<Arc<Registry>, ClientError> {
        let mut current_cells = BTreeSet::new();
        loop {
            let results = all_results.iter().flatten();
            current_cells
                .extend(results.filter_map(|(cell, result)| result.is_ok().then_some(*cell)));
            let registry = self.get_registry();
            let mut cells = match (list_required_cells(&registry), &all_results) {
                (Some(cells), _) if !cells.is_empty() || !current_cells.is_empty() => cells,
                (_, None) => {
                    all_results = Some(self.try_refresh_all_cells().await);
                    continue;
                }
                // A single attempt may have failed only because stations were starting.
                (Some(_), Some(results)) => results.keys().take(1).copied().collect(),
                (None, Some(results)) => results.keys().copied().collect(),
            };
            cells.retain(|cell| current_cells.insert(*cell));
            if cells.is_empty() {
                return Ok(registry);
            }
            let scopes = Vec::from_iter(cells.into_iter().map(Scope::Cell));
            self.sync_scopes(&scopes).await?;
        }
    }

    async fn sync_scopes(&self, scopes: &[Scope]) -> Result<RegistrySync, ClientError> {
        let sync = self.run_sync(self.create_sync(scopes.to_vec())).await;
        sync.poll_result().expect("the operation has ended")?;
        Ok(sync)
    }

    fn create_sync(&self, scopes: Vec<Scope>) -> RegistrySync {
        RegistrySync::with_options(self.get_registry(), scopes, *self.get_options())
    }

    async fn run_sync(&self, sync: RegistrySync) -> RegistrySync {
        (self.clone())
            .run_operation(sync, |sync| sync.poll_result().is_some())
            .await
    }
}

/// Returns the cells that can define a sensor. An id or a site is new only if a quorum of each lacks it.
pub fn list_defining_cells(registry: &Registry) -> Vec<CellId> {
    let (mut cells, unconfirmed) = (registry.list_cells(), registry.list_unconfirmed_cells());
    cells.retain(|cell| !unconfirmed.contains(cell));
    cells
}

/// Returns the cells of the sensors called `names`, or `None` if `registry` lacks one. They include
/// the cell of each device of their sites that `registry` does not define, since it can have such a name.
pub fn list_sensor_cells(registry: &Registry, names: &[impl AsRef<str>]) -> Option<Vec<CellId>> {
    let mut cells = Vec::new();
    for name in names {
        let sensors = registry.list_named_sensors(name.as_ref());
        sensors.first()?;
        let sites = sensors.iter().filter_map(|id| registry.get_sensor(*id));
        let undefined = (sites.flat_map(|sensor| registry.list_site_devices(&sensor.site)))
            .filter(|device| !registry.was_sensor_defined(*device));
        cells.extend(undefined.chain(sensors.iter().copied()).map(|id| id.cell()));
    }
    Some(cells)
}

/// Returns the cells of the devices and records of `sites`, or `None` if `registry` lacks one of the sites.
pub fn list_site_cells(registry: &Registry, sites: &[impl AsRef<str>]) -> Option<Vec<CellId>> {
    let mut cells = Vec::new();
    for site in sites {
        let devices = registry.list_site_devices(site.as_ref());
        if devices.is_empty() {
            return None;
        }
        let homes = devices
            .iter()
            .flat_map(|device| registry.list_linked_homes(*device));
        cells.extend(
            homes
                .chain(devices.iter().copied())
                .map(|device| device.cell()),
        );
    }
    Some(cells)
}
