//! The changes that the slots' logs have named outside the open ranges, until the follower has read them.
//!
//! A change is **read** once an evaluation has counted the listing of the slot that named it. Until then
//! that slot vouches for the range only as of its earlier poll. A change that keeps a range from a quorum is
//! read at once. The others are read at a limited rate, so a captured slot causes little work and no lag.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pastnet_evidence::Registry;
use pastnet_evidence::read::{Change, ChangeCursor, ChangeKind, SensorRange};
use pastnet_protocol::{MAX_SLOTS, SensorId, StationId};
use rangemap::RangeSet;
use smallvec::SmallVec;

use super::Proof;
use super::outliers::RowAllowance;
use super::receive_times::ReceiveTimes;

/// Beyond its share of this many, the unread changes of a slot and sensor are merged.
const MAX_UNREAD_CHANGES: usize = 32_768;
const SENSOR_CHANGE_LIMITS: (usize, usize) = (8, 512);

/// How far a follower has read one slot's change log. It lets the next follower continue there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogPosition {
    pub station: StationId,
    pub cursor: ChangeCursor,
    /// The changes before `cursor` that have not been read.
    pub unread_changes: Vec<Change>,
}

#[derive(Clone)]
struct UnreadChange {
    kind: ChangeKind,
    range_ms: Range<u64>,
    /// The slot's last proof before the change.
    proof: Option<Proof>,
}

/// What is known of one slot's log. It outlasts the slot's sessions.
#[derive(Default)]
pub(super) struct SlotLog {
    pub cursor: Option<ChangeCursor>,
    /// The slot's proof at `cursor`.
    pub proof: Option<Proof>,
    unread: BTreeMap<SensorId, Vec<UnreadChange>>,
    /// When the slot may again have a whole burst of changes read that no quorum needs.
    pub replenished_at_ms: u64,
    /// The sensor of the last such change.
    last_sensor: Option<SensorId>,
    pub row_allowance: RowAllowance,
}

/// A range in which some slots have unread changes.
pub(super) struct ChangedRange {
    pub range: SensorRange,
    /// The bitmap of those slots.
    pub slots: u16,
    /// The proof as of which the caller's copy is complete.
    pub proof: Option<Proof>,
}

#[derive(Default)]
pub(super) struct ChangeLogs {
    /// By slot index.
    pub logs: Vec<SlotLog>,
    /// The **gaps**: the ranges that are not polled and in which a reading can still be added. The rest
    /// of what is not polled lies between final readings with consecutive indices.
    gaps_ms: BTreeMap<SensorId, RangeSet<u64>>,
    /// See [`super::CellFollower::set_sealed_ranges`].
    pub sealed_ms: BTreeMap<SensorId, RangeSet<u64>>,
    pub receive_times: ReceiveTimes,
}

fn is_overlapping(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

pub(super) fn get_earlier_proof(first: Option<Proof>, second: Option<Proof>) -> Option<Proof> {
    std::cmp::min_by_key(first, second, |proof| {
        proof.map(|proof| proof.requested_at_ms)
    })
}

/// Returns whether default output can show a change of `kind` of `sensor`.
fn is_shown(registry: &Registry, sensor: SensorId, kind: ChangeKind) -> bool {
    kind != ChangeKind::Refuted || registry.get_compromise_time_ms(sensor).is_some()
}

/// Iterates over the parts of `range_ms` outside `sealed_ms`.
fn list_unsealed_parts<'a>(
    sealed_ms: Option<&'a RangeSet<u64>>,
    range_ms: &'a Range<u64>,
) -> impl Iterator<Item = Range<u64>> {
    let parts_ms = sealed_ms.map(|sealed_ms| sealed_ms.gaps(range_ms));
    (parts_ms.into_iter().flatten()).chain(sealed_ms.is_none().then(|| range_ms.clone()))
}

/// Merges at least half of the neighbors of one kind, those with the smallest distances.
fn merge_unread_changes(changes: &mut Vec<UnreadChange>) {
    (changes.iter_mut()).for_each(|change| change.kind = change.kind.generalize());
    changes.sort_by_key(|change| (change.kind, change.range_ms.start));
    let get_distance_ms = |earlier: &UnreadChange, later: &UnreadChange| {
        (earlier.kind == later.kind)
            .then(|| later.range_ms.start.saturating_sub(earlier.range_ms.end))
    };
    let pairs = changes.windows(2);
    let mut distances_ms =
        Vec::from_iter(pairs.filter_map(|pair| get_distance_ms(&pair[0], &pair[1])));
    distances_ms.sort_unstable();
    let median_ms = distances_ms.get(distances_ms.len() / 2).copied();
    changes.dedup_by(|later, earlier| {
        let is_merged =
            get_distance_ms(earlier, later).is_some_and(|distance| Some(distance) <= median_ms);
        if is_merged {
            earlier.range_ms.end = earlier.range_ms.end.max(later.range_ms.end);
            earlier.proof = get_earlier_proof(earlier.proof, later.proof);
        }
        is_merged
    });
}

impl SlotLog {
    pub fn from_position(position: LogPosition) -> Self {
        let mut log = Self {
            cursor: Some(position.cursor),
            ..Self::default()
        };
        (position.unread_changes.into_iter()).for_each(|change| log.add_change(change, None));
        log
    }

    /// `proof` is the slot's last one before `change`.
    pub fn add_change(&mut self, Change { kind, range }: Change, proof: Option<Proof>) {
        let (min_count, max_count) = SENSOR_CHANGE_LIMITS;
        let limit = (MAX_UNREAD_CHANGES / (self.unread.len() + 1)).clamp(min_count, max_count);
        let changes = self.unread.entry(range.sensor).or_default();
        changes.push(UnreadChange {
            kind,
            range_ms: range.from_ms..range.to_ms,
            proof,
        });
        if changes.len() > limit {
            merge_unread_changes(changes);
        }
    }

    pub fn list_changes(&self) -> impl Iterator<Item = Change> {
        self.unread.iter().flat_map(|(&sensor, changes)| {
            changes.iter().map(move |change| Change {
                kind: change.kind,
                range: SensorRange::new(sensor, change.range_ms.start, change.range_ms.end),
            })
        })
    }

    /// Removes `range` from the changes that `is_selected` accepts. Returns whether one overlapped it.
    fn remove_range(&mut self, range: SensorRange, is_selected: fn(ChangeKind) -> bool) -> bool {
        let Some(changes) = self.unread.get_mut(&range.sensor) else {
            return false;
        };
        let is_removed = |change: &mut UnreadChange| {
            is_selected(change.kind)
                && is_overlapping(&change.range_ms, &(range.from_ms..range.to_ms))
        };
        let removed = Vec::from_iter(changes.extract_if(.., is_removed));
        for change in &removed {
            let Range { start, end } = change.range_ms;
            let remainders = [start..range.from_ms, range.to_ms..end].into_iter();
            let remainders = remainders.filter(|range_ms| !range_ms.is_empty());
            changes.extend(remainders.map(|range_ms| UnreadChange {
                range_ms,
                ..*change
            }));
        }
        if changes.is_empty() {
            self.unread.remove(&range.sensor);
        }
        !removed.is_empty()
    }

    /// Returns the slot's proof for the refuted readings that default output omits. `proof` is its latest.
    pub fn get_omitted_rows_proof(&self, proof: Option<Proof>) -> Option<Proof> {
        let changes = self.unread.values().flatten();
        let refuted = changes.filter(|change| change.kind == ChangeKind::Refuted);
        (refuted.map(|change| change.proof)).fold(proof, get_earlier_proof)
    }
}

impl ChangeLogs {
    pub fn add_gap(&mut self, range: SensorRange) {
        if range.from_ms < range.to_ms {
            (self.gaps_ms.entry(range.sensor).or_default()).insert(range.from_ms..range.to_ms);
        }
    }

    pub fn remove_gaps(&mut self, range: SensorRange) {
        if let Some(gaps_ms) = self.gaps_ms.get_mut(&range.sensor)
            && range.from_ms < range.to_ms
        {
            gaps_ms.remove(range.from_ms..range.to_ms);
            if gaps_ms.is_empty() {
                self.gaps_ms.remove(&range.sensor);
            }
        }
    }

    /// Iterates over the whole gaps that overlap `range`.
    pub fn list_gaps(&self, range: SensorRange) -> impl Iterator<Item = Range<u64>> {
        let gaps_ms = self.gaps_ms.get(&range.sensor).into_iter();
        (gaps_ms.flat_map(move |gaps_ms| gaps_ms.overlapping(range.from_ms..range.to_ms))).cloned()
    }

    pub fn has_gap(&self, range: SensorRange) -> bool {
        self.list_gaps(range).next().is_some()
    }

    /// Records what the slot `slot_index` has named since [`SlotLog::proof`].
    pub fn add_change(&mut self, slot_index: usize, change: Change) {
        if (change.kind != ChangeKind::Added || self.has_gap(change.range))
            && !self.receive_times.is_known(change)
        {
            let log = &mut self.logs[slot_index];
            log.add_change(change, log.proof);
        }
    }

    /// Records that the slot `slot_index` may have added readings to any gap.
    pub fn reset_log(&mut self, slot_index: usize) {
        let (log, kind) = (&mut self.logs[slot_index], ChangeKind::Added);
        for &sensor in self.gaps_ms.keys() {
            let range = SensorRange::new(sensor, 0, u64::MAX);
            log.remove_range(range, |kind| kind == ChangeKind::Added);
            log.add_change(Change { kind, range }, None);
        }
    }

    /// Records an evaluation of `range` with the bitmap `counted_slots`. Returns the bitmap of the other
    /// slots that have added readings to it, which the open range must remember.
    pub fn mark_read(&mut self, range: SensorRange, counted_slots: u16) -> u16 {
        let mut unread_slots = 0;
        for (index, log) in self.logs.iter_mut().enumerate() {
            if counted_slots >> index & 1 == 1 {
                log.remove_range(range, |_| true);
            } else if log.remove_range(range, |kind| kind == ChangeKind::Added) {
                unread_slots |= 1 << index;
            }
        }
        self.remove_gaps(range);
        unread_slots
    }

    /// Returns the bitmap of the slots with an unread change in `range`.
    pub fn find_unread_slots(&self, range: SensorRange) -> u16 {
        let has_change = |log: &SlotLog| {
            (log.unread.get(&range.sensor).into_iter().flatten())
                .any(|change| is_overlapping(&change.range_ms, &(range.from_ms..range.to_ms)))
        };
        (self.logs.iter().rev()).fold(0, |slots, log| slots << 1 | u16::from(has_change(log)))
    }

    /// Drops the added readings that lie in no gap any more, and the lowered times that the caller has.
    pub fn drop_known_changes(&mut self) {
        for log in &mut self.logs {
            log.unread.retain(|sensor, changes| {
                let (gaps_ms, sealed_ms) = (self.gaps_ms.get(sensor), self.sealed_ms.get(sensor));
                changes.retain(|change| {
                    let (kind, Range { start, end }) = (change.kind, change.range_ms.clone());
                    let range = SensorRange::new(*sensor, start, end);
                    match kind {
                        ChangeKind::Added => gaps_ms.is_some_and(|own| own.overlaps(&(start..end))),
                        ChangeKind::Lowered(_) => {
                            (list_unsealed_parts(sealed_ms, &change.range_ms).next()).is_some()
                                && !self.receive_times.is_known(Change { kind, range })
                        }
                        ChangeKind::Revised | ChangeKind::Refuted => true,
                    }
                });
                !changes.is_empty()
            });
        }
    }

    /// A quorum read may have shown the refuted readings of a sensor that has just been declared, so no
    /// earlier proof may stand for a copy without them.
    pub fn discard_proofs_of_shown_changes(&mut self, registry: &Registry) {
        for (sensor, changes) in self.logs.iter_mut().flat_map(|log| &mut log.unread) {
            for change in changes {
                if change.kind == ChangeKind::Refuted && is_shown(registry, *sensor, change.kind) {
                    change.proof = None;
                }
            }
        }
    }

    /// Iterates over the parts of `change` that can differ from the caller's copy.
    fn list_parts<'a>(
        &'a self,
        sensor: SensorId,
        change: &'a UnreadChange,
    ) -> impl Iterator<Item = Range<u64>> {
        let Range { start, end } = change.range_ms;
        let is_added = change.kind == ChangeKind::Added;
        let gaps_ms = is_added.then(|| self.list_gaps(SensorRange::new(sensor, start, end)));
        let is_lowered = matches!(change.kind, ChangeKind::Lowered(_));
        let sealed_ms = self.sealed_ms.get(&sensor).filter(|_| is_lowered);
        let unsealed_ms = (!is_added).then(|| list_unsealed_parts(sealed_ms, &change.range_ms));
        (gaps_ms.into_iter().flatten())
            .map(move |gap_ms| gap_ms.start.max(start)..gap_ms.end.min(end))
            .chain(unsealed_ms.into_iter().flatten())
    }

    /// Returns, in ascending order, the ranges whose default output is not complete as of `proof`.
    /// `slot_proofs` has the latest proof of each slot.
    pub fn list_lagging_ranges(
        &self,
        registry: &Registry,
        slot_proofs: &[Option<Proof>],
        proof: &Proof,
    ) -> Vec<ChangedRange> {
        let quorum_size = registry.parameters().quorum.size();
        let is_lagging = |own: Option<Proof>| Proof::is_before(own, proof);
        let sensors = BTreeSet::from_iter(self.logs.iter().flat_map(|log| log.unread.keys()));
        let mut ranges = Vec::<ChangedRange>::new();
        for &sensor in sensors {
            let unaffected = (self.logs.iter().zip(slot_proofs))
                .map(|(log, own)| own.filter(|_| !log.unread.contains_key(&sensor)));
            if !is_lagging(Proof::combine(unaffected, quorum_size)) {
                continue;
            }
            let mut bounds = self.list_bounds(registry, sensor);
            bounds.sort_by_key(|bound| (bound.0, !bound.1));
            // By slot, the number of changes at the present time, and the earliest proof since it had none.
            let mut states = SmallVec::<[_; MAX_SLOTS]>::from_iter(
                slot_proofs.iter().map(|own| (0_usize, *own)),
            );
            for pair in bounds.windows(2) {
                let ((from_ms, is_start, index, earlier), to_ms) = (pair[0], pair[1].0);
                let (count, own) = states[index];
                states[index] = match (is_start, count) {
                    (true, _) => (count + 1, get_earlier_proof(own, earlier)),
                    (false, 1) => (0, slot_proofs[index]),
                    (false, _) => (count - 1, own),
                };
                let combined = Proof::combine(states.iter().map(|state| state.1), quorum_size);
                if from_ms < to_ms && is_lagging(combined) {
                    let counts = states.iter().rev().map(|state| u16::from(state.0 > 0));
                    ranges.push(ChangedRange {
                        range: SensorRange::new(sensor, from_ms, to_ms),
                        slots: counts.fold(0, |slots, bit| slots << 1 | bit),
                        proof: combined,
                    });
                }
            }
        }
        ranges
    }

    /// Returns the start and the end of each shown change of `sensor`: its time, whether it is a start,
    /// the slot index and the proof.
    fn list_bounds(
        &self,
        registry: &Registry,
        sensor: SensorId,
    ) -> Vec<(u64, bool, usize, Option<Proof>)> {
        let mut bounds = Vec::new();
        for (index, log) in self.logs.iter().enumerate() {
            let changes = log.unread.get(&sensor).into_iter().flatten();
            for change in changes.filter(|change| is_shown(registry, sensor, change.kind)) {
                for part_ms in self.list_parts(sensor, change) {
                    bounds.push((part_ms.start, true, index, change.proof));
                    bounds.push((part_ms.end, false, index, None));
                }
            }
        }
        bounds
    }

    /// Returns where the unread changes of the slot `slot_index` end within `range`, or 0.
    pub fn find_last_change_ms(&self, slot_index: usize, range: SensorRange) -> u64 {
        let changes = self.logs[slot_index]
            .unread
            .get(&range.sensor)
            .into_iter()
            .flatten();
        (changes.flat_map(|change| self.list_parts(range.sensor, change)))
            .filter(|part_ms| part_ms.start < range.to_ms)
            .fold(0, |last_ms, part_ms| {
                last_ms.max(part_ms.end.min(range.to_ms))
            })
    }

    /// Returns the first result of `select_part` for the unread changes of the slot `slot_index`. It starts
    /// after the sensor of the previous result, so that no sensor delays the others.
    pub fn find_next_change(
        &mut self,
        slot_index: usize,
        select_part: impl Fn(SensorRange) -> Option<SensorRange>,
    ) -> Option<SensorRange> {
        let log = &self.logs[slot_index];
        let first = (log.last_sensor).map_or(SensorId(0), |last| SensorId(last.0.wrapping_add(1)));
        let mut sensors = log.unread.range(first..).chain(log.unread.range(..first));
        let range = sensors.find_map(|(&sensor, changes)| {
            (changes.iter())
                .flat_map(|change| self.list_parts(sensor, change))
                .find_map(|part_ms| {
                    select_part(SensorRange::new(sensor, part_ms.start, part_ms.end))
                })
        })?;
        self.logs[slot_index].last_sensor = Some(range.sensor);
        Some(range)
    }
}
