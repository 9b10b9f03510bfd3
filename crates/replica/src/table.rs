//! Serves closed ranges from the archive's history table, so that the database needs only recent time.
//!
//! Only chains come from the table: final readings with consecutive indices, between which no other can be
//! verified. So its age does not matter. Each read checks again that the present manifest has such a chain.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_client::rows::intersect_ranges;
use pastnet_evidence::{KEY_PERIOD_MS, Reading, Registry};
use pastnet_history::{Chain, HistoryReader};
use pastnet_protocol::SensorId;
use rangemap::RangeSet;

use crate::history::Coverage;
use crate::series::Series;
use crate::{Cell, Snapshot};

/// What the archiver has told the replica.
#[derive(Clone, Default)]
pub struct TableState {
    /// `None` until the manifest is loaded.
    pub reader: Option<HistoryReader>,
    /// Whether an update has ended without a backlog, or has failed.
    pub is_caught_up: bool,
}

/// What the table has of some ranges of one sensor.
#[derive(Default)]
pub struct TableParts {
    pub readings: Vec<Reading>,
    /// The parts that it cannot serve at present.
    pub unavailable_ms: Vec<Range<u64>>,
    /// The parts that are no longer in a chain.
    pub lost_ms: Vec<Range<u64>>,
}

pub fn collect_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> RangeSet<u64> {
    RangeSet::from_iter(ranges.into_iter().filter(|range| !range.is_empty()))
}

/// Returns the time that `chains` can serve, and their greatest delay of a receipt or a signature.
pub fn select_chains(registry: &Registry, chains: &[Chain]) -> (RangeSet<u64>, u64) {
    // A seal that is signed later than this after a receipt keeps its testimony.
    let seal_delay_ms = (registry.parameters().seal_interval_ms).saturating_add(2 * KEY_PERIOD_MS);
    let delay_ms = chains.iter().map(|it| it.max_delay_ms).max().unwrap_or(0);
    (
        collect_ranges(chains.iter().map(|it| it.range_ms.clone())),
        delay_ms.saturating_add(seal_delay_ms),
    )
}

/// Returns the part of `range_ms` that is in chains of `sensor`.
fn find_chained_ms(
    reader: &HistoryReader,
    registry: &Registry,
    sensor: SensorId,
    range_ms: &Range<u64>,
) -> Result<RangeSet<u64>> {
    let chains = reader
        .list_chains(registry, &[sensor], range_ms)?
        .into_values()
        .flatten();
    Ok(collect_ranges(
        chains.map(|it| intersect_ranges(&it.range_ms, range_ms)),
    ))
}

impl Series {
    /// Returns the parts of `range_ms` that are served from the table unless they are open or replaced.
    pub fn select_table_ranges(&self, range_ms: &Range<u64>) -> RangeSet<u64> {
        collect_ranges(
            (self.table_ranges_ms.overlapping(range_ms)).map(|it| intersect_ranges(it, range_ms)),
        )
    }
}

impl Cell {
    pub(crate) fn get_table_reader(&self) -> Option<HistoryReader> {
        self.table.get()?.borrow().reader.clone()
    }

    /// Closes the awaited ranges of `sensors`, which ascend, that the follower has never had, with the chains that overlap `range_ms`.
    pub(crate) fn adopt_chains(
        &self,
        reader: &HistoryReader,
        sensors: &[SensorId],
        range_ms: &Range<u64>,
    ) -> Result<()> {
        let registry = self.client.get_registry();
        let chains = reader.list_chains(&registry, sensors, range_ms)?;
        let mut state = self.lock_state();
        let now_ms = state.advance_log_time(0);
        for (sensor, chains) in chains {
            let (chained_ms, delay_ms) = select_chains(&registry, &chains);
            let Some(series) = state.edit_series(sensor) else {
                continue;
            };
            let awaited_ms = collect_ranges(series.list_awaited_ranges().cloned());
            let adopted_ms = chained_ms
                .intersection(&awaited_ms)
                .flat_map(|it| Vec::from_iter(series.followed_ms.gaps(&it)));
            for range_ms in Vec::from_iter(adopted_ms) {
                series.close_from_table(now_ms, range_ms, delay_ms);
            }
            state.imported_sensors.insert(sensor);
        }
        self.poll_request.notify_one();
        Ok(())
    }
}

impl Snapshot<'_> {
    fn get_records(&self) -> (&Registry, u64) {
        (&self.registry, self.proof.map_or(0, |proof| proof.as_of_ms))
    }

    /// Returns the readings of `needed_ms`, which are in one partition, and the parts of it that are in no chain.
    fn read_partition(
        &self,
        reader: &HistoryReader,
        sensor: SensorId,
        needed_ms: &RangeSet<u64>,
    ) -> Result<(Vec<Reading>, Vec<Range<u64>>)> {
        let (first_ms, last_ms) = needed_ms
            .first()
            .zip(needed_ms.last())
            .context("no time is needed")?;
        let hull_ms = first_ms.start..last_ms.end;
        ensure!(
            hull_ms.end <= reader.get_closed_until_ms(sensor.cell()),
            "it does not have this time yet"
        );
        let mut readings = (reader.read_readings(self.get_records(), &[sensor], &hull_ms)?)
            .remove(&sensor)
            .unwrap_or_default();
        let served_ms = &find_chained_ms(reader, &self.registry, sensor, &hull_ms)? & needed_ms;
        if served_ms.first() != Some(&hull_ms) {
            readings.retain(|reading| served_ms.contains(&reading.timestamp_ms));
        }
        Ok((
            readings,
            needed_ms.iter().flat_map(|it| served_ms.gaps(it)).collect(),
        ))
    }

    /// Covers the parts of `table_ms` that `coverage` lacks, and adds them to `parts`. After about `max_count`
    /// readings it ends `coverage` with the present partition.
    pub(crate) fn load_table(
        &self,
        sensor: SensorId,
        table_ms: &RangeSet<u64>,
        coverage: &mut Coverage,
        max_count: usize,
        parts: &mut TableParts,
    ) {
        let mut needed_ms = collect_ranges(table_ms.iter().flat_map(|it| coverage.add_range(it)));
        let reader = self.cell.get_table_reader();
        #[cfg(test)]
        (self.cell.has_read_table).store(true, std::sync::atomic::Ordering::SeqCst);
        if self.cell.table.get().is_none() {
            parts.lost_ms.extend(std::mem::take(&mut needed_ms));
        }
        while let Some(first_ms) = needed_ms.first().cloned() {
            let remaining_ms = first_ms.start..u64::MAX;
            let partition_ms = (reader.as_ref().and_then(|it| {
                it.split_range(sensor.cell(), &remaining_ms)
                    .into_iter()
                    .next()
            }))
            .filter(|it| it.contains(&first_ms.start))
            .unwrap_or(remaining_ms);
            let part_ms = &needed_ms & &collect_ranges([partition_ms.clone()]);
            needed_ms.remove(partition_ms.clone());
            match (reader.as_ref().context("it is not loaded yet"))
                .and_then(|it| self.read_partition(it, sensor, &part_ms))
            {
                Ok((readings, lost_ms)) => {
                    append_readings(&mut parts.readings, readings);
                    parts.lost_ms.extend(lost_ms);
                }
                Err(error) => {
                    tracing::debug!(
                        cell = self.cell.id.0,
                        "cannot read the history table: {error:#}"
                    );
                    // The archive may be down, so a further request would only add its timeout.
                    parts
                        .unavailable_ms
                        .extend(part_ms.into_iter().chain(std::mem::take(&mut needed_ms)));
                }
            }
            if parts.readings.len() >= max_count {
                coverage.range_ms.end = coverage.range_ms.end.min(partition_ms.end);
                break;
            }
        }
    }
}

/// Moves `added` to the end of `readings`, without a copy if that is empty.
pub fn append_readings(readings: &mut Vec<Reading>, mut added: Vec<Reading>) {
    match readings.is_empty() {
        true => *readings = added,
        false => readings.append(&mut added),
    }
}
