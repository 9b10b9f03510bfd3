//! Cache prefetching for loops over many sensors. A saturated notary holds far more series
//! and rows than a core's cache, and would otherwise wait for each in turn.

use std::mem::offset_of;

use pastnet_protocol::SensorId;
use prefetch_index::prefetch_index;

use super::Series;
use super::resolved::ResolvedReading;
use crate::ledger::{Ledger, Row};

const CACHE_LINE_BYTES: usize = 64;
/// How many accesses ahead a series is fetched, and then its rows, whose address it holds.
const SERIES_DISTANCE: usize = 6;
const ROW_DISTANCE: usize = 2;
/// The rows that are fetched before a loop over them starts. [`prefetch_later_row`] keeps that distance.
const MAX_ROWS: usize = 24;

#[inline(always)]
pub(super) fn prefetch_later_row(rows: &[Row], row_offset: usize) {
    prefetch_index(rows, row_offset + MAX_ROWS);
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
    /// Prefetches for the accesses that follow the one at `offset`.
    #[inline]
    pub fn prefetch_ahead(&self, offset: usize, get_access: impl Fn(usize) -> Option<RowAccess>) {
        let find_series = |distance| {
            let access = get_access(offset + distance)?;
            Some((self.series.get(access.series_number)?, access))
        };
        if let Some((series, _)) = find_series(SERIES_DISTANCE) {
            series.prefetch_fields(offset_of!(Series, chunks));
        }
        if let Some((series, access)) = find_series(ROW_DISTANCE) {
            series.prefetch_rows(access.first_index, access.row_count);
            let windows = series.open_windows.as_slice();
            prefetch_index(windows, windows.len().saturating_sub(1));
        }
    }

    /// Like [`Self::prefetch_ahead`] for the sensor numbers and entries after the first of `leaves`.
    #[inline]
    pub(super) fn prefetch_resolved(&self, leaves: &[(usize, &[ResolvedReading])]) {
        if let Some((number, _)) = leaves.get(SERIES_DISTANCE) {
            self.series[*number].prefetch_fields(offset_of!(Series, chunks));
        }
        if let Some((number, entries)) = leaves.get(ROW_DISTANCE) {
            let series = &self.series[*number];
            series.evidence.prefetch_end();
            for entry in entries.iter().take(MAX_ROWS) {
                prefetch_index(&series.rows, entry.row_offset as usize);
            }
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
        let before = start.saturating_sub(usize::from(first_index.is_some()));
        for row_offset in before..start + row_count.min(MAX_ROWS) {
            prefetch_index(&self.rows, row_offset);
        }
    }
}
