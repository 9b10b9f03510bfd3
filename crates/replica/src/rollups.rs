//! The history table's daily rollups, as far as they equal what the replica's rows give.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pastnet_evidence::{Reading, Registry};
use pastnet_history::{CurrentReadings, DailyStatistics, HistoryReader, PartTotal, TotalsRequest};
use pastnet_protocol::{CellId, SensorId};
use rangemap::RangeSet;
use tokio::task::block_in_place;

use crate::error::ReplicaResult;
use crate::quorum_status::QuorumStatus;
use crate::table::collect_ranges;
use crate::{Replica, Snapshot, create_range};

/// How long before the time of a declaration a fork may have begun. The table can lack the readings that lost it.
const FORK_MARGIN_MS: u64 = 3_600_000;

/// Snapshots of ascending cells under one registry.
struct Snapshots<'a>(&'a [Snapshot<'a>]);

impl Snapshots<'_> {
    fn get_snapshot(&self, sensor: SensorId) -> &Snapshot<'_> {
        &self.0[self.0.partition_point(|it| it.cell.id < sensor.cell())]
    }

    /// Returns what `read` gives, or `None` without a quorum or a readable table. Callers then read the rows.
    fn read_table<T>(
        &self,
        read: impl FnOnce(&HistoryReader, ((&Registry, u64), &dyn CurrentReadings)) -> anyhow::Result<T>,
    ) -> Option<T> {
        let first = self.0.first()?;
        let as_of_ms = self.0.iter().map(|it| Some(it.proof?.as_of_ms)).min()??;
        (read(
            &first.cell.get_table_reader()?,
            ((&first.registry, as_of_ms), self),
        ))
        .inspect_err(|error| tracing::debug!("cannot read the daily rollups: {error:#}"))
        .ok()
    }
}

impl CurrentReadings for Snapshots<'_> {
    fn load_readings(
        &self,
        sensor: SensorId,
        range_ms: &Range<u64>,
        max_count: usize,
    ) -> (Vec<Reading>, RangeSet<u64>) {
        let snapshot = self.get_snapshot(sensor);
        let loaded = snapshot.load_range(create_range(sensor, range_ms), max_count);
        // A part that lags would lower the answer's as-of time, which only a read of its rows states.
        let is_lagging = snapshot
            .proof
            .is_none_or(|proof| loaded.as_of_ms < proof.as_of_ms);
        let omitted_ms = if is_lagging {
            range_ms.start
        } else {
            loaded.until_ms
        }..range_ms.end;
        let unknown_ms = loaded.unknown_ms.into_iter().chain(loaded.expired_ms);
        (
            loaded.readings,
            collect_ranges(unknown_ms.chain([omitted_ms])),
        )
    }

    fn list_unproven_ranges(&self, sensor: SensorId) -> RangeSet<u64> {
        let Snapshot { cell, registry, .. } = self.get_snapshot(sensor);
        let state = cell.lock_state();
        let Some(series) =
            (state.series.get(sensor)).filter(|series| series.is_dependencies_acknowledged())
        else {
            return collect_ranges(Some(0..u64::MAX));
        };
        let compromise_ms = registry.get_compromise_time_ms(sensor);
        let mut unproven_ms =
            collect_ranges(compromise_ms.map(|it| it.saturating_sub(FORK_MARGIN_MS)..u64::MAX));
        // The archive can have readings that a recovered cell has lost.
        if registry.list_recoveries(cell.id).next().is_some() {
            let open_ms = series.open_ranges.iter().map(|open| &open.range_ms);
            unproven_ms.extend(collect_ranges(
                open_ms.chain(&series.empty_ranges_ms).cloned(),
            ));
        }
        unproven_ms
    }
}

impl Snapshot<'_> {
    /// Returns the current statistics of the whole days in `range_ms` of `sensors`, which ascend. It blocks.
    pub fn read_daily_statistics(
        &self,
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Vec<DailyStatistics> {
        Snapshots(std::slice::from_ref(self))
            .read_table(|reader, inputs| reader.read_current_statistics(inputs, sensors, range_ms))
            .unwrap_or_default()
    }
}

fn list_site_cells(registry: &Registry, sites: &[String]) -> BTreeSet<CellId> {
    let devices = sites
        .iter()
        .flat_map(|site| registry.list_site_devices(site));
    devices.map(|id| id.cell()).collect()
}

impl Replica {
    /// Returns a registry, and for each of the ascending `sites` the days of `request` that are current under it.
    pub async fn read_daily_volumes(
        &self,
        sites: &[String],
        request: &TotalsRequest,
        quorum_status: &mut QuorumStatus,
    ) -> ReplicaResult<(Arc<Registry>, Vec<Vec<PartTotal>>)> {
        loop {
            let ids = list_site_cells(&self.client.get_registry(), sites);
            let cells = ids
                .iter()
                .map(|id| self.get_cell(*id))
                .collect::<ReplicaResult<Vec<_>>>()?;
            let proofs =
                futures::future::join_all(cells.iter().map(|cell| cell.wait_for_proof())).await;
            let snapshots = Vec::from_iter(
                cells
                    .iter()
                    .zip(proofs)
                    .map(|(cell, proof)| cell.create_snapshot(proof)),
            );
            let registry = self.client.get_registry();
            if snapshots
                .iter()
                .any(|it| it.registry.len() != registry.len())
                || list_site_cells(&registry, sites) != ids
            {
                continue;
            }
            for snapshot in &snapshots {
                quorum_status
                    .add_time(snapshot.cell.id, snapshot.proof.map(|proof| proof.as_of_ms));
            }
            let days = block_in_place(|| {
                Snapshots(&snapshots).read_table(|reader, inputs| {
                    reader.read_current_volumes(inputs, sites, request)
                })
            });
            return Ok((
                registry,
                days.unwrap_or_else(|| vec![Vec::new(); sites.len()]),
            ));
        }
    }
}
