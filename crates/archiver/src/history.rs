//! Runs the writer of the history table after each pass, and soon after a new record.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pastnet_evidence::Scope;
use pastnet_history::{HistoryWriter, UpdateOutcome};
use pastnet_protocol::CellId;
use pastnet_replica::TableState;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::{Archiver, MAX_PASS_INTERVAL};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Between updates the writer pauses for this multiple of the last one's duration, so that a burst of records
/// shares a snapshot.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// This empty file in the gateway's directory exists while the table has every change to the closed months, so that
/// a restart need not list those.
const CURRENT_MARK_FILE: &str = "history-is-current";

impl Archiver {
    /// Makes the next update look for new checkpoints of the time from `from_ms` on.
    pub(crate) fn request_history_update(&self, from_ms: u64) {
        let is_closed = from_ms < self.get_closed_months().end_ms;
        self.history_from_ms.send_modify(|pending_ms| {
            if is_closed {
                // It is normally absent by now.
                let _ = std::fs::remove_file(self.directory.join(CURRENT_MARK_FILE));
            }
            *pending_ms = Some(pending_ms.map_or(from_ms, |it| it.min(from_ms)));
        });
    }

    /// Like [`Self::request_history_update`] if `from_ms` is in a closed month. Each pass requests the later time.
    pub(crate) fn report_archive_change(&self, from_ms: u64) {
        if from_ms < self.get_closed_months().end_ms {
            self.request_history_update(from_ms);
        }
    }

    fn mark_history_current(&self) {
        let closed_until_ms = self.get_closed_months().end_ms;
        // The closure excludes a concurrent request.
        self.history_from_ms.send_modify(|pending_ms| {
            if closed_until_ms > 0 && pending_ms.is_none_or(|from_ms| from_ms >= closed_until_ms) {
                // Without the file, a restart only takes longer.
                let _ = std::fs::write(self.directory.join(CURRENT_MARK_FILE), "");
            }
        });
    }

    pub(crate) async fn write_history_forever(&self) {
        let (mut writer, mut record_count, mut listed_at) = (None, 0, Instant::now());
        // The replica serves from the stored manifest while the first update runs.
        let unchanged = UpdateOutcome {
            has_backlog: true,
            ..UpdateOutcome::default()
        };
        let result = self.run_writer(&mut writer, move |_| Ok(unchanged)).await;
        self.report_step("history", None, result.map(drop));
        self.request_history_update(match self.directory.join(CURRENT_MARK_FILE).exists() {
            true => self.get_closed_months().end_ms,
            false => 0,
        });
        let mut has_backlog = false;
        // The cells whose checkpoints the updates have left out, and from which time.
        let (mut held_cells, mut held_from_ms) = (BTreeSet::new(), u64::MAX);
        loop {
            sleep(POLL_INTERVAL).await;
            // The first pass over a long history takes hours.
            if listed_at.elapsed() >= MAX_PASS_INTERVAL {
                self.request_history_update(u64::MAX);
            }
            // A new archive is filled newest month first, and the table grows from its oldest day.
            let filling_cells = self.list_filling_cells();
            if !held_cells.is_subset(&filling_cells) {
                self.request_history_update(held_from_ms);
            }
            held_cells = filling_cells;
            let from_ms = self.history_from_ms.send_replace(None);
            held_from_ms = match held_cells.is_empty() {
                true => u64::MAX,
                false => held_from_ms.min(from_ms.unwrap_or(u64::MAX)),
            };
            let previous_count =
                std::mem::replace(&mut record_count, self.client.get_registry().len());
            if from_ms.is_none() && previous_count == record_count && !has_backlog {
                continue;
            }
            let started_at = Instant::now();
            listed_at = from_ms.map_or(listed_at, |_| started_at);
            let result = self
                .update_history(&mut writer, from_ms, held_cells.clone())
                .await;
            has_backlog = result.as_ref().is_ok_and(|it| it.has_backlog);
            for _ in 0..result.as_ref().map_or(0, |it| it.damaged_count) {
                self.report_damage(
                    "history",
                    format_args!("a file of the history table was damaged"),
                );
            }
            let has_failed = !self.report_step("history", None, result.map(drop));
            if has_backlog || has_failed {
                self.request_history_update(from_ms.filter(|_| has_failed).unwrap_or(u64::MAX));
            } else if from_ms.is_some() && held_cells.is_empty() {
                self.mark_history_current();
            }
            if !has_backlog {
                let min_pause = POLL_INTERVAL * 4 * u32::from(has_failed);
                sleep((started_at.elapsed() * PAUSE_FACTOR).clamp(min_pause, MAX_PAUSE)).await;
            }
        }
    }

    /// Calls `task` with the writer in `slot` on a thread of its own, and gives the replica a reader of the result.
    async fn run_writer(
        &self,
        slot: &mut Option<HistoryWriter>,
        task: impl FnOnce(&mut HistoryWriter) -> Result<UpdateOutcome> + Send + 'static,
    ) -> Result<UpdateOutcome> {
        let mut writer = match slot.take() {
            Some(writer) => writer,
            None => HistoryWriter::new(self.archive.clone(), self.replica.create_manifest_key())?,
        };
        let (replica, (sender, receiver)) = (self.replica.clone(), oneshot::channel());
        // The runtime would wait for a blocking task when the gateway stops.
        std::thread::Builder::new().spawn(move || {
            let result = task(&mut writer);
            let is_caught_up = !result.as_ref().is_ok_and(|it| it.has_backlog);
            let reader = writer.create_reader().ok();
            replica.set_table(TableState {
                is_caught_up: is_caught_up || reader.is_none(),
                reader,
            });
            drop(sender.send((writer, result)));
        })?;
        let (writer, result) = receiver.await.context("the writer has panicked")?;
        *slot = Some(writer);
        result
    }

    async fn update_history(
        &self,
        slot: &mut Option<HistoryWriter>,
        from_ms: Option<u64>,
        held_cells: BTreeSet<CellId>,
    ) -> Result<UpdateOutcome> {
        let cells = self.client.get_registry().list_cells().into_iter();
        let scopes = Vec::from_iter(cells.map(Scope::Cell).chain([Scope::Global]));
        // The quorums stated these times before the refresh, which thus finds every record that existed by then.
        let proofs = self
            .replica
            .attest_cells(self.replica.list_cell_ids())
            .await?;
        let proven_ms = proofs.list_times().filter_map(|(_, time_ms)| time_ms).min();
        // Without every cell's quorum the known records still apply, and the as-of time stays.
        let refresh = self.client.refresh_registry(&scopes).await;
        let as_of_ms = refresh.ok().and(proven_ms).unwrap_or(0);
        let client = self.client.clone();
        self.run_writer(slot, move |writer| {
            writer.held_cells = held_cells;
            writer.update(&|| client.get_registry(), as_of_ms, from_ms)
        })
        .await
    }
}
