//! Where the slot's listings have changed since any cursor, in a bounded size.
//!
//! A poll closes a **batch** of changes, and its sequence is the follower's cursor. Old batches are merged,
//! so an old cursor gets some ranges again, and never misses one. The slot's log has a mark for each batch
//! and a snapshot in each checkpoint, so a replay rebuilds the batches.

use pastnet_evidence::read::{
    Change, ChangeCursor, ChangeKind, MAX_REPORTED_CHANGES, SensorRange, merge_changes,
};
use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};

/// With the polls of ten years, a merged batch then spans about four times its age.
const MAX_BATCHES: usize = 18;
/// The latest batches stay apart, so that a follower's next poll repeats nothing.
const UNMERGED_BATCHES: usize = 4;
/// A batch has at most this many changes, and a few for each sensor.
const BASE_BATCH_CHANGES: usize = 2048;
const SENSOR_BATCH_CHANGES: usize = 4;
/// A cursor stays valid for this many starts of the slot.
const MAX_INCARNATIONS: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Batch {
    /// It has the changes after the previous batch's sequence, up to this one.
    sequence: u64,
    changes: Vec<Change>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChangeLog {
    /// The last logged cursor of each incarnation, oldest first.
    marks: Vec<ChangeCursor>,
    batches: Vec<Batch>,
    /// The changes since the last batch.
    open_changes: Vec<Change>,
    /// By sensor number, the index in `open_changes` of its latest change. It can be outdated.
    #[serde(skip)]
    open_indices: Vec<u32>,
    #[serde(skip)]
    incarnation: u32,
    /// The mark that must precede the next record of the slot's log.
    #[serde(skip)]
    unlogged_mark: Option<ChangeCursor>,
}

impl ChangeLog {
    fn get_max_batch_length(&self) -> usize {
        BASE_BATCH_CHANGES + SENSOR_BATCH_CHANGES * self.open_indices.len()
    }

    #[inline]
    pub(super) fn prefetch_open_index(&self, number: usize) {
        prefetch_index(&self.open_indices, number);
    }

    /// Prefetches the change that [`Self::add_change`] would extend for the sensor `number`.
    #[inline]
    pub(super) fn prefetch_open_change(&self, number: usize) {
        if let Some(index) = self.open_indices.get(number) {
            prefetch_index(&self.open_changes, *index as usize);
        }
    }

    #[inline]
    pub(super) fn add_change(&mut self, kind: ChangeKind, range: SensorRange) {
        let number = range.sensor.number() as usize;
        if number >= self.open_indices.len() {
            self.open_indices.resize(number + 1, 0);
        }
        let index = &mut self.open_indices[number];
        if let Some(latest) = self.open_changes.get_mut(*index as usize)
            && (latest.kind, latest.range.sensor) == (kind, range.sensor)
            && latest.range.from_ms <= range.to_ms
            && range.from_ms <= latest.range.to_ms
        {
            latest.range.from_ms = latest.range.from_ms.min(range.from_ms);
            latest.range.to_ms = latest.range.to_ms.max(range.to_ms);
            return;
        }
        *index = self.open_changes.len() as u32;
        self.open_changes.push(Change { kind, range });
        let max_length = self.get_max_batch_length();
        if self.open_changes.len() > 2 * max_length {
            merge_changes(&mut self.open_changes, max_length);
        }
    }

    fn get_sequence(&self) -> u64 {
        self.batches.last().map_or(0, |batch| batch.sequence)
    }

    /// Returns the position after all batches.
    pub fn get_cursor(&self) -> ChangeCursor {
        ChangeCursor {
            incarnation: self.incarnation,
            sequence: self.get_sequence(),
        }
    }

    /// Must follow the replay.
    pub fn start_incarnation(&mut self, incarnation: u32) {
        self.incarnation = incarnation;
        self.unlogged_mark = Some(self.get_cursor());
    }

    /// Makes a batch of the changes since the last one, if there are any.
    pub(super) fn close_batch(&mut self) {
        if !self.open_changes.is_empty() {
            self.push_batch(self.get_sequence() + 1);
            self.unlogged_mark = Some(self.get_cursor());
        }
    }

    fn push_batch(&mut self, sequence: u64) {
        let (mut changes, max_length) = (
            std::mem::take(&mut self.open_changes),
            self.get_max_batch_length(),
        );
        merge_changes(&mut changes, max_length);
        changes.shrink_to_fit();
        self.batches.push(Batch { sequence, changes });
        if self.batches.len() <= MAX_BATCHES {
            return;
        }
        // A cursor inside a merged batch gets all of it, which is cheap if the cursor is old anyway.
        let compute_cost = |index: &usize| {
            let start = (index.checked_sub(1)).map_or(0, |index| self.batches[index].sequence);
            let end = self.batches[index + 1].sequence;
            (u128::from(end - start) << 32) / u128::from(sequence - end)
        };
        let index = (0..MAX_BATCHES - UNMERGED_BATCHES).min_by_key(compute_cost);
        let earlier = self.batches.remove(index.unwrap_or(0));
        let changes = &mut self.batches[index.unwrap_or(0)].changes;
        changes.extend(earlier.changes);
        merge_changes(changes, max_length);
        changes.shrink_to_fit();
    }

    /// Returns the mark that the caller must log before its next record.
    pub fn take_unlogged_mark(&mut self) -> Option<ChangeCursor> {
        let mark = self.unlogged_mark.take()?;
        self.record_mark(mark);
        Some(mark)
    }

    /// Returns false until the slot's log has a mark.
    pub fn has_marks(&self) -> bool {
        !self.marks.is_empty()
    }

    fn record_mark(&mut self, mark: ChangeCursor) {
        (self.marks).retain(|other| other.incarnation != mark.incarnation);
        (self.marks).drain(..self.marks.len().saturating_sub(MAX_INCARNATIONS - 1));
        self.marks.push(mark);
    }

    /// Replays a result of [`Self::take_unlogged_mark`].
    pub(super) fn restore_mark(&mut self, mark: ChangeCursor) {
        if mark.sequence > self.get_sequence() {
            self.push_batch(mark.sequence);
        }
        self.record_mark(mark);
    }

    /// Replays a checkpoint, whose other records have repeated old changes.
    pub(super) fn restore_snapshot(&mut self, snapshot: Self) {
        *self = Self {
            open_indices: std::mem::take(&mut self.open_indices),
            ..snapshot
        };
    }

    /// Returns the sequence up to which the owner of `cursor` has this log's changes, or `None` if the
    /// cursor is of another log. What a crash has cut off the log counts as unread.
    pub fn find_sequence(&self, cursor: ChangeCursor) -> Option<u64> {
        let mut ends = [self.get_cursor()].into_iter().chain(self.marks.clone());
        let end = ends.find(|end| end.incarnation == cursor.incarnation)?;
        Some(end.sequence.min(cursor.sequence))
    }

    /// Returns the changes of the batches after `sequence`, in ascending order.
    pub fn list_changes(&self, sequence: u64) -> Vec<Change> {
        let batches = (self.batches.iter()).filter(|batch| batch.sequence > sequence);
        let mut changes = Vec::from_iter(batches.flat_map(|batch| &batch.changes).copied());
        merge_changes(&mut changes, MAX_REPORTED_CHANGES);
        changes
    }
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::SensorId;

    use super::*;

    fn create_log(incarnation: u32) -> ChangeLog {
        let mut log = ChangeLog::default();
        log.start_incarnation(incarnation);
        log
    }

    fn add_reading(log: &mut ChangeLog, time_ms: u64) {
        let range = SensorRange::new(SensorId(0), time_ms, time_ms + 1);
        log.add_change(ChangeKind::Added, range);
    }

    #[test]
    fn cursor_of_any_age_gets_its_changes_and_few_earlier_ones() {
        const COUNT: u64 = 200_000;
        let mut log = create_log(1);
        for sequence in 1..=COUNT {
            add_reading(&mut log, sequence);
            log.close_batch();
        }
        assert_eq!(log.batches.len(), MAX_BATCHES);
        assert_eq!(log.list_changes(COUNT), []);
        for age in [1, 4, 5, 150, 43_200, COUNT] {
            let [Change { range, .. }] = log.list_changes(COUNT - age)[..] else {
                panic!("consecutive changes are not merged");
            };
            assert_eq!(range.to_ms, COUNT + 1);
            let count = range.to_ms - range.from_ms;
            assert!((age..=5 * age).contains(&count), "{count} for {age}");
            assert!(age > UNMERGED_BATCHES as u64 || count == age);
        }
    }

    #[test]
    fn cursor_beyond_a_crash_gets_what_reuses_its_sequences() {
        let (mut log, mut replayed) = (create_log(1), create_log(0));
        add_reading(&mut log, 10);
        add_reading(&mut replayed, 10);
        log.close_batch();
        replayed.restore_mark(log.take_unlogged_mark().unwrap());
        add_reading(&mut log, 20);
        log.close_batch();
        replayed.start_incarnation(2);
        add_reading(&mut replayed, 30);
        replayed.close_batch();
        assert_eq!(log.get_cursor().sequence, replayed.get_cursor().sequence);
        let sequence = replayed.find_sequence(log.get_cursor()).unwrap();
        let changes = replayed.list_changes(sequence);
        assert_eq!((changes.len(), changes[0].range.from_ms), (1, 30));
        assert_eq!(create_log(3).find_sequence(log.get_cursor()), None);
    }
}
