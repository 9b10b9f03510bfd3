//! Everything that a notary holds in memory about one sensor. Only the functions in the submodules change it.

pub mod admission;
mod anomalies;
pub mod compact;
mod packing;
pub mod prefetch;
pub mod pruning;
pub mod repair;
pub mod resolved;
pub mod suspects;
pub mod testimony;
#[cfg(test)]
mod tests;
pub mod uncertified;
mod view;
pub mod vouch;
mod witness;

use std::ops::Range;

use pastnet_evidence::read::FORKED;
use pastnet_evidence::{Deadlines, Registry, Timeliness, UNCERTIFIED};
use pastnet_protocol::{LinkKey, Quorum, ReadingRef, SensorId, WindowLayout};
use smallvec::SmallVec;

use self::packing::Chunk;
pub use self::view::SeriesView;
use super::CellState;
use super::closed::{ClosedRange, ClosedRanges};
use super::cursors::Cursors;
use super::quota::SensorUsage;
use super::references::ReferenceList;
use super::row::{Row, flag};

/// More unpacked rows than a sensor with a sample period of a few seconds has.
const BUSY_SENSOR_ROWS: usize = 128;

/// The unsealed candidates of one sensor, and what remains of its pruned ones.
///
/// The fields that every frame uses come first, so that they share few cache lines.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct Series {
    sensor: SensorId,
    layout: WindowLayout,
    /// False while the registry has no valid definition, which stops new frames.
    is_defined: bool,
    /// The index of the last row. A new block is then appended without reading any row.
    last_index: Option<u32>,
    /// Ordered by index, timestamp and payload. A variant follows the row with its reading.
    /// The rows in `chunks` are not among them.
    rows: Vec<Row>,
    link_key: LinkKey,
    /// The latest timestamp in a window whose witness was valid.
    last_witnessed_ms: u64,
    closed: ClosedRanges,
    /// The latest timestamp of a vouched or certified reading.
    last_reading_ms: u64,
    /// No row above this index is vouched for, certified or sealed.
    last_binding_index: u32,
    /// No packed row has this index or a higher one.
    packed_end: u32,
    /// True while the sensor is in the ledger's queue of series with changed windows.
    is_queued: bool,
    /// This slot's windows that have rows but no vouch, in ascending order.
    open_windows: SmallVec<[OpenWindow; 2]>,
    usage: SensorUsage,
    /// The stored testimony that covers the rows.
    evidence: ReferenceList,
    /// Vouches that the next testimony will carry.
    unsigned_vouches: Vec<Vouch>,
    sample_period_ms: u64,
    /// The `last_reading_ms` at which rows are packed next.
    packing_due_ms: u64,
    /// Packed rows, in ascending order.
    chunks: Vec<Chunk>,
    cursors: Cursors,
    deadlines: Deadlines,
    /// True once this slot's witness was valid for a reading that contradicts a binding one.
    has_forked: bool,
    guesses: suspects::Guesses,
    /// A withdrawal at this time restarted `guesses`: only later readings can prove a fork.
    cleared_ms: u64,
    schedule: anomalies::ScheduleWatch,
}

/// A window of this slot that awaits blocks, a matching witness or the clock.
#[derive(Clone, Copy, Debug)]
struct OpenWindow {
    first_index: u32,
    last_index: u32,
    /// The monotonic time of the last change or repair request.
    updated_ms: u64,
    /// Repair requests since the last change.
    repair_count: u8,
    /// True if the window may be complete and has changed since it was last evaluated.
    is_changed: bool,
    /// True if the window was last found to lack only blocks that the sensor has not sent yet.
    has_unsent_tail: bool,
}

/// A reading that this notary vouched for, and its receive time.
#[derive(Clone, Copy, Debug)]
struct Vouch {
    index: u32,
    received_s: u32,
}

impl OpenWindow {
    fn count_indices(&self) -> usize {
        (self.last_index - self.first_index) as usize + 1
    }

    /// Returns true if `rows`, which lie in the window, include each of its indices.
    fn is_covered_by(&self, rows: &[Row]) -> bool {
        rows.last().is_some_and(|row| row.index == self.last_index)
            && rows
                .chunk_by(|left, right| left.index == right.index)
                .count()
                == self.count_indices()
    }
}

impl Series {
    pub fn new(sensor: SensorId, layout: WindowLayout, link_key: LinkKey) -> Self {
        Self {
            sensor,
            layout,
            sample_period_ms: 0,
            is_defined: false,
            link_key,
            cursors: Cursors::default(),
            rows: Vec::new(),
            last_index: None,
            closed: ClosedRanges::default(),
            open_windows: SmallVec::new(),
            evidence: ReferenceList::default(),
            unsigned_vouches: Vec::new(),
            usage: SensorUsage::default(),
            last_binding_index: 0,
            packed_end: 0,
            packing_due_ms: 0,
            chunks: Vec::new(),
            last_witnessed_ms: 0,
            last_reading_ms: 0,
            is_queued: false,
            deadlines: Deadlines::default(),
            has_forked: false,
            guesses: Default::default(),
            cleared_ms: 0,
            schedule: Default::default(),
        }
    }

    /// Applies the sensor's present definition and records.
    pub fn update_definition(&mut self, registry: &Registry) {
        let definition = registry.get_sensor(self.sensor);
        self.is_defined = definition.is_some();
        self.deadlines = Deadlines::new(registry, self.sensor);
        let cleared_ms = registry.get_cleared_time_ms(self.sensor);
        if std::mem::replace(&mut self.cleared_ms, cleared_ms) < cleared_ms {
            self.guesses = Default::default();
        }
        if let Some(definition) = definition {
            self.layout.window_length = definition.window_length;
            self.sample_period_ms = definition.sample_period_ms;
        }
    }

    pub fn sensor(&self) -> SensorId {
        self.sensor
    }

    pub fn layout(&self) -> WindowLayout {
        self.layout
    }

    pub fn link_key(&self) -> &LinkKey {
        &self.link_key
    }

    pub fn is_defined(&self) -> bool {
        self.is_defined
    }

    pub fn has_forked(&self) -> bool {
        self.has_forked
    }

    pub fn closed_ranges(&self) -> &[ClosedRange] {
        self.closed.as_slice()
    }

    pub(super) fn usage(&self) -> &SensorUsage {
        &self.usage
    }

    pub fn is_closed(&self, index: u32) -> bool {
        self.closed.find(index).is_some()
    }

    /// Returns true if `reading` is at a closed index, and only a segment may still hold it.
    pub fn is_pruned(&self, reading: ReadingRef<'_>) -> bool {
        self.is_closed(reading.index) && self.find_reading(reading).is_err()
    }

    /// Returns true if `index` lies in a window that this notary has not been able to vouch for.
    pub fn is_awaited(&self, index: u32) -> bool {
        self.find_open_window(index).is_some()
    }

    /// Returns true if `row` has a raised certificate at a sealed index. No seal can improve on it.
    #[inline]
    pub fn is_awaiting_withdrawal(&self, row: &Row, quorum: Quorum) -> bool {
        self.is_closed(row.index) && row.is_raised(quorum)
    }

    /// Returns false if no row at a closed index has a certificate. It unpacks nothing.
    pub fn may_have_closed_certificates(&self, quorum: Quorum) -> bool {
        self.closed_ranges().iter().any(|range| {
            let rows = self.get_rows(range.first_index, range.last_index);
            self.has_packed_rows(range.first_index, range.last_index)
                || rows.iter().any(|row| row.is_certified(quorum))
        })
    }

    pub fn classify_time(&self, timestamp_ms: u64, received_s: u32) -> Timeliness {
        self.deadlines.classify(timestamp_ms, received_s)
    }

    /// Returns the marker with which a reading without a certificate is listed.
    pub fn get_marker(&self) -> u32 {
        if self.has_forked { FORKED } else { UNCERTIFIED }
    }

    /// Iterates over the numbers of the stored testimony that the rows need.
    pub(super) fn list_needed_evidence(&self) -> impl Iterator<Item = u32> {
        self.evidence.iter().map(|reference| reference.number)
    }

    pub(super) fn renumber_evidence(&mut self, old_number: u32, new_number: u32) {
        let references = self.evidence.iter().map(|mut reference| {
            if reference.number == old_number {
                reference.number = new_number;
            }
            reference
        });
        self.evidence = references.collect();
    }

    pub(super) fn restore_closed(&mut self, ranges: &[ClosedRange]) {
        ranges.iter().for_each(|range| self.closed.insert(*range));
    }

    pub(super) fn mark_forked(&mut self) {
        self.has_forked = true;
    }

    /// Returns true if `row` is at a closed index, and at most `k` slots and not this one vouched for it.
    fn is_conflict(&self, row: &Row) -> bool {
        row.flags & (flag::USES_QUOTA | flag::INHERITED | flag::VARIANT | flag::SEALED)
            == flag::USES_QUOTA
            && self.is_closed(row.index)
    }

    /// Has the changed windows, if there are any, evaluated at the next opportunity.
    fn queue_if_changed(&mut self, state: &mut CellState) {
        if !self.is_queued
            && self
                .open_windows
                .iter()
                .rev()
                .any(|window| window.is_changed)
        {
            self.is_queued = true;
            state.changed_series.push(self.sensor.number());
        }
    }

    /// Returns the offset of the first row whose index is at least `index`.
    #[inline]
    fn find_row_offset(&self, index: u32) -> usize {
        let Some(distance) = self
            .last_index
            .and_then(|last_index| last_index.checked_sub(index))
        else {
            return self.rows.len();
        };
        // Recent rows are almost always one per index, which gives the offset without a search.
        if let Some(guess) = (self.rows.len() - 1).checked_sub(distance as usize)
            && self.rows[guess].index == index
            && (guess == 0 || self.rows[guess - 1].index < index)
        {
            return guess;
        }
        self.rows.partition_point(|row| row.index < index)
    }

    /// Like [`Self::find_row_offset`], but tries `hint` first, which must not follow a row with `index`.
    #[inline]
    fn find_row_offset_near(&self, index: u32, hint: usize) -> usize {
        match self.rows.get(hint) {
            Some(row) if row.index == index => hint,
            _ => self.find_row_offset(index),
        }
    }

    /// Returns the offsets of the rows from `first_index` to `last_index` inclusive.
    #[inline]
    fn find_range(&self, first_index: u32, last_index: u32) -> Range<usize> {
        self.extend_range(self.find_row_offset(first_index), last_index)
    }

    /// Returns the offsets of the rows of `window`. `hint` is as in [`Self::find_row_offset_near`].
    #[inline]
    fn find_window_range(&self, window: &OpenWindow, hint: usize) -> Range<usize> {
        let start = self.find_row_offset_near(window.first_index, hint);
        self.extend_range(start, window.last_index)
    }

    #[inline]
    fn extend_range(&self, start: usize, last_index: u32) -> Range<usize> {
        let rows = self.rows[start..].iter();
        start..start + rows.take_while(|row| row.index <= last_index).count()
    }

    /// Returns the rows from `first_index` to `last_index` inclusive.
    #[inline]
    fn get_rows(&self, first_index: u32, last_index: u32) -> &[Row] {
        &self.rows[self.find_range(first_index, last_index)]
    }

    /// Returns the offset of the first row with `reading`, or else the offset to insert it at.
    #[inline]
    fn find_reading(&self, reading: ReadingRef<'_>) -> Result<usize, usize> {
        let mut row_offset = self.find_row_offset(reading.index);
        while let Some(row) = self
            .rows
            .get(row_offset)
            .filter(|row| row.index == reading.index)
        {
            match (row.timestamp_ms, row.reading().payload)
                .cmp(&(reading.timestamp_ms, reading.payload))
            {
                std::cmp::Ordering::Less => row_offset += 1,
                std::cmp::Ordering::Equal => return Ok(row_offset),
                std::cmp::Ordering::Greater => break,
            }
        }
        Err(row_offset)
    }

    /// Like [`Self::find_reading`], but tries `hint` first.
    #[inline]
    fn find_reading_near(&self, reading: ReadingRef<'_>, hint: usize) -> Result<usize, usize> {
        match self.rows.get(hint) {
            Some(row) if !row.has(flag::VARIANT) && row.reading() == reading => Ok(hint),
            _ => self.find_reading(reading),
        }
    }

    /// Inserts `row` at `row_offset`, and marks the window of `slot` that contains it as changed.
    fn insert_row(&mut self, row_offset: usize, row: Row, slot: u8, monotonic_ms: u64) {
        self.insert_rows(row_offset, &mut vec![row], slot, monotonic_ms);
    }

    /// Like [`Self::insert_row`] for `rows`, which ascend. Leaves `rows` empty.
    #[inline]
    fn insert_rows(&mut self, row_offset: usize, rows: &mut Vec<Row>, slot: u8, monotonic_ms: u64) {
        self.last_index = self.last_index.max(rows.last().map(|row| row.index));
        let mut marked_index = None;
        for row in rows.iter() {
            if marked_index < Some(row.index) {
                marked_index = self.mark_changed(row.index, slot, monotonic_ms);
            }
        }
        if self.rows.capacity() - self.rows.len() < rows.len() {
            // Doubling the rows of every sensor would leave a third of a station's heap unused.
            let spare_count = match self.rows.len() {
                length @ ..BUSY_SENSOR_ROWS => 7 + length / 4,
                length => length,
            };
            self.rows.reserve_exact(rows.len() + spare_count);
        }
        if row_offset == self.rows.len() {
            self.rows.append(rows);
        } else {
            self.rows.splice(row_offset..row_offset, rows.drain(..));
        }
    }

    /// Returns the open window that contains `index`.
    fn find_open_window(&self, index: u32) -> Option<&OpenWindow> {
        let row_offset = self
            .open_windows
            .partition_point(|window| window.last_index < index);
        self.open_windows
            .get(row_offset)
            .filter(|window| window.first_index <= index)
    }

    /// Opens or renews the window of `slot` that contains `index`, and returns its last index.
    #[inline]
    fn mark_changed(&mut self, index: u32, slot: u8, monotonic_ms: u64) -> Option<u32> {
        let row_offset = match self.open_windows.last() {
            Some(last) if index < last.first_index => self
                .open_windows
                .partition_point(|window| window.last_index < index),
            Some(last) if index <= last.last_index => self.open_windows.len() - 1,
            _ => self.open_windows.len(),
        };
        if let Some(window) = self
            .open_windows
            .get_mut(row_offset)
            .filter(|window| window.first_index <= index)
        {
            *window = OpenWindow {
                updated_ms: monotonic_ms,
                repair_count: 0,
                has_unsent_tail: false,
                is_changed: self.last_index >= Some(window.last_index),
                ..*window
            };
            Some(window.last_index)
        } else {
            let (first_index, last_index) = self.layout.get_window(slot, index)?;
            let window = OpenWindow {
                first_index,
                last_index,
                updated_ms: monotonic_ms,
                repair_count: 0,
                has_unsent_tail: false,
                is_changed: self.last_index >= Some(last_index),
            };
            self.open_windows.insert(row_offset, window);
            Some(last_index)
        }
    }

    /// Records that rows up to `index` and `timestamp_ms` are now vouched for, certified or sealed.
    #[inline]
    fn raise_binding_bounds(&mut self, index: u32, timestamp_ms: u64) {
        self.last_binding_index = self.last_binding_index.max(index);
        self.last_reading_ms = self.last_reading_ms.max(timestamp_ms);
    }
}
