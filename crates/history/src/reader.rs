//! Reads what a holder of the replica's key has checked against the seals.
//!
//! Every byte that it returns is covered by the manifest's MAC. The archive can still serve an older manifest,
//! and a checkpoint proves completeness only as of its own time. So the table can lack late readings, and a
//! caller that states a later as-of time must keep to [`HistoryReader::list_chains`], and ask the cell for the rest.

mod rollups;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use pastnet_archive::Archive;
use pastnet_evidence::{Hash, Registry};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::intersect_ranges;
use rangemap::RangeSet;
use rayon::prelude::*;

use crate::chains::{Chain, append_chain};
use crate::column::Row;
use crate::daily::{DailyStatistics, DailyVolume};
use crate::fingerprint::{SensorRecords, compute_trust_digest};
use crate::manifest::{IndexCache, Manifest, ManifestKey, Partition, overlaps};
use crate::readings::{ReadingSource, SensorReadings, sort_ties};
use crate::schema::Table;
use crate::store::Store;

pub use rollups::CurrentReadings;

/// One manifest. Its methods block, so an asynchronous caller needs `spawn_blocking` or `block_in_place`.
#[derive(Clone)]
pub struct HistoryReader {
    store: Arc<Store>,
    cache: Arc<IndexCache>,
    key: ManifestKey,
    root: Option<Hash>,
    manifest: Arc<Manifest>,
}

/// The rows of the days that start in some range.
#[derive(Clone, Debug)]
pub struct DailyRows<T> {
    /// By partition, then by sensor, variable and day.
    pub rows: Vec<T>,
    /// The sensors and ranges whose days are left out, because the caller's records differ from the table's.
    pub outdated: Vec<(SensorId, Range<u64>)>,
}

impl HistoryReader {
    /// Returns a reader of an empty table. It reads nothing before [`Self::reload`].
    pub fn new(archive: Archive, key: ManifestKey) -> Self {
        let store = Arc::new(Store::new(archive));
        Self {
            store,
            cache: Arc::default(),
            key,
            root: None,
            manifest: Arc::default(),
        }
    }

    pub(crate) fn from_manifest(
        (store, cache): (Arc<Store>, Arc<IndexCache>),
        key: ManifestKey,
        manifest: Arc<Manifest>,
    ) -> Self {
        Self {
            store,
            cache,
            key,
            root: None,
            manifest,
        }
    }

    /// Returns whether the signatures of every partition of `cell` count under `registry` as they did.
    pub fn is_trusted(&self, registry: &Registry, cell: CellId) -> bool {
        (self.select_partitions(cell, &(0..u64::MAX)).iter())
            .all(|it| it.trust_digest == compute_trust_digest(registry, cell, it))
    }

    /// Returns the chains of `sensors`, which are of one cell, that overlap `range_ms`. It leaves out the partitions
    /// that [`Self::read_readings`] refuses.
    pub fn list_chains(
        &self,
        registry: &Registry,
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<BTreeMap<SensorId, Vec<Chain>>> {
        let (Some(cell), mut chains) = (
            sensors.first().map(|it| it.cell()),
            BTreeMap::<_, Vec<_>>::new(),
        ) else {
            return Ok(BTreeMap::new());
        };
        let partitions = self.select_partitions(cell, &(0..u64::MAX));
        let load_index = |partition: &Partition| {
            let is_trusted =
                partition.trust_digest == compute_trust_digest(registry, cell, partition);
            is_trusted
                .then(|| self.cache.load_index(&self.store, partition))
                .transpose()
        };
        let mut start = partitions.partition_point(|it| it.period_ms.end <= range_ms.start);
        let mut end = partitions
            .partition_point(|it| it.get_range_ms().start < range_ms.end)
            .max(start);
        // The readings that enclose the range can be in any other partition.
        let lacks_chain = |partition| {
            anyhow::Ok(
                load_index(partition)?
                    .is_some_and(|index| sensors.iter().any(|it| !index.chains.contains_key(it))),
            )
        };
        while start > 0 && {
            start -= 1;
            lacks_chain(&partitions[start])?
        } {}
        while end < partitions.len() && {
            end += 1;
            lacks_chain(&partitions[end - 1])?
        } {}
        for index in partitions[start..end]
            .par_iter()
            .map(load_index)
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .flatten()
        {
            for sensor in sensors {
                for chain in index.chains.get(sensor).into_iter().flatten() {
                    append_chain(chains.entry(*sensor).or_default(), chain.clone());
                }
            }
        }
        chains
            .values_mut()
            .for_each(|chains| chains.retain(|it| overlaps(&it.range_ms, range_ms)));
        Ok(chains)
    }

    /// Returns a reader of the archive's present manifest, or `None` if that is this one's or there is none.
    pub fn reload(&self) -> Result<Option<Self>> {
        let Some(root) = self
            .key
            .load_root(&self.store)?
            .filter(|it| Some(*it) != self.root)
        else {
            return Ok(None);
        };
        let manifest = Arc::new(Manifest::load(&self.store, &root)?);
        Ok(Some(Self {
            root: Some(root),
            manifest,
            ..self.clone()
        }))
    }

    /// Returns the time before which the table has the readings of `cell`.
    pub fn get_closed_until_ms(&self, cell: CellId) -> u64 {
        self.manifest
            .cells
            .get(&cell)
            .map_or(0, |it| it.closed_until_ms)
    }

    fn select_partitions(&self, cell: CellId, range_ms: &Range<u64>) -> &[Partition] {
        (self.manifest.cells.get(&cell)).map_or(&[], |it| it.select_partitions(range_ms))
    }

    fn get_source<'a>(&'a self, registry: &'a Registry, as_of_ms: u64) -> ReadingSource<'a> {
        ReadingSource {
            store: &self.store,
            cache: &self.cache,
            manifest: &self.manifest,
            registry,
            as_of_ms,
        }
    }

    /// Divides the closed part of `range_ms` at the ends of partitions. A sensor's part is one request to the archive.
    pub fn split_range(&self, cell: CellId, range_ms: &Range<u64>) -> Vec<Range<u64>> {
        let closed_ms = intersect_ranges(range_ms, &(0..self.get_closed_until_ms(cell)));
        let partitions = self.select_partitions(cell, &closed_ms).iter();
        (partitions.map(|it| intersect_ranges(&it.get_range_ms(), &closed_ms)))
            .filter(|it| !it.is_empty())
            .collect()
    }

    /// Returns the parts of `range_ms` that [`Self::read_readings`] has for `sensor`. It leaves out the gaps, and the
    /// partitions whose signatures a record of `registry` has voided or distrusted since they were checked.
    pub fn list_covered_ranges(
        &self,
        registry: &Registry,
        sensor: SensorId,
        range_ms: &Range<u64>,
    ) -> Result<Vec<Range<u64>>> {
        let partitions = (self.select_partitions(sensor.cell(), range_ms).iter())
            .filter(|it| it.trust_digest == compute_trust_digest(registry, sensor.cell(), it));
        let ranges_ms = partitions.map(|it| intersect_ranges(&it.get_range_ms(), range_ms));
        let mut covered_ms = RangeSet::from_iter(ranges_ms.filter(|it| !it.is_empty()));
        for unknown_ms in self
            .get_source(registry, 0)
            .list_unknown_ranges(sensor, range_ms)?
        {
            covered_ms.remove(unknown_ms);
        }
        Ok(covered_ms.into_iter().collect())
    }

    /// Returns the readings in `range_ms` of `sensors`, which ascend and are of one cell, with their verdicts under
    /// `registry` at `as_of_ms`. Each sensor's ascend by time and index, and include its closing blocks.
    /// Fails unless a partition's signatures count as they did. Memory grows with the result, so use [`Self::split_range`].
    pub fn read_readings(
        &self,
        (registry, as_of_ms): (&Registry, u64),
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<SensorReadings> {
        for cell in sensors.first().map(|it| it.cell()).into_iter() {
            let is_trusted =
                |it: &Partition| it.trust_digest == compute_trust_digest(registry, cell, it);
            ensure!(
                self.select_partitions(cell, range_ms)
                    .iter()
                    .all(is_trusted),
                "the history table of cell {cell} was checked under other records of its stations"
            );
        }
        let mut readings = self
            .get_source(registry, as_of_ms)
            .read_readings(sensors, range_ms)?;
        readings
            .values_mut()
            .for_each(|readings| sort_ties(readings));
        Ok(readings)
    }

    /// Returns the statistics of `sensors`, which ascend and are of one cell, for the days that start in `range_ms`.
    pub fn read_daily_statistics(
        &self,
        records: (&Registry, u64),
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<DailyRows<DailyStatistics>> {
        self.read_daily_rows(
            records,
            (Table::DailyStatistics, DailyStatistics::from_row),
            sensors,
            range_ms,
        )
    }

    /// Like [`Self::read_daily_statistics`]. A site's row is under the device that was its newest on that day, so
    /// a caller asks for all of the site's devices.
    pub fn read_daily_volumes(
        &self,
        records: (&Registry, u64),
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<DailyRows<DailyVolume>> {
        self.read_daily_rows(
            records,
            (Table::DailyVolumes, DailyVolume::from_row),
            sensors,
            range_ms,
        )
    }

    fn read_daily_rows<T: Send>(
        &self,
        (registry, as_of_ms): (&Registry, u64),
        (table, convert_row): (Table, fn(&Row) -> Result<T>),
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<DailyRows<T>> {
        let mut daily = DailyRows {
            rows: Vec::new(),
            outdated: Vec::new(),
        };
        let Some(cell) = sensors.first().map(|it| it.cell()) else {
            return Ok(daily);
        };
        let records: Vec<_> = sensors
            .par_iter()
            .map(|it| SensorRecords::new(registry, *it))
            .collect();
        let (partitions, start_column) = (
            self.select_partitions(cell, &(0..u64::MAX)),
            table.find_column("start_time"),
        );
        let distrusted = Vec::from_iter(
            partitions
                .iter()
                .filter(|it| it.trust_digest != compute_trust_digest(registry, cell, it)),
        );
        let read_partition = |partition: &Partition| {
            let index = self.cache.load_index(&self.store, partition)?;
            let (current, outdated): (Vec<_>, Vec<_>) =
                sensors.iter().zip(&records).partition(|(sensor, records)| {
                    records.compute_fingerprint(partition, as_of_ms)
                        == index.fingerprints.get(sensor).copied()
                        && !distrusted.iter().any(|it| {
                            overlaps(&it.get_range_ms(), &partition.get_dependency_ms(**sensor))
                        })
                });
            let current = Vec::from_iter(current.into_iter().map(|it| *it.0));
            let rows = (index.get_derived_file(table))
                .map(|file| file.read_rows(&self.store, Some(&current)));
            let is_in_range = |row: &&Row| {
                row[start_column]
                    .get_integer()
                    .is_some_and(|it| range_ms.contains(&(it as u64)))
            };
            let rows = (rows.transpose()?.par_iter().flatten().filter(is_in_range))
                .map(convert_row)
                .collect::<Result<Vec<_>>>()?;
            let part_ms = intersect_ranges(&partition.get_range_ms(), range_ms);
            Ok((
                rows,
                Vec::from_iter(outdated.into_iter().map(|it| (*it.0, part_ms.clone()))),
            ))
        };
        for (rows, outdated) in self
            .select_partitions(cell, range_ms)
            .par_iter()
            .map(read_partition)
            .collect::<Result<Vec<_>>>()?
        {
            daily.rows.extend(rows);
            daily.outdated.extend(outdated);
        }
        Ok(daily)
    }
}
