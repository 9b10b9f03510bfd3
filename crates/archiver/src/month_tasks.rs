//! The background work on closed months: it fills a new archive, upgrades an older one, follows late
//! seals and audits. It runs beside the passes, which therefore never wait for the history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_protocol::CellId;
use rangemap::RangeSet;
use tokio::sync::Notify;

use crate::audit::RegistryState;
use crate::months::ClosedMonths;
use crate::{Archiver, FULL_PASS_INTERVAL_MS, MAX_PASS_INTERVAL};

/// The months of each cell that are audited in a day.
const DAILY_AUDITED_MONTHS: usize = 3;
/// After a step has failed for this many months in a row, the cell is the likely cause, and the others wait for the retry.
const MAX_CONSECUTIVE_FAILURES: usize = 4;
/// The first pause after a failure. It doubles up to [`MAX_PASS_INTERVAL`].
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);

/// What a month needs. Each includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    /// Gives it a pack and a checkpoint, unless the archive's names show that it has current ones.
    Update,
    /// First compares its seals with the stations'.
    Copy,
    /// Also checks its checkpoints, after a change of the records.
    CheckProofs,
    /// Also checks its packs.
    Audit,
}

/// What the passes and the work on the history tell each other about one cell.
#[derive(Default)]
pub(crate) struct MonthSignals {
    /// The times of the segments with closed time that were copied since the history was planned.
    pub copied_ranges_ms: RangeSet<u64>,
    /// Whether the archive or the cell has lost objects, so that every month needs a comparison.
    pub has_loss: bool,
    /// Whether the closed months, and the later time, have been copied once, or that has failed.
    pub has_copied_months: bool,
    pub has_copied_recent_time: bool,
    /// Whether every closed month is finished or has hourly checkpoints, as it has not in a new archive.
    pub has_covered_months: bool,
    /// The end of the month checkpoints after the closed months, or 0; see [`crate::backlog`].
    pub backlog_end_ms: u64,
    has_work: Arc<Notify>,
}

#[derive(Default)]
pub(crate) struct SharedSignals {
    signals: Mutex<BTreeMap<CellId, MonthSignals>>,
}

/// The state of one cell's history. After a restart, the archive's names restore what matters.
#[derive(Default)]
struct CellMonths {
    /// By the start of the month.
    tasks: BTreeMap<u64, Task>,
    months: ClosedMonths,
    /// The starts of the months that have no checkpoint of their end.
    uncovered_ms: BTreeSet<u64>,
    next_daily_ms: u64,
    /// Counts the audited months, from a random start.
    audit_cursor: usize,
    known_state: Option<RegistryState>,
}

impl CellMonths {
    fn add_tasks(&mut self, task: Task, mut is_selected: impl FnMut(&Range<u64>) -> bool) {
        for month_ms in
            (self.months.list_ranges_ms().iter()).filter(|month_ms| is_selected(month_ms))
        {
            let entry = self.tasks.entry(month_ms.start).or_insert(task);
            *entry = task.max(*entry);
        }
    }
}

impl Archiver {
    /// Updates the signals of `cell`, and acts on them.
    pub(crate) fn update_signals<T>(
        &self,
        cell: CellId,
        update: impl FnOnce(&mut MonthSignals) -> T,
    ) -> T {
        let mut cells = self
            .month_signals
            .signals
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let signals = cells.entry(cell).or_default();
        let output = update(signals);
        if !signals.copied_ranges_ms.is_empty() || signals.has_loss {
            signals.has_work.notify_one();
        }
        if signals.has_copied_months
            && signals.has_copied_recent_time
            && let Ok(replica) = self.replica.get_cell(cell)
        {
            (replica.has_archived_seals).send_if_modified(|it| !std::mem::replace(it, true));
        }
        output
    }

    pub(crate) fn get_closed_months(&self) -> ClosedMonths {
        ClosedMonths::new(self.created_ms, get_wall_time_ms())
    }

    /// Returns the cells in which a closed month may await its first checkpoint.
    pub(crate) fn list_filling_cells(&self) -> BTreeSet<CellId> {
        let is_filling = |cell: &CellId| {
            self.get_closed_months().end_ms > 0
                && !self.update_signals(*cell, |signals| signals.has_covered_months)
        };
        (self.replica.list_cell_ids().into_iter().filter(is_filling)).collect()
    }

    /// Asks for a new plan, as after a change of the records.
    pub(crate) fn wake_month_tasks(&self, cell: CellId) {
        self.update_signals(cell, |signals| signals.has_work.notify_one());
    }

    pub(crate) async fn run_month_tasks_forever(&self, cell: CellId) {
        let (mut work, mut retry_delay) = (CellMonths::default(), MIN_RETRY_DELAY);
        let has_work = self.update_signals(cell, |signals| signals.has_work.clone());
        loop {
            let permit = self.month_permits.acquire().await;
            let is_complete = self.run_month_tasks(cell, &mut work).await;
            drop(permit);
            if is_complete {
                retry_delay = MIN_RETRY_DELAY;
                let _ = tokio::time::timeout(MAX_PASS_INTERVAL, has_work.notified()).await;
            } else {
                tokio::time::sleep(retry_delay).await;
                retry_delay = (2 * retry_delay).min(MAX_PASS_INTERVAL);
            }
        }
    }

    /// Returns whether no task of `cell` is left. One that fails does not stop the others.
    async fn run_month_tasks(&self, cell: CellId, work: &mut CellMonths) -> bool {
        let is_planned = self.report_step(
            "months",
            Some(cell),
            self.plan_month_tasks(cell, work).await,
        );
        let report_coverage = |work: &CellMonths| {
            let is_covered = is_planned && work.uncovered_ms.is_empty();
            self.update_signals(cell, |signals| signals.has_covered_months |= is_covered)
        };
        report_coverage(work);
        let mut months_ms = work.months.list_ranges_ms();
        months_ms.retain(|month_ms| work.tasks.contains_key(&month_ms.start));
        // All seals are copied first, because only they cannot be replaced.
        let (mut copied_months_ms, mut failure_count) = (Vec::new(), 0);
        for month_ms in months_ms {
            let task = work.tasks[&month_ms.start];
            if task == Task::Update {
                copied_months_ms.push(month_ms);
            } else if failure_count < MAX_CONSECUTIVE_FAILURES {
                let copying = self.copy_month(cell, month_ms.clone()).await;
                if !self.report_step("segments", Some(cell), copying) {
                    failure_count += 1;
                    continue;
                }
                // A later failure must not repeat the stations' lists.
                if task == Task::Copy {
                    work.tasks.insert(month_ms.start, Task::Update);
                }
                copied_months_ms.push(month_ms);
                failure_count = 0;
            }
        }
        self.update_signals(cell, |signals| signals.has_copied_months = true);
        // A month's checkpoint needs the seal that ends in the following time.
        if self.update_signals(cell, |signals| signals.has_copied_recent_time) {
            let mut failure_count = 0;
            for month_ms in copied_months_ms {
                let task = work.tasks[&month_ms.start];
                let packing = self
                    .pack_month(cell, month_ms.clone(), task == Task::Audit)
                    .await;
                let is_packed = self.report_step("packs", Some(cell), packing);
                if failure_count >= MAX_CONSECUTIVE_FAILURES {
                    continue;
                }
                let covering = self
                    .cover_month(cell, month_ms.clone(), task >= Task::CheckProofs)
                    .await;
                let is_covered = self.report_step("checkpoints", Some(cell), covering);
                failure_count = if is_covered { 0 } else { failure_count + 1 };
                if is_covered && is_packed {
                    work.tasks.remove(&month_ms.start);
                    work.uncovered_ms.remove(&month_ms.start);
                }
            }
        }
        report_coverage(work);
        is_planned && work.tasks.is_empty()
    }

    async fn copy_month(&self, cell: CellId, month_ms: Range<u64>) -> Result<()> {
        self.copy_segments(cell, month_ms.clone()).await?;
        // A seal gets the signatures of the other copies before its hourly checkpoint, or else before its pack.
        if self
            .archive
            .list_packs(cell, month_ms.clone())
            .await?
            .is_empty()
        {
            let ids = self
                .archive
                .list_checkpoints(cell, month_ms.clone())
                .await?;
            let merged_roots = BTreeSet::from_iter(ids.iter().map(|id| id.seal_root));
            let mut seals = self.archive.list_segments(cell, month_ms.clone()).await?;
            seals.retain(|id| id.last_ms < month_ms.end && !merged_roots.contains(&id.root));
            (self.merge_signatures(cell, &seals, &mut self.list_member_stations(cell))).await?;
        }
        self.queue_unanchored_seals(cell, month_ms).await
    }

    async fn plan_month_tasks(&self, cell: CellId, work: &mut CellMonths) -> Result<()> {
        let (registry, months, now_ms) = (
            self.client.get_registry(),
            self.get_closed_months(),
            get_wall_time_ms(),
        );
        // No station certifies an older reading, so only these months can get a further seal.
        let retained_from_ms = now_ms.saturating_sub(registry.parameters().witness_retention_ms);
        if work.months != months {
            let ids = self
                .archive
                .list_month_checkpoints(cell, 0..months.end_ms)
                .await?;
            let finished = ids.iter().filter(|id| !id.is_month());
            let finished = BTreeSet::from_iter(finished.map(|id| (id.first_ms, id.last_ms + 1)));
            work.uncovered_ms.clear();
            for Range { start, end } in months.list_ranges_ms() {
                if !finished.contains(&(start, end))
                    && self
                        .archive
                        .list_checkpoints(cell, end - 1..end)
                        .await?
                        .is_empty()
                {
                    work.uncovered_ms.insert(start);
                }
            }
            work.months = months;
            work.tasks.retain(|start_ms, _| {
                months
                    .list_ranges_ms()
                    .iter()
                    .any(|it| it.start == *start_ms)
            });
            work.add_tasks(Task::Copy, |month_ms| {
                !finished.contains(&(month_ms.start, month_ms.end))
            });
            work.add_tasks(Task::Update, |month_ms| month_ms.end > retained_from_ms);
        }
        if work.next_daily_ms == 0 {
            // With fixed starts, a gateway that restarts often would repeat this work, or never reach it.
            work.next_daily_ms = now_ms + rand::random_range(0..FULL_PASS_INTERVAL_MS);
            work.audit_cursor = rand::random::<u32>() as usize;
        } else if now_ms >= work.next_daily_ms {
            work.next_daily_ms = now_ms + FULL_PASS_INTERVAL_MS;
            work.add_tasks(Task::Copy, |month_ms| month_ms.end > retained_from_ms);
            let months_ms = months.list_ranges_ms();
            for _ in 0..DAILY_AUDITED_MONTHS.min(months_ms.len()) {
                work.audit_cursor += 1;
                (work.tasks).insert(
                    months_ms[work.audit_cursor % months_ms.len()].start,
                    Task::Audit,
                );
            }
        }
        let (copied_ms, has_loss) = self.update_signals(cell, |it| {
            (
                std::mem::take(&mut it.copied_ranges_ms),
                std::mem::take(&mut it.has_loss),
            )
        });
        work.add_tasks(Task::Update, |month_ms| copied_ms.overlaps(month_ms));
        work.add_tasks(Task::Copy, |_| has_loss);
        let state = RegistryState::new(&registry, cell);
        if let Some(previous) = &work.known_state {
            let (exposed_ms, installed_ms) = (
                state.find_first_exposure_ms(previous),
                state.find_first_installation_ms(previous),
            );
            work.add_tasks(Task::Update, |month_ms| {
                installed_ms.is_some_and(|time_ms| time_ms < month_ms.end)
            });
            if let Some(exposed_ms) = exposed_ms.filter(|_| months.end_ms > 0) {
                let ids = self
                    .archive
                    .list_month_checkpoints(cell, 0..months.end_ms)
                    .await?;
                let exposed = BTreeSet::from_iter(
                    ids.iter()
                        .filter(|id| id.as_of_ms >= exposed_ms)
                        .map(|id| id.first_ms),
                );
                work.add_tasks(Task::CheckProofs, |month_ms| {
                    exposed.contains(&month_ms.start)
                });
            }
        }
        work.known_state = Some(state);
        Ok(())
    }
}
