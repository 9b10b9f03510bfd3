//! Deletes the stored hours that the history table has too.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use pastnet_client::rows::DAY_MS;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Reading, VerdictContext};
use pastnet_history::HistoryReader;
use pastnet_protocol::SensorId;
use rangemap::RangeSet;

use crate::Cell;
use crate::history::{Coverage, delete_hours, load_hours};
use crate::series::Series;
use crate::table::{collect_ranges, select_chains};

/// The database keeps this much time, with its hourly rollups.
const RECENT_MS: u64 = 7 * DAY_MS;
/// A seal can state a receipt this much later than the certificate that it replaces.
const MAX_RECEIVE_TIME_RISE_S: u32 = 2;

/// Returns whether the table's reading can stand in for the database's.
fn is_equivalent(stored: &Reading, tabled: &Reading) -> bool {
    let max_s = stored
        .received_at_s
        .map(|it| it.saturating_add(MAX_RECEIVE_TIME_RISE_S));
    stored.as_reading_ref() == tabled.as_reading_ref()
        && stored.verdict == tabled.verdict
        && tabled.received_at_s <= max_s
}

/// Returns the parts of `ranges_ms` whose readings are only in the database's hours.
fn select_stored_ranges(series: &Series, ranges_ms: &RangeSet<u64>) -> RangeSet<u64> {
    let mut stored_ms = ranges_ms.clone();
    let others = (series.open_ranges.iter().map(|it| &it.range_ms))
        .chain(series.unstored.iter().map(|it| &it.range_ms))
        .chain(series.gaps_ms.iter())
        .chain(series.table_ranges_ms.iter());
    (others.filter(|it| !it.is_empty())).for_each(|it| stored_ms.remove(it.clone()));
    stored_ms
}

impl Cell {
    /// Serves `range_ms`, which is within a day, from the table if `tabled` are the readings that the database has.
    fn move_range(
        &self,
        sensor: SensorId,
        context: &VerdictContext,
        range_ms: &Range<u64>,
        (tabled, delay_ms): (&[Reading], u64),
    ) {
        // While the database is locked, a change of this range stays in `unstored`.
        let mut database = self.lock_database();
        let (mut coverage, mut stored) = (Coverage::new(range_ms.clone()), Vec::new());
        let Some(versions) = self.lock_state().series.get(sensor).map(|series| {
            (series.empty_ranges_ms.iter()).for_each(|it| drop(coverage.add_range(it)));
            series.entry_versions.narrow(range_ms)
        }) else {
            return;
        };
        load_hours(
            &mut database,
            sensor,
            &mut coverage,
            &versions,
            usize::MAX,
            |facts| stored.push(context.evaluate(&facts)),
        );
        stored.sort_by(|a, b| a.as_reading_ref().cmp(&b.as_reading_ref()));
        let is_equal = stored.len() == tabled.len()
            && stored.iter().zip(tabled).all(|(a, b)| is_equivalent(a, b));
        let (mut state, ranges_ms) = (self.lock_state(), collect_ranges([range_ms.clone()]));
        if let Some(series) = state
            .edit_series(sensor)
            .filter(|it| is_equal && select_stored_ranges(it, &ranges_ms) == ranges_ms)
        {
            series.table_ranges_ms.insert(range_ms.clone());
            series.max_delay_ms = series.max_delay_ms.max(delay_ms);
        }
    }

    /// Moves what it can of `partition_ms` to the table, and deletes the hours that are then unused.
    fn prune_partition(&self, reader: &HistoryReader, partition_ms: &Range<u64>) -> Result<()> {
        let registry = self.client.get_registry();
        let sensors = Vec::from_iter(registry.list_cell_sensors(self.id).map(|it| it.0));
        for (sensor, chains) in reader.list_chains(&registry, &sensors, partition_ms)? {
            let (chained_ms, delay_ms) = select_chains(&registry, sensor, &chains);
            let chained_ms = &chained_ms & &collect_ranges([partition_ms.clone()]);
            let stored_ms = (self.lock_state().series.get(sensor))
                .map(|it| select_stored_ranges(it, &chained_ms));
            let Some(stored_ms) = stored_ms.filter(|it| !it.is_empty()) else {
                continue;
            };
            let readings = (reader.read_readings((&registry, 0), &[sensor], partition_ms)?)
                .remove(&sensor)
                .unwrap_or_default();
            let context = VerdictContext::new(&registry, sensor, 0);
            for mut remaining_ms in stored_ms {
                while !remaining_ms.is_empty() {
                    let first_index =
                        readings.partition_point(|it| it.timestamp_ms < remaining_ms.start);
                    let next_ms = readings
                        .get(first_index)
                        .map_or(remaining_ms.end, |it| it.timestamp_ms);
                    let end_ms = ((next_ms / DAY_MS + 1) * DAY_MS).min(remaining_ms.end);
                    let tabled = &readings
                        [first_index..readings.partition_point(|it| it.timestamp_ms < end_ms)];
                    self.move_range(
                        sensor,
                        &context,
                        &(remaining_ms.start..end_ms),
                        (tabled, delay_ms),
                    );
                    remaining_ms.start = end_ms;
                }
            }
            // After a crash, the stored series must already name the table.
            self.store_series(&[sensor]);
            let mut database = self.lock_database();
            let table_ms = (self.lock_state().series.get(sensor))
                .map(|it| it.select_table_ranges(partition_ms));
            database.run_transaction(|database| {
                table_ms
                    .iter()
                    .flat_map(RangeSet::iter)
                    .for_each(|it| delete_hours(database, sensor, it))
            });
        }
        Ok(())
    }

    /// Prunes the partitions before `until_ms`. It blocks.
    pub(crate) fn prune_history(&self, reader: &HistoryReader, until_ms: u64) {
        for partition_ms in reader.split_range(self.id, &(0..until_ms)) {
            if let Err(error) = self.prune_partition(reader, &partition_ms) {
                tracing::debug!(cell = self.id.0, "cannot prune the replica: {error:#}");
            }
        }
    }
}

/// Prunes `cell` once its table has caught up, and then daily.
pub async fn prune_forever(cell: Arc<Cell>) {
    let Some(mut table) = cell.table.get().cloned() else {
        return;
    };
    let mut pruned_until_ms = 0;
    while table.changed().await.is_ok() {
        let state = table.borrow_and_update().clone();
        let closed_ms = state
            .reader
            .as_ref()
            .map_or(0, |it| it.get_closed_until_ms(cell.id));
        let until_ms =
            closed_ms.min(get_wall_time_ms().saturating_sub(RECENT_MS)) / DAY_MS * DAY_MS;
        if let Some(reader) = state.reader.filter(|_| {
            state.is_caught_up && pruned_until_ms < until_ms && !cell.lock_state().is_importing
        }) {
            let (cell, (sender, receiver)) = (cell.clone(), tokio::sync::oneshot::channel());
            // The runtime would wait for a blocking task when the gateway stops.
            std::thread::spawn(move || {
                cell.prune_history(&reader, until_ms);
                sender.send(())
            });
            drop(receiver.await);
            pruned_until_ms = until_ms;
        }
    }
}
