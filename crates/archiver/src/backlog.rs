//! Covers the time that a new archive lacks after the closed months with month checkpoints.
//!
//! An hourly checkpoint costs the stations' links several times its seal. Taken days later, it has no older
//! keys than a month checkpoint, and so proves no more.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_protocol::CellId;

use crate::Archiver;
use crate::audit::RegistryState;
use crate::months::{DAY_MS, MONTH_MS};

/// A shorter backlog gets hourly checkpoints.
const MIN_BACKLOG_MS: u64 = 2 * DAY_MS;

/// Returns the whole days of `sealed_ms` from `closed_until_ms` on, split at the ends of months. Like the
/// closed months, they start at 0 if there is no earlier one.
fn plan_backlog_ranges(closed_until_ms: u64, sealed_ms: Range<u64>) -> Vec<Range<u64>> {
    let (first_ms, end_ms) = (
        sealed_ms.start.max(closed_until_ms),
        sealed_ms.end / DAY_MS * DAY_MS,
    );
    if end_ms < first_ms.saturating_add(MIN_BACKLOG_MS) {
        return Vec::new();
    }
    let mut start_ms = closed_until_ms;
    let months = first_ms / MONTH_MS + 1..=end_ms.div_ceil(MONTH_MS);
    let ends_ms = months.map(|month| (month * MONTH_MS).min(end_ms));
    Vec::from_iter(ends_ms.map(|to_ms| std::mem::replace(&mut start_ms, to_ms)..to_ms))
}

/// When the month checkpoints of one cell's backlog need an audit.
#[derive(Default)]
pub(crate) struct BacklogAudit {
    pub is_due: bool,
    known_state: Option<RegistryState>,
}

impl Archiver {
    /// Returns the time from which `cell` gets hourly checkpoints.
    pub(crate) fn get_hourly_start_ms(&self, cell: CellId) -> u64 {
        let backlog_end_ms = self.update_signals(cell, |signals| signals.backlog_end_ms);
        backlog_end_ms.max(self.get_closed_months().end_ms)
    }

    /// Returns the consecutive ranges of the month checkpoints that continue the closed months.
    async fn list_backlog_ranges(&self, cell: CellId) -> Result<Vec<Range<u64>>> {
        let mut end_ms = self.get_closed_months().end_ms;
        let ids = (self.archive.list_month_checkpoints(cell, end_ms..u64::MAX)).await?;
        let bounds_ms = BTreeSet::from_iter(ids.iter().map(|id| (id.first_ms, id.last_ms)));
        let (now_ms, mut ranges_ms) = (get_wall_time_ms(), Vec::new());
        for (first_ms, last_ms) in bounds_ms {
            if (first_ms..=last_ms).contains(&end_ms) && last_ms < now_ms {
                end_ms = last_ms + 1;
                ranges_ms.push(first_ms..end_ms);
            }
        }
        Ok(ranges_ms)
    }

    /// Covers the backlog of `cell` if the archive has no checkpoint after the closed months. It must have
    /// all seals of that time.
    async fn start_backlog(&self, cell: CellId) -> Result<()> {
        let closed_until_ms = self.get_closed_months().end_ms;
        if self.find_coverage_end_ms(cell).await? > closed_until_ms {
            return Ok(());
        }
        let mut seals = (self.archive.list_segments(cell, closed_until_ms..u64::MAX)).await?;
        seals.retain(|id| id.is_signed);
        let first_ms = seals.first().map_or(u64::MAX, |id| id.first_ms);
        let last_ms = seals.iter().map(|id| id.last_ms).max().unwrap_or(0);
        let seal_interval_ms = self.client.get_registry().parameters().seal_interval_ms;
        let settled_ms = (last_ms.min(get_wall_time_ms())).saturating_sub(seal_interval_ms);
        for range_ms in plan_backlog_ranges(closed_until_ms, first_ms..settled_ms) {
            let ids = (seals.iter().copied()).filter(|id| range_ms.contains(&id.last_ms));
            let mut stations = self.list_member_stations(cell);
            (self.merge_signatures(cell, &Vec::from_iter(ids), &mut stations)).await?;
            self.cover_month(cell, range_ms, false).await?;
        }
        Ok(())
    }

    /// Covers the backlog of a new archive that `has_all_seals`, and renews those checkpoints as a closed month's
    /// are renewed. Updates [`Self::get_hourly_start_ms`].
    pub(crate) async fn cover_backlog(
        &self,
        cell: CellId,
        has_all_seals: bool,
        audit: &mut BacklogAudit,
    ) -> Result<()> {
        if has_all_seals && let Err(error) = self.start_backlog(cell).await {
            // Stations of release 0.5 give no summary of a month.
            tracing::info!(
                cell = cell.0,
                "taking hourly checkpoints instead: {error:#}"
            );
        }
        let ranges_ms = self.list_backlog_ranges(cell).await?;
        let end_ms = ranges_ms.last().map_or(0, |range_ms| range_ms.end);
        self.update_signals(cell, |signals| signals.backlog_end_ms = end_ms);
        let state = RegistryState::new(&self.client.get_registry(), cell);
        audit.is_due |= (audit.known_state.as_ref())
            .is_some_and(|previous| state.find_first_exposure_ms(previous).is_some());
        audit.known_state = Some(state);
        for range_ms in ranges_ms {
            self.cover_month(cell, range_ms, audit.is_due).await?;
        }
        audit.is_due = false;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_has_whole_days_and_is_split_at_the_end_of_a_month() {
        let plan_days = |closed_day: u64, first_day: u64, last_day: u64| {
            let sealed_ms = first_day * DAY_MS + 1..last_day * DAY_MS + 1;
            let ranges_ms = plan_backlog_ranges(closed_day * DAY_MS, sealed_ms).into_iter();
            Vec::from_iter(ranges_ms.map(|it| (it.start / DAY_MS, it.end / DAY_MS)))
        };
        assert_eq!(plan_days(60, 59, 95), [(60, 90), (90, 95)]);
        assert_eq!(plan_days(60, 59, 90), [(60, 90)]);
        assert_eq!(plan_days(0, 85, 92), [(0, 90), (90, 92)]);
        assert_eq!(plan_days(0, 90, 92), []);
    }
}
