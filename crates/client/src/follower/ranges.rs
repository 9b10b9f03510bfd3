//! The ranges that a follower polls.
//!
//! In an honest cell, certified readings have distinct indices and timestamps that ascend with them,
//! so nothing between two with consecutive indices can get a certificate. An **anchor** is a final reading.
//! The span between consecutive anchors is **settled**: it leaves the open range at once, and only a revised
//! or a refuted reading opens it again. An open range includes the anchors at its ends.

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, UnstableReading};
use pastnet_protocol::{MAX_SLOTS, SensorId};
use smallvec::SmallVec;

use super::Proof;
use super::change_logs::get_earlier_proof;
use crate::SensorMap;

/// Adjacent ranges merge while their total [`OpenRange::weight`] is below this. A station truncates
/// only a listing of at least twice the weight, so merging does not undo a needed split.
pub(super) const MAX_MERGED_WEIGHT: usize = 32;

/// The recent part of a stale range, which is read first.
const TAIL_MS: u64 = 60_000;

/// Certificates that some slots list, and fewer than `q`. An earlier reader may have reported them
/// as verified, so a view without their verdicts is complete only as of an earlier proof.
#[derive(Clone)]
pub(super) struct AwaitedCertificates {
    /// The proof that the view gets once all of `indices` are stable.
    pub proof: Proof,
    /// The indices, ascending, of all readings that were certified as of `proof`.
    pub indices: Vec<u32>,
    /// The timestamps of the unstable readings, and the bitmap of the counted slots that lack one.
    pub unstable: SensorRange,
    pub lagging_slots: u16,
    /// Whether no slot lists one. Slots may refuse it for good, so it does not hold the proof back.
    pub is_overdue: bool,
    /// Whether one is so old that the slots will not get it from each other.
    pub has_old_certificate: bool,
}

#[derive(Clone)]
pub(super) struct OpenRange {
    pub range: SensorRange,
    /// `range.from_ms`, or the timestamp of the earlier reading that refutes one at the start.
    evidence_from_ms: u64,
    /// The readings of the latest evaluation. Between evaluations only the certified ones have facts.
    pub readings: Vec<Reading>,
    /// The length of the registry at that evaluation.
    pub record_count: usize,
    /// The proof as of which `readings` are complete.
    pub proof: Option<Proof>,
    /// The bitmap of the slots whose listings `readings` follow from, unless `is_changed`.
    pub counted_slots: u16,
    /// The bitmap of the slots whose listings name evidence that the pool lacks.
    pub undelivered_slots: u16,
    /// Those of `undelivered_slots` that are yet to be asked, because only they list a row of a declared sensor.
    pub sole_listing_slots: u16,
    /// Whether a slot may hold evidence that changes a verdict, although no listing names it.
    pub lacks_evidence: bool,
    /// While it does, the length of the registry, and since when the slots are asked for that evidence.
    pub evidence_search: Option<(usize, u64)>,
    /// The bitmap of the slots that have sent or are sending their evidence of the whole range. A slot is
    /// removed if the registry or its entry in `seal_counts` changes.
    pub fetched_slots: u16,
    /// By slot, the number of sealed leaves in its latest evaluated listing, modulo 256.
    pub seal_counts: [u8; MAX_SLOTS],
    /// Whether an input has changed since the latest evaluation.
    pub is_changed: bool,
    /// Whether the caller has had an update of the whole range.
    pub is_reported: bool,
    /// The `requested_at_ms` of the cell's proof at the latest update.
    pub reported_at_ms: u64,
    pub opened_at_ms: u64,
    /// Whether a change log has named the range, and it has not been evaluated since. The caller has a copy,
    /// and the logs tell as of when that is complete.
    pub is_named: bool,
    /// Whether the start, and the end, was in a settled span when the range was opened.
    pub has_settled_ends: [bool; 2],
    /// Until this time no part closes while a slot has an unread change in the range.
    pub held_until_ms: u64,
    /// The bitmap of the slots that may have added a reading since an evaluation last counted them.
    pub unread_slots: u16,
    /// About the number of readings. At most `k` slots cannot raise it.
    pub weight: usize,
    pub awaited: Option<Box<AwaitedCertificates>>,
    /// The `as_of_ms` after which time alone can change the evaluation of a pending reading.
    pub expiry_ms: u64,
    /// The bitmap of the slots that have been asked for the evidence in this round.
    pub asked_slots: u16,
    /// When another slot may be asked.
    pub hedge_at_ms: u64,
}

impl OpenRange {
    pub fn new(range: SensorRange, now_ms: u64) -> Self {
        Self {
            range,
            evidence_from_ms: range.from_ms,
            readings: Vec::new(),
            record_count: 0,
            proof: None,
            counted_slots: 0,
            undelivered_slots: 0,
            sole_listing_slots: 0,
            lacks_evidence: false,
            evidence_search: None,
            fetched_slots: 0,
            seal_counts: [0; MAX_SLOTS],
            is_changed: true,
            is_reported: false,
            reported_at_ms: 0,
            opened_at_ms: now_ms,
            is_named: false,
            has_settled_ends: [false; 2],
            held_until_ms: 0,
            unread_slots: u16::MAX,
            weight: 0,
            awaited: None,
            expiry_ms: u64::MAX,
            asked_slots: 0,
            hedge_at_ms: 0,
        }
    }

    /// Returns the timestamps whose evidence the listings of the range can need.
    pub fn get_evidence_range(&self) -> SensorRange {
        SensorRange {
            from_ms: self.evidence_from_ms,
            ..self.range
        }
    }

    /// Removes the bitmap `slots` from `fetched_slots`, because their evidence may not have arrived.
    pub fn clear_fetched_slots(&mut self, slots: u16) {
        self.is_changed |= self.lacks_evidence && self.fetched_slots & slots != 0;
        self.fetched_slots &= !slots;
    }

    /// Returns the latest evaluation of the same reading as `reading`.
    pub fn find_reading(&self, reading: &Reading) -> Option<&Reading> {
        Reading::find_index(&self.readings, reading.as_reading_ref())
            .map(|index| &self.readings[index])
    }

    /// Returns whether the view is complete only as of a proof older than `proof`.
    pub fn is_lagging(&self, proof: &Proof) -> bool {
        Proof::is_before(self.proof, proof)
    }

    /// Returns whether the caller has the state of the range as of `proof`, and no request can improve it.
    pub fn is_releasable(&self, proof: &Proof) -> bool {
        self.is_reported
            && !self.is_changed
            && !self.is_lagging(proof)
            && self.awaited.is_none()
            && self.held_until_ms == 0
            && self.expiry_ms > proof.as_of_ms
    }

    /// Returns `requested_at_ms` of the latest proof that the view has or awaits.
    pub fn get_latest_request_ms(&self) -> u64 {
        let awaited = self.awaited.as_ref().map(|awaited| awaited.proof);
        awaited
            .or(self.proof)
            .map_or(0, |proof| proof.requested_at_ms)
    }

    /// Adopts `proof` if it is later than the present one. Returns whether it is.
    pub fn advance_proof(&mut self, proof: Option<Proof>) -> bool {
        let proof = proof.filter(|proof| self.is_lagging(proof));
        self.proof = proof.or(self.proof);
        proof.is_some()
    }

    /// Adopts `proof`, under which the range now has `readings`, or makes it await `unstable_readings`.
    /// `self.readings` are still the previous ones.
    pub fn update_proof(
        &mut self,
        proof: Proof,
        readings: &[Reading],
        unstable_readings: &[UnstableReading],
    ) {
        let get_reading = |unstable: &UnstableReading| &readings[unstable.reading_index];
        let is_listed = |unstable: &&UnstableReading| unstable.listing_slots != 0;
        let listed = unstable_readings.iter().filter(is_listed).map(get_reading);
        // The earlier proofs vouch for the earlier verdict, and not for the one that is unstable now.
        if listed.clone().any(|reading| {
            self.find_reading(reading).is_some_and(|previous| {
                previous.is_certified()
                    && !previous.verdict.is_pending()
                    && previous.verdict != reading.verdict
            })
        }) {
            self.proof = None;
        }
        let resolved = self.awaited.take_if(|awaited| {
            (listed.clone()).all(|reading| awaited.indices.binary_search(&reading.index).is_err())
        });
        self.advance_proof(resolved.map(|awaited| awaited.proof));
        let unstable = unstable_readings.iter().map(get_reading);
        let times_ms = unstable.clone().map(|reading| reading.timestamp_ms);
        let Some((from_ms, last_ms)) = times_ms.clone().min().zip(times_ms.max()) else {
            self.advance_proof(Some(proof));
            return;
        };
        let (proof, indices) = match self.awaited.take() {
            Some(awaited) => (awaited.proof, awaited.indices),
            None => {
                let certified = readings.iter().filter(|reading| reading.is_certified());
                let mut indices =
                    Vec::from_iter(certified.chain(unstable).map(|reading| reading.index));
                indices.sort_unstable();
                (proof, indices)
            }
        };
        let lagging_slots =
            (unstable_readings.iter()).fold(0, |slots, unstable| slots | !unstable.listing_slots);
        self.awaited = Some(Box::new(AwaitedCertificates {
            proof,
            indices,
            unstable: SensorRange {
                from_ms,
                to_ms: last_ms + 1,
                ..self.range
            },
            is_overdue: listed.count() < unstable_readings.len(),
            has_old_certificate: unstable_readings.iter().any(|unstable| unstable.is_overdue),
            lagging_slots: lagging_slots & self.counted_slots,
        }));
    }

    /// Ends this range at `time_ms`, and returns the rest, which no listing counts for yet.
    pub fn split_off(&mut self, time_ms: u64) -> Self {
        let range = SensorRange::new(self.range.sensor, time_ms, self.range.to_ms);
        let mut rest = Self::new(range, self.opened_at_ms);
        (rest.is_named, rest.unread_slots) = (self.is_named, self.unread_slots);
        rest.held_until_ms = self.held_until_ms;
        rest.has_settled_ends[1] = std::mem::take(&mut self.has_settled_ends[1]);
        self.range.to_ms = time_ms;
        let is_later = |reading: &mut Reading| reading.timestamp_ms >= time_ms;
        rest.readings.extend(self.readings.extract_if(.., is_later));
        (rest.proof, rest.record_count, rest.is_changed) = (self.proof, self.record_count, false);
        rest
    }

    /// Returns the parts of the range that stay open. `has_neighbors` says whether another open range or
    /// a gap ends at `from_ms`, and whether one starts at `to_ms`.
    pub fn list_open_parts(
        &self,
        has_neighbors: [bool; 2],
        is_anchor: impl Fn(&Reading) -> bool,
    ) -> Vec<SensorRange> {
        let (range, mut parts) = (self.range, Vec::<SensorRange>::new());
        let mut add_part = |from_ms, to_ms| match parts.last_mut() {
            Some(last) if last.to_ms > from_ms => last.to_ms = to_ms,
            _ => parts.push(SensorRange {
                from_ms,
                to_ms,
                ..range
            }),
        };
        let (mut previous, mut has_open_certificate) = (None::<&Reading>, false);
        for reading in (self.readings.iter()).filter(|reading| reading.is_certified()) {
            let is_ordered = previous.is_none_or(|previous| {
                previous.index < reading.index && previous.timestamp_ms <= reading.timestamp_ms
            });
            if !is_ordered || !is_anchor(reading) {
                has_open_certificate = true;
                continue;
            }
            let is_consecutive = match previous {
                Some(previous) => previous.index + 1 == reading.index,
                None => {
                    reading.index == 0
                        || self.has_settled_ends[0]
                        || reading.timestamp_ms == range.from_ms && !has_neighbors[0]
                }
            };
            if std::mem::take(&mut has_open_certificate) || !is_consecutive {
                let from_ms = previous.map_or(range.from_ms, |previous| previous.timestamp_ms);
                add_part(from_ms, reading.timestamp_ms + 1);
            }
            previous = Some(reading);
        }
        let last_ms = previous.map(|previous| previous.timestamp_ms);
        let is_end_settled = match self.has_settled_ends {
            [is_start_settled, true] => is_start_settled || last_ms.is_some(),
            _ => !has_neighbors[1] && last_ms == Some(range.to_ms - 1),
        };
        if has_open_certificate || range.to_ms == u64::MAX || !is_end_settled {
            add_part(last_ms.unwrap_or(range.from_ms), range.to_ms);
        }
        parts
    }

    /// Returns the state of `part`, which lies within this range.
    pub fn narrow_range(&self, part: SensorRange) -> Self {
        let kept = (self.readings.iter()).filter(|reading| part.contains(reading.timestamp_ms));
        let mut readings = Vec::with_capacity(kept.clone().count());
        readings.extend(kept.map(retain_reading));
        let is_awaited = |awaited: &&AwaitedCertificates| {
            awaited.unstable.from_ms < part.to_ms && part.from_ms < awaited.unstable.to_ms
        };
        // See `Listing::is_enclosed`.
        let first = readings
            .iter()
            .find(|reading| reading.timestamp_ms == part.from_ms);
        let evidence_from_ms = match first.is_none_or(Reading::is_certified) {
            true => part.from_ms,
            false => (self.readings.iter())
                .rfind(|reading| reading.is_certified() && reading.timestamp_ms < part.from_ms)
                .map_or(self.evidence_from_ms, |reading| reading.timestamp_ms),
        };
        Self {
            range: part,
            evidence_from_ms,
            has_settled_ends: [
                self.has_settled_ends[0] && part.from_ms == self.range.from_ms,
                self.has_settled_ends[1] && part.to_ms == self.range.to_ms,
            ],
            // Only new certificates narrow a range, so a backlog that is arriving keeps it young.
            opened_at_ms: match part == self.range && part.to_ms < u64::MAX {
                true => self.opened_at_ms,
                false => self.reported_at_ms.max(self.opened_at_ms),
            },
            weight: (self.weight * readings.len())
                .checked_div(self.readings.len())
                .unwrap_or(self.weight),
            readings,
            awaited: (self.awaited.as_deref().filter(is_awaited))
                .map(|awaited| awaited.clone().into()),
            ..*self
        }
    }
}

/// Returns what an [`OpenRange`] keeps of `reading`.
fn retain_reading(reading: &Reading) -> Reading {
    let facts = reading.facts.as_ref().filter(|_| reading.is_certified());
    Reading {
        payload: reading.payload.clone(),
        facts: facts.cloned(),
        ..*reading
    }
}

/// One sensor's open ranges, ascending. Mostly there is one, which ends at `u64::MAX`.
pub(super) type SensorRanges = SmallVec<[OpenRange; 1]>;

#[derive(Default)]
pub(super) struct OpenRanges(pub SensorMap<SensorRanges>);

impl OpenRanges {
    pub fn get_sensor_ranges(&self, sensor: SensorId) -> &[OpenRange] {
        self.0.get(sensor).map_or(&[], SmallVec::as_slice)
    }

    pub fn get_sensor_ranges_mut(&mut self, sensor: SensorId) -> &mut [OpenRange] {
        self.0
            .get_mut(sensor)
            .map_or(&mut [], SmallVec::as_mut_slice)
    }

    pub fn iter(&self) -> impl Iterator<Item = &OpenRange> {
        self.0.values().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut OpenRange> {
        self.0.values_mut().flatten()
    }

    pub fn list_overlapping(&mut self, range: SensorRange) -> impl Iterator<Item = &mut OpenRange> {
        (self.get_sensor_ranges_mut(range.sensor).iter_mut()).filter(move |open| {
            open.range.from_ms < range.to_ms && range.from_ms < open.range.to_ms
        })
    }

    /// Returns the parts of `range` that are not open.
    pub fn list_closed_parts(&self, range: SensorRange) -> Vec<SensorRange> {
        let ranges = self.get_sensor_ranges(range.sensor);
        let start = ranges.partition_point(|open| open.range.to_ms <= range.from_ms);
        let (mut parts, mut from_ms) = (Vec::new(), range.from_ms);
        for open in (ranges[start..].iter()).take_while(|open| open.range.from_ms < range.to_ms) {
            parts.push(SensorRange::new(range.sensor, from_ms, open.range.from_ms));
            from_ms = open.range.to_ms;
        }
        parts.push(SensorRange::new(range.sensor, from_ms, range.to_ms));
        parts.retain(|part| part.from_ms < part.to_ms);
        parts
    }

    /// Adds `open`, which overlaps no other range.
    pub fn insert_range(&mut self, open: OpenRange) {
        let ranges = self.0.get_or_insert_with(open.range.sensor, SmallVec::new);
        let index = ranges.partition_point(|other| other.range < open.range);
        ranges.insert(index, open);
    }

    /// Opens the closed parts of `range`, and has the others reported again.
    pub fn open_range(&mut self, range: SensorRange, now_ms: u64) {
        for open in self.list_overlapping(range) {
            (open.is_changed, open.is_reported) = (true, false);
            if std::mem::take(&mut open.is_named) {
                (open.proof, open.has_settled_ends) = Default::default();
            }
        }
        for part in self.list_closed_parts(range) {
            self.insert_range(OpenRange::new(part, now_ms));
        }
    }

    /// Splits each last range whose view is `2 * TAIL_MS` old, so that its history does not delay its
    /// new readings. `now_ms` is the follower's time, and `wall_ms` the stations'.
    pub fn split_stale_tails(&mut self, now_ms: u64, wall_ms: u64) {
        for ranges in self.0.values_mut() {
            if let Some(tail) = ranges.last_mut()
                && tail.range.to_ms == u64::MAX
                && tail.range.from_ms < wall_ms.saturating_sub(2 * TAIL_MS)
                && tail
                    .proof
                    .is_none_or(|proof| proof.requested_at_ms + 2 * TAIL_MS < now_ms)
            {
                let mut rest = tail.split_off(wall_ms - TAIL_MS);
                (tail.proof, tail.counted_slots, rest.proof) = (None, 0, None);
                tail.opened_at_ms = now_ms;
                ranges.push(rest);
            }
        }
    }
}

/// Merges adjacent small ranges, so that the span between them can close.
pub(super) fn merge_ranges(ranges: &mut SensorRanges) {
    ranges.dedup_by(|right, left| {
        let is_merged = left.range.to_ms == right.range.from_ms
            && left.proof.is_some()
            && !(left.is_named || right.is_named)
            // The next round would split such a tail again, and count its history as progress.
            && (right.proof.is_some() || right.range.to_ms < u64::MAX)
            && left.weight + right.weight < MAX_MERGED_WEIGHT;
        if is_merged {
            left.range.to_ms = right.range.to_ms;
            left.readings.append(&mut right.readings);
            (left.readings)
                .sort_by(|left, right| left.as_reading_ref().cmp(&right.as_reading_ref()));
            left.record_count = left.record_count.min(right.record_count);
            left.weight += right.weight;
            left.fetched_slots &= right.fetched_slots;
            left.proof = get_earlier_proof(left.proof, right.proof);
            left.has_settled_ends[1] = right.has_settled_ends[1];
            left.unread_slots |= right.unread_slots;
            left.held_until_ms = left.held_until_ms.max(right.held_until_ms);
            left.is_reported &= right.is_reported;
            left.reported_at_ms = left.reported_at_ms.max(right.reported_at_ms);
            (left.counted_slots, left.awaited) = (0, None);
        }
        is_merged
    });
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{SENSOR, START_MS};

    use super::*;

    #[test]
    fn history_is_read_once_while_the_tail_has_no_proof() {
        let mut ranges = OpenRanges::default();
        ranges.open_range(SensorRange::new(SENSOR, 0, u64::MAX), 0);
        ranges.split_stale_tails(0, START_MS);
        let sensor_ranges = ranges.0.get_mut(SENSOR).unwrap();
        sensor_ranges[0].is_reported = true;
        sensor_ranges[0].proof = Some(Proof {
            requested_at_ms: 0,
            expires_at_ms: 5000,
            as_of_ms: START_MS,
        });
        merge_ranges(sensor_ranges);
        ranges.split_stale_tails(20, START_MS + 20);
        let history = &ranges.get_sensor_ranges(SENSOR)[0];
        assert!(history.is_reported && history.proof.is_some());
        assert_eq!(history.range.to_ms, START_MS - TAIL_MS);
    }
}
