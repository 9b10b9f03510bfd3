//! The readings of a manifest, with their verdicts under some registry.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use pastnet_evidence::{Reading, Registry, VerdictContext};
use pastnet_protocol::{CellId, SensorId};

use crate::fact::evaluate_facts;
use crate::fact_file::read_facts;
use crate::manifest::{
    IndexCache, Manifest, Partition, overlaps, select_sensor_ranges, unite_ranges,
};
use crate::open_ranges::OpenRangeSearch;
use crate::store::Store;

pub type SensorReadings = BTreeMap<SensorId, Vec<Reading>>;

#[derive(Clone, Copy)]
pub struct ReadingSource<'a> {
    pub store: &'a Store,
    pub cache: &'a IndexCache,
    pub manifest: &'a Manifest,
    pub registry: &'a Registry,
    /// Decides which readings have expired.
    pub as_of_ms: u64,
}

/// Readings that the rows of several sensors share, with ties in the order of a query.
pub struct LoadedReadings<'a> {
    pub source: &'a ReadingSource<'a>,
    pub sensors: &'a [SensorId],
    pub range_ms: Range<u64>,
    pub readings: SensorReadings,
}

/// What the rows of one sensor depend on.
pub struct Dependencies {
    /// The timestamps of the readings.
    pub range_ms: Range<u64>,
    /// The closed time from which they can differ although the readings do not, or `u64::MAX`.
    pub recheck_ms: u64,
}

impl LoadedReadings<'_> {
    /// Returns the readings of `sensor` in `range_ms`, which it reads unless they are loaded.
    pub fn get_readings(
        &self,
        sensor: SensorId,
        range_ms: &Range<u64>,
        dependencies: &mut Dependencies,
    ) -> Result<Cow<'_, [Reading]>> {
        if range_ms.is_empty() {
            return Ok(Cow::default());
        }
        dependencies.range_ms = unite_ranges(&dependencies.range_ms, range_ms);
        if self.sensors.contains(&sensor) && unite_ranges(&self.range_ms, range_ms) == self.range_ms
        {
            let readings = self.readings.get(&sensor).map_or(&[][..], Vec::as_slice);
            return Ok(select_readings(readings, range_ms).into());
        }
        let mut readings = self.source.read_readings(&[sensor], range_ms)?;
        let mut readings = readings.remove(&sensor).unwrap_or_default();
        sort_ties(&mut readings);
        Ok(readings.into())
    }

    /// Returns the closed times in `range_ms` at which `sensor` can still get a verified reading.
    pub fn list_open_ranges(
        &self,
        sensor: SensorId,
        range_ms: &Range<u64>,
        dependencies: &mut Dependencies,
    ) -> Result<Vec<Range<u64>>> {
        let search = OpenRangeSearch::new(self.source, sensor, range_ms);
        let readings = self.get_readings(sensor, &search.needed_ms, dependencies)?;
        Ok(search.list_open_ranges(&readings, &mut dependencies.recheck_ms))
    }
}

/// Returns those of `readings`, which ascend in time, that are in `range_ms`.
pub fn select_readings<'a>(readings: &'a [Reading], range_ms: &Range<u64>) -> &'a [Reading] {
    let [start, end] = [range_ms.start, range_ms.end]
        .map(|time_ms| readings.partition_point(|it| it.timestamp_ms < time_ms));
    &readings[start..end.max(start)]
}

/// Orders the readings of each timestamp as a query does, instead of by variant.
pub fn sort_ties(readings: &mut [Reading]) {
    for tied in readings
        .chunk_by_mut(|a, b| a.timestamp_ms == b.timestamp_ms)
        .filter(|it| it.len() > 1)
    {
        tied.sort_by(|a, b| (a.index, &a.payload).cmp(&(b.index, &b.payload)));
    }
}

impl ReadingSource<'_> {
    pub fn get_closed_until_ms(&self, cell: CellId) -> u64 {
        self.manifest
            .cells
            .get(&cell)
            .map_or(0, |it| it.closed_until_ms)
    }

    pub fn select_partitions(&self, cell: CellId, range_ms: &Range<u64>) -> &[Partition] {
        (self.manifest.cells.get(&cell)).map_or(&[], |it| it.select_partitions(range_ms))
    }

    /// Returns the readings in `range_ms` of `sensors`, which ascend and are of one cell, by time and variant.
    pub fn read_readings(
        &self,
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<SensorReadings> {
        let mut readings = SensorReadings::new();
        for partition in sensors
            .first()
            .map_or(&[][..], |it| self.select_partitions(it.cell(), range_ms))
        {
            let index = self.cache.load_index(self.store, partition)?;
            for (sensor, facts) in
                read_facts(self.store, index.list_fact_files(), sensors, range_ms)?
            {
                let context = VerdictContext::new(self.registry, sensor, self.as_of_ms);
                let added = evaluate_facts(
                    facts,
                    &context,
                    select_sensor_ranges(&index.untrusted, sensor),
                );
                match readings.entry(sensor).or_default() {
                    readings if readings.is_empty() => *readings = added,
                    readings => readings.extend(added),
                }
            }
        }
        Ok(readings)
    }

    /// Returns the gaps of `sensor` that overlap `range_ms`, and the time after its cell's closed time.
    pub fn list_unknown_ranges(
        &self,
        sensor: SensorId,
        range_ms: &Range<u64>,
    ) -> Result<Vec<Range<u64>>> {
        let mut ranges_ms = Vec::new();
        for partition in self
            .select_partitions(sensor.cell(), range_ms)
            .iter()
            .filter(|it| it.defect_count > 0)
        {
            let index = self.cache.load_index(self.store, partition)?;
            ranges_ms.extend(
                select_sensor_ranges(&index.gaps, sensor)
                    .iter()
                    .map(|it| it.range_ms.clone()),
            );
        }
        ranges_ms.push(self.get_closed_until_ms(sensor.cell())..u64::MAX);
        ranges_ms.retain(|it| overlaps(it, range_ms));
        Ok(ranges_ms)
    }
}
