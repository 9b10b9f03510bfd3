//! Finds the times at which a recovered cell can lack readings that the replica has.
//!
//! The recovery voids only the seals from the lost stations' last key period on, and `restore` returns the
//! earlier ones from the archive. So only that end, and the times that the archive lacks, are read again.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use pastnet_archive::Archive;
use pastnet_evidence::{KEY_PERIOD_MS, Registry};
use pastnet_protocol::CellId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::cell::Cell;
use crate::database::StoredValue;
use crate::series::Content;
use crate::series_changes::limit_range_count;
use crate::tasks::STORE_INTERVAL;

/// A cell with few readings has a gap after each seal. Beyond this many, the nearest merge.
const MAX_UNSEALED_RANGES: usize = 512;

/// The number of recoveries after which the times that the archive lacks have been opened again.
#[derive(Serialize, Deserialize)]
struct CheckedRecoveries(usize);

impl StoredValue for CheckedRecoveries {
    const KIND: u8 = 6;
}

/// Returns the time from which the recoveries of `cell` after the first `known_count` can void signatures.
pub fn find_recovery_start_ms(registry: &Registry, cell: CellId, known_count: usize) -> u64 {
    let list_starts_ms = |recovery: &pastnet_evidence::Recovery| {
        let periods = recovery.changes.iter().map(|own| own.last_proven_period);
        (periods.map(|period| u64::from(period) * KEY_PERIOD_MS)).fold(recovery.at_ms, u64::min)
    };
    let recoveries = registry.list_recoveries(cell).skip(known_count);
    recoveries.map(list_starts_ms).min().unwrap_or(0)
}

/// Returns ranges that cover each part of `0..to_ms` in which a seal can be missing from `sealed_ms`.
fn list_unsealed_ranges(
    sealed_ms: impl Iterator<Item = Range<u64>>,
    to_ms: u64,
    seal_interval_ms: u64,
) -> Vec<Range<u64>> {
    let (sealed_ms, whole_ms) = (RangeSet::from_iter(sealed_ms), 0..to_ms);
    // The neighbors of a missing seal overlap its time by their unproven readings.
    let is_long = |gap_ms: &Range<u64>| {
        gap_ms.end == to_ms || gap_ms.end - gap_ms.start > seal_interval_ms / 4
    };
    let mut unsealed_ms = RangeSet::from_iter(sealed_ms.gaps(&whole_ms).filter(is_long));
    limit_range_count(&mut unsealed_ms, MAX_UNSEALED_RANGES);
    Vec::from_iter(unsealed_ms)
}

async fn list_sealed_ranges(archive: Option<&Archive>, cell: CellId) -> Result<Vec<Range<u64>>> {
    let Some(archive) = archive else {
        return Ok(Vec::new());
    };
    let ids = archive.list_segments(cell, 0..u64::MAX).await?;
    let signed = ids.iter().filter(|id| id.is_signed);
    Ok(Vec::from_iter(signed.map(|id| id.first_ms..id.last_ms + 1)))
}

/// For ever, opens after each recovery of `cell` the times of which `archive` has no seal.
pub async fn check_recoveries(cell: Arc<Cell>, archive: Option<Archive>) {
    let stored = block_in_place(|| cell.lock_database().get_entry(0, 0));
    let mut checked_count = stored.map_or(0, |CheckedRecoveries(count)| count);
    loop {
        let registry = cell.client.get_registry();
        let recoveries = registry.list_recoveries(cell.id);
        let times_ms = Vec::from_iter(recoveries.map(|recovery| recovery.at_ms));
        if let Some(&to_ms) = times_ms.iter().skip(checked_count).max() {
            let sealed_ms = list_sealed_ranges(archive.as_ref(), cell.id).await;
            let sealed_ms = sealed_ms.unwrap_or_else(|error| {
                tracing::warn!(cell = cell.id.0, "cannot list the archive: {error:#}");
                Vec::new()
            });
            let interval_ms = registry.parameters().seal_interval_ms;
            let unsealed_ms = list_unsealed_ranges(sealed_ms.into_iter(), to_ms, interval_ms);
            checked_count = times_ms.len();
            block_in_place(|| cell.reopen_unsealed_ranges(&unsealed_ms, checked_count));
        }
        sleep(STORE_INTERVAL).await;
    }
}

impl Cell {
    fn reopen_unsealed_ranges(&self, ranges_ms: &[Range<u64>], checked_count: usize) {
        self.apply_records();
        let mut state = self.lock_state();
        let sensors = Vec::from_iter(state.series.iter().map(|(sensor, _)| sensor));
        for &sensor in &sensors {
            let empty_ms = (state.series.get(sensor).into_iter())
                .flat_map(|series| series.empty_ranges_ms.iter().cloned());
            let empty_ms = RangeSet::from_iter(empty_ms);
            for range_ms in ranges_ms
                .iter()
                .flat_map(|range_ms| empty_ms.gaps(range_ms))
            {
                state.reopen_range(sensor, range_ms, &Content::Unknown);
            }
        }
        drop(state);
        self.poll_request.notify_one();
        self.store_series(&sensors);
        (self.lock_database()).put_entry(0, 0, &CheckedRecoveries(checked_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_times_without_an_archived_seal_are_read_again() {
        let sealed_ms = [100..200, 205..300, 400..500, 150..160].into_iter();
        let expected = [0..100, 300..400, 500..600];
        assert_eq!(list_unsealed_ranges(sealed_ms, 600, 20), expected);
    }

    #[test]
    fn the_time_of_one_missing_seal_is_read_again() {
        let sealed_ms = [0..100, 101..210, 290..400].into_iter();
        assert_eq!(
            list_unsealed_ranges(sealed_ms, 405, 100),
            [210..290, 400..405]
        );
    }
}
