//! The part of the gateway that one request may see.
//!
//! The routes that a limited token can reach have no router state, so a [`View`] is their only access to
//! the registry and the readings.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use pastnet_client::rows::{ParquetPart, RowWriter, SeriesFilter};
use pastnet_client::{Client, Query};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Record, Registry};
use pastnet_exhibit::Contents;
use pastnet_health::Health;
use pastnet_protocol::{CellId, SensorId};
use pastnet_replica::{Cell, ChunkReader, LimitedScan, PageReader, QuorumStatus, RowDetail};
use pastnet_verify::totals::{PartTotal, TotalsRequest};

use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::scope::{Scope, TokenHolder};
use crate::state::{Gateway, ReadPermit};

#[derive(Clone)]
pub struct View {
    gateway: Arc<Gateway>,
    scope: Arc<Scope>,
}

impl<S: Sync> FromRequestParts<S> for View {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        (parts.extensions.get().cloned())
            .ok_or_else(|| ApiError::internal("the request is not authenticated"))
    }
}

impl View {
    pub fn new(gateway: Arc<Gateway>, scope: Arc<Scope>) -> Self {
        Self { gateway, scope }
    }

    pub fn is_limited(&self) -> bool {
        !self.scope.is_unlimited()
    }

    /// Returns `http` or `https`.
    pub fn get_scheme(&self) -> &'static str {
        self.gateway.scheme
    }

    /// Returns the scope's catalog of the records known so far.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.gateway.get_catalog().limit_to_scope(&self.scope)
    }

    /// Returns the records known so far, of all sites. Look up only what a [`Catalog`] has listed.
    pub fn get_registry(&self) -> Arc<Registry> {
        self.gateway.client.get_registry()
    }

    pub fn is_served(&self, cell: CellId) -> bool {
        self.gateway.replica.is_served(cell)
    }

    /// Returns the served cells of the scope, ascending.
    pub fn list_cell_ids(&self) -> Vec<CellId> {
        let mut cells = self.gateway.replica.list_cell_ids();
        if self.is_limited() {
            let catalog = self.get_catalog();
            cells.retain(|cell| catalog.cells.contains(cell));
        }
        cells
    }

    /// Returns the replica of a cell. Read from it only the ranges that a [`Catalog`] has listed.
    pub fn get_cell(&self, cell: CellId) -> ApiResult<Arc<Cell>> {
        Ok(self.gateway.replica.get_cell(cell)?)
    }

    pub async fn attest_cells(
        &self,
        cells: impl IntoIterator<Item = CellId>,
    ) -> ApiResult<QuorumStatus> {
        Ok(self.gateway.replica.attest_cells(cells).await?)
    }

    /// Returns the catalog after a fresh proof of [`Self::list_cell_ids`], or its failure.
    pub async fn refresh_catalog(&self) -> ApiResult<(Arc<Catalog>, QuorumStatus)> {
        loop {
            let cells = self.list_cell_ids();
            let quorum_status = self.attest_cells(cells.iter().copied()).await?;
            let catalog = self.get_catalog();
            if self.list_cell_ids() == cells {
                return Ok((catalog, quorum_status));
            }
        }
    }

    /// Runs `find`, and once more on a fresh catalog if it reports `not_found`.
    pub async fn find_in_catalog<T>(
        &self,
        find: impl Fn(&Catalog) -> ApiResult<T>,
    ) -> ApiResult<(Arc<Catalog>, T)> {
        let catalog = self.get_catalog();
        match find(&catalog) {
            Err(error) if error.status == StatusCode::NOT_FOUND => {}
            result => return result.map(|found| (catalog, found)),
        }
        let (catalog, quorum_status) = self.refresh_catalog().await?;
        match find(&catalog) {
            Err(error) if !quorum_status.has_quorum() => Err(ApiError::no_quorum(format!(
                "{}, but some cell has no quorum",
                error.message
            ))),
            result => result.map(|found| (catalog, found)),
        }
    }

    /// Returns an assessment of the scope that is at most `max_age` old.
    pub async fn get_health(&self, max_age: Duration) -> Arc<Health> {
        let health = self.gateway.get_health(max_age).await;
        if !self.is_limited() {
            return health;
        }
        let catalog = self.get_catalog();
        let sensors = catalog.sensors_by_id.iter().copied();
        let present = Vec::from_iter(sensors.filter(|id| catalog.is_present(*id)));
        Arc::new(health.limit_to_sensors(&catalog.registry, &catalog.cells, &present))
    }

    /// Returns a time as of which the gateway has the records of `cell`, served or not.
    pub fn get_records_as_of_ms(&self, cell: CellId) -> Option<u64> {
        match self.gateway.replica.get_cell(cell) {
            Ok(cell) => Some(cell.get_proof()?.as_of_ms),
            Err(_) => self.gateway.lock_home_times().get(&cell).copied(),
        }
    }

    pub fn record_rollup_days(&self, day_count: usize) {
        self.gateway.metrics.record_rollup_days(day_count);
    }

    pub async fn acquire_permit(&self, is_bulk: bool) -> ApiResult<ReadPermit> {
        self.gateway.acquire_permit(is_bulk).await
    }

    /// Returns the parts of `ranges` that are in the scope.
    fn clip_ranges(&self, ranges: impl IntoIterator<Item = SensorRange>) -> Vec<SensorRange> {
        self.scope
            .clip_ranges(&self.get_registry(), ranges.into_iter().collect())
    }

    /// Reads the parts of `ranges` that are in the scope.
    pub fn read_ranges(
        &self,
        ranges: impl IntoIterator<Item = SensorRange>,
        detail: RowDetail,
    ) -> PageReader {
        (self.gateway.replica).read_ranges(self.clip_ranges(ranges), detail)
    }

    /// Like [`Self::read_ranges`], in small chunks.
    pub fn read_chunks(
        &self,
        ranges: impl IntoIterator<Item = SensorRange>,
        detail: RowDetail,
    ) -> ChunkReader {
        (self.gateway.replica).read_chunks(self.clip_ranges(ranges), detail)
    }

    /// Runs `scan` on the readings that are in the scope.
    pub async fn collect_readings(
        &self,
        scan: &LimitedScan<'_>,
        quorum_status: &mut QuorumStatus,
        mut is_selected: impl FnMut(&Reading) -> bool,
    ) -> ApiResult<Vec<Reading>> {
        let hidden_ms = (self.scope).list_hidden_ranges(&self.get_registry(), scan.sensor);
        let is_selected =
            |reading: &Reading| !hidden_ms.contains(&reading.timestamp_ms) && is_selected(reading);
        Ok((scan.collect_readings(&self.gateway.replica, quorum_status, is_selected)).await?)
    }

    /// Reads from the stations the readings of `sensor` that have `timestamp_ms`, with their signatures.
    /// Returns `None` if they are outside the scope.
    pub fn read_evidence(
        &self,
        sensor: SensorId,
        timestamp_ms: u64,
    ) -> Option<pastnet_client::PageStream> {
        let query = Query {
            keep_evidence: true,
            ..Query::new(vec![sensor], timestamp_ms, timestamp_ms + 1)
        };
        (self.contains_row(&self.get_registry(), sensor, timestamp_ms))
            .then(|| self.gateway.client.read(query))
    }

    pub fn contains_row(&self, registry: &Registry, sensor: SensorId, timestamp_ms: u64) -> bool {
        self.scope.contains_row(registry, sensor, timestamp_ms)
    }

    /// Fails if `site` has rows outside the scope in one of `ranges`. A total without them would be wrong.
    pub fn check_site_rows(
        &self,
        registry: &Registry,
        site: &str,
        ranges: impl IntoIterator<Item = (SensorId, Range<u64>)>,
    ) -> ApiResult<()> {
        let is_hidden =
            |(sensor, range_ms)| (self.scope).hides_site_rows(registry, (site, sensor), &range_ms);
        match self.is_limited() && ranges.into_iter().any(is_hidden) {
            false => Ok(()),
            true => Err(create_hidden_rows_error(site)),
        }
    }

    /// Fails if one of `readings` is outside the scope and dated before the installation of `sensor`, which
    /// [`Self::check_site_rows`] does not check.
    pub fn check_site_readings(
        &self,
        registry: &Registry,
        (site, sensor): (&str, SensorId),
        readings: &[Reading],
    ) -> ApiResult<()> {
        let is_hidden = |reading: &Reading| {
            (registry.get_sensor_at(sensor, reading.timestamp_ms)).is_some_and(|it| {
                reading.timestamp_ms < it.installed_at_ms && !self.scope.contains(it)
            })
        };
        match self.is_limited() && readings.iter().any(is_hidden) {
            false => Ok(()),
            true => Err(create_hidden_rows_error(site)),
        }
    }

    /// Returns a registry, and for each of the ascending `sites` the days of `request` that are current under it.
    /// A site with any row outside the scope has none, because a day does not state which rows it depends on.
    pub async fn read_daily_volumes(
        &self,
        sites: &[String],
        request: &TotalsRequest,
        quorum_status: &mut QuorumStatus,
    ) -> ApiResult<(Arc<Registry>, Vec<Vec<PartTotal>>)> {
        let (registry, mut site_days) = (self.gateway.replica)
            .read_daily_volumes(sites, request, quorum_status)
            .await?;
        for (site, days) in sites
            .iter()
            .zip(&mut site_days)
            .filter(|_| self.is_limited())
        {
            let devices = registry.list_site_sensors(site).into_iter();
            if self
                .check_site_rows(&registry, site, devices.map(|id| (id, 0..u64::MAX)))
                .is_err()
            {
                days.clear();
            }
        }
        Ok((registry, site_days))
    }

    /// See [`pastnet_replica::Replica::find_divisible_end_ms`].
    pub async fn find_divisible_end_ms(
        &self,
        ranges: &[SensorRange],
        detail: RowDetail,
        quorum_status: &mut QuorumStatus,
    ) -> ApiResult<u64> {
        Ok((self.gateway.replica)
            .find_divisible_end_ms(ranges, detail, quorum_status)
            .await?)
    }

    /// Reads the `ranges` of a total of `site` whole, or fails like [`Self::check_site_rows`].
    pub fn read_site_ranges(
        &self,
        registry: &Registry,
        site: &str,
        ranges: Vec<SensorRange>,
        detail: RowDetail,
    ) -> ApiResult<PageReader> {
        let pairs = (ranges.iter()).map(|range| (range.sensor, range.from_ms..range.to_ms));
        self.check_site_rows(registry, site, pairs)?;
        Ok(self.gateway.replica.read_ranges(ranges, detail))
    }

    /// Returns the client, with which to read the signed records of `sensors`, unless one of them has ever been
    /// outside the scope. Whatever is read with it must pass [`Self::check_contents`].
    pub fn get_proof_client(&self, sensors: &[SensorId]) -> ApiResult<&Client> {
        let registry = self.get_registry();
        let is_own = |id: &SensorId| {
            self.scope.has_ever_contained(&registry, *id)
                && self.scope.contains_records(&registry, *id)
        };
        match !self.is_limited() || sensors.iter().all(is_own) {
            true => Ok(&self.gateway.client),
            false => Err(create_disclosure_error()),
        }
    }

    /// Fails if `contents`, which are those of a finished response, have anything outside the scope.
    pub fn check_contents(&self, contents: &Contents) -> ApiResult<()> {
        let registry = self.get_registry();
        match self.is_limited() {
            true => (contents.check(&registry, &TokenHolder::new(&self.scope, &registry)))
                .map_err(|_| create_disclosure_error()),
            false => Ok(()),
        }
    }

    /// Calls [`Self::check_contents`] for a response with `records`.
    pub fn check_records(&self, records: &[Record]) -> ApiResult<()> {
        let mut contents = Contents::default();
        contents.add_records(records);
        self.check_contents(&contents)
    }

    /// Returns what exhibits need besides [`Self::get_proof_client`].
    pub fn get_exhibit_stores(&self) -> &crate::state::ExhibitStores {
        &self.gateway.exhibit_stores
    }

    /// Returns `writer`, limited to the scope.
    pub fn limit_writer<W: Write + Send>(&self, writer: RowWriter<W>) -> ScopedWriter<W> {
        let scope = self.scope.clone();
        ScopedWriter { writer, scope }
    }
}

fn create_hidden_rows_error(site: &str) -> ApiError {
    ApiError::outside_scope(format!(
        "the result depends on rows of site {site:?} that the token does not cover; choose a range \
         within the site's `spans`, or ask the observatory"
    ))
}

pub fn create_disclosure_error() -> ApiError {
    ApiError::outside_scope(
        "a selected device or site has also been outside the token's scope, and the result would disclose \
         that; ask the observatory for it",
    )
}

/// Writes only rows of a scope. It decides with the registry that labels the rows, so a device that moves
/// during a response adds no row of its new site.
pub struct ScopedWriter<W: Write + Send> {
    writer: RowWriter<W>,
    scope: Arc<Scope>,
}

impl<W: Write + Send> ScopedWriter<W> {
    pub fn write_readings(
        &mut self,
        registry: &Registry,
        sensor: SensorId,
        readings: &[Reading],
    ) -> io::Result<()> {
        let hidden_ms = self.scope.list_hidden_ranges(registry, sensor);
        if hidden_ms.is_empty() {
            return self.writer.write_readings(registry, sensor, readings);
        }
        (readings.split(|reading| hidden_ms.contains(&reading.timestamp_ms)))
            .filter(|readings| !readings.is_empty())
            .try_for_each(|readings| self.writer.write_readings(registry, sensor, readings))
    }

    pub fn with_series(self, series: SeriesFilter) -> Self {
        let writer = self.writer.with_series(series);
        Self { writer, ..self }
    }

    pub fn with_metadata(self, key: &str, value: String) -> Self {
        let writer = self.writer.with_metadata(key, value);
        Self { writer, ..self }
    }

    pub fn row_count(&self) -> u64 {
        self.writer.row_count()
    }

    pub fn omitted_row_count(&self) -> u64 {
        self.writer.omitted_row_count()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }

    pub fn finish(self) -> io::Result<W> {
        self.writer.finish()
    }

    pub fn append_part(&mut self, part: ParquetPart) -> io::Result<()> {
        self.writer.append_part(part)
    }
}

impl ScopedWriter<io::Sink> {
    pub fn finish_part(self) -> io::Result<ParquetPart> {
        self.writer.finish_part()
    }
}
