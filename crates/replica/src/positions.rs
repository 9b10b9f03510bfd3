//! Stores how far the follower has read the slots' change logs, so that a restart reads only what is new.
//!
//! Positions are stored after every series that was unstored when they were taken. They name the version of
//! each series, and do not count if one is older. The follower then lists the gaps again.

use pastnet_client::{FollowerStart, LogPosition};
use pastnet_evidence::read::{Change, ChangeCursor};
use pastnet_protocol::StationId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::cell::Cell;
use crate::create_range;
use crate::database::StoredValue;

#[derive(Serialize, Deserialize)]
struct StoredPositions {
    positions: Vec<(StationId, ChangeCursor, Vec<Change>)>,
    /// By sensor number, the least version of its series.
    series_versions: Vec<u64>,
}

impl StoredValue for StoredPositions {
    const KIND: u8 = 5;
}

/// The positions that await storing.
#[derive(Default)]
pub(crate) struct PositionQueue {
    /// Those that wait for the series, with the time at which they were taken.
    pending: Option<(Instant, Vec<LogPosition>)>,
    stored: Vec<LogPosition>,
}

impl Cell {
    /// Records the follower's positions after the updates that have been applied.
    pub fn set_log_positions(&self, positions: Vec<LogPosition>) {
        self.lock_state().log_positions = Some((Instant::now(), positions));
    }

    /// Calls `store_series`, and then stores the positions whose series are all stored. With `is_final`,
    /// `store_series` stores every series.
    pub(crate) fn store_with_positions(&self, is_final: bool, store_series: impl FnOnce()) {
        let mut queue = crate::lock_mutex(&self.position_queue);
        if is_final || queue.pending.is_none() {
            queue.pending = (self.lock_state().log_positions.take()).or(queue.pending.take());
        }
        store_series();
        let (mut database, state) = (self.lock_database(), self.lock_state());
        let Some((_, positions)) = queue.pending.take_if(|(taken_at, _)| {
            (state.store_queue.front()).is_none_or(|(changed_at, _)| changed_at > taken_at)
        }) else {
            return;
        };
        if positions == queue.stored {
            return;
        }
        let mut series_versions = vec![0; state.series.count_numbers()];
        for (sensor, series) in state.series.iter() {
            series_versions[sensor.number() as usize] = series.version;
        }
        drop(state);
        let convert = |own: &LogPosition| (own.station, own.cursor, own.unread_changes.clone());
        let entry = StoredPositions {
            positions: positions.iter().map(convert).collect(),
            series_versions,
        };
        database.put_entry(0, 0, &entry);
        queue.stored = positions;
    }

    /// Returns what a new follower starts with. The series must have been loaded.
    pub fn create_follower_start(&self) -> FollowerStart {
        let stored = self.lock_database().get_entry::<StoredPositions>(0, 0);
        let (state, mut start) = (self.lock_state(), FollowerStart::default());
        for (sensor, series) in state.series.iter() {
            let convert = |range_ms| create_range(sensor, range_ms);
            (start.open_ranges).extend(series.list_awaited_ranges().map(convert));
            start.gaps.extend(series.gaps_ms.iter().map(convert));
        }
        let is_valid = |stored: &StoredPositions| {
            state.series.iter().all(|(sensor, series)| {
                (stored.series_versions.get(sensor.number() as usize))
                    .is_none_or(|version| *version <= series.loaded_version)
            })
        };
        let positions = stored.filter(is_valid).map(|stored| stored.positions);
        (start.log_positions).extend(positions.into_iter().flatten().map(
            |(station, cursor, unread_changes)| LogPosition {
                station,
                cursor,
                unread_changes,
            },
        ));
        start
    }
}
