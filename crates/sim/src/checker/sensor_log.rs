//! The ground truth about one sensor, and the verdicts reported for it so far.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::{Context, Result};

use super::latency::Delay;
use super::stability::VerdictHistory;
use crate::history::{Query, Reading, Row, SensorFacts, Setup, Values, Verdict};

/// The number of readings that a sensor buffers at least, whatever its channels and window length.
const MIN_BUFFERED_READINGS: usize = 12;

/// A cell declares a sensor at most this long after it has stored both sides of a fork.
pub(super) const MAX_ALARM_DELAY_MS: u64 = 60_000;

/// The identity of a reading within its sensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReadingKey {
    pub index: u32,
    pub timestamp_ms: u64,
    values_hash: u64,
}

impl ReadingKey {
    fn new(index: u32, timestamp_ms: u64, values: &Values) -> Self {
        let mut hasher = DefaultHasher::new();
        values.hash(&mut hasher);
        Self {
            index,
            timestamp_ms,
            values_hash: hasher.finish(),
        }
    }

    pub fn from_row(row: &Row) -> Self {
        Self::new(row.index, row.timestamp_ms, &row.values)
    }

    /// Returns whether both readings cannot be verified: they share an index, or their timestamps
    /// decrease with their indices.
    fn contradicts(self, other: Self) -> bool {
        let (first, second) = (self.min(other), self.max(other));
        first.index == second.index || first.timestamp_ms > second.timestamp_ms
    }

    fn from_reading(reading: &Reading) -> Self {
        Self::new(reading.index, reading.timestamp_ms, &reading.values)
    }
}

pub(super) struct TakenReading {
    pub key: ReadingKey,
    pub taken_ms: u64,
    /// No station can have received it earlier.
    pub heard_ms: u64,
    /// Whether `heard_ms` is when a station first got its block, or a run that may hold it.
    pub was_heard: bool,
    /// When the sensor first asked for the ack.
    pub requested_ms: u64,
    pub acked_ms: Option<u64>,
    /// When a quorum's testimony had reached other stations; `u64::MAX` until then.
    pub certified_ms: u64,
    /// Whether a sweep or the final query reported it verified.
    pub is_verified: bool,
    /// The end of the first sweep that reported it verified; `u64::MAX` until then.
    pub seen_ms: u64,
    /// Likewise for `retired`.
    pub seen_retired_ms: u64,
    /// Whether the sensor removed the reading from a full buffer, and a fault may have broken its custody.
    is_evicted: bool,
    /// Whether a station has heard it that must deliver it whatever other stations do.
    has_custodian: bool,
    is_deferred: bool,
    /// Whether the final query returned the reading.
    pub is_stored: bool,
    /// Whether a sweep returned the reading with a verdict other than `pending`.
    pub has_verdict: bool,
    /// Whether the latest such verdict is `tainted`, which a withdrawal ends.
    pub is_tainted: bool,
}

impl TakenReading {
    pub fn record_heard(&mut self, at_ms: u64) {
        if !std::mem::replace(&mut self.was_heard, true) {
            self.heard_ms = at_ms;
        }
    }
}

pub(super) struct VerifiedReading {
    pub key: ReadingKey,
    /// The end of the first query that reported the reading verified.
    pub first_verified_ms: u64,
    /// The first and the least reported end of the second of receipt, each with the end of its query.
    pub receipts: [(u64, u64); 2],
    /// Every later `received_at` must precede this time, or some declaration would revoke the verdict
    /// although it was verified before, or in spite of, that declaration's compromise time.
    pub received_limit_ms: u64,
    /// The end of the query that set `received_limit_ms`.
    pub limited_ms: u64,
}

impl VerifiedReading {
    pub fn lower_receipt(&mut self, received_until_ms: u64, at_ms: u64) {
        self.receipts[1] = self.receipts[1].min((received_until_ms, at_ms));
    }

    /// Returns the time until which a query that ended before `time_ms` showed it as received.
    pub fn get_receipt_ms(&self, time_ms: u64) -> Option<u64> {
        let receipt = self.receipts.iter().rfind(|(_, at_ms)| *at_ms < time_ms);
        receipt.map(|(received_until_ms, _)| *received_until_ms)
    }
}

/// The first theft of a sensor's state. A later theft gives the thief nothing more.
pub(super) struct Theft {
    pub at_ms: u64,
    pub last_index: Option<u32>,
    pub last_sample_ms: u64,
}

pub(super) struct SensorLog {
    pub facts: SensorFacts,
    witness_retention_ms: u64,
    /// Half the length of the range in which an inherited secret counts.
    inherited_range_ms: u64,
    /// Ascending by index, and non-descending by timestamp.
    pub taken: Vec<TakenReading>,
    /// The time of each forged reading's first transmission.
    pub forged: BTreeMap<ReadingKey, u64>,
    /// The indices of a thief's heard blocks. Each index has one such event, so the genuine block gets none.
    pub heard_forged_indices: BTreeSet<u32>,
    /// Ascending by index.
    pub verified: Vec<VerifiedReading>,
    pub verdicts: VerdictHistory,
    /// The readings that complete answers have shown as certified but pending, and since when.
    pub unsettled: BTreeMap<ReadingKey, u64>,
    pub theft: Option<Theft>,
    /// After a recovery of the cell: the time of the first ack after a rekey, or `u64::MAX` until then.
    pub rekeyed_ms: Option<u64>,
    /// True from a recovery to the next rekey. An ack in between was sent before the recovery.
    pub has_stale_keys: bool,
    /// The time of the cell's first recovery, and that of the sensor's next rekey or else `u64::MAX`.
    pub recovery_times_ms: Option<[u64; 2]>,
    /// The number of rekey messages that the sensor has applied.
    pub rekey_count: usize,
    /// The most rekey messages that origins can pace so that every reading has a quorum of tags: `n - k - 1`.
    max_paced_rekey_count: usize,
    /// Whether a replaced member of the cell has been declared, whose successor then has no inherited secret.
    pub has_declared_predecessor: bool,
    /// The time of each skipped sample.
    pub skipped_ms: Vec<u64>,
    /// The compromise time and the start of an operator's first declaration of the sensor.
    pub first_declaration: Option<(u64, u64)>,
    /// The start of the last withdrawal, once all of an operator's declarations of the sensor have one.
    pub last_withdrawal_ms: Option<u64>,
    /// The end of the first query after the first declaration with a tainted row; `u64::MAX` until then.
    first_tainted_ms: u64,
    /// The least timestamp that only the cell's own declaration has tainted, and the end of that query.
    pub cell_declaration: Option<(u64, u64)>,
    pub is_destroyed: bool,
    pub is_swept: bool,
    pub has_final_query: bool,
    pub is_final_query_complete: bool,
    /// Whether a declaration may have applied to one of the sensor's queries.
    pub is_declared: bool,
    /// Whether one of the sensor's queries has shown the cell's own declaration.
    pub is_declared_by_cell: bool,
}

impl SensorLog {
    pub fn new(facts: SensorFacts, setup: &Setup) -> Self {
        let witness_retention_ms = setup.witness_retention_ms;
        Self {
            max_paced_rekey_count: setup.cells[facts.cell].len().saturating_sub(setup.k + 1),
            facts,
            witness_retention_ms,
            inherited_range_ms: witness_retention_ms
                .min(setup.max_delivery_delay_ms.unwrap_or(u64::MAX)),
            taken: Vec::new(),
            forged: BTreeMap::new(),
            heard_forged_indices: BTreeSet::new(),
            verified: Vec::new(),
            verdicts: VerdictHistory::default(),
            unsettled: BTreeMap::new(),
            theft: None,
            rekeyed_ms: None,
            has_stale_keys: false,
            recovery_times_ms: None,
            rekey_count: 0,
            has_declared_predecessor: false,
            skipped_ms: Vec::new(),
            first_declaration: None,
            last_withdrawal_ms: None,
            first_tainted_ms: u64::MAX,
            cell_declaration: None,
            is_destroyed: false,
            is_swept: false,
            has_final_query: false,
            is_final_query_complete: false,
            is_declared: false,
            is_declared_by_cell: false,
        }
    }

    /// Records a reading, or describes how it contradicts the sensor's previous one.
    pub fn record_taken(&mut self, reading: &Reading) -> Result<(), String> {
        let key = ReadingKey::from_reading(reading);
        if let Some(previous) = self.taken.last().map(|taken| taken.key)
            && (key.index <= previous.index || key.timestamp_ms < previous.timestamp_ms)
        {
            return Err(format!(
                "{} took index {} at timestamp {} after index {} at timestamp {}",
                reading.sensor, key.index, key.timestamp_ms, previous.index, previous.timestamp_ms
            ));
        }
        self.taken.push(TakenReading {
            key,
            taken_ms: reading.at_ms,
            heard_ms: reading.at_ms,
            was_heard: self.heard_forged_indices.remove(&key.index),
            requested_ms: reading.at_ms,
            acked_ms: None,
            certified_ms: u64::MAX,
            is_verified: false,
            seen_ms: u64::MAX,
            seen_retired_ms: u64::MAX,
            is_evicted: false,
            has_custodian: false,
            is_deferred: false,
            is_stored: false,
            has_verdict: false,
            is_tainted: false,
        });
        Ok(())
    }

    pub fn record_ack(&mut self, index: u32, requested_ms: Option<u64>, at_ms: u64) -> Result<()> {
        let offset = self.find_taken(index).with_context(|| {
            format!("{} index {index} is acked but not taken", self.facts.sensor)
        })?;
        let taken = &mut self.taken[offset];
        if taken.acked_ms.is_none() {
            (taken.requested_ms, taken.acked_ms) =
                (requested_ms.unwrap_or(taken.taken_ms), Some(at_ms));
        }
        if !self.has_stale_keys {
            self.rekeyed_ms = self.rekeyed_ms.map(|time_ms| time_ms.min(at_ms));
        }
        Ok(())
    }

    pub fn record_deferral(&mut self, index: u32) {
        if let Some(offset) = self.find_taken(index) {
            self.taken[offset].is_deferred = true;
        }
    }

    /// Records an eviction that may lose a reading: the sensor holds enough later readings to have a full
    /// buffer, and its relays' receipts may be worthless.
    pub fn record_eviction(&mut self, index: u32) {
        if let Some(offset) = self.find_taken(index)
            && self.facts.may_lose_custody
            && self.taken.len() - offset >= MIN_BUFFERED_READINGS
        {
            self.taken[offset].is_evicted = true;
        }
    }

    pub fn record_custodian(&mut self, index: u32) {
        if let Some(offset) = self.find_taken(index) {
            self.taken[offset].has_custodian = true;
        }
    }

    pub fn record_theft(&mut self, last_sample_ms: u64, at_ms: u64) {
        let last = self.taken.last().map(|taken| taken.key);
        self.theft.get_or_insert(Theft {
            at_ms,
            last_index: last.map(|key| key.index),
            last_sample_ms: last_sample_ms.max(last.map_or(0, |key| key.timestamp_ms)),
        });
    }

    pub fn record_forged(&mut self, reading: &Reading) {
        self.forged
            .entry(ReadingKey::from_reading(reading))
            .or_insert(reading.at_ms);
    }

    pub fn record_certificate(&mut self, index: u32, at_ms: u64) {
        if let Some(offset) = self.find_taken(index) {
            self.taken[offset].certified_ms = self.taken[offset].certified_ms.min(at_ms);
        }
    }

    /// Records that `query` reported the reading `key` with a `verdict` other than `pending`.
    pub fn record_verdict(&mut self, query: &Query, key: ReadingKey, row: &Row) {
        self.unsettled.remove(&key);
        if row.verdict == Verdict::Tainted && self.first_declaration.is_some() {
            self.first_tainted_ms = self.first_tainted_ms.min(query.at_ms);
        }
        let offset = self.find_taken(key.index);
        if let Some(taken) = offset.map(|offset| &mut self.taken[offset])
            && taken.key == key
        {
            taken.is_verified |= row.verdict == Verdict::Verified && !query.is_point;
            let is_sweep = !query.is_point && !query.is_final;
            if is_sweep {
                (taken.has_verdict, taken.is_tainted) = (true, row.verdict == Verdict::Tainted);
            }
            if row.verdict == Verdict::Verified && is_sweep {
                taken.seen_ms = taken.seen_ms.min(query.at_ms);
            } else if row.reason == "retired" && is_sweep {
                taken.seen_retired_ms = taken.seen_retired_ms.min(query.at_ms);
            }
        }
    }

    /// Returns the time from taking a reading to its certificate, which a `verified` row also proves.
    pub fn get_certification_delay(&self, taken: &TakenReading) -> Delay {
        let verified_ms = self.get_first_verified_ms(taken.key).unwrap_or(u64::MAX);
        Delay::between(taken.taken_ms, taken.certified_ms.min(verified_ms))
    }

    /// Returns the time from the start of the first declaration, or from the first reading that it
    /// covers if that is later, to a tainted row. Returns `None` if it covers no reading.
    ///
    /// If a withdrawal came first, returns how long a station had been able to hold a covered reading by then.
    pub fn get_taint_delay(&self) -> Option<Delay> {
        let (compromise_ms, started_ms) = self.first_declaration?;
        let mut covered =
            (self.taken.iter()).filter(|taken| taken.key.timestamp_ms >= compromise_ms);
        if let (u64::MAX, Some(withdrawal_ms)) = (self.first_tainted_ms, self.last_withdrawal_ms) {
            let heard_ms = covered.map(|taken| taken.heard_ms).min()?;
            return withdrawal_ms
                .checked_sub(started_ms.max(heard_ms))
                .map(Delay);
        }
        let start_ms = started_ms.max(covered.next()?.taken_ms);
        Some(Delay::between(start_ms, self.first_tainted_ms))
    }

    /// Returns whether a window of the reading at `offset` may stay incomplete through no fault of
    /// the stations, given the acks until `now_ms`.
    ///
    /// An evicted block without an ack may never arrive if a fault breaks its custody.
    /// A destroyed or isolated sensor delivers neither its buffer nor its closing blocks, a
    /// series that starts above index 0 has incomplete first windows, and a thief can fork windows. After a
    /// recovery, a window that a sensor opened with its previous keys needs inherited secrets.
    /// A window that spans `witness_retention` loses its first blocks to expiry.
    pub fn may_lack_verdict(&self, offset: usize, now_ms: u64) -> bool {
        let reach = self.facts.window_length.saturating_sub(1) as usize;
        // A deferred block joins the window that it ends and the next one.
        let deferred = (offset.saturating_sub(reach + 1)..=offset + reach).filter(|other| {
            self.taken
                .get(*other)
                .is_some_and(|taken| taken.is_deferred)
        });
        let first_offset = deferred
            .clone()
            .fold(offset, usize::min)
            .saturating_sub(reach);
        let last_needed = deferred.map(|other| other + 1).fold(offset, usize::max) + reach;
        let neighbours = first_offset..self.taken.len().min(last_needed + 1);
        let is_silenced = self.is_destroyed || self.facts.is_isolated;
        let is_truncated = (is_silenced || self.theft.is_some()) && last_needed >= self.taken.len();
        let has_hole = neighbours.into_iter().any(|neighbour| {
            match self.taken[neighbour]
                .acked_ms
                .filter(|acked_ms| *acked_ms <= now_ms)
            {
                Some(acked_ms) => self
                    .theft
                    .as_ref()
                    .is_some_and(|theft| acked_ms >= theft.at_ms),
                None => {
                    let taken = &self.taken[neighbour];
                    is_silenced
                        || self.theft.is_some()
                        || (taken.is_evicted && !taken.has_custodian)
                }
            }
        });
        let lacks_predecessors = offset < reach && self.taken[0].key.index > 0;
        let first_needed = &self.taken[first_offset];
        let last_taken = &self.taken[last_needed.min(self.taken.len() - 1)];
        let has_lost_notaries = (self.rekeyed_ms)
            .is_some_and(|time_ms| first_needed.taken_ms <= time_ms)
            && !self.has_inherited_witnesses(first_needed.taken_ms, last_taken.taken_ms, now_ms);
        let outlasts_retention =
            last_taken.taken_ms.saturating_sub(first_needed.taken_ms) >= self.witness_retention_ms;
        is_truncated || has_hole || lacks_predecessors || has_lost_notaries || outlasts_retention
    }

    /// Returns whether the successors of a recovery can check all readings from `first_ms` to `last_ms`
    /// with inherited secrets at `now_ms`. From its rekeying on, a sensor may leave out too many tags, unless
    /// the origins pace its messages.
    fn has_inherited_witnesses(&self, first_ms: u64, last_ms: u64, now_ms: u64) -> bool {
        let is_paced = self.rekey_count <= self.max_paced_rekey_count;
        self.recovery_times_ms
            .is_some_and(|[recovered_ms, rekeyed_ms]| {
                let span_ms = now_ms.saturating_sub(first_ms.min(recovered_ms));
                !self.has_declared_predecessor
                    && (last_ms < rekeyed_ms || is_paced)
                    && span_ms < self.inherited_range_ms
            })
    }

    /// Returns whether the cell may still be about to declare the sensor at `now_ms`.
    pub fn awaits_alarm(&self, now_ms: u64) -> bool {
        let is_recent = |acked_ms| now_ms <= acked_ms + MAX_ALARM_DELAY_MS;
        self.theft.is_some()
            && !self.is_declared_by_cell
            && self
                .taken
                .iter()
                .any(|taken| taken.acked_ms.is_some_and(is_recent))
    }

    /// Iterates over the intervals between the timestamps of consecutive readings.
    pub fn list_gaps_ms(&self) -> impl Iterator<Item = u64> {
        (self.taken.windows(2)).map(|pair| pair[1].key.timestamp_ms - pair[0].key.timestamp_ms)
    }

    /// Returns whether a thief sent a reading that contradicts the index or the timestamp of `key`.
    pub fn has_contradicting_forgery(&self, key: ReadingKey) -> bool {
        self.theft.is_some() && self.forged.keys().any(|forged| forged.contradicts(key))
    }

    /// Returns the offset of `index` in `taken`.
    pub fn find_taken(&self, index: u32) -> Option<usize> {
        self.taken
            .binary_search_by_key(&index, |taken| taken.key.index)
            .ok()
    }

    /// Returns the reading that the sensor took, if `key` identifies one.
    pub fn get_genuine(&self, key: ReadingKey) -> Option<&TakenReading> {
        self.find_taken(key.index)
            .map(|offset| &self.taken[offset])
            .filter(|taken| taken.key == key)
    }

    /// Returns the offset of `index` in `verified`, or the offset at which it belongs.
    pub fn find_verified(&self, index: u32) -> Result<usize, usize> {
        self.verified
            .binary_search_by_key(&index, |verified| verified.key.index)
    }

    /// Returns when a query first reported a neighbour of `key` verified that contradicts it.
    pub fn get_refutation_ms(&self, key: ReadingKey) -> Option<u64> {
        let offset = self.find_verified(key.index).unwrap_or_else(|next| next);
        (self
            .verified
            .iter()
            .take(offset + 1)
            .skip(offset.saturating_sub(1)))
        .filter(|verified| verified.key != key && verified.key.contradicts(key))
        .map(|verified| verified.first_verified_ms)
        .min()
    }

    /// Returns when a query first reported the reading `key` verified.
    pub fn get_first_verified_ms(&self, key: ReadingKey) -> Option<u64> {
        let verified = &self.verified[self.find_verified(key.index).ok()?];
        (verified.key == key).then_some(verified.first_verified_ms)
    }
}
