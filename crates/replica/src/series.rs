//! What the replica keeps in memory for one sensor: its open ranges, its gaps, the closed ranges that await
//! storing, and the history of its changes.
//!
//! The stored entry has the open ranges and the changes together. Whatever was learned after an entry
//! was written is therefore learned and logged again if the gateway crashes or the entry is restored.

use std::ops::Range;

use pastnet_client::rows::intersect_ranges;
use pastnet_evidence::{Reading, ReadingFacts, Verdict, VerdictContext};
use pastnet_protocol::{Payload, get_clock_error_ms};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::captures::Captures;
use crate::change_history::{ChangeHistory, ChangedRange};
use crate::database::StoredValue;
use crate::delays::Delays;
use crate::dependencies::{RecordDependencies, UNCERTIFIED_MS, get_latest_time_ms};
use crate::history::{EntryVersions, HOUR_MS};
use crate::run::Run;
use crate::series_changes::{RecordChanges, RecordEffects, limit_range_count};

/// A longer closed range without readings is stored as one range, and not as empty hours.
const MAX_EMPTY_HOURS: u64 = 48;
/// The default `k`. With a greater one, the follower's limit for one listing bounds the invented rows.
const MAX_INVENTING_STATIONS: usize = 2;
/// Beyond this many, the nearest of [`Series::irregular_ms`] merge.
const MAX_IRREGULAR_RANGES: usize = 512;

#[derive(Clone, Debug, Default)]
pub enum Content {
    /// The follower has not delivered the range yet.
    #[default]
    Unknown,
    /// The range was closed, and new records let further evidence change a verdict in it. The closed
    /// readings still apply. It has the time of that.
    Reopened(Instant),
    Followed(Run),
}

/// A range that the follower polls, or has yet to read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenRange {
    pub range_ms: Range<u64>,
    #[serde(skip)]
    pub content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    /// The records whose effects are in `changes`.
    pub dependencies: RecordDependencies,
    /// Until `q` slots have named the records of a new series, or of release 0.5, the earliest time of their terms.
    pub(crate) unacknowledged_from_ms: Option<u64>,
    /// The recoveries of the cell, before which nothing that is closed was read.
    pub recovery_count: usize,
    /// Only release 0.5 used this field.
    unused: u64,
    /// Ascending and disjoint.
    pub open_ranges: Vec<OpenRange>,
    /// Closed ranges without readings, which have no entry in the history.
    pub empty_ranges_ms: Vec<Range<u64>>,
    pub changes: ChangeHistory,
    /// The greatest time by which a closed reading was received or signed after its timestamp.
    pub(crate) max_delay_ms: u64,
    /// In an entry of release 0.5, the earliest timestamp of a closed reading without a certificate.
    first_uncertified_ms: u64,
    /// The closed ranges to which a reading can still be added; see [`pastnet_client::FollowerStart::gaps`].
    pub gaps_ms: RangeSet<u64>,
    pub entry_versions: EntryVersions,
    /// The time at which the series was last stored, and that of the entry which this process has loaded.
    pub version: u64,
    /// The declared stations whose effects are in the changes.
    pub captures: Captures,
    /// What the records that `q` slots have yet to name affect.
    pub(crate) unacknowledged_effects: Option<Box<RecordEffects>>,
    pub(crate) record_changes: Option<Box<RecordChanges>>,
    /// When the effects of a record were last logged. Every record can change the rows in `irregular_ms`.
    pub(crate) records_logged_ms: u64,
    /// These ranges include each closed reading without a certificate or a bound on its clock.
    pub irregular_ms: RangeSet<u64>,
    /// The ranges in which the follower has delivered readings. The stations' logs do not name those again,
    /// and seals lack some of them, so the archive cannot stand in for these ranges.
    pub followed_ms: RangeSet<u64>,
    /// The closed ranges whose readings are in the history table; see [`crate::table`].
    pub table_ranges_ms: RangeSet<u64>,
    /// Where the closed readings have such delays as `max_delay_ms`.
    pub delays: Delays,
    #[serde(skip)]
    pub loaded_version: u64,
    /// The ranges whose readings have been replaced, and of which the history may have the earlier ones.
    #[serde(skip)]
    replaced_ms: RangeSet<u64>,
    /// The closed ranges that are not in the history yet. A later one replaces what it overlaps.
    #[serde(skip)]
    pub unstored: Vec<Run>,
    /// Whether the follower has delivered every open range. The change feed asks that of every sensor.
    #[serde(skip)]
    is_followed: bool,
    /// Whether the cell has scheduled the series for storing.
    #[serde(skip)]
    pub is_scheduled: bool,
    /// The result of a search for the latest verified reading, until the next change.
    #[serde(skip)]
    pub found_latest: Option<Box<Option<Reading>>>,
}

impl StoredValue for Series {
    const KIND: u8 = 0;
}

/// Returns whether `reading` has a row, and is verified or would be with a quorum.
pub fn has_verified_row(reading: &Reading) -> bool {
    (reading.verdict == Verdict::Verified
        || reading.verdict == Verdict::NoQuorum && reading.is_anchored)
        && Payload::decode(&reading.payload).is_ok_and(|payload| !payload.is_closing())
}

/// Returns whether further evidence can change the verdict of `reading`, which is in a closed range.
pub fn needs_reopening(reading: &Reading) -> bool {
    reading.is_certified() && !reading.is_final()
}

pub fn is_overlapping(first: &Range<u64>, second: &Range<u64>) -> bool {
    !intersect_ranges(first, second).is_empty()
}

impl OpenRange {
    pub fn get_run(&self) -> Option<&Run> {
        match &self.content {
            Content::Followed(run) => Some(run),
            _ => None,
        }
    }

    /// Returns whether the follower has yet to deliver the range.
    fn is_awaited(&self) -> bool {
        matches!(self.content, Content::Unknown | Content::Reopened(_))
    }

    fn narrow(&self, range_ms: Range<u64>) -> Self {
        let content = match &self.content {
            Content::Followed(run) => Content::Followed(run.narrow(&range_ms)),
            content => content.clone(),
        };
        Self { range_ms, content }
    }
}

impl Series {
    pub fn new(dependencies: RecordDependencies, recovery_count: usize) -> Self {
        Self {
            dependencies,
            unacknowledged_from_ms: Some(0),
            recovery_count,
            unused: 0,
            open_ranges: vec![OpenRange {
                range_ms: 0..u64::MAX,
                content: Content::Unknown,
            }],
            empty_ranges_ms: Vec::new(),
            changes: ChangeHistory::default(),
            max_delay_ms: 0,
            first_uncertified_ms: u64::MAX,
            gaps_ms: RangeSet::new(),
            entry_versions: EntryVersions::default(),
            version: 0,
            captures: Captures::default(),
            unacknowledged_effects: None,
            record_changes: None,
            records_logged_ms: 0,
            irregular_ms: RangeSet::new(),
            followed_ms: RangeSet::new(),
            table_ranges_ms: RangeSet::new(),
            delays: Delays::default(),
            loaded_version: 0,
            replaced_ms: RangeSet::new(),
            unstored: Vec::new(),
            is_followed: false,
            is_scheduled: false,
            found_latest: None,
        }
    }

    /// Completes a series that has been loaded from its entry.
    pub fn finish_loading(&mut self) {
        self.loaded_version = self.version;
        // An entry of release 0.5 does not say which of its readings are from the follower, or delayed.
        if self.version == 0 {
            let open_ms = self.open_ranges.iter().map(|open| open.range_ms.clone());
            for closed_ms in RangeSet::from_iter(open_ms).gaps(&(0..u64::MAX)) {
                self.followed_ms.insert(closed_ms.clone());
                self.delays.add_range(closed_ms, self.max_delay_ms);
            }
        }
        let from_ms = std::mem::replace(&mut self.first_uncertified_ms, u64::MAX);
        (self.irregular_ms).extend((from_ms < u64::MAX).then_some(from_ms..u64::MAX));
    }

    /// Iterates over the open ranges that the follower has yet to deliver.
    pub fn list_awaited_ranges(&self) -> impl Iterator<Item = &Range<u64>> {
        let open_ranges = if self.is_followed {
            &[]
        } else {
            &self.open_ranges[..]
        };
        (open_ranges.iter().filter(|open| open.is_awaited())).map(|open| &open.range_ms)
    }

    /// Returns the closed ranges that have no reading from the follower, but only from the archive.
    pub fn list_sealed_ranges(&self) -> RangeSet<u64> {
        let mut sealed_ms = RangeSet::from_iter(self.followed_ms.gaps(&(0..u64::MAX)));
        sealed_ms.extend(self.table_ranges_ms.iter().cloned());
        (self.open_ranges.iter()).for_each(|open| sealed_ms.remove(open.range_ms.clone()));
        sealed_ms
    }

    /// Returns whether the follower has delivered each part of `range_ms`, and some have left memory.
    pub fn has_closed_part(&self, range_ms: &Range<u64>) -> bool {
        let mut followed_until_ms = range_ms.start;
        for open in
            (self.open_ranges.iter()).filter(|open| is_overlapping(&open.range_ms, range_ms))
        {
            if open.is_awaited() {
                return false;
            } else if open.range_ms.start <= followed_until_ms {
                followed_until_ms = open.range_ms.end;
            }
        }
        followed_until_ms < range_ms.end
    }

    pub(crate) fn log_change(&mut self, now_ms: u64, range_ms: Range<u64>, has_removal: bool) {
        self.found_latest = None;
        if !range_ms.is_empty() {
            (self.changes).add_change(
                now_ms,
                ChangedRange {
                    range_ms,
                    has_removal,
                },
            );
        }
    }

    /// Replaces the open ranges in `range_ms` by `inserted`, which ascend and lie in it.
    fn replace_open_ranges(
        &mut self,
        range_ms: &Range<u64>,
        inserted: impl IntoIterator<Item = OpenRange>,
    ) {
        let start = (self.open_ranges).partition_point(|open| open.range_ms.end <= range_ms.start);
        let end = (self.open_ranges).partition_point(|open| open.range_ms.start < range_ms.end);
        let replaced = &self.open_ranges[start..end];
        let before = (replaced
            .first()
            .filter(|open| open.range_ms.start < range_ms.start))
        .map(|open| open.narrow(open.range_ms.start..range_ms.start));
        let after = (replaced
            .last()
            .filter(|open| range_ms.end < open.range_ms.end))
        .map(|open| open.narrow(range_ms.end..open.range_ms.end));
        (self.open_ranges).splice(start..end, before.into_iter().chain(inserted).chain(after));
        self.open_ranges.shrink_to_fit();
        if !self.gaps_ms.is_empty() {
            self.gaps_ms.remove(range_ms.clone());
        }
        self.is_followed = !self.open_ranges.iter().any(OpenRange::is_awaited);
    }

    /// Opens the closed parts of `range_ms`, and returns them.
    pub fn reopen_range(&mut self, range_ms: Range<u64>, content: &Content) -> Vec<Range<u64>> {
        let open_ranges_ms =
            RangeSet::from_iter(self.open_ranges.iter().map(|open| open.range_ms.clone()));
        let closed_ranges_ms = Vec::from_iter(open_ranges_ms.gaps(&range_ms));
        for range_ms in &closed_ranges_ms {
            let content = content.clone();
            self.replace_open_ranges(
                range_ms,
                [OpenRange {
                    range_ms: range_ms.clone(),
                    content,
                }],
            );
            self.found_latest = None;
        }
        closed_ranges_ms
    }

    /// Makes a gap of the followed parts of `range_ms`, and moves their readings out of memory.
    pub fn release_range(&mut self, context: &VerdictContext, range_ms: &Range<u64>) {
        let runs = self.open_ranges.iter().filter_map(OpenRange::get_run);
        let runs = runs.filter(|run| is_overlapping(&run.range_ms, range_ms));
        for run in Vec::from_iter(runs.map(|run| run.narrow(range_ms))) {
            let readings = Vec::from_iter(run.list_facts(0..u64::MAX));
            self.add_unstored_range(context, run.range_ms.clone(), &Vec::from_iter(&readings));
            self.replace_open_ranges(&run.range_ms, []);
            self.gaps_ms.insert(run.range_ms);
        }
        // A search has ended at the open ranges.
        self.found_latest = None;
    }

    /// Returns the runs for the history and the versions of its present entries. The entries that the runs
    /// replace are outdated from `version` on, which must exceed all earlier ones.
    pub fn take_unstored_runs(&mut self, version: u64) -> (Vec<Run>, EntryVersions) {
        let (runs, previous) = (
            std::mem::take(&mut self.unstored),
            self.entry_versions.clone(),
        );
        for run in (runs.iter()).filter(|run| self.replaced_ms.overlaps(&run.range_ms)) {
            self.entry_versions
                .raise_version(run.range_ms.start / HOUR_MS, version);
        }
        // An open range replaces the history when it closes.
        let open_ms =
            RangeSet::from_iter(self.open_ranges.iter().map(|open| open.range_ms.clone()));
        let replaced_ms = self.replaced_ms.intersection(&open_ms).collect();
        (self.replaced_ms, self.version) = (replaced_ms, version);
        (runs, previous)
    }

    /// Replaces the readings of `range_ms` by those of `readings` that are in it, and closes it but for
    /// `open_ranges_ms`, which ascend. Logs the rows that differ under `context`: from `previous` if
    /// the range has a closed part, and all of them without that.
    pub fn apply_update(
        &mut self,
        (now_ms, context): (u64, &VerdictContext),
        (range_ms, previous): (&Range<u64>, Option<Vec<Reading>>),
        readings: &[&ReadingFacts],
        open_ranges_ms: &[Range<u64>],
    ) {
        if range_ms.is_empty() {
            return;
        }
        let (mut versions, mut followed_until_ms) = (SmallVec::<[_; 16]>::new(), range_ms.start);
        for open in
            (self.open_ranges.iter()).filter(|open| is_overlapping(&open.range_ms, range_ms))
        {
            if let Content::Followed(run) = &open.content
                && open.range_ms.start <= followed_until_ms
            {
                versions.extend(
                    run.list_facts(range_ms.clone())
                        .map(|facts| (context.evaluate(&facts), false)),
                );
                followed_until_ms = open.range_ms.end;
            }
        }
        let is_followed = followed_until_ms >= range_ms.end;
        if !is_followed {
            self.replaced_ms.insert(range_ms.clone());
            versions.clear();
            versions.extend(
                previous
                    .iter()
                    .flatten()
                    .map(|reading| (reading.clone(), false)),
            );
        }
        if !is_followed && previous.is_none() {
            self.log_change(now_ms, range_ms.clone(), true);
        } else {
            let current = readings
                .iter()
                .filter(|facts| range_ms.contains(&facts.timestamp_ms));
            versions.extend(current.map(|facts| (context.evaluate(facts), true)));
            for changed in compare_readings(range_ms, &mut versions) {
                self.log_change(now_ms, changed.range_ms, changed.has_removal);
            }
        }
        let mut closed_from_ms = range_ms.start;
        for open_ms in open_ranges_ms.iter().chain([&(range_ms.end..range_ms.end)]) {
            self.add_unstored_range(context, closed_from_ms..open_ms.start, readings);
            closed_from_ms = open_ms.end;
        }
        let open_ranges = open_ranges_ms.iter().map(|range_ms| OpenRange {
            range_ms: range_ms.clone(),
            content: Content::Followed(Run::new(range_ms.clone(), readings.iter().copied())),
        });
        self.replace_open_ranges(range_ms, open_ranges);
    }

    /// Records that closed readings in `range_ms` were received and signed within `delay_ms`.
    pub fn add_delay(&mut self, range_ms: Range<u64>, delay_ms: u64) {
        self.max_delay_ms = self.max_delay_ms.max(delay_ms);
        self.delays.add_range(range_ms, delay_ms);
    }

    /// Closes the awaited `range_ms`, whose readings the history table has. `delay_ms` bounds their times.
    pub fn close_from_table(&mut self, now_ms: u64, range_ms: Range<u64>, delay_ms: u64) {
        self.add_delay(range_ms.clone(), delay_ms);
        self.replace_open_ranges(&range_ms, []);
        self.table_ranges_ms.insert(range_ms.clone());
        self.log_change(now_ms, range_ms, true);
    }

    /// Queues the readings of a closed range for the history.
    fn add_unstored_range(
        &mut self,
        context: &VerdictContext,
        range_ms: Range<u64>,
        readings: &[&ReadingFacts],
    ) {
        if range_ms.is_empty() {
            return;
        }
        self.table_ranges_ms.remove(range_ms.clone());
        let mut readings = SmallVec::<[_; 8]>::from_iter(
            (readings.iter().copied()).filter(|facts| range_ms.contains(&facts.timestamp_ms)),
        );
        // Captured stations can invent any number of omitted rows. What an honest one lists, it also stores.
        let mut allowance = readings
            .iter()
            .filter(|facts| facts.proven_s.is_some())
            .count()
            + 1;
        readings.retain(|facts| {
            let is_omitted = facts.proven_s.is_none()
                && facts.listing_stations.len() <= MAX_INVENTING_STATIONS
                && context.evaluate(facts).is_omitted;
            let remaining = allowance.checked_sub(is_omitted.into());
            remaining
                .inspect(|remaining| allowance = *remaining)
                .is_some()
        });
        readings.sort_by_key(|facts| facts.timestamp_ms);
        for facts in &readings {
            let (timestamp_ms, latest_ms) = (facts.timestamp_ms, get_latest_time_ms(facts));
            if latest_ms != UNCERTIFIED_MS {
                self.add_delay(timestamp_ms..timestamp_ms + 1, latest_ms - timestamp_ms);
            }
            if latest_ms == UNCERTIFIED_MS || get_clock_error_ms(&facts.payload).is_none() {
                self.irregular_ms.insert(timestamp_ms..timestamp_ms + 1);
                limit_range_count(&mut self.irregular_ms, MAX_IRREGULAR_RANGES);
            }
        }
        if self
            .empty_ranges_ms
            .iter()
            .any(|empty_ms| is_overlapping(empty_ms, &range_ms))
        {
            let mut empty_ranges_ms = RangeSet::from_iter(self.empty_ranges_ms.drain(..));
            empty_ranges_ms.remove(range_ms.clone());
            self.empty_ranges_ms.extend(empty_ranges_ms);
        }
        // Each run lies in one hour, which is the unit of the history.
        let (mut from_ms, mut remaining) = (range_ms.start, &readings[..]);
        while from_ms < range_ms.end {
            let next_hour = remaining
                .first()
                .map_or(range_ms.end, |facts| facts.timestamp_ms)
                / HOUR_MS;
            if from_ms.is_multiple_of(HOUR_MS) && next_hour > from_ms / HOUR_MS + MAX_EMPTY_HOURS {
                let to_ms = match (remaining, range_ms.end) {
                    ([], u64::MAX) => u64::MAX,
                    _ => next_hour * HOUR_MS,
                };
                (self.unstored).retain(|run| !is_overlapping(&run.range_ms, &(from_ms..to_ms)));
                self.empty_ranges_ms.reserve_exact(1);
                self.empty_ranges_ms
                    .push(std::mem::replace(&mut from_ms, to_ms)..to_ms);
                continue;
            }
            let to_ms = (from_ms / HOUR_MS + 1)
                .saturating_mul(HOUR_MS)
                .min(range_ms.end);
            let count = remaining.partition_point(|facts| facts.timestamp_ms < to_ms);
            let readings = remaining
                .split_off(..count)
                .unwrap_or_default()
                .iter()
                .copied();
            match self.unstored.last_mut() {
                Some(run) if run.range_ms.end == from_ms && !from_ms.is_multiple_of(HOUR_MS) => {
                    run.extend_to(to_ms, readings)
                }
                _ => {
                    self.unstored.reserve_exact(self.unstored.len().max(1));
                    self.unstored.push(Run::new(from_ms..to_ms, readings));
                }
            }
            from_ms = to_ms;
        }
    }
}

/// Returns the parts of `range_ms` between the unchanged readings that have a changed one. They reach
/// up to the unchanged ones, so they cover whatever another gateway may have shown there.
/// `versions` has the previous readings with `false`, and then the current ones with `true`.
fn compare_readings(
    range_ms: &Range<u64>,
    versions: &mut [(Reading, bool)],
) -> SmallVec<[ChangedRange; 2]> {
    let get_row = |reading: &Reading| (reading.verdict, reading.received_at_s, reading.is_omitted);
    versions.sort_by(|(first, _), (second, _)| {
        (first.timestamp_ms, first.index, &first.payload).cmp(&(
            second.timestamp_ms,
            second.index,
            &second.payload,
        ))
    });
    let (mut changes, mut from_ms, mut removal) = (SmallVec::new(), range_ms.start, None);
    for versions in
        versions.chunk_by(|(first, _), (second, _)| first.timestamp_ms == second.timestamp_ms)
    {
        let pairs = versions
            .chunk_by(|(first, _), (second, _)| first.as_reading_ref() == second.as_reading_ref());
        // `None` for an unchanged reading, and otherwise whether its change is a removal.
        let change = pairs.filter_map(|pair| match pair {
            // Both versions are evaluated as of now, so an expiry is no difference between them.
            [(old, _), (new, _)]
                if get_row(old) == get_row(new) && new.verdict != Verdict::Expired =>
            {
                None
            }
            [(old, _), (new, _)] => Some(
                new.is_omitted && !old.is_omitted
                    || old.verdict != new.verdict && !old.verdict.is_pending(),
            ),
            _ => Some(!pair[0].1),
        });
        let timestamp_ms = versions[0].0.timestamp_ms;
        match change.max() {
            None => {
                let range_ms = std::mem::replace(&mut from_ms, timestamp_ms + 1)..timestamp_ms;
                changes.extend(removal.take().map(|has_removal| ChangedRange {
                    range_ms,
                    has_removal,
                }));
            }
            change => removal = removal.max(change),
        }
    }
    changes.extend(removal.map(|has_removal| ChangedRange {
        range_ms: from_ms..range_ms.end,
        has_removal,
    }));
    changes
}

#[cfg(test)]
pub mod tests {
    use std::sync::LazyLock;

    use pastnet_evidence::test_support::{SENSOR, START_MS, TestCell};
    use pastnet_evidence::{Proof, SignedTime};
    use pastnet_protocol::{ClockError, StationId};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::history::Coverage;
    use crate::series_changes::SensorRecords;

    /// Returns a reading that is pending in `state` 1, and verified with an ever earlier time in a later one.
    pub fn create_facts(index: u32, timestamp_ms: u64, state: u8) -> ReadingFacts {
        let proven_s = (state > 1).then(|| (timestamp_ms / 1000) as u32 + 9 - u32::from(state));
        let create_proof = |received_s| {
            Proof(
                [SignedTime {
                    slot: pastnet_evidence::SlotId(0),
                    station: StationId(0),
                    period: 0,
                    received_s,
                }][..]
                    .into(),
            )
        };
        ReadingFacts {
            index,
            timestamp_ms,
            payload: Payload::encode(ClockError::from_ms(0), 0, &["1".parse().ok()]).unwrap()[..]
                .into(),
            proofs: proven_s.map(create_proof).into_iter().collect(),
            proven_s,
            listed_s: proven_s,
            listing_stations: [StationId(0)][..].into(),
            ..ReadingFacts::default()
        }
    }

    fn list_readings(series: &Series, context: &VerdictContext) -> Vec<Reading> {
        let mut coverage = Coverage::new(0..u64::MAX);
        let runs = series
            .open_ranges
            .iter()
            .filter_map(OpenRange::get_run)
            .chain(series.unstored.iter().rev());
        let mut facts = Vec::from_iter(runs.flat_map(|run| coverage.add_run(run)));
        let others = series
            .empty_ranges_ms
            .iter()
            .chain(series.list_awaited_ranges());
        others.for_each(|range_ms| drop(coverage.add_range(range_ms)));
        assert_eq!(coverage.list_gaps(), []);
        facts.sort_by_key(|facts| facts.index);
        facts.iter().map(|facts| context.evaluate(facts)).collect()
    }

    #[test]
    fn a_closed_range_keeps_few_invented_rows() {
        let context = VerdictContext::new(&TestCell::new(1).registry, SENSOR, START_MS);
        let invent_facts = |index| ReadingFacts {
            is_refuted: true,
            ..create_facts(index, START_MS, 1)
        };
        let facts = Vec::from_iter(
            (1..1000)
                .map(invent_facts)
                .chain([create_facts(0, START_MS, 2)]),
        );
        let mut series = Series::new(RecordDependencies::default(), 0);
        series.apply_update(
            (START_MS, &context),
            (&(START_MS..START_MS + 1), None),
            &Vec::from_iter(&facts),
            &[],
        );
        let verdicts = Vec::from_iter(
            list_readings(&series, &context)
                .iter()
                .map(|reading| reading.verdict),
        );
        assert_eq!(
            verdicts,
            [Verdict::Verified, Verdict::Conflict, Verdict::Conflict]
        );
    }

    #[test]
    fn a_released_range_keeps_its_rows_and_can_be_reopened() {
        let context = VerdictContext::new(&TestCell::new(1).registry, SENSOR, START_MS);
        let get_time_ms = |index: u32| START_MS + u64::from(index) * 10_000;
        let facts = Vec::from_iter(
            (0..100).map(|index| create_facts(index, get_time_ms(index), 1 + index as u8 % 2)),
        );
        let holes_ms =
            Vec::from_iter((0..25).map(|hole| get_time_ms(4 * hole)..get_time_ms(4 * hole + 2)));
        let mut series = Series::new(RecordDependencies::default(), 0);
        series.apply_update(
            (START_MS, &context),
            (&(0..u64::MAX), None),
            &Vec::from_iter(&facts),
            &holes_ms,
        );
        let (expected, hull_ms) = (list_readings(&series, &context), START_MS..holes_ms[24].end);
        series.release_range(&context, &hull_ms);
        assert!(series.open_ranges.is_empty());
        assert_eq!(Vec::from_iter(series.gaps_ms.clone()), holes_ms);
        assert_eq!(list_readings(&series, &context), expected);
        assert_eq!(
            series.reopen_range(hull_ms.clone(), &Content::Unknown),
            [hull_ms]
        );
        assert!(series.gaps_ms.is_empty());
    }

    #[test]
    fn a_declaration_logs_a_taint_and_few_rows_and_again_when_it_is_acknowledged() {
        const DECLARED_MS: u64 = START_MS + 10 * HOUR_MS;
        let (mut cell, mut series) = (
            TestCell::new(1),
            Series::new(RecordDependencies::default(), 0),
        );
        let context = VerdictContext::new(&cell.registry, SENSOR, START_MS);
        let create_hourly = |index: u32| {
            let state = if index == 15 { 1 } else { 2 };
            create_facts(index, START_MS + u64::from(index) * HOUR_MS, state)
        };
        let facts = Vec::from_iter((0..20).map(create_hourly));
        let range = (&(0..START_MS + 20 * HOUR_MS), None);
        series.apply_update((START_MS, &context), range, &Vec::from_iter(&facts), &[]);
        series.acknowledge_dependencies(START_MS);
        cell.declare_sensor(DECLARED_MS);
        let shared = (&RecordDependencies::default(), &Captures::default());
        series.set_records(
            START_MS + 1,
            SensorRecords::new(&cell.registry, shared, SENSOR),
        );
        // The state survives a restart.
        let mut series: Series =
            postcard::from_bytes(&postcard::to_stdvec(&series).unwrap()).unwrap();
        assert!(!series.is_dependencies_acknowledged());
        series.acknowledge_dependencies(START_MS + 22 * HOUR_MS);
        let (after_ms, uncertified_ms) = (START_MS + 21 * HOUR_MS, facts[15].timestamp_ms);
        let expected = [
            DECLARED_MS - series.max_delay_ms..DECLARED_MS,
            uncertified_ms..uncertified_ms + 1,
        ];
        assert_eq!(
            Vec::from_iter(series.list_changes(after_ms)),
            expected.map(ChangedRange::new_removal)
        );
        assert_eq!(series.find_tainted_from_ms(after_ms), Some(DECLARED_MS));
        assert_eq!(series.find_tainted_from_ms(START_MS + 22 * HOUR_MS), None);
    }

    proptest! {
        /// Each update gives any readings of any range new states, of which 0 is absent, and closes a part.
        #[test]
        fn a_client_that_applies_the_changes_has_the_rows_of_the_series(
            steps_ms in vec(prop_oneof![Just(0), Just(10_000), Just(100 * HOUR_MS)], 1..16),
            updates in vec((vec(0..4u8, 16), [0..18usize, 0..18, 0..18], any::<bool>()), 0..24),
        ) {
            let times_ms = Vec::from_iter(steps_ms.iter().scan(START_MS, |time_ms, step_ms| Some(std::mem::replace(time_ms, *time_ms + step_ms))));
            static CONTEXT: LazyLock<VerdictContext> = LazyLock::new(|| VerdictContext::new(&TestCell::new(1).registry, SENSOR, START_MS));
            let context = CONTEXT.clone();
            let (mut series, mut expected) = (Series::new(RecordDependencies::default(), 0), Vec::<Reading>::new());
            let (mut copy, mut copied_ms) = (Vec::<Reading>::new(), 0);
            for (now_ms, (states, mut limits, is_polled)) in (START_MS..).zip(updates) {
                limits.sort_unstable();
                let [from_ms, closed_ms, to_ms] = limits.map(|limit| limit.checked_sub(1).map_or(0, |index| *times_ms.get(index).unwrap_or(&u64::MAX)));
                let (range_ms, closed_ms) = (from_ms..to_ms, closed_ms.min(times_ms[times_ms.len() - 1]).max(from_ms));
                let facts = ((0..).zip(&times_ms).zip(states)).filter(|((_, time_ms), state)| *state > 0 && range_ms.contains(time_ms));
                let facts = Vec::from_iter(facts.map(|((index, time_ms), state)| create_facts(index, *time_ms, state)));
                let open_ranges_ms = Vec::from_iter(Some(closed_ms..to_ms).filter(|open_ms| !open_ms.is_empty()));
                let previous = expected.iter().filter(|reading| range_ms.contains(&reading.timestamp_ms));
                let previous = (series.has_closed_part(&range_ms) && now_ms % 3 > 0).then(|| previous.cloned().collect());
                series.apply_update((now_ms, &context), (&range_ms, previous), &Vec::from_iter(&facts), &open_ranges_ms);
                expected.retain(|reading| !range_ms.contains(&reading.timestamp_ms));
                expected.extend(facts.iter().map(|facts| context.evaluate(facts)));
                expected.sort_by_key(|reading| reading.index);
                prop_assert_eq!(&list_readings(&series, &context), &expected);
                if is_polled {
                    for ChangedRange { range_ms, has_removal } in series.changes.list_changes(std::mem::replace(&mut copied_ms, now_ms)) {
                        let sent = Vec::from_iter(expected.iter().filter(|reading| range_ms.contains(&reading.timestamp_ms)).cloned());
                        copy.retain(|row| !(has_removal && range_ms.contains(&row.timestamp_ms)) && sent.iter().all(|reading| reading.index != row.index));
                        copy.extend(sent);
                    }
                    copy.sort_by_key(|reading| reading.index);
                    prop_assert_eq!(&copy, &expected);
                }
            }
        }
    }
}
