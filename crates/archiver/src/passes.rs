//! Schedules the passes. Each cell has its own, so that no cell waits for another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_health::ArchiveProgress;
use pastnet_protocol::CellId;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::turns::run_in_turn;
use crate::{Archiver, CONCURRENT_CELL_COUNT, CellProgress, MAX_PASS_INTERVAL, MIN_PASS_INTERVAL};

/// A longer pass no longer counts towards [`CONCURRENT_CELL_COUNT`].
const MAX_CELL_TURN: Duration = Duration::from_secs(30);
/// A cell is overdue after this many intervals without a complete pass, and at least after [`MIN_OVERDUE_DELAY`].
const OVERDUE_INTERVALS: u32 = 6;
const MIN_OVERDUE_DELAY: Duration = Duration::from_secs(120);

struct CellSchedule {
    /// `None` while a pass runs.
    progress: Option<CellProgress>,
    needs_full_pass: bool,
    /// The end of the last complete pass.
    archived_ms: Option<u64>,
    /// The same, or when the cell was first seen.
    archived_at: Instant,
}

impl CellSchedule {
    fn new() -> Self {
        Self {
            progress: Some(CellProgress::default()),
            needs_full_pass: false,
            archived_ms: None,
            archived_at: Instant::now(),
        }
    }
}

impl Archiver {
    /// Runs a pass of each cell twice per seal interval, within the limits of a pass interval, and the work on its
    /// closed months beside that. Failed steps are retried in the next pass.
    pub(crate) async fn run_passes(self: &Arc<Self>) {
        (self.authorities.iter()).for_each(|authority| self.report_queue_length(authority, 0));
        self.report_last_pass(ArchiveProgress::load(&self.directory).last_archived_ms);
        sleep(MIN_PASS_INTERVAL).await;
        let turns = Arc::new(Semaphore::new(CONCURRENT_CELL_COUNT));
        let (mut passes, mut month_loops) = (JoinSet::new(), JoinSet::new());
        let (mut cells, mut listing_budget, mut registry_archived_ms) = (BTreeMap::new(), 0, None);
        loop {
            for cell in self.replica.list_cell_ids() {
                cells.entry(cell).or_insert_with(|| {
                    let archiver = self.clone();
                    month_loops.spawn(async move { archiver.run_month_tasks_forever(cell).await });
                    CellSchedule::new()
                });
            }
            let (is_complete, has_loss) = self.run_registry_pass(&mut listing_budget).await;
            if is_complete {
                registry_archived_ms = Some(get_wall_time_ms());
            }
            for (&cell, schedule) in &mut cells {
                schedule.needs_full_pass |= has_loss;
                let Some(mut progress) = schedule.progress.take() else {
                    continue;
                };
                if std::mem::take(&mut schedule.needs_full_pass) {
                    progress.last_full_pass_ms = 0;
                    self.update_signals(cell, |signals| signals.has_loss = true);
                }
                let (archiver, turns) = (self.clone(), turns.clone());
                passes.spawn(async move {
                    let pass = archiver.run_cell_pass(cell, &mut progress);
                    let is_complete = run_in_turn(&turns, MAX_CELL_TURN, pass).await;
                    archiver.wake_month_tasks(cell);
                    (cell, progress, is_complete.then(get_wall_time_ms))
                });
            }
            let seal_interval =
                Duration::from_millis(self.client.get_registry().parameters().seal_interval_ms);
            let interval = (seal_interval / 2).clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL);
            let deadline = Instant::now() + interval;
            while let Ok(Some(result)) = timeout_at(deadline, passes.join_next()).await {
                let (cell, progress, archived_ms) = result.expect("a pass does not panic");
                let schedule = cells.entry(cell).or_insert_with(CellSchedule::new);
                schedule.progress = Some(progress);
                if archived_ms.is_some() {
                    (schedule.archived_ms, schedule.archived_at) = (archived_ms, Instant::now());
                }
            }
            self.report_passes(&cells, registry_archived_ms, interval);
            let authorities = self.authorities.iter();
            join_all(authorities.map(|authority| self.anchor_queued_seals(authority))).await;
            // Otherwise the wait for the running passes has taken the interval.
            if passes.is_empty() {
                sleep(interval).await;
            }
        }
    }

    /// Publishes until when everything is archived, and which cells are overdue.
    fn report_passes(
        &self,
        cells: &BTreeMap<CellId, CellSchedule>,
        registry_archived_ms: Option<u64>,
        interval: Duration,
    ) {
        let times_ms = cells.values().map(|schedule| schedule.archived_ms);
        let archived_ms = times_ms.fold(registry_archived_ms, Option::min);
        let overdue_cells = list_overdue_cells(cells, interval);
        self.update_progress(|progress| {
            for cell in (overdue_cells.iter()).filter(|it| !progress.unarchived_cells.contains(it))
            {
                tracing::warn!(cell, "the archive of this cell is not advancing");
            }
            progress.unarchived_cells = overdue_cells;
            progress.last_archived_ms = archived_ms.or(progress.last_archived_ms);
            self.report_last_pass(progress.last_archived_ms);
        });
    }

    fn report_last_pass(&self, time_ms: Option<u64>) {
        let gauge = &self.metrics.last_archive_pass_seconds;
        (gauge.with_label_values::<&str>(&[])).set(time_ms.unwrap_or(0) as f64 / 1000.0);
    }
}

fn list_overdue_cells(cells: &BTreeMap<CellId, CellSchedule>, interval: Duration) -> Vec<u16> {
    let delay = (interval * OVERDUE_INTERVALS).max(MIN_OVERDUE_DELAY);
    let overdue = (cells.iter()).filter(|(_, schedule)| schedule.archived_at.elapsed() > delay);
    overdue.map(|(cell, _)| cell.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cell_without_a_complete_pass_becomes_overdue() {
        let mut cells = BTreeMap::from([(CellId(3), CellSchedule::new())]);
        sleep(MAX_PASS_INTERVAL * OVERDUE_INTERVALS).await;
        assert_eq!(list_overdue_cells(&cells, MAX_PASS_INTERVAL), [0; 0]);
        cells.insert(CellId(4), CellSchedule::new());
        sleep(Duration::from_secs(1)).await;
        assert_eq!(list_overdue_cells(&cells, MAX_PASS_INTERVAL), [3]);
    }
}
