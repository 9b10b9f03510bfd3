//! Which ranges a follower polls: it opens those that the change logs name, and releases the idle ones.
//!
//! The times in this module only trade memory against requests. A released range is as current as an open
//! one, because the logs name whatever changes in it.

use pastnet_evidence::read::{Change, ChangeKind, ChangeReport, SensorRange};
use pastnet_protocol::SensorId;

use super::change_logs::{ChangedRange, LogPosition};
use super::ranges::OpenRange;
use super::slot::Slot;
use super::{CellFollower, Proof};

/// A sensor's last range stays open for at least this many sample periods.
const TAIL_IDLE_PERIODS: u64 = 4;
/// After this much silence it is released as soon as it has been read. That exceeds a backlog's age.
const DEAD_SENSOR_MS: u64 = BACKLOG_MS + 86_400_000;
/// Above this many open ranges of a sensor, those other than the last are released sooner: when they are idle,
/// and at an age that a captured slot cannot extend by changing its listing.
const MAX_KEPT_RANGES: usize = 8;
const EXCESS_IDLE_MS: u64 = 30_000;
const MAX_EXCESS_AGE_MS: u64 = 600_000;
/// The most named ranges that await their first evaluation.
const MAX_NAMED_RANGES: usize = 4096;
/// Changes within this many sample periods are read as one range, since they share their evidence.
const MERGED_PERIODS: u64 = 200;
/// A backlog arrives in a gap. The follower keeps pushed testimony only for open ranges, so it opens this
/// much of the gap around a change that a quorum needs.
const BACKLOG_MS: u64 = 7 * 86_400_000;
/// Of a slot's changes that no quorum needs, one range is read in this time, after a burst.
const OPTIONAL_INTERVAL_MS: u64 = 10_000;
const OPTIONAL_BURST: u64 = 32;
/// The length of such a range, in sample periods.
const OPTIONAL_PERIODS: u64 = 1000;
/// A slot that is this far behind the others, and two poll intervals, counts as unreachable.
const SLOT_LAG_MS: u64 = 5000;

impl CellFollower {
    fn get_sample_period_ms(&self, sensor: SensorId) -> u64 {
        (self.view.0.get_sensor(sensor)).map_or(1, |definition| definition.sample_period_ms.max(1))
    }

    /// Returns how far each slot's log has been read, or `None` while updates await the caller. A later
    /// follower can start with them, if the caller has stored the updates so far.
    pub fn list_log_positions(&self) -> Option<Vec<LogPosition>> {
        let create_position = |slot: &Slot| {
            let log = &self.change_logs.logs[usize::from(slot.index)];
            let unread =
                (self.ranges.iter()).filter(|open| open.unread_slots & slot.get_bit() != 0);
            let added = unread.map(|open| Change {
                kind: ChangeKind::Added,
                range: open.range,
            });
            Some(LogPosition {
                station: slot.station,
                cursor: log.cursor?,
                unread_changes: log.list_changes().chain(added).collect(),
            })
        };
        (self.updates.is_empty()).then(|| self.slots.iter().filter_map(create_position).collect())
    }

    /// Records the `report` of the slot `slot_index`, whose listings of `changed_ranges` differ.
    pub(super) fn record_changes(
        &mut self,
        slot_index: usize,
        report: &ChangeReport,
        changed_ranges: &[SensorRange],
    ) {
        let (registry, bit) = (&self.view.0, self.slots[slot_index].get_bit());
        if report.is_reset {
            self.change_logs.reset_log(slot_index);
            (self.ranges.iter_mut()).for_each(|open| open.unread_slots |= bit);
        }
        let trusted_from_ms = registry.get_trusted_from_ms(self.cell);
        let tails = (changed_ranges.iter()).filter(|range| range.to_ms == u64::MAX);
        let added = tails.map(|&range| Change {
            kind: ChangeKind::Added,
            range,
        });
        let is_valid = |Change { range, .. }: &&Change| {
            range.from_ms < range.to_ms
                && range.sensor.cell() == self.cell
                && range.sensor.number() < registry.get_next_sensor_number(self.cell)
        };
        for mut change in report.changes.iter().filter(is_valid).copied().chain(added) {
            let sensor = change.range.sensor;
            // A seal may have replaced the testimony, and its signers decide the verdict.
            if matches!(change.kind, ChangeKind::Revised | ChangeKind::Lowered(_))
                && change.range.from_ms < trusted_from_ms
            {
                change.kind = change.kind.generalize();
                self.pool.remove_testimony(sensor);
                (self.ranges.get_sensor_ranges_mut(sensor).iter_mut())
                    .for_each(|open| open.evidence_search = None);
            }
            for open in self.ranges.list_overlapping(change.range) {
                (open.is_changed, open.unread_slots) = (true, open.unread_slots | bit);
            }
            self.change_logs.add_change(slot_index, change);
        }
        let log = &mut self.change_logs.logs[slot_index];
        (log.cursor, log.proof) = (Some(report.cursor), self.slots[slot_index].session.proof);
    }

    /// Returns the ranges outside the evaluated ones that are not complete as of `proof`.
    pub(super) fn list_changed_ranges(&self, proof: &Proof) -> Vec<ChangedRange> {
        let slot_proofs = Vec::from_iter(self.slots.iter().map(Slot::get_proof));
        (self.change_logs).list_lagging_ranges(&self.view.0, &slot_proofs, proof)
    }

    /// Returns the proof as of which the caller also has the rows that default output omits.
    pub(super) fn get_omitted_rows_proof(&self) -> Option<Proof> {
        let slots = self.change_logs.logs.iter().zip(&self.slots);
        let proofs = slots.map(|(log, slot)| log.get_omitted_rows_proof(slot.get_proof()));
        Proof::combine(proofs, self.view.0.parameters().quorum.size())
    }

    /// Returns the bitmap of the slots whose proof is at most a few rounds older than `proof`.
    fn find_reachable_slots(&self, proof: &Proof) -> u16 {
        let lag_ms = SLOT_LAG_MS + 2 * self.options.poll_interval_ms;
        let is_reachable = |slot: &&Slot| {
            (slot.get_proof())
                .is_some_and(|own| own.requested_at_ms + lag_ms >= proof.requested_at_ms)
        };
        (self.slots.iter().filter(is_reachable)).fold(0, |slots, slot| slots | slot.get_bit())
    }

    /// Returns the first part of `range` that is neither open nor left to the caller.
    fn find_unopened_part(&self, mut range: SensorRange) -> Option<SensorRange> {
        let deferred_ms = self.deferred_until_ms.get(&range.sensor);
        range.from_ms = range.from_ms.max(deferred_ms.copied().unwrap_or(0));
        self.ranges.list_closed_parts(range).into_iter().next()
    }

    /// Iterates over those of `changed` that must be opened, because under `q` reachable slots have no change there.
    pub(super) fn list_needed_ranges<'a>(
        &'a self,
        changed: &'a [ChangedRange],
        proof: &Proof,
    ) -> impl Iterator<Item = &'a ChangedRange> + use<'a> {
        let (reachable_slots, quorum) = (
            self.find_reachable_slots(proof),
            self.view.0.parameters().quorum,
        );
        changed.iter().filter(move |changed| {
            ((reachable_slots & !changed.slots).count_ones() as usize) < quorum.size()
                && self.find_unopened_part(changed.range).is_some()
        })
    }

    /// Opens ranges for the unread changes, before a round.
    pub(super) fn open_named_ranges(&mut self) {
        self.change_logs.drop_known_changes();
        self.change_logs
            .receive_times
            .expire_generation(self.now_ms);
        let Some(proof) = self.proof else {
            return;
        };
        let changed = self.list_changed_ranges(&proof);
        let mut needed = Vec::from_iter(
            (self.list_needed_ranges(&changed, &proof))
                .map(|changed| self.widen_to_gaps(changed.range, BACKLOG_MS)),
        );
        needed.dedup_by(|later, earlier| {
            let max_ms = MERGED_PERIODS.saturating_mul(self.get_sample_period_ms(later.sensor));
            let is_merged = later.sensor == earlier.sensor
                && (later.from_ms <= earlier.to_ms
                    || later.to_ms.saturating_sub(earlier.from_ms) <= max_ms);
            if is_merged {
                earlier.to_ms = earlier.to_ms.max(later.to_ms);
            }
            is_merged
        });
        // The latest first, so that history does not delay new readings.
        needed.sort_by_key(|range| std::cmp::Reverse(range.to_ms));
        let named_count = self.ranges.iter().filter(|open| open.is_named).count();
        needed.truncate(MAX_NAMED_RANGES.saturating_sub(named_count));
        for range in needed {
            self.open_named_range(range, (&changed, proof), 0);
        }
        // The links are busy with what a quorum needs, such as a backlog.
        if (self.ranges.iter()).any(|open| !open.is_reported && open.held_until_ms == 0) {
            return;
        }
        let reachable_slots = self.find_reachable_slots(&proof);
        for index in (0..self.slots.len()).filter(|index| reachable_slots >> index & 1 == 1) {
            while let Some(range) = self.take_optional_range(index) {
                // The slot may answer after the quorum, and the range must not close before that.
                let held_until_ms = self.now_ms + SLOT_LAG_MS + 2 * self.options.poll_interval_ms;
                self.open_named_range(range, (&changed, proof), held_until_ms);
            }
        }
    }

    /// Returns the next range to read for the slot `slot_index` alone, unless it has used up its rate.
    fn take_optional_range(&mut self, slot_index: usize) -> Option<SensorRange> {
        let replenished_at_ms = self.change_logs.logs[slot_index].replenished_at_ms;
        let (burst, interval_ms) = match self.now_ms < self.congested_until_ms {
            true => (1, 10 * OPTIONAL_INTERVAL_MS),
            false => (OPTIONAL_BURST, OPTIONAL_INTERVAL_MS),
        };
        if replenished_at_ms >= self.now_ms + burst * OPTIONAL_INTERVAL_MS {
            return None;
        }
        let mut logs = std::mem::take(&mut self.change_logs);
        let range = logs.find_next_change(slot_index, |range| self.find_unopened_part(range));
        self.change_logs = logs;
        let mut range = range?;
        self.change_logs.logs[slot_index].replenished_at_ms =
            replenished_at_ms.max(self.now_ms) + interval_ms;
        // No reading is certified before its sensor's installation or in the future.
        let definition = self.view.0.get_sensor(range.sensor);
        let installed_at_ms = definition.map_or(0, |definition| definition.installed_at_ms);
        let length_ms = OPTIONAL_PERIODS.saturating_mul(self.get_sample_period_ms(range.sensor));
        let to_ms = (range.from_ms.max(installed_at_ms)).saturating_add(length_ms);
        // The neighbors share their sealed leaves, which each range would fetch again.
        let window = SensorRange { to_ms, ..range };
        range.to_ms = (range.to_ms).max(self.change_logs.find_last_change_ms(slot_index, window));
        if to_ms < self.proof?.as_of_ms {
            range.to_ms = range.to_ms.min(to_ms);
        }
        Some(self.widen_to_gaps(range, 0))
    }

    /// Extends `range` over the short gaps at its ends and over its sensor's last gap. Those end at
    /// final readings, so they can close. A gap whose end is within `margin_ms` counts as short.
    fn widen_to_gaps(&self, mut range: SensorRange, margin_ms: u64) -> SensorRange {
        let max_ms = MERGED_PERIODS.saturating_mul(self.get_sample_period_ms(range.sensor));
        let max_ms = max_ms.max(margin_ms);
        for gap_ms in self.change_logs.list_gaps(range) {
            let is_last = gap_ms.end == u64::MAX;
            if is_last || range.from_ms.saturating_sub(gap_ms.start) <= max_ms {
                range.from_ms = range.from_ms.min(gap_ms.start);
            }
            if is_last || gap_ms.end.saturating_sub(range.to_ms) <= max_ms {
                range.to_ms = range.to_ms.max(gap_ms.end);
            }
        }
        range
    }

    /// Opens the closed parts of `range`. They are complete as of `proof`, apart from those in `changed`.
    fn open_named_range(
        &mut self,
        mut range: SensorRange,
        (changed, proof): (&[ChangedRange], Proof),
        held_until_ms: u64,
    ) {
        let deferred_ms = self.deferred_until_ms.get(&range.sensor);
        range.from_ms = range.from_ms.max(deferred_ms.copied().unwrap_or(0));
        for part in self.ranges.list_closed_parts(range) {
            let start = changed.partition_point(|other| {
                (other.range.sensor, other.range.to_ms) <= (part.sensor, part.from_ms)
            });
            let overlapping = changed[start..].iter().take_while(|other| {
                other.range.sensor == part.sensor && other.range.from_ms < part.to_ms
            });
            let is_settled = |time_ms: u64| {
                let (from_ms, to_ms) = (time_ms.saturating_sub(1), time_ms.saturating_add(1));
                let around = SensorRange::new(part.sensor, from_ms, to_ms);
                !self.change_logs.has_gap(around)
                    && self.ranges.list_closed_parts(around) == [around]
            };
            let mut open = OpenRange::new(part, self.now_ms);
            open.proof = (overlapping.map(|other| other.proof))
                .fold(Some(proof), super::change_logs::get_earlier_proof);
            open.has_settled_ends = [part.from_ms, part.to_ms].map(is_settled);
            (open.is_named, open.unread_slots, open.held_until_ms) = (true, 0, held_until_ms);
            self.ranges.insert_range(open);
            self.mark_polls_incomplete();
        }
    }

    /// Releases the idle ranges that are complete as of `proof`, and returns them.
    pub(super) fn release_idle_ranges(&mut self, proof: &Proof) -> Vec<SensorRange> {
        let (registry, now_ms, max_idle_ms) =
            (&*self.view.0, self.now_ms, self.options.max_idle_ms);
        let silent_before_ms = proof.as_of_ms.saturating_sub(DEAD_SENSOR_MS);
        let is_idle = |open: &OpenRange, range_count: usize| {
            let idle_ms = now_ms.saturating_sub(open.reported_at_ms);
            let get_period_ms = || {
                let definition = registry.get_sensor(open.range.sensor);
                definition.map_or(0, |definition| definition.sample_period_ms)
            };
            // A restart would otherwise list the whole silence of a dead or never-heard sensor again.
            let is_dead = || {
                let installed_at_ms = (registry.get_sensor(open.range.sensor))
                    .map_or(0, |definition| definition.installed_at_ms);
                let times_ms = open.readings.iter().map(|reading| reading.timestamp_ms);
                let last_ms = times_ms.fold(open.range.from_ms.max(installed_at_ms), u64::max);
                last_ms < silent_before_ms
            };
            let is_due = match open.range.to_ms {
                u64::MAX if open.range.from_ms < silent_before_ms && is_dead() => true,
                u64::MAX => {
                    idle_ms >= max_idle_ms && idle_ms / TAIL_IDLE_PERIODS >= get_period_ms()
                }
                _ if range_count <= MAX_KEPT_RANGES => idle_ms >= max_idle_ms,
                _ => {
                    idle_ms >= EXCESS_IDLE_MS.min(max_idle_ms)
                        || now_ms >= open.opened_at_ms + MAX_EXCESS_AGE_MS
                }
            };
            is_due && open.record_count == registry.len() && open.is_releasable(proof)
        };
        let mut released = Vec::new();
        for ranges in self.ranges.0.values_mut() {
            let count = ranges.len();
            if ranges.iter().any(|open| is_idle(open, count)) {
                let mut kept = std::mem::take(ranges).into_vec();
                released.extend(kept.extract_if(.., |open| is_idle(open, count)));
                *ranges = kept.into();
                ranges.shrink_to_fit();
            }
        }
        for open in &released {
            self.change_logs.add_gap(open.range);
            let unfetched_slots = !open.fetched_slots * u16::from(open.lacks_evidence);
            for (index, log) in self.change_logs.logs.iter_mut().enumerate() {
                if (open.unread_slots | unfetched_slots) >> index & 1 == 1 {
                    let (kind, range) = (ChangeKind::Added, open.range);
                    log.add_change(Change { kind, range }, open.proof);
                }
            }
        }
        for opens in released.chunk_by(|left, right| left.range.sensor == right.range.sensor) {
            self.pool.prune_sensor(&self.ranges, opens[0].range.sensor);
        }
        released.iter().map(|open| open.range).collect()
    }
}
