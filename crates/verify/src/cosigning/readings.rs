//! Compares the verdicts of a page with the seals that were cosigned in time.

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{
    Deadlines, Excerpt, Reading, Registry, Timeliness, Verdict, get_period_start_ms,
    list_leaf_entries,
};
use pastnet_protocol::SensorId;
use serde::Serialize;

use super::PolicyChecker;
use crate::findings::{count_payload_values, count_values, find_reading};

/// A number of rows, with the first and the last of their timestamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RowTally {
    pub row_count: u64,
    pub first_timestamp_ms: Option<u64>,
    pub last_timestamp_ms: Option<u64>,
}

impl RowTally {
    #[inline]
    fn add_rows(&mut self, row_count: u64, timestamp_ms: u64) {
        self.merge(Self {
            row_count,
            first_timestamp_ms: Some(timestamp_ms).filter(|_| row_count > 0),
            last_timestamp_ms: Some(timestamp_ms).filter(|_| row_count > 0),
        });
    }

    #[inline]
    pub(super) fn merge(&mut self, other: Self) {
        let firsts_ms = self.first_timestamp_ms.into_iter();
        self.first_timestamp_ms = firsts_ms.chain(other.first_timestamp_ms).min();
        self.last_timestamp_ms = self.last_timestamp_ms.max(other.last_timestamp_ms);
        self.row_count += other.row_count;
    }
}

/// What the cosignatures prove of some rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CosignedRows {
    /// The verified rows from the log's start on that were cosigned in time.
    pub timely: RowTally,
    /// The time by which all of `timely` existed, and the longest delay after a timestamp.
    pub timely_by_ms: u64,
    pub max_delay_ms: u64,
    /// The verified rows from before the log's start that were cosigned in time after that.
    pub before_start: RowTally,
    pub before_start_by_ms: u64,
    /// The verified rows of which no seal was cosigned.
    pub unlogged: RowTally,
    /// The other verified rows that rest on evidence which was not cosigned in time.
    pub late: RowTally,
    /// The rows that were cosigned in time, and that the exhibit omits or gives a worse verdict.
    pub suppressed: RowTally,
}

impl CosignedRows {
    pub(super) fn merge(&mut self, other: &Self) {
        self.timely.merge(other.timely);
        self.before_start.merge(other.before_start);
        self.unlogged.merge(other.unlogged);
        self.late.merge(other.late);
        self.suppressed.merge(other.suppressed);
        self.timely_by_ms = self.timely_by_ms.max(other.timely_by_ms);
        self.max_delay_ms = self.max_delay_ms.max(other.max_delay_ms);
        self.before_start_by_ms = self.before_start_by_ms.max(other.before_start_by_ms);
    }

    pub(super) fn find_first_verified_ms(&self) -> Option<u64> {
        let tallies = [self.timely, self.before_start, self.unlogged, self.late];
        tallies.iter().filter_map(|it| it.first_timestamp_ms).min()
    }

    /// Returns the time just after the last verified row, or 0.
    pub(super) fn find_verified_end_ms(&self) -> u64 {
        let tallies = [self.timely, self.before_start, self.unlogged, self.late];
        let last_ms = tallies.iter().filter_map(|it| it.last_timestamp_ms).max();
        last_ms.map_or(0, |last_ms| last_ms.saturating_add(1))
    }
}

/// The result for some pages of one sensor.
#[derive(Default)]
pub(crate) struct CosignedPages {
    pub(super) rows: CosignedRows,
    /// By the index of the entry.
    pub(super) leaves: BTreeMap<u64, LeafCoverage>,
}

/// The numbers of a leaf's readings in the sensor's range, and in the pages that have the leaf.
#[derive(Clone, Copy, Default)]
pub(super) struct LeafCoverage {
    pub expected_count: u64,
    pub checked_count: u64,
}

impl CosignedPages {
    pub(super) fn merge(&mut self, other: &Self) {
        self.rows.merge(&other.rows);
        for (index, added) in &other.leaves {
            let coverage = self.leaves.entry(*index).or_default();
            coverage.expected_count = added.expected_count;
            coverage.checked_count += added.checked_count;
        }
    }
}

/// What the logged leaves state about one reading.
#[derive(Clone, Copy, Default)]
struct LoggedFacts {
    is_logged: bool,
    /// The least `received_s` of the leaves that hold it in time.
    received_s: Option<u32>,
    /// Whether one of those has early signatures of `q` slots.
    has_early_quorum: bool,
    /// The least cosigned time of the leaves that would verify it by themselves.
    proved_by_ms: Option<u64>,
}

/// Returns the start of the first key period by which `count` slots had signed `excerpt`.
fn find_signing_time_ms(
    registry: &Registry,
    excerpt: &Excerpt,
    count: usize,
    includes_declared: bool,
) -> u64 {
    let (statement, mut periods) = (&excerpt.statement, BTreeMap::new());
    for signature in &excerpt.signatures {
        if let Some(tenure) = registry.get_signer_tenure(statement.cell, signature, &statement.root)
            && (includes_declared || !registry.is_signature_declared(signature))
        {
            let period = periods.entry(tenure.slot).or_insert(signature.period);
            *period = signature.period.min(*period);
        }
    }
    let mut periods = Vec::from_iter(periods.into_values());
    periods.sort_unstable();
    (periods.get(count - 1)).map_or(u64::MAX, |period| get_period_start_ms(*period))
}

fn get_least<T: Ord + Copy>(held: Option<T>, added: T) -> Option<T> {
    Some(held.map_or(added, |held| held.min(added)))
}

impl PolicyChecker<'_> {
    /// Compares `readings`, which are the result of the page over `range`, with its logged leaves.
    pub fn check_page<'a>(
        &'a self,
        range: SensorRange,
        excerpts: impl Iterator<Item = &'a Excerpt>,
        readings: &[Reading],
    ) -> CosignedPages {
        let (registry, sensor) = (self.registry, range.sensor);
        let (quorum, deadlines) = (
            registry.parameters().quorum,
            Deadlines::new(registry, sensor),
        );
        let mut result = CosignedPages::default();
        let mut facts = vec![LoggedFacts::default(); readings.len()];
        let sensor_ranges =
            (self.header).remove_absences(*self.ranges.get(&sensor).unwrap_or(&range));
        for excerpt in excerpts.chain(self.list_further_leaves(sensor)) {
            let entries = self.proof.list_entries(excerpt, &registry.fingerprint());
            let Some(cosigned_ms) = entries.iter().map(|it| it.cosigned_ms).min() else {
                continue;
            };
            let quorum_ms = find_signing_time_ms(registry, excerpt, quorum.size(), true);
            let trusted_ms =
                find_signing_time_ms(registry, excerpt, usize::from(quorum.k) + 1, false);
            let is_repeated = result.leaves.contains_key(&entries[0].index);
            let (mut coverage, mut next_index) = (LeafCoverage::default(), 0);
            for (sealed, received_s) in list_leaf_entries(&excerpt.leaf) {
                coverage.expected_count += u64::from(
                    sensor_ranges
                        .iter()
                        .any(|it| it.contains(sealed.timestamp_ms)),
                );
                if !range.contains(sealed.timestamp_ms) {
                    continue;
                }
                coverage.checked_count += 1;
                let deadline_ms = self.get_deadline_ms(sealed.timestamp_ms);
                let Some(index) = find_reading(readings, sealed, next_index) else {
                    if cosigned_ms <= deadline_ms && !is_repeated {
                        let row_count = count_payload_values(sealed.payload);
                        (result.rows.suppressed).add_rows(row_count, sealed.timestamp_ms);
                    }
                    continue;
                };
                let (facts, reading) = (&mut facts[index], &readings[index]);
                (next_index, facts.is_logged) = (index + 1, true);
                if cosigned_ms > deadline_ms {
                    continue;
                }
                facts.received_s = get_least(facts.received_s, received_s);
                facts.has_early_quorum |= quorum_ms <= deadline_ms;
                if trusted_ms <= deadline_ms
                    && (Some(received_s) <= reading.received_at_s
                        || deadlines.classify_reading(sealed, received_s) == Timeliness::Timely)
                {
                    facts.proved_by_ms = get_least(facts.proved_by_ms, cosigned_ms);
                }
            }
            (result.leaves).extend(entries.iter().map(|entry| (entry.index, coverage)));
        }
        for (reading, facts) in readings.iter().zip(facts) {
            self.add_reading(&mut result.rows, reading, facts);
        }
        result
    }

    fn list_further_leaves(&self, sensor: SensorId) -> impl Iterator<Item = &Excerpt> {
        self.proof.further_leaves.get(&sensor).into_iter().flatten()
    }

    fn add_reading(&self, rows: &mut CosignedRows, reading: &Reading, facts: LoggedFacts) {
        let (row_count, timestamp_ms) = (count_values(reading), reading.timestamp_ms);
        let tally = match (reading.verdict, facts.proved_by_ms) {
            _ if row_count == 0 => return,
            (Verdict::Verified, Some(time_ms)) if Some(timestamp_ms) < self.policy.start_ms => {
                rows.before_start_by_ms = rows.before_start_by_ms.max(time_ms);
                &mut rows.before_start
            }
            (Verdict::Verified, Some(time_ms)) => {
                rows.timely_by_ms = rows.timely_by_ms.max(time_ms);
                rows.max_delay_ms = rows.max_delay_ms.max(time_ms.saturating_sub(timestamp_ms));
                &mut rows.timely
            }
            (Verdict::Verified, None) if facts.is_logged => &mut rows.late,
            (Verdict::Verified, None) => &mut rows.unlogged,
            _ if is_suppressed(reading, facts) => &mut rows.suppressed,
            _ => return,
        };
        tally.add_rows(row_count, timestamp_ms);
    }
}

/// Returns whether the logged leaves alone could give `reading`, which is not verified, a better verdict.
fn is_suppressed(reading: &Reading, facts: LoggedFacts) -> bool {
    facts.received_s.is_some_and(|logged_s| {
        (reading.received_at_s).is_none_or(|received_s| received_s > logged_s)
            || reading.verdict.is_pending()
            || reading.verdict == Verdict::Conflict
            || reading.verdict == Verdict::NotariesCompromised && !facts.has_early_quorum
    })
}
