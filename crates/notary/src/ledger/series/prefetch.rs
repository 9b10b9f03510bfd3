//! Cache prefetching for loops over many sensors. A saturated notary holds far more series
//! and rows than a core's cache, and would otherwise wait for each in turn.

use std::mem::offset_of;

use pastnet_protocol::SensorId;
use prefetch_index::prefetch_index;

use super::Series;
use super::resolved::ResolvedReading;
use crate::ledger::{Ledger, Row};

const CACHE_LINE_BYTES: usize = 64;
/// The accesses that are fetched together. A single prefetch that misses the TLB stalls the core, whereas
/// the page walks of adjacent ones overlap.
const BURST_LENGTH: usize = 8;
/// How many sensors ahead a listing fetches a series, and then its rows, whose address it holds.
const SERIES_DISTANCE: usize = 6;
const ROW_DISTANCE: usize = 2;
/// The rows that are fetched before a loop over them starts. [`prefetch_later_row`] keeps that distance.
const MAX_ROWS: usize = 24;

/// Prefetches for a loop that has `remaining_count` rows to visit, from `row_offset` on.
#[inline(always)]
pub(super) fn prefetch_later_row(rows: &[Row], row_offset: usize, remaining_count: usize) {
    if remaining_count > MAX_ROWS {
        prefetch_index(rows, row_offset + MAX_ROWS);
    }
}

/// The rows of one sensor that a loop will use.
#[derive(Clone, Copy)]
pub struct RowAccess {
    pub series_number: usize,
    /// `None` stands for the offset after the last row.
    pub first_index: Option<u32>,
    pub row_count: usize,
}

impl Ledger {
    /// Prefetches for the accesses from `offset` on. A loop calls it with every offset, from 0.
    #[inline]
    pub fn prefetch_ahead(&self, offset: usize, get_access: impl Fn(usize) -> Option<RowAccess>) {
        let get_number = |offset| Some(get_access(offset)?.series_number);
        self.prefetch_burst(offset, get_number, |series, offset| {
            if let Some(access) = get_access(offset) {
                series.prefetch_rows(access.first_index, access.row_count);
                let windows = series.open_windows.as_slice();
                prefetch_index(windows, windows.len().saturating_sub(1));
            }
        });
    }

    /// Like [`Self::prefetch_ahead`] for the sensor numbers and entries of `leaves`.
    #[inline]
    pub(super) fn prefetch_resolved(&self, offset: usize, leaves: &[(usize, &[ResolvedReading])]) {
        let get_number = |offset: usize| Some(leaves.get(offset)?.0);
        self.prefetch_burst(offset, get_number, |series, offset| {
            series.evidence.prefetch_end();
            for entry in leaves[offset].1.iter().take(MAX_ROWS) {
                prefetch_index(&series.rows, entry.row_offset as usize);
            }
        });
    }

    /// If a burst starts at `offset`, fetches the series of the next one, and calls `prefetch_rows` with
    /// each series and offset of this one.
    #[inline(always)]
    fn prefetch_burst(
        &self,
        offset: usize,
        get_number: impl Fn(usize) -> Option<usize>,
        prefetch_rows: impl Fn(&Series, usize),
    ) {
        if !offset.is_multiple_of(BURST_LENGTH) {
            return;
        }
        let find_series = |offset| {
            let number = get_number(offset)?;
            Some((self.series.get(number)?, number, offset))
        };
        let (end, change_log) = (offset + BURST_LENGTH, &self.state.change_log);
        let start = if offset == 0 { 0 } else { end };
        for (series, number, _) in (start..end + BURST_LENGTH).filter_map(find_series) {
            series.prefetch_fields(offset_of!(Series, chunks));
            change_log.prefetch_open_index(number);
        }
        for (series, number, offset) in (offset..end).filter_map(find_series) {
            prefetch_rows(series, offset);
            change_log.prefetch_open_change(number);
        }
    }

    /// Prefetches all that [`Self::list_unsealed`] reads of the sensors that follow `sensor`.
    #[inline]
    pub fn prefetch_next_listings(&self, sensor: SensorId) {
        let find_series = |distance| self.series.get(sensor.number() as usize + distance);
        if let Some(series) = find_series(SERIES_DISTANCE) {
            series.prefetch_fields(size_of::<Series>());
        }
        if let Some(series) = find_series(ROW_DISTANCE) {
            series.prefetch_rows(Some(0), series.rows.len() + 1);
            prefetch_index(&series.chunks, 0);
        }
    }

    /// Prefetches all that vouching needs of the sensors `numbers`.
    pub(super) fn prefetch_changed_windows(&self, numbers: &[u32]) {
        let list_series = || numbers.iter().map(|number| &self.series[*number as usize]);
        list_series().for_each(|series| series.prefetch_fields(size_of::<Series>()));
        for series in list_series() {
            let first_index = series.open_windows.first().map(|window| window.first_index);
            series.prefetch_rows(first_index, series.layout.window_length.into());
            prefetch_index(&series.unsigned_vouches, series.unsigned_vouches.len());
        }
    }
}

impl Series {
    #[inline]
    fn prefetch_fields(&self, length: usize) {
        for offset in (0..length).step_by(CACHE_LINE_BYTES) {
            prefetch_index(std::slice::from_ref(&self.is_defined), offset);
        }
    }

    /// Assumes one row per index, so that it reads no row.
    #[inline]
    fn prefetch_rows(&self, first_index: Option<u32>, row_count: usize) {
        let distance =
            first_index.and_then(|first_index| self.last_index?.checked_sub(first_index));
        let start =
            (self.rows.len()).saturating_sub(distance.map_or(0, |count| count as usize + 1));
        // A search also reads the row before the first.
        let before = start.saturating_sub(usize::from(distance.is_some()));
        for row_offset in before..(start + row_count.min(MAX_ROWS)).min(self.rows.len() + 1) {
            prefetch_index(&self.rows, row_offset);
        }
    }
}
