//! Derives the small tables of a partition from its facts and the records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use pastnet_evidence::{Reading, Verdict};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::{
    OutlineBuilder, SensorSeries, SpanEvaluator, Statistics, VerdictSet, get_channel_value,
};
use rayon::prelude::*;

use crate::chains::{Chain, list_chains};
use crate::column::{Row, create_row};
use crate::daily::{DailyStatistics, Day, list_days};
use crate::fact::group_labels;
use crate::fact_file::plan_batches;
use crate::file::{IndexedFile, get_row_sensor};
use crate::fingerprint::{SensorRecords, compute_fingerprints};
use crate::manifest::{Partition, PartitionIndex, overlaps, select_sensor_ranges, unite_ranges};
use crate::open_ranges::OpenRangeSearch;
use crate::readings::{Dependencies, LoadedReadings, ReadingSource, select_readings, sort_ties};
use crate::schema::Table;
use crate::series::SensorSegments;
use crate::store::compute_digest;
use crate::volumes::list_volume_jobs;

pub const DERIVED_TABLES: [Table; 5] = [
    Table::Verdicts,
    Table::Conversions,
    Table::Gaps,
    Table::DailyStatistics,
    Table::DailyVolumes,
];
/// A counter also needs the readings of about ten days around a partition.
const BATCH_ROWS: u64 = 1 << 17;

#[derive(Default)]
pub struct DerivedRows {
    /// Each table's ascend by sensor.
    pub rows: BTreeMap<Table, Vec<Row>>,
    pub chains: BTreeMap<SensorId, Vec<Chain>>,
    dependency_ms: Option<Range<u64>>,
    wide_dependencies_ms: BTreeMap<SensorId, Range<u64>>,
    recheck_times_ms: BTreeMap<SensorId, u64>,
}

/// Returns the ranges of `readings` that are not verified. They are all of one partition, by time and variant.
fn list_verdict_rows(sensor: SensorId, partition_id: i64, readings: &[Reading]) -> Vec<Row> {
    let ties = readings.chunk_by(|a, b| a.timestamp_ms == b.timestamp_ms);
    let labels = ties
        .flat_map(|tied| tied.iter().zip(0..))
        .map(|(it, variant)| {
            let label = (it.verdict != Verdict::Verified).then_some((it.verdict, it.is_omitted));
            ((it.timestamp_ms, variant), label)
        });
    let mut rows = Vec::new();
    for (range, (verdict, is_omitted)) in group_labels(sensor, labels) {
        let Range { start, end } = range.range_ms;
        rows.push(create_row![
            sensor.0,
            partition_id,
            range.variant,
            start,
            end,
            verdict.name(),
            verdict.reason(),
            is_omitted
        ]);
    }
    rows
}

fn list_statistics_rows(
    loaded: &LoadedReadings<'_>,
    sensor: SensorId,
    days: &[Day],
    dependencies: &mut Dependencies,
) -> Result<Vec<Row>> {
    let source = loaded.source;
    let (mut rows, registry) = (Vec::new(), source.registry);
    let (Some(device), Some(first), Some(last)) =
        (registry.get_sensor(sensor), days.first(), days.last())
    else {
        return Ok(rows);
    };
    let days_ms = first.range_ms.start..last.range_ms.end;
    let readings = &*loaded.get_readings(sensor, &days_ms, dependencies)?;
    if readings.is_empty() {
        return Ok(rows);
    }
    let unknown_ms = source.list_unknown_ranges(sensor, &days_ms)?;
    let open_ms = loaded.list_open_ranges(sensor, &days_ms, dependencies)?;
    let variable_count = device.variables.len();
    let may_have_unlisted_channel =
        source.manifest.cells[&sensor.cell()].channel_count > variable_count;
    let has_unlisted_channel = |it: &Reading| get_channel_value(it, variable_count).is_some();
    for mut evaluator in SpanEvaluator::list_all(&SensorSeries::new(registry, sensor)) {
        let span = evaluator.span.clone();
        for day in days
            .iter()
            .filter(|day| overlaps(&day.range_ms, &span.range_ms))
        {
            let (readings, period_ms) = (
                select_readings(readings, &day.range_ms),
                device.sample_period_ms,
            );
            let mut outline = OutlineBuilder::default();
            if let Some(statistics) = Statistics::visit_corrected(
                readings,
                &mut evaluator,
                (VerdictSet::VERIFIED, period_ms),
                |reading, value| outline.add_row(reading, value),
            ) {
                let is_closed = day.is_whole && !day.overlaps_any(&unknown_ms);
                let daily = DailyStatistics {
                    sensor,
                    site: span.site.to_owned(),
                    variable: span.variable.name.clone(),
                    unit: span.variable.unit.clone(),
                    range_ms: day.range_ms.clone(),
                    is_closed,
                    is_complete: is_closed && !day.overlaps_any(&open_ms),
                    statistics,
                    outline: outline.finish(),
                    has_unlisted_channel: may_have_unlisted_channel
                        && readings.iter().any(has_unlisted_channel),
                };
                rows.push(daily.into_row(&device.name, day.date, period_ms));
            }
        }
    }
    Ok(rows)
}

fn derive_batch(
    source: &ReadingSource<'_>,
    (partition, index): (&Partition, &PartitionIndex),
    sensors: &[SensorId],
    days: &[Day],
) -> Result<DerivedRows> {
    let (registry, own_ms, partition_id) = (
        source.registry,
        partition.get_range_ms(),
        partition.get_id(),
    );
    let channel_count = source.manifest.cells[&sensors[0].cell()].channel_count;
    let jobs = Vec::from_iter(
        sensors
            .iter()
            .flat_map(|it| list_volume_jobs(registry, *it, days)),
    );
    let range_ms = (jobs.iter().filter_map(|job| job.find_needed_ms(registry)))
        .chain(days.iter().map(|day| day.range_ms.clone()))
        .fold(own_ms.clone(), |a, b| unite_ranges(&a, &b));
    let searches = (sensors.iter()).map(|it| OpenRangeSearch::new(source, *it, &range_ms));
    let range_ms = searches.fold(range_ms.clone(), |a, b| unite_ranges(&a, &b.needed_ms));
    let mut readings = source.read_readings(sensors, &range_ms)?;
    let mut derived = DerivedRows::default();
    let mut add_rows = |table, rows: Vec<Row>| derived.rows.entry(table).or_default().extend(rows);
    for (&sensor, readings) in &mut readings {
        let own = select_readings(readings, &own_ms);
        add_rows(
            Table::Verdicts,
            list_verdict_rows(sensor, partition_id, own),
        );
        let mut segments = SensorSegments::new(registry, sensor, &own_ms, channel_count);
        add_rows(
            Table::Conversions,
            segments.list_conversion_rows(partition_id, own),
        );
        sort_ties(readings);
        let chains = list_chains(select_readings(readings, &own_ms));
        derived
            .chains
            .extend((!chains.is_empty()).then_some((sensor, chains)));
    }
    for &sensor in sensors {
        let name = registry.get_sensor(sensor).map(|it| it.name.as_str());
        let gaps = select_sensor_ranges(&index.gaps, sensor).iter();
        add_rows(
            Table::Gaps,
            gaps.map(|it| create_row![sensor.0, name, it.range_ms.start, it.range_ms.end])
                .collect(),
        );
    }
    let loaded = LoadedReadings {
        source,
        sensors,
        range_ms,
        readings,
    };
    let mut jobs = jobs.into_iter().peekable();
    for &sensor in sensors {
        let mut dependencies = Dependencies {
            range_ms: loaded.range_ms.clone(),
            recheck_ms: u64::MAX,
        };
        let rows = list_statistics_rows(&loaded, sensor, days, &mut dependencies)?;
        (derived.rows.entry(Table::DailyStatistics).or_default()).extend(rows);
        while let Some(job) = jobs.next_if(|it| it.sensor == sensor) {
            let rows = derived.rows.entry(Table::DailyVolumes).or_default();
            job.append_rows(&loaded, &mut dependencies, rows)?;
        }
        if dependencies.range_ms != loaded.range_ms {
            (derived.wide_dependencies_ms).insert(sensor, dependencies.range_ms);
        }
        if dependencies.recheck_ms < u64::MAX {
            (derived.recheck_times_ms).insert(sensor, dependencies.recheck_ms);
        }
    }
    derived.dependency_ms = Some(loaded.range_ms);
    Ok(derived)
}

/// Computes the rows of those of `sensors` that the registry has.
pub fn derive_rows(
    source: &ReadingSource<'_>,
    cell: CellId,
    partition: &Partition,
    sensors: &BTreeSet<SensorId>,
) -> Result<DerivedRows> {
    let index = source.cache.load_index(source.store, partition)?;
    let days = list_days(source.registry, partition, source.get_closed_until_ms(cell))?;
    let sensors = Vec::from_iter(
        sensors
            .iter()
            .copied()
            .filter(|it| source.registry.get_sensor(*it).is_some()),
    );
    let batches = plan_batches(index.list_fact_files(), &sensors, BATCH_ROWS).into_par_iter();
    let batches = batches.map(|sensors| derive_batch(source, (partition, &index), sensors, &days));
    let mut derived = DerivedRows::default();
    for batch in batches.collect::<Result<Vec<_>>>()? {
        (batch.rows.into_iter())
            .for_each(|(table, rows)| derived.rows.entry(table).or_default().extend(rows));
        derived.dependency_ms = (derived.dependency_ms.into_iter().chain(batch.dependency_ms))
            .reduce(|a, b| unite_ranges(&a, &b));
        derived
            .wide_dependencies_ms
            .extend(batch.wide_dependencies_ms);
        derived.recheck_times_ms.extend(batch.recheck_times_ms);
        derived.chains.extend(batch.chains);
    }
    Ok(derived)
}

/// Returns `partition` with new rows for its outdated sensors, and stages its files and its index.
pub fn update_derived_files(
    source: &ReadingSource<'_>,
    cell: CellId,
    partition: &Partition,
    records: &[SensorRecords],
) -> Result<Partition> {
    let mut derived = derive_rows(source, cell, partition, &partition.outdated_sensors)?;
    let mut index = PartitionIndex::clone(&*source.cache.load_index(source.store, partition)?);
    let mut updated = partition.clone();
    let outdated = std::mem::take(&mut updated.outdated_sensors);
    index.chains.retain(|sensor, _| !outdated.contains(sensor));
    index.chains.append(&mut derived.chains);
    let mut files = Vec::new();
    for table in DERIVED_TABLES {
        let old_rows = index
            .get_derived_file(table)
            .map(|file| file.read_rows(source.store, None));
        let mut rows = old_rows.transpose()?.unwrap_or_default();
        rows.retain(|row| !outdated.contains(&get_row_sensor(row)));
        rows.extend(derived.rows.remove(&table).unwrap_or_default());
        rows.sort_by_key(|row| get_row_sensor(row));
        if !rows.is_empty() {
            files.push(IndexedFile::stage_rows(
                source.store,
                table,
                &partition.format_directory(cell),
                &rows,
            )?);
        }
    }
    if let Some(range_ms) = &derived.dependency_ms {
        updated.dependency_ms = unite_ranges(&updated.dependency_ms, range_ms);
    }
    (updated.wide_dependencies_ms).retain(|sensor, _| !outdated.contains(sensor));
    updated
        .wide_dependencies_ms
        .extend(derived.wide_dependencies_ms);
    (updated.recheck_times_ms).retain(|sensor, _| !outdated.contains(sensor));
    updated.recheck_times_ms.extend(derived.recheck_times_ms);
    let extent_ms = (updated.wide_dependencies_ms.values())
        .fold(updated.dependency_ms.clone(), |a, b| unite_ranges(&a, b));
    let cells = records
        .iter()
        .flat_map(SensorRecords::list_cells)
        .chain([cell]);
    let partitions = BTreeSet::from_iter(cells)
        .into_iter()
        .flat_map(|cell| source.select_partitions(cell, &extent_ms));
    updated.dependency_received_ms = partitions.map(|it| it.last_received_ms).max().unwrap_or(0);
    (index.derived_files, index.fingerprints) = (
        files,
        compute_fingerprints(records, &updated, source.as_of_ms),
    );
    updated.fingerprint_digest = compute_digest(&index.fingerprints);
    updated.index_hash = source.store.stage_index(&index)?;
    updated.set_draft(index);
    updated.draft = None;
    Ok(updated)
}
