//! The daily rows that equal what the cell's readings give now.
//!
//! A row can be outdated by a record, which its fingerprint shows, or by a reading that the table lacks. No
//! reading can join a chain, so only the time between chains is compared with the cell's readings.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::SensorId;
use pastnet_rows::{DAY_MS, intersect_ranges};
use pastnet_totals::ranges::collect_ranges;
use pastnet_totals::{PartTotal, TotalKind, TotalsRequest, get_max_hold_ms};
use rangemap::RangeSet;
use rayon::prelude::*;

use super::HistoryReader;
use crate::daily::{DailyStatistics, DailyVolume};
use crate::fingerprint::compute_trust_digest;
use crate::manifest::{Partition, unite_ranges};

/// More readings between two chains are not compared, and count as different.
const MAX_COMPARED_READINGS: usize = 2000;

/// The readings that a quorum has now, with their verdicts under the caller's registry.
pub trait CurrentReadings: Sync {
    /// Returns the readings of `range_ms`, and the parts of it whose readings are unknown or, beyond about
    /// `max_count`, left out.
    fn load_readings(
        &self,
        sensor: SensorId,
        range_ms: &Range<u64>,
        max_count: usize,
    ) -> (Vec<Reading>, RangeSet<u64>);

    /// Returns the times at which a chain does not prove that the table has the cell's readings.
    fn list_unproven_ranges(&self, sensor: SensorId) -> RangeSet<u64>;
}

/// What the table's index says about the readings of one sensor.
#[derive(Default)]
struct Outline {
    /// The timestamp and the index of the first and the last reading of each chain.
    chain_ends: BTreeSet<(u64, u32)>,
    /// The times at which it can have other readings outside the chains.
    irregular_ms: RangeSet<u64>,
    distrusted_ms: RangeSet<u64>,
}

impl HistoryReader {
    fn create_outlines(
        &self,
        registry: &Registry,
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<Vec<Outline>> {
        let cell = sensors[0].cell();
        let mut outlines = Vec::from_iter(sensors.iter().map(|_| Outline::default()));
        for partition in self.select_partitions(cell, range_ms) {
            if partition.trust_digest != compute_trust_digest(registry, cell, partition) {
                (outlines.iter_mut())
                    .for_each(|it| it.distrusted_ms.insert(partition.get_range_ms()));
                continue;
            }
            let index = self.cache.load_index(&self.store, partition)?;
            for (sensor, outline) in sensors.iter().zip(&mut outlines) {
                for chain in index.chains.get(sensor).into_iter().flatten() {
                    match chain.get_ends() {
                        Some(ends) => outline.chain_ends.extend(ends),
                        None => outline.irregular_ms.insert(partition.get_range_ms()),
                    }
                }
            }
        }
        Ok(outlines)
    }

    /// Adds to `differences_ms` the times in `gap_ms` at which the table and `current` may differ.
    fn compare_gap(
        &self,
        (records, current): ((&Registry, u64), &dyn CurrentReadings),
        (sensor, outline): (SensorId, &Outline),
        gap_ms: &Range<u64>,
        differences_ms: &mut RangeSet<u64>,
    ) -> Result<()> {
        let (mut readings, unknown_ms) =
            current.load_readings(sensor, gap_ms, MAX_COMPARED_READINGS);
        differences_ms.extend(unknown_ms);
        let mut tabled = Vec::new();
        for irregular_ms in outline.irregular_ms.overlapping(gap_ms) {
            for part_ms in differences_ms.gaps(&intersect_ranges(irregular_ms, gap_ms)) {
                tabled.extend(
                    self.read_readings(records, &[sensor], &part_ms)?
                        .into_values()
                        .flatten(),
                );
            }
        }
        let ends = outline.chain_ends.range((gap_ms.start, 0)..(gap_ms.end, 0));
        let mut ends = BTreeSet::from_iter(
            ends.filter(|(time_ms, _)| !outline.irregular_ms.contains(time_ms))
                .copied(),
        );
        // The end of a chain is final, so the same records give it the same verdict.
        readings.retain(|it| it.verdict.is_pending() || !ends.remove(&(it.timestamp_ms, it.index)));
        let [readings, tabled] = [&readings, &tabled].map(|readings| {
            let shown = readings.iter().filter(|it| !it.is_omitted);
            BTreeSet::from_iter(shown.map(|it| {
                (
                    it.timestamp_ms,
                    it.index,
                    &it.payload,
                    it.verdict as u8,
                    it.is_certified(),
                )
            }))
        });
        let times_ms = (readings.symmetric_difference(&tabled).map(|it| it.0))
            .chain(ends.into_iter().map(|it| it.0));
        differences_ms.extend(times_ms.map(|time_ms| time_ms..time_ms + 1));
        Ok(())
    }

    /// Returns, for each of `sensors`, which ascend and are of one cell, the times in its `get_range_ms` at
    /// which the table may not have the cell's readings.
    fn list_differences(
        &self,
        inputs @ ((registry, _), current): ((&Registry, u64), &dyn CurrentReadings),
        sensors: &[SensorId],
        get_range_ms: impl Fn(SensorId) -> Range<u64> + Sync,
    ) -> Result<Vec<(SensorId, RangeSet<u64>)>> {
        let ranges_ms = sensors
            .iter()
            .map(|it| get_range_ms(*it))
            .filter(|it| !it.is_empty());
        let hull_ms = ranges_ms
            .reduce(|a, b| unite_ranges(&a, &b))
            .unwrap_or_default();
        let chains = self.list_chains(registry, sensors, &hull_ms)?;
        let outlines = self.create_outlines(registry, sensors, &hull_ms)?;
        let compare_sensor = |(&sensor, mut outline): (&SensorId, Outline)| {
            let own_chains = chains.get(&sensor).into_iter().flatten();
            let mut skipped_ms = collect_ranges(own_chains.map(|it| it.range_ms.clone()));
            for unproven_ms in current.list_unproven_ranges(sensor) {
                skipped_ms.remove(unproven_ms.clone());
                outline.irregular_ms.insert(unproven_ms);
            }
            let (mut differences_ms, range_ms) =
                (outline.distrusted_ms.clone(), get_range_ms(sensor));
            skipped_ms.extend(outline.distrusted_ms.iter().cloned());
            for gap_ms in skipped_ms.gaps(&range_ms) {
                self.compare_gap(inputs, (sensor, &outline), &gap_ms, &mut differences_ms)?;
            }
            Ok((sensor, differences_ms))
        };
        sensors
            .par_iter()
            .zip(outlines)
            .map(compare_sensor)
            .collect()
    }

    /// Returns the whole days in `range_ms` of `sensors`, which ascend and are of one cell, that are current.
    pub fn read_current_statistics(
        &self,
        inputs @ (records, _): ((&Registry, u64), &dyn CurrentReadings),
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<Vec<DailyStatistics>> {
        let mut rows = self.read_daily_statistics(records, sensors, range_ms)?.rows;
        rows.retain(|row| row.is_closed && row.range_ms.end <= range_ms.end);
        let hulls_ms = unite_by_sensor(rows.iter().map(|row| (row.sensor, row.range_ms.clone())));
        if hulls_ms.is_empty() {
            return Ok(rows);
        }
        let sensors = Vec::from_iter(hulls_ms.keys().copied());
        let differences = BTreeMap::from_iter(
            self.list_differences(inputs, &sensors, |it| hulls_ms[&it].clone())?,
        );
        rows.retain(|row| !differences[&row.sensor].overlaps(&row.range_ms));
        Ok(rows)
    }

    fn find_partition(&self, row: &DailyVolume) -> &Partition {
        &self.select_partitions(row.sensor.cell(), &(row.total.from_ms..u64::MAX))[0]
    }

    /// Returns the timestamps of the readings on which `row` can depend.
    fn get_dependency_ms(&self, row: &DailyVolume, max_hold_ms: u64) -> Range<u64> {
        if row.kind == TotalKind::Rate {
            return row.total.from_ms.saturating_sub(max_hold_ms)..row.total.to_ms;
        }
        // A silence makes a counter's day depend on readings at any distance, up to those that the writer has read.
        let range_ms = self.find_partition(row).get_dependency_ms(row.sensor);
        let is_closed = range_ms.end < self.get_closed_until_ms(row.sensor.cell());
        range_ms.start..if is_closed { range_ms.end } else { u64::MAX }
    }

    /// Returns the closed days of `request`, ascending, each with [`PartTotal::is_first`]. `rows` are all that
    /// one site has in the partitions of `request`.
    fn select_days(
        &self,
        mut rows: Vec<DailyVolume>,
        request: &TotalsRequest,
    ) -> Vec<(DailyVolume, bool)> {
        rows.sort_by_key(|row| row.total.from_ms);
        let get_job = |row: &DailyVolume| (row.sensor, self.find_partition(row).period_ms.start);
        let jobs = Vec::from_iter(rows.iter().map(get_job));
        // After an error, the writer integrates each day by itself.
        let failed_jobs =
            BTreeSet::from_iter(rows.iter().filter(|row| row.error.is_some()).map(get_job));
        let (mut days, mut end_ms, range_ms) = (Vec::new(), 0, request.get_range_ms());
        for (index, row) in rows.into_iter().enumerate() {
            let is_first = std::mem::replace(&mut end_ms, row.total.to_ms) != row.total.from_ms
                || index == 0
                || jobs[index - 1] != jobs[index]
                || failed_jobs.contains(&jobs[index]);
            if row.is_closed
                && row.error.is_none()
                && range_ms.start <= row.total.from_ms
                && row.total.to_ms <= range_ms.end
            {
                days.push((row, is_first));
            }
        }
        days
    }

    /// Returns, for each of the ascending `sites`, the whole days of `request` that are current, ascending.
    pub fn read_current_volumes(
        &self,
        inputs @ (records @ (registry, _), _): ((&Registry, u64), &dyn CurrentReadings),
        sites: &[String],
        request: &TotalsRequest,
    ) -> Result<Vec<Vec<PartTotal>>> {
        let site_devices =
            Vec::from_iter(sites.iter().map(|site| registry.list_site_devices(site)));
        let sensors = Vec::from_iter(BTreeSet::from_iter(site_devices.iter().flatten().copied()));
        let cells = Vec::from_iter(sensors.chunk_by(|a, b| a.cell() == b.cell()));
        let read_cell = |sensors: &&[SensorId]| {
            let partitions = self.select_partitions(sensors[0].cell(), &request.get_range_ms());
            let hull_ms = partitions
                .iter()
                .map(Partition::get_range_ms)
                .reduce(|a, b| unite_ranges(&a, &b));
            Ok(self
                .read_daily_volumes(records, sensors, &hull_ms.unwrap_or_default())?
                .rows)
        };
        let mut site_rows = vec![Vec::new(); sites.len()];
        for row in cells
            .par_iter()
            .map(read_cell)
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .flatten()
        {
            if let Ok(index) = sites.binary_search(&row.site)
                && (&row.variable, row.kind) == (&request.variable, request.kind)
            {
                site_rows[index].push(row);
            }
        }
        let add_dependencies =
            |(rows, devices): (Vec<DailyVolume>, &Vec<SensorId>)| {
                let holds_ms = devices
                    .iter()
                    .filter_map(|id| registry.get_sensor(*id))
                    .map(get_max_hold_ms);
                let max_hold_ms = holds_ms.max().unwrap_or(DAY_MS);
                let days = self.select_days(rows, request).into_iter();
                Vec::from_iter(days.map(|(row, is_first)| {
                    (self.get_dependency_ms(&row, max_hold_ms), row, is_first)
                }))
            };
        let site_days: Vec<_> = site_rows
            .into_par_iter()
            .zip(&site_devices)
            .map(add_dependencies)
            .collect();
        let hulls_ms = unite_by_sensor(site_days.iter().zip(&site_devices).flat_map(
            |(days, devices)| {
                let hull_ms = days
                    .iter()
                    .map(|it| it.0.clone())
                    .reduce(|a, b| unite_ranges(&a, &b));
                devices
                    .iter()
                    .filter_map(move |id| Some((*id, hull_ms.clone()?)))
            },
        ));

        let get_range_ms = |sensor| {
            let usable_ms = 0..find_verified_end_ms(registry, sensor);
            intersect_ranges(hulls_ms.get(&sensor).unwrap_or(&(0..0)), &usable_ms)
        };
        let differences = cells
            .par_iter()
            .map(|sensors| self.list_differences(inputs, sensors, get_range_ms));
        let differences = BTreeMap::from_iter(
            differences
                .collect::<Result<Vec<_>>>()?
                .into_iter()
                .flatten(),
        );
        let select_current = |(days, devices): (Vec<(_, DailyVolume, _)>, &Vec<SensorId>)| {
            let differences_ms = RangeSet::from_iter(
                devices
                    .iter()
                    .flat_map(|id| differences[id].iter().cloned()),
            );
            let current = days
                .into_iter()
                .filter(|(dependency_ms, ..)| !differences_ms.overlaps(dependency_ms));
            Vec::from_iter(current.map(|(_, row, is_first)| PartTotal {
                total: row.total,
                continued_exception_count: row.continued_exception_count,
                is_first,
            }))
        };
        Ok(site_days
            .into_par_iter()
            .zip(&site_devices)
            .map(select_current)
            .collect())
    }
}

/// Returns a time from which no reading of `sensor` can be verified: its compromise, or a day after its cell
/// stored its end of service. A later reading has reached the notaries after that record.
fn find_verified_end_ms(registry: &Registry, sensor: SensorId) -> u64 {
    let ends_ms = registry
        .list_service_ends(sensor)
        .filter_map(|(record, end)| {
            let stored_ms = registry.get_stored_time_ms(record, sensor.cell())?;
            Some(stored_ms.max(end.at_ms).saturating_add(DAY_MS))
        });
    ends_ms
        .chain(registry.get_compromise_time_ms(sensor))
        .min()
        .unwrap_or(u64::MAX)
}

fn unite_by_sensor(
    ranges_ms: impl Iterator<Item = (SensorId, Range<u64>)>,
) -> BTreeMap<SensorId, Range<u64>> {
    let mut hulls_ms = BTreeMap::<_, Range<u64>>::new();
    for (sensor, range_ms) in ranges_ms {
        let hull_ms = hulls_ms.entry(sensor).or_insert(range_ms.clone());
        *hull_ms = unite_ranges(hull_ms, &range_ms);
    }
    hulls_ms
}
