//! Everything that a notary holds in memory about one sensor. Only the submodules change it.

pub mod admission;
mod anomalies;
mod changes;
pub mod closed_indices;
pub mod compact;
pub mod forks;
pub mod horizon;
pub mod inheritance;
pub mod key_proof;
pub mod observations;
pub mod orphans;
mod packing;
mod partial;
pub mod prefetch;
pub mod pruning;
mod refused;
pub mod repair;
pub mod resolved;
pub mod runs;
pub mod stretches;
pub mod testimony;
#[cfg(test)]
mod tests;
mod timestamp_runs;
pub mod unattested;
pub mod uncertified;
mod view;
pub mod vouch;
pub mod window_budget;
mod witness;

use std::ops::Range;

use pastnet_evidence::read::FORKED;
use pastnet_evidence::{Deadlines, Registry, Timeliness, UNCERTIFIED};
use pastnet_protocol::{LinkKey, Quorum, ReadingRef, SensorId, WindowLayout};
use smallvec::SmallVec;

use self::packing::Chunk;
use super::closed::{ClosedRange, ClosedRanges};
use super::cursors::Cursors;
use super::quota::SensorUsage;
use super::references::ReferenceList;
use super::row::{Row, Source, flag};
use super::{CellState, Rules};

/// More unpacked rows than a sensor with a sample period of a few seconds has.
const BUSY_SENSOR_ROWS: usize = 128;

/// The unsealed candidates of one sensor, and what remains of its pruned ones.
///
/// The fields that every frame uses come first, so that they share few cache lines.
#[derive(Clone, Default)]
#[repr(C, align(64))]
pub struct Series {
    sensor: SensorId,
    layout: WindowLayout,
    /// False while the registry has no valid definition, which stops new frames.
    is_defined: bool,
    /// The index of the last of `rows`. A new block is then appended without reading any row.
    last_index: Option<u32>,
    /// Ordered by [`Row::reading`], without those in `chunks`. A variant follows the row with its reading.
    rows: Vec<Row>,
    link_key: LinkKey,
    key_proof: key_proof::KeyProof,
    closed: ClosedRanges,
    /// The latest timestamp of a vouched or certified reading.
    last_reading_ms: u64,
    /// No row above this index is vouched for, certified or sealed.
    last_binding_index: u32,
    /// No row in `chunks` has this index or a higher one.
    packed_end: u32,
    /// True while the sensor is in [`CellState::changed_series`].
    is_queued: bool,
    /// True after a saved frame of version 3, which may have been encrypted on the air.
    pub(super) has_version_3_frame: bool,
    /// This slot's windows that have rows but no vouch, in ascending order.
    open_windows: SmallVec<[OpenWindow; 2]>,
    runs: Vec<runs::StoredRun>,
    usage: SensorUsage,
    /// The stored testimony that covers the rows.
    evidence: ReferenceList,
    /// The index and `received_s` of each vouch that the next testimony will carry.
    unsigned_vouches: Vec<(u32, u32)>,
    pub sample_period_ms: u64,
    changes: changes::ChangeState,
    /// The `last_reading_ms` at which rows are packed next.
    packing_due_ms: u64,
    /// Packed rows, in ascending order.
    chunks: Vec<Chunk>,
    sealed_runs: timestamp_runs::SealedRuns,
    cursors: Cursors,
    /// Empty, or one entry for each of the slot's inherited secrets.
    inherited_keys: Vec<inheritance::InheritedKeys>,
    deadlines: Deadlines,
    /// True if the registry has had no definition since the start, so that `layout` is the default.
    is_layout_unknown: bool,
    /// True once this slot's witness was valid for a reading that contradicts a binding one.
    has_forked: bool,
    /// The highest index of a closing block that ends a run of a seal.
    sealed_closing_index: Option<u32>,
    guesses: forks::Guesses,
    schedule: anomalies::ScheduleWatch,
}

/// A window of this slot that awaits blocks, a matching witness or the clock.
#[derive(Clone, Copy, Debug, Default)]
struct OpenWindow {
    first_index: u32,
    last_index: u32,
    /// The monotonic time of the last change or repair request.
    updated_ms: u64,
    /// The Unix second before which the window is not evaluated, unless it gets another block.
    due_s: u32,
    /// Repair requests since the last change.
    repair_count: u8,
    /// True if the window may be complete and has changed since it was last evaluated.
    is_changed: bool,
    /// True if the window was last found to lack only blocks that the sensor has not sent yet.
    has_unsent_tail: bool,
    /// True if the window was last found valid, with a reading that needs other slots' testimony first.
    awaits_testimony: bool,
}

impl OpenWindow {
    fn count_indices(&self) -> usize {
        (self.last_index - self.first_index) as usize + 1
    }
}

/// Iterates over the rows of each index.
fn group_by_index(rows: &[Row]) -> impl Iterator<Item = &[Row]> {
    rows.chunk_by(|left, right| left.index == right.index)
}

impl Series {
    pub fn new(sensor: SensorId, layout: WindowLayout, link_key: LinkKey) -> Self {
        Self {
            sensor,
            layout,
            link_key,
            ..Self::default()
        }
    }

    /// Returns a series that has `default_layout` until [`Self::update_definition`] finds a definition.
    pub fn new_undefined(
        sensor: SensorId,
        default_layout: WindowLayout,
        link_key: LinkKey,
    ) -> Self {
        Self {
            is_layout_unknown: true,
            ..Self::new(sensor, default_layout, link_key)
        }
    }

    /// Applies the sensor's present definition and records.
    pub fn update_definition(&mut self, registry: &Registry) {
        let definition = registry.get_sensor(self.sensor);
        self.is_defined = definition.is_some();
        self.deadlines = Deadlines::new(registry, self.sensor);
        (self.guesses).restart_at(registry.get_cleared_time_ms(self.sensor));
        if let Some(definition) = definition {
            (self.layout.window_length, self.is_layout_unknown) = (definition.window_length, false);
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

    pub fn is_closed(&self, index: u32) -> bool {
        self.closed.find(index).is_some()
    }

    /// Returns true if `reading` is at a closed index, and only a segment may still hold it.
    pub fn is_pruned(&self, reading: ReadingRef<'_>) -> bool {
        self.is_closed(reading.index)
            && self.find_reading(reading).is_err()
            && !self.has_packed_rows(reading.index, reading.index)
    }

    /// Returns true if `index` lies in a window that this notary has not been able to vouch for.
    pub fn is_awaited(&self, index: u32) -> bool {
        self.find_open_window(index).is_ok()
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

    pub fn classify_time(&self, reading: ReadingRef<'_>, received_s: u32) -> Timeliness {
        self.deadlines.classify_reading(reading, received_s)
    }

    /// Returns the marker with which a reading without a certificate is listed.
    pub fn get_marker(&self) -> u32 {
        if self.has_forked { FORKED } else { UNCERTIFIED }
    }

    /// Returns true if `row` is at a closed index, and at most `k` slots and not this one vouched for it.
    fn is_conflict(&self, row: &Row) -> bool {
        row.flags & (flag::USES_QUOTA | flag::INHERITED | flag::VARIANT | flag::SEALED)
            == flag::USES_QUOTA
            && self.is_closed(row.index)
    }

    /// Returns true if `row` has witnesses, and another reading at its index is binding.
    fn is_refuted_block(&self, row: &Row, rules: &Rules) -> bool {
        row.flags & (flag::HAS_WITNESSES | flag::VARIANT) == flag::HAS_WITNESSES
            && !rules.is_binding(row)
            && (self.get_index_rows(row.index).iter()).any(|other| rules.is_binding(other))
    }

    /// Returns the first index that a witness in the block at `index` can cover.
    fn get_first_covered_index(&self, index: u32) -> u32 {
        index.saturating_sub(u32::from(self.layout.get_max_window_length()) - 1)
    }

    /// Returns true if `row` is certified or sealed, as is every index that a witness in its block covers.
    fn is_row_redundant(&self, row: &Row, quorum: Quorum) -> bool {
        let is_settled = |index| {
            (self.get_index_rows(index).iter()).any(|row| row.is_settled(quorum))
                || self.is_closed(index)
                || self.has_packed_rows(index, index)
        };
        row.is_settled(quorum)
            && (self.get_first_covered_index(row.index)..row.index).all(is_settled)
    }

    /// Has the changed windows evaluated at the next opportunity.
    #[inline]
    fn enqueue(&mut self, state: &mut CellState) {
        if !std::mem::replace(&mut self.is_queued, true) {
            state.changed_series.push(self.sensor.number());
        }
    }

    /// Returns the offset of the first row whose index is at least `index`.
    #[inline]
    fn find_row_offset(&self, index: u32) -> usize {
        let Some(distance) = self.last_index.and_then(|last| last.checked_sub(index)) else {
            return self.rows.len();
        };
        // Recent rows are almost always at most one per index, so the offset is `guess` or soon after.
        let guess = (self.rows.len() - 1).saturating_sub(distance as usize);
        match guess == 0 || self.rows[guess - 1].index < index {
            true if self.rows[guess].index >= index => guess,
            true => guess + self.rows[guess..].partition_point(|row| row.index < index),
            false => self.rows[..guess].partition_point(|row| row.index < index),
        }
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
        let start = self.find_row_offset(first_index);
        let rows = self.rows[start..].iter();
        start..start + rows.take_while(|row| row.index <= last_index).count()
    }

    /// Like [`Self::find_range`], but returns `None` unless each of the indices has a row.
    fn find_complete_range(&self, first_index: u32, last_index: u32) -> Option<Range<usize>> {
        let range = self.find_range(first_index, last_index);
        let index_count = group_by_index(&self.rows[range.clone()]).count();
        (index_count > (last_index - first_index) as usize).then_some(range)
    }

    /// Returns the unpacked rows from `first_index` to `last_index` inclusive.
    #[inline]
    pub fn get_rows(&self, first_index: u32, last_index: u32) -> &[Row] {
        &self.rows[self.find_range(first_index, last_index)]
    }

    /// Returns the rows at `index`. Only a [`view::SeriesView`] includes the packed ones.
    #[inline]
    pub fn get_index_rows(&self, index: u32) -> &[Row] {
        self.get_rows(index, index)
    }

    /// Returns the offset of the first row with `reading`, or else the offset to insert it at.
    #[inline]
    fn find_reading(&self, reading: ReadingRef<'_>) -> Result<usize, usize> {
        let start = self.find_row_offset(reading.index);
        let rows = self.rows[start..].iter();
        let row_offset = start + rows.take_while(|row| row.reading() < reading).count();
        match self.rows.get(row_offset) {
            Some(row) if row.reading() == reading => Ok(row_offset),
            _ => Err(row_offset),
        }
    }

    /// Like [`Self::find_reading`], but tries `hint` first.
    #[inline]
    fn find_reading_near(&self, reading: ReadingRef<'_>, hint: usize) -> Result<usize, usize> {
        match self.rows.get(hint) {
            Some(row) if !row.has(flag::VARIANT) && row.reading() == reading => Ok(hint),
            _ => self.find_reading(reading),
        }
    }

    /// Moves `rows`, which ascend, to `row_offset`, and marks this slot's windows that contain them as changed.
    #[inline]
    fn insert_rows(&mut self, state: &mut CellState, row_offset: usize, rows: &mut Vec<Row>) {
        state.row_count += rows.len();
        self.last_index = self.last_index.max(rows.last().map(|row| row.index));
        let mut marked_index = None;
        for row in rows.iter() {
            self.log_added_reading(state, row.timestamp_ms);
            if marked_index < Some(row.index) {
                marked_index = self.mark_changed(state, row.index);
            }
        }
        if self.rows.capacity() - self.rows.len() < rows.len() {
            // Doubling the capacity of `rows` for every sensor would leave a third of the heap unused.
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

    /// Inserts a row that has only `reading` and uses no quota at `row_offset`.
    fn insert_reading(
        &mut self,
        state: &mut CellState,
        row_offset: usize,
        reading: ReadingRef<'_>,
    ) {
        let source = Source::Testimony(state.rules.slot);
        let row = Row::new(reading, None, source, state.arrival.stored_s);
        self.insert_rows(state, row_offset, &mut vec![row]);
    }

    /// Returns the offset in `open_windows` of the window with `index`, or else the offset to insert it at.
    #[inline]
    fn find_open_window(&self, index: u32) -> Result<usize, usize> {
        let windows = self.open_windows.as_slice();
        if windows.last().is_none_or(|last| last.last_index < index) {
            return Err(windows.len());
        }
        match windows.partition_point(|window| window.last_index < index) {
            offset if windows[offset].first_index <= index => Ok(offset),
            offset => Err(offset),
        }
    }

    /// Opens or renews this slot's window that contains `index`, and returns its last index.
    #[inline]
    fn mark_changed(&mut self, state: &mut CellState, index: u32) -> Option<u32> {
        let found = self.find_open_window(index);
        let (first_index, last_index) = match found.map(|offset| &self.open_windows[offset]) {
            Ok(window) => (window.first_index, window.last_index),
            Err(_) => self.layout.get_window(state.rules.slot.0, index)?,
        };
        let window = OpenWindow {
            first_index,
            last_index,
            updated_ms: state.arrival.monotonic_ms,
            is_changed: self.last_index >= Some(last_index),
            ..OpenWindow::default()
        };
        match found {
            Ok(offset) => self.open_windows[offset] = window,
            Err(offset) => self.open_windows.insert(offset, window),
        }
        if window.is_changed {
            self.enqueue(state);
        }
        Some(last_index)
    }

    /// Records that rows up to `index` and `timestamp_ms` are now vouched for, certified or sealed.
    #[inline]
    fn raise_binding_bounds(&mut self, index: u32, timestamp_ms: u64) {
        self.last_binding_index = self.last_binding_index.max(index);
        self.last_reading_ms = self.last_reading_ms.max(timestamp_ms);
    }
}
