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
use crate::history::{Coverage, HOUR_MS, delete_hours, load_hours};
use crate::series::Series;
use crate::table::{collect_ranges, select_chains};

/// The database keeps this much time, with its hourly rollups.
const RECENT_MS: u64 = 7 * DAY_MS;

/// Returns the parts of `range_ms` without the hours in which `stored` and `tabled` give different rows. Both
/// ascend by time. A certificate can be earlier than every archived seal, and `query` then shows its time.
fn select_equal_hours(
    range_ms: &Range<u64>,
    stored: &[Reading],
    tabled: &[Reading],
) -> RangeSet<u64> {
    let get_hour = |reading: &Reading| reading.timestamp_ms / HOUR_MS;
    let list_rows = |readings, hour| {
        let readings: &[Reading] = readings;
        let start = readings.partition_point(|it| get_hour(it) < hour);
        (readings[start..].iter())
            .take_while(move |it| get_hour(it) == hour)
            .map(|it| (it.as_reading_ref(), it.verdict, it.received_at_s))
    };
    let mut equal_ms = collect_ranges([range_ms.clone()]);
    let hours =
        [stored, tabled].map(|readings| readings.chunk_by(|a, b| get_hour(a) == get_hour(b)));
    for hour in hours.into_iter().flatten().map(|it| get_hour(&it[0])) {
        if !list_rows(stored, hour).eq(list_rows(tabled, hour)) {
            equal_ms.remove(hour * HOUR_MS..(hour + 1).saturating_mul(HOUR_MS));
        }
    }
    equal_ms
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
    /// Serves from the table those hours of `range_ms`, which is within a day, of which `tabled` has the database's rows.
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
        stored.sort_by_key(|it| (it.timestamp_ms, it.index));
        let equal_ms = select_equal_hours(range_ms, &stored, tabled);
        if let Some(series) = self.lock_state().edit_series(sensor) {
            let moved_ms = select_stored_ranges(series, &equal_ms);
            series.table_ranges_ms.extend(moved_ms);
            // The readings keep their entries in `delays`, since their receive times are the same.
            series.max_delay_ms = series.max_delay_ms.max(delay_ms);
        }
    }

    /// Moves what it can of `partition_ms` to the table, and deletes the hours that are then unused.
    fn prune_partition(&self, reader: &HistoryReader, partition_ms: &Range<u64>) -> Result<()> {
        let registry = self.client.get_registry();
        let sensors = Vec::from_iter(registry.list_cell_sensors(self.id).map(|it| it.0));
        for (sensor, chains) in reader.list_chains(&registry, &sensors, partition_ms)? {
            let (chained_ms, delay_ms) = select_chains(&registry, &chains);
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

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{SENSOR, START_MS};

    use super::*;
    use crate::TableState;
    use crate::database::Database;
    use crate::read::tests::{create_cell, create_proof};
    use crate::series::tests::create_facts;

    #[test]
    fn an_hour_stays_in_the_database_if_the_table_has_another_receive_time() {
        let directory = tempfile::tempdir().unwrap();
        let cell = create_cell(directory.path());
        let start_ms = START_MS.next_multiple_of(DAY_MS);
        let get_hours_ms = |from, to| start_ms + from * HOUR_MS..start_ms + to * HOUR_MS;
        let context = VerdictContext::new(&cell.apply_records(), SENSOR, 0);
        // A greater state is received one second earlier.
        let list_facts = |states: [u8; 5]| {
            Vec::from_iter((0..).zip(states).map(|(index, state)| {
                create_facts(index, start_ms + u64::from(index) * HOUR_MS, state)
            }))
        };
        let (stored, range_ms) = (list_facts([4; 5]), get_hours_ms(0, 5));
        {
            let mut state = cell.lock_state();
            let series = state.edit_series(SENSOR).unwrap();
            series.acknowledge_dependencies(start_ms);
            let readings = Vec::from_iter(&stored);
            series.apply_update((start_ms, &context), (&range_ms, None), &readings, &[]);
        }
        cell.store_series(&[SENSOR]);
        let tabled = list_facts([4, 3, 2, 5, 4]);
        let tabled = Vec::from_iter(tabled.iter().map(|facts| context.evaluate(facts)));
        cell.move_range(SENSOR, &context, &range_ms, (&tabled, 0));
        let moved_ms = (cell.lock_state().series.get(SENSOR)).map(|it| it.table_ranges_ms.clone());
        let expected_ms = collect_ranges([get_hours_ms(0, 1), get_hours_ms(4, 5)]);
        assert_eq!(moved_ms, Some(expected_ms));
        let snapshot = cell.create_snapshot(Some(create_proof(range_ms.end)));
        let loaded = snapshot.load_range(crate::create_range(SENSOR, &get_hours_ms(1, 4)), 9);
        let expected = Vec::from_iter(stored[1..4].iter().map(|facts| context.evaluate(facts)));
        assert_eq!(loaded.readings, expected);
    }

    #[test]
    fn hours_that_are_pruned_during_a_read_stay_closed() {
        let directory = tempfile::tempdir().unwrap();
        let cell = create_cell(directory.path());
        // Without a reader, `load_range` reports each range for which it has asked the table.
        let (_sender, receiver) = tokio::sync::watch::channel(TableState::default());
        cell.table.get_or_init(|| receiver);
        let start_ms = START_MS.next_multiple_of(DAY_MS);
        let get_days_ms = |from, to| start_ms + from * DAY_MS..start_ms + to * DAY_MS;
        let context = VerdictContext::new(&cell.apply_records(), SENSOR, 0);
        let stored = Vec::from_iter(
            (0..72).map(|index| create_facts(index, start_ms + u64::from(index) * HOUR_MS, 4)),
        );
        let range_ms = get_days_ms(0, 3);
        {
            let mut state = cell.lock_state();
            let series = state.edit_series(SENSOR).unwrap();
            series.acknowledge_dependencies(start_ms);
            let readings = Vec::from_iter(&stored);
            series.apply_update((start_ms, &context), (&range_ms, None), &readings, &[]);
        }
        cell.store_series(&[SENSOR]);
        let prune_range = |database: &mut Database, range_ms: Range<u64>| {
            delete_hours(database, SENSOR, &range_ms);
            let mut state = cell.lock_state();
            (state.edit_series(SENSOR).unwrap().table_ranges_ms).insert(range_ms);
        };
        let snapshot = cell.create_snapshot(Some(create_proof(range_ms.end)));
        let loaded = std::thread::scope(|scope| {
            let mut database = cell.lock_database();
            prune_range(&mut database, get_days_ms(0, 1));
            let range = crate::create_range(SENSOR, &range_ms);
            let reader = scope.spawn(move || snapshot.load_range(range, usize::MAX));
            // The read has seen the series, and needs the database next.
            while !cell
                .has_read_table
                .load(std::sync::atomic::Ordering::SeqCst)
                && !reader.is_finished()
            {
                std::thread::yield_now();
            }
            prune_range(&mut database, get_days_ms(1, 2));
            drop(database);
            reader.join().unwrap()
        });
        assert_eq!(cell.lock_state().reopened_ranges, []);
        assert_eq!(loaded.unknown_ms, collect_ranges([get_days_ms(0, 2)]));
        let expected = Vec::from_iter(stored[48..].iter().map(|facts| context.evaluate(facts)));
        assert_eq!(loaded.readings, expected);
    }
}
