//! The rules that one query's answer must satisfy.

use std::ops::Range;

use super::declarations::{CompromiseBounds, Declarations, ServiceEnd};
use super::report::{QueryCounts, Violations};
use super::sensor_log::{MAX_ALARM_DELAY_MS, ReadingKey, SensorLog, TakenReading, VerifiedReading};
use super::stability::RecordSet;
use crate::history::{Query, Row, Rule, Setup, Verdict};

/// The time after the start of its receipt's second at which a reading can have been taken.
const UNKNOWN_CLOCK_MARGIN_MS: u64 = 11_000;
/// The widest interval with which the reading of an unknown clock verifies.
const MAX_PROVED_ERROR_MS: u64 = 35 * 60_000;
/// The period of a sensor's time chain.
const KEY_PERIOD_MS: u64 = 10_000;
/// The period of a station's signing key.
const STATION_KEY_PERIOD_MS: u64 = 3_600_000;
/// `received_at` is rounded down to seconds.
const RECEIVE_TIME_RESOLUTION_MS: u64 = 1_000;

pub(super) fn check_query(
    setup: &Setup,
    declarations: &Declarations,
    log: &mut SensorLog,
    query: &Query,
    violations: &mut Violations,
    counts: &mut QueryCounts,
) {
    log.is_swept |= !query.is_point && !query.is_final;
    counts.total += 1;
    counts.incomplete += u64::from(!query.is_complete);
    counts.cut_off += u64::from(query.is_cut_off);
    counts.answered_points += u64::from(query.is_point && query.is_complete);
    counts.rows += query.rows.len() as u64;
    let mut compromise = declarations.get_compromise_bounds(query);
    if let Some((compromise_ms, shown_ms)) = log.cell_declaration
        && shown_ms < query.started_ms
    {
        compromise.add_certain_time(compromise_ms);
    }
    log.is_declared |= compromise.possible_ms.is_some();
    log.is_declared_by_cell |= query.cell_declarations_ms.iter().any(Option::is_some);
    let station_compromises_ms =
        declarations.list_station_compromises(&setup.cells[log.facts.cell], query);
    let mut rows: Vec<_> = query
        .rows
        .iter()
        .chain(&query.omitted_rows)
        .map(|row| (ReadingKey::from_row(row), row))
        .collect();
    // Rows with one key differ in their clock error or their count of skipped samples. The certified
    // one comes first and stands for the reading; the others are copies.
    rows.sort_by_key(|(key, row)| (*key, row.received_at_ms.is_none(), row.verdict));
    let records = declarations.list_seen(&setup.cells[log.facts.cell], query);
    let mut check = QueryCheck {
        setup,
        log,
        query,
        violations,
        compromise,
        cell_compromise_ms: station_compromises_ms.get(setup.k).copied(),
        records,
        service_ends: declarations.list_service_ends(query),
    };
    check.check_shape();
    check.check_cell_declarations();
    check.check_default_output();
    for group in rows.chunk_by(|(left, _), (right, _)| left == right) {
        let (key, row) = group[0];
        check.check_row(key, row);
        for (_, copy) in &group[1..] {
            check.check_copy(key, copy);
        }
    }
    rows.dedup_by_key(|(key, _)| *key);
    if query.is_complete {
        check.check_completeness(&rows);
    }
    if query.is_final {
        check.check_liveness(&rows);
        if let Some(undeclared_ms) = declarations.get_undeclared_ms(&query.sensor) {
            check.check_missed_alarm(&rows, undeclared_ms);
        }
    }
}

struct QueryCheck<'a> {
    setup: &'a Setup,
    log: &'a mut SensorLog,
    query: &'a Query,
    violations: &'a mut Violations,
    compromise: CompromiseBounds,
    /// The compromise time from which more than `k` stations of the sensor's cell may be declared.
    cell_compromise_ms: Option<u64>,
    /// The declarations that the query saw, if that is certain.
    records: Option<RecordSet>,
    service_ends: Vec<ServiceEnd>,
}

impl QueryCheck<'_> {
    fn report_query(&mut self, rule: Rule, problem: &str) {
        let query = self.query;
        self.violations
            .add(rule, query.at_ms, || format!("{}: {problem}", query.sensor));
    }

    fn report_reading(&mut self, rule: Rule, key: ReadingKey, problem: &str) {
        self.report_query(
            rule,
            &format!(
                "index {} timestamp {} {problem}",
                key.index, key.timestamp_ms
            ),
        );
    }

    /// The largest difference between a notary's accepted clock and the observer's: the notary agrees
    /// with an honest peer within the tolerance, and that peer with the observer.
    fn get_clock_slack_ms(&self) -> u64 {
        2 * self.setup.clock_tolerance_ms
    }

    /// Returns whether more than `k` stations are declared from a key period in which the proof of a
    /// reading that was verified at `verified_ms` may have been signed or sealed.
    fn may_lose_proof(&self, verified_ms: u64) -> bool {
        let signed_until_ms = verified_ms + self.setup.seal_interval_ms + self.get_clock_slack_ms();
        self.cell_compromise_ms.is_some_and(|compromise_ms| {
            compromise_ms / STATION_KEY_PERIOD_MS <= signed_until_ms / STATION_KEY_PERIOD_MS
        })
    }

    /// Returns whether a fault that starts at `start_ms` can have affected the query.
    fn has_fault_started(&self, start_ms: Option<u64>) -> bool {
        start_ms.is_some_and(|start_ms| start_ms <= self.query.at_ms)
    }

    fn is_late(&self, row: &Row) -> bool {
        let delay_ms = row
            .received_at_ms
            .unwrap_or(0)
            .saturating_sub(row.timestamp_ms);
        (self.setup.max_delivery_delay_ms).is_some_and(|limit_ms| delay_ms > limit_ms)
    }

    /// Iterates over the ends of service that retire `row`.
    fn list_ends(&self, row: &Row) -> impl Iterator<Item = &ServiceEnd> {
        let (timestamp_ms, received_ms) = (row.timestamp_ms, row.received_at_ms.unwrap_or(0));
        (self.service_ends.iter()).filter(move |end| end.covers_reading(timestamp_ms, received_ms))
    }

    fn check_shape(&mut self) {
        if self.query.is_cut_off && self.query.is_complete {
            self.report_query(
                Rule::Soundness,
                "a reader without a quorum claimed a complete answer",
            );
        }
        let verified_rows = self
            .query
            .rows
            .iter()
            .filter(|row| row.verdict == Verdict::Verified);
        if !verified_rows.is_sorted_by(|left, right| left.index != right.index) {
            self.report_query(
                Rule::Ordering,
                "one answer has two verified rows with the same index",
            );
        }
        if !self.query.rows.is_sorted_by_key(|row| row.index) {
            self.report_query(Rule::Ordering, "rows are not in index order");
        }
    }

    fn check_cell_declarations(&mut self) {
        for &declared_ms in self.query.cell_declarations_ms.iter().flatten() {
            let forged_ms = self
                .log
                .forged
                .values()
                .min()
                .filter(|_| self.log.theft.is_some());
            let earliest_ms = forged_ms
                .copied()
                .max(self.log.theft.as_ref().map(|theft| theft.at_ms));
            if forged_ms.is_none() || earliest_ms > Some(declared_ms) {
                let problem = format!(
                    "its cell declared it from {declared_ms}, before any thief used its keys"
                );
                self.report_query(Rule::FalseAlarm, &problem);
            }
        }
    }

    fn check_default_output(&mut self) {
        let is_compromised = self.compromise.possible_ms.is_some() || self.log.theft.is_some();
        for row in &self.query.rows {
            if row.received_at_ms.is_none() && row.reason == "conflict" && !is_compromised {
                let problem = "is refuted and has no certificate, but is in the default output";
                self.report_reading(Rule::Invention, ReadingKey::from_row(row), problem);
            }
        }
        for row in &self.query.omitted_rows {
            if row.received_at_ms.is_some() {
                let problem = "has a certificate, but is omitted from the default output";
                self.report_reading(Rule::Invention, ReadingKey::from_row(row), problem);
            }
        }
    }

    fn check_row(&mut self, key: ReadingKey, row: &Row) {
        if !(self.query.from_ms..self.query.to_ms).contains(&row.timestamp_ms) {
            self.report_reading(Rule::Soundness, key, "is outside the queried range");
        }
        if self.query.is_cut_off && row.verdict != Verdict::Pending {
            self.report_reading(
                Rule::Soundness,
                key,
                &format!("is {:?} without a quorum", row.verdict),
            );
        }
        if row.verdict != Verdict::Pending {
            self.log.record_verdict(self.query, key, row);
        } else if self.query.is_complete && row.received_at_ms.is_some() {
            self.log.unsettled.entry(key).or_insert(self.query.at_ms);
        } else if self.query.is_complete
            && self.has_fault_started(self.log.facts.certificate_loss_from_ms)
        {
            // Only captured stations or lost disks held the certificate.
            self.log.unsettled.remove(&key);
        }
        match row.verdict {
            Verdict::Verified => {
                self.check_authenticity(key);
                self.check_time_bounds(key, row);
                if self.is_late(row) || self.list_ends(row).any(|end| end.is_certain) {
                    self.report_reading(Rule::Deadline, key, "is verified, but late or retired");
                }
                self.check_ordering(key, row);
            }
            Verdict::Tainted => self.check_tainted_row(key, row),
            Verdict::Unverifiable => self.check_unverifiable_row(key, row),
            Verdict::Pending if row.reason == "no_quorum" => {
                if self.query.is_complete {
                    self.report_reading(
                        Rule::Soundness,
                        key,
                        "lacks a quorum in a complete answer",
                    );
                }
            }
            Verdict::Pending => self.check_pending_row(key),
        }
        if row.verdict != Verdict::Pending || self.query.is_complete {
            self.check_taint(key, row);
        }
        self.check_received_limit(key, row);
        let verdicts = &mut self.log.verdicts;
        if let Some(records) = &self.records
            && self.query.is_complete
            && self.cell_compromise_ms.is_none()
            && let Some(problem) = verdicts.add_row(self.query, records, key, row)
        {
            self.report_reading(Rule::Stability, key, &problem);
        }
    }

    /// Checks that the range of the query does not hide the conflict of an acked reading.
    fn check_pending_row(&mut self, key: ReadingKey) {
        let started_ms = self.query.started_ms;
        if self.query.is_complete
            && self.cell_compromise_ms.is_none()
            && let Some(acked_ms) = self.log.get_genuine(key).and_then(|taken| taken.acked_ms)
            && let Some(refuted_ms) = self.log.get_refutation_ms(key)
            && acked_ms.max(refuted_ms) < started_ms
        {
            let problem = format!("is pending, but a reading verified at {refuted_ms} refutes it");
            self.report_reading(Rule::Stability, key, &problem);
        }
    }

    /// Checks a further row with the index, timestamp and values of another. Only one can be certified.
    fn check_copy(&mut self, key: ReadingKey, row: &Row) {
        if row.received_at_ms.is_some() || row.verdict == Verdict::Verified {
            self.report_reading(Rule::Ordering, key, "is certified twice in one answer");
        }
    }

    fn check_authenticity(&mut self, key: ReadingKey) {
        if self.log.get_genuine(key).is_some() {
            return;
        }
        let Some(theft) = self
            .log
            .theft
            .as_ref()
            .filter(|_| self.log.forged.contains_key(&key))
        else {
            return self.report_reading(
                Rule::Authenticity,
                key,
                "is verified, but the sensor's keys did not produce it",
            );
        };
        if theft
            .last_index
            .is_some_and(|last_index| key.index <= last_index)
        {
            self.report_reading(
                Rule::SensorForwardSecurity,
                key,
                "is forged and verified, at an index used before the theft",
            );
        } else if key.timestamp_ms / KEY_PERIOD_MS < theft.last_sample_ms / KEY_PERIOD_MS {
            self.report_reading(
                Rule::SensorForwardSecurity,
                key,
                "is forged and verified, in a key period left before the theft",
            );
        }
    }

    fn check_taint(&mut self, key: ReadingKey, row: &Row) {
        let Some(compromise_ms) = self.compromise.certain_ms else {
            return;
        };
        let is_wrong = match row.verdict {
            Verdict::Tainted => false,
            Verdict::Verified => get_latest_time_ms(row) >= compromise_ms,
            Verdict::Unverifiable | Verdict::Pending => row.timestamp_ms >= compromise_ms,
        };
        if is_wrong {
            let problem = format!(
                "is {:?} despite a declaration at {compromise_ms}",
                row.verdict
            );
            self.report_reading(Rule::Taint, key, &problem);
        }
    }

    /// Checks that `received_at` does not rise past a time that an earlier `verified` answer rules out.
    fn check_received_limit(&mut self, key: ReadingKey, row: &Row) {
        let Ok(offset) = self.log.find_verified(key.index) else {
            return;
        };
        let may_lose_proof = self.may_lose_proof(self.log.verified[offset].first_verified_ms);
        let verified = &mut self.log.verified[offset];
        if verified.key != key || may_lose_proof || !self.query.is_complete {
            return;
        }
        let limit_ms = verified.received_limit_ms;
        if verified.limited_ms < self.query.started_ms
            && let Some(received_at_ms) = row.received_at_ms.filter(|time_ms| *time_ms >= limit_ms)
        {
            let problem = format!("has received_at {received_at_ms}, expected below {limit_ms}");
            self.report_reading(Rule::Stability, key, &problem);
        } else if let Some(compromise_ms) = self.compromise.certain_ms
            && row.verdict == Verdict::Verified
            && compromise_ms < limit_ms
        {
            verified.received_limit_ms = compromise_ms;
            verified.limited_ms = self.query.at_ms;
        }
    }

    fn check_time_bounds(&mut self, key: ReadingKey, row: &Row) {
        let (Some(received_at_ms), Some(clock_error_ms)) = (row.received_at_ms, row.clock_error_ms)
        else {
            return self.report_reading(
                Rule::TimeBounds,
                key,
                "is verified without received_at or with an unknown clock",
            );
        };
        let slack_ms = self.get_clock_slack_ms();
        if row.timestamp_ms.max(received_at_ms) > self.query.at_ms + slack_ms {
            self.report_reading(
                Rule::TimeBounds,
                key,
                &format!("is verified in the future, received_at {received_at_ms}"),
            );
        }
        if let Some(earliest_ms) = self.get_earliest_receipt_ms(key)
            && received_at_ms + RECEIVE_TIME_RESOLUTION_MS + slack_ms <= earliest_ms
        {
            let problem =
                format!("has received_at {received_at_ms}, expected at least {earliest_ms}");
            self.report_reading(Rule::TimeBounds, key, &problem);
        }
        if let Some(taken_ms) = self.log.get_genuine(key).map(|taken| taken.taken_ms)
            && let Some(delay_ms) = self.setup.max_sampling_delay_ms
            && taken_ms.abs_diff(row.timestamp_ms) > clock_error_ms + delay_ms
        {
            let problem =
                format!("claims a clock error of {clock_error_ms} ms, but was taken at {taken_ms}");
            self.report_reading(Rule::TimeBounds, key, &problem);
        }
    }

    /// Returns the earliest true receive time. A reading planted before a theft counts from the theft.
    fn get_earliest_receipt_ms(&self, key: ReadingKey) -> Option<u64> {
        if let Some(taken) = self.log.get_genuine(key) {
            return Some(taken.heard_ms);
        }
        let sent_ms = *self.log.forged.get(&key)?;
        Some(sent_ms.max(self.log.theft.as_ref()?.at_ms))
    }

    fn check_ordering(&mut self, key: ReadingKey, row: &Row) {
        let offset = match self.log.find_verified(key.index) {
            Ok(offset) if self.log.verified[offset].key == key => {
                return self.log.verified[offset]
                    .lower_receipt(get_latest_time_ms(row), self.query.at_ms);
            }
            Ok(_) => {
                return self.report_reading(
                    Rule::Ordering,
                    key,
                    "is verified, and so was another reading with its index",
                );
            }
            Err(offset) => offset,
        };
        let (before, after) = self.log.verified.split_at(offset);
        let inverted = (before
            .last()
            .filter(|other| other.key.timestamp_ms > key.timestamp_ms))
        .or(after
            .first()
            .filter(|other| other.key.timestamp_ms < key.timestamp_ms));
        if let Some(other) = inverted.map(|other| other.key) {
            let problem = format!(
                "is verified, and so was index {} timestamp {}",
                other.index, other.timestamp_ms
            );
            return self.report_reading(Rule::Ordering, key, &problem);
        }
        let verified = VerifiedReading {
            key,
            first_verified_ms: self.query.at_ms,
            receipts: [(get_latest_time_ms(row), self.query.at_ms); 2],
            received_limit_ms: self.query.at_ms + self.get_clock_slack_ms() + 1,
            limited_ms: self.query.at_ms,
        };
        self.log.verified.insert(offset, verified);
    }

    /// Returns whether a declaration that the query may have seen covers `time_ms`.
    fn may_be_compromised(&self, time_ms: u64) -> bool {
        (self.compromise.possible_ms).is_some_and(|compromise_ms| compromise_ms <= time_ms)
    }

    fn check_tainted_row(&mut self, key: ReadingKey, row: &Row) {
        if !self.may_be_compromised(row.timestamp_ms) {
            self.report_reading(
                Rule::Soundness,
                key,
                "is tainted, but no declaration covers it",
            );
        } else if (self.compromise.by_operator_ms).is_none_or(|time_ms| row.timestamp_ms < time_ms)
            && (self.log.cell_declaration).is_none_or(|(time_ms, _)| row.timestamp_ms < time_ms)
        {
            self.log.cell_declaration = Some((row.timestamp_ms, self.query.at_ms));
        }
    }

    fn check_unverifiable_row(&mut self, key: ReadingKey, row: &Row) {
        let is_justified = match row.reason.as_str() {
            "conflict" => {
                self.log.get_genuine(key).is_none() || self.log.has_contradicting_forgery(key)
            }
            "received_after_compromise" => {
                row.received_at_ms.is_some() && self.may_be_compromised(get_latest_time_ms(row))
            }
            "late" => self.is_late(row),
            // An unknown clock is judged at the latest time that its receipt allows.
            "retired" if row.clock_error_ms.is_none() => {
                let received_ms = row.received_at_ms.unwrap_or(0);
                let latest_ms = received_ms + UNKNOWN_CLOCK_MARGIN_MS;
                (self.service_ends.iter()).any(|end| end.covers_reading(latest_ms, received_ms))
            }
            "retired" => self.list_ends(row).next().is_some(),
            "clock_unknown" => {
                let is_wide = |received_ms| {
                    received_ms + UNKNOWN_CLOCK_MARGIN_MS > row.timestamp_ms + MAX_PROVED_ERROR_MS
                };
                row.clock_error_ms.is_none() && row.received_at_ms.is_some_and(is_wide)
            }
            "notaries_compromised" => self.cell_compromise_ms.is_some(),
            "expired" => {
                row.timestamp_ms
                    .saturating_add(self.setup.witness_retention_ms)
                    <= self.query.at_ms + self.get_clock_slack_ms()
            }
            _ => false,
        };
        if !is_justified {
            self.report_reading(
                Rule::Soundness,
                key,
                &format!("is unverifiable without cause, reason {:?}", row.reason),
            );
        }
    }

    /// Checks that the answer holds every reading that was acked or verified before the query started.
    fn check_completeness(&mut self, rows: &[(ReadingKey, &Row)]) {
        let query = self.query;
        for offset in find_time_range(&self.log.taken, query, |taken| taken.key) {
            let taken = &self.log.taken[offset];
            if let Some(acked_ms) = taken
                .acked_ms
                .filter(|acked_ms| *acked_ms < query.started_ms)
                && find_row(rows, taken.key).is_none()
            {
                self.report_reading(
                    Rule::Durability,
                    taken.key,
                    &format!("was acked at {acked_ms}, but is missing"),
                );
            }
        }
        for offset in find_time_range(&self.log.verified, query, |verified| verified.key) {
            let verified = &self.log.verified[offset];
            let (key, first_verified_ms) = (verified.key, verified.first_verified_ms);
            let Some(received_until_ms) = verified.get_receipt_ms(query.started_ms) else {
                continue;
            };
            let outcome = match find_row(rows, key) {
                None => "missing".to_owned(),
                Some(row) => match row.verdict {
                    // `check_tainted_row` tests that the timestamp is declared.
                    Verdict::Verified | Verdict::Tainted => continue,
                    Verdict::Unverifiable
                        if row.reason == "notaries_compromised"
                            && self.may_lose_proof(first_verified_ms) =>
                    {
                        continue;
                    }
                    // The receive time has risen to that of the first undeclared signer.
                    // `check_unverifiable_row` tests that it misses the deadline.
                    Verdict::Unverifiable
                        if self.may_lose_proof(first_verified_ms)
                            && matches!(
                                &*row.reason,
                                "received_after_compromise" | "late" | "retired"
                            )
                            && row.received_at_ms > Some(received_until_ms) =>
                    {
                        continue;
                    }
                    // The compromise time is not after the second that was shown as `received_at`.
                    Verdict::Pending | Verdict::Unverifiable
                        if (row.verdict == Verdict::Pending
                            || row.reason == "received_after_compromise")
                            && self.may_be_compromised(received_until_ms) =>
                    {
                        continue;
                    }
                    verdict => format!("{verdict:?} ({})", row.reason),
                },
            };
            self.report_reading(
                Rule::Stability,
                key,
                &format!("was verified at {first_verified_ms}, but is {outcome}"),
            );
        }
    }

    /// Checks that every reading of an honest sensor has its verdict, unless its window cannot close,
    /// and so has every reading whose certificate an earlier answer showed.
    fn check_liveness(&mut self, rows: &[(ReadingKey, &Row)]) {
        self.log.has_final_query = true;
        self.log.is_final_query_complete = self.query.is_complete;
        for taken in &mut self.log.taken {
            taken.is_stored = find_row(rows, taken.key).is_some();
        }
        if !self.query.is_complete {
            return self.report_query(Rule::Liveness, "the final query has no quorum");
        }
        for (key, row) in rows {
            let is_excused = (self.log.unsettled.get(key))
                .is_none_or(|seen_ms| *seen_ms >= self.query.started_ms)
                && (self.log.find_taken(key.index))
                    .filter(|offset| self.log.taken[*offset].key == *key)
                    .is_none_or(|offset| self.log.may_lack_verdict(offset, self.query.started_ms));
            if row.verdict == Verdict::Pending && !is_excused {
                let problem = format!(
                    "is still pending ({}), received_at {:?}",
                    row.reason, row.received_at_ms
                );
                self.report_reading(Rule::Liveness, *key, &problem);
            }
        }
        for offset in 0..self.log.taken.len() {
            let key = self.log.taken[offset].key;
            let problem = match find_row(rows, key).map(|row| row.verdict) {
                _ if self.log.may_lack_verdict(offset, self.query.started_ms) => continue,
                None => "was never saved",
                Some(Verdict::Pending) => continue,
                Some(_) if self.log.taken[offset].has_verdict || !self.log.is_swept => continue,
                Some(_) => "has a verdict that no sweep has shown",
            };
            self.report_reading(Rule::Liveness, key, problem);
        }
    }

    /// Checks that the cell has declared a sensor of which two windows are acked and refuted. They
    /// hold a valid witness for every slot, as does the verified side of the fork. Only readings
    /// count that were taken from `undeclared_ms` on, when no operator's declaration was in force.
    fn check_missed_alarm(&mut self, rows: &[(ReadingKey, &Row)], undeclared_ms: u64) {
        if self.log.is_declared_by_cell || self.log.theft.is_none() {
            return;
        }
        let is_refuted = |taken: &TakenReading| {
            (taken.acked_ms).is_some_and(|time_ms| time_ms + MAX_ALARM_DELAY_MS < self.query.at_ms)
                && taken.taken_ms >= undeclared_ms
                && find_row(rows, taken.key).is_some_and(|row| row.reason == "conflict")
        };
        let mut runs = (self.log.taken).windows(2 * self.log.facts.window_length as usize);
        if let Some(key) = runs
            .find(|run| run.iter().all(is_refuted))
            .map(|run| run[0].key)
        {
            let problem =
                "starts two acked and refuted windows, but the cell has not declared the sensor";
            self.report_reading(Rule::MissedAlarm, key, problem);
        }
    }
}

/// Returns the later of the timestamp and the last millisecond in which the row may have been received.
fn get_latest_time_ms(row: &Row) -> u64 {
    let received_ms = (row.received_at_ms).map(|time_ms| time_ms + RECEIVE_TIME_RESOLUTION_MS - 1);
    row.timestamp_ms.max(received_ms.unwrap_or(0))
}

fn find_row<'a>(rows: &[(ReadingKey, &'a Row)], key: ReadingKey) -> Option<&'a Row> {
    rows.binary_search_by_key(&key, |(key, _)| *key)
        .ok()
        .map(|offset| rows[offset].1)
}

/// Returns the offsets of the `entries`, ordered by timestamp, that lie in the query's range.
fn find_time_range<T>(
    entries: &[T],
    query: &Query,
    get_key: impl Fn(&T) -> ReadingKey,
) -> Range<usize> {
    let find_first =
        |time_ms| entries.partition_point(|entry| get_key(entry).timestamp_ms < time_ms);
    find_first(query.from_ms)..find_first(query.to_ms)
}
