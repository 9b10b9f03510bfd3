//! When a follower polls each slot, and for what.

use pastnet_evidence::read::{
    MAX_LEASE_MS, MAX_SESSION_RANGES, RecordBuckets, Request, SensorRange, SummaryPoll,
    list_session_record_ids,
};
use rand::Rng;

use super::slot::Slot;
use super::{CellFollower, Pending, Proof};
use crate::ClientError;
use crate::operation::Failure;

/// Rounds that are requested start at least this far apart.
const MIN_ROUND_INTERVAL_MS: u64 = 20;
/// The longest interval between rounds that have no quorum.
const RETRY_INTERVAL_MS: u64 = 1000;
/// The longest interval between rounds while a range lags.
const MAX_LAGGING_INTERVAL_MS: u64 = 12_000;
/// Above this latency of a quorum the links are probably saturated, and the next round can take several
/// times as long. The lease is then this multiple of the latency, since an expired proof wastes a round.
pub(super) const CONGESTED_LATENCY_MS: u64 = 2500;
const CONGESTED_LEASE_FACTOR: u64 = 6;
/// For this long after such a latency, the changes that no quorum needs are read at a tenth of their rate.
pub(super) const CONGESTION_LIFETIME_MS: u64 = 60_000;
/// Above this latency each slot pushes all testimony, because asking for it would cost another round.
const PUSH_ALL_LATENCY_MS: u64 = 3000;
/// The rounds between two passes that release memory.
const RELEASE_INTERVAL_ROUNDS: u64 = 32;

impl CellFollower {
    pub(super) fn get_next_round_ms(&self) -> u64 {
        let has_quorum =
            (self.proof).is_some_and(|proof| proof.requested_at_ms >= self.round_started_ms);
        let interval_ms = match self.round {
            0 => return 0,
            _ if self.is_round_requested && has_quorum => MIN_ROUND_INTERVAL_MS,
            _ if self.is_round_requested && self.has_round_failed => {
                self.reader_options.retry_delay_ms
            }
            _ if self.has_round_failed => RETRY_INTERVAL_MS,
            _ if self.has_lagging_ranges => MAX_LAGGING_INTERVAL_MS,
            _ => u64::MAX,
        };
        self.round_started_ms + interval_ms.min(self.options.poll_interval_ms)
    }

    /// Returns the stations' present time, which `k` of them cannot move out of the others' range.
    fn estimate_wall_time_ms(&self) -> Option<u64> {
        let estimate_ms = |proof: Proof| {
            proof
                .as_of_ms
                .saturating_add(self.now_ms - proof.requested_at_ms)
        };
        let mut times_ms: Vec<u64> = (self
            .slots
            .iter()
            .filter_map(Slot::get_proof)
            .map(estimate_ms))
        .collect();
        times_ms.sort_unstable();
        let has_quorum = times_ms.len() >= self.view.0.parameters().quorum.size();
        has_quorum.then(|| times_ms[times_ms.len() / 2])
    }

    pub(super) fn start_round(&mut self) {
        (self.round, self.round_started_ms) = (self.round + 1, self.now_ms);
        self.is_extra_round = std::mem::take(&mut self.is_round_requested);
        self.has_round_failed = false;
        if let Some(wall_ms) = self.estimate_wall_time_ms() {
            self.ranges.split_stale_tails(self.now_ms, wall_ms);
        }
        self.open_named_ranges();
        self.ranges.iter_mut().for_each(|open| open.asked_slots = 0);
        if self.round.is_multiple_of(RELEASE_INTERVAL_ROUNDS) {
            self.pool.release_testimony();
        }
    }

    /// Returns the ranges of the next poll: none before the stations' time is known, and of more
    /// than a session holds, those that end last.
    pub(super) fn list_polled_ranges(&self) -> Vec<SensorRange> {
        let ranges = self.ranges.iter().filter(|_| self.proof.is_some());
        let mut ranges: Vec<SensorRange> = ranges.map(|open| open.range).collect();
        if ranges.len() > MAX_SESSION_RANGES {
            ranges.sort_by_key(|range| std::cmp::Reverse(range.to_ms));
            ranges.truncate(MAX_SESSION_RANGES);
            ranges.sort_unstable();
        }
        ranges
    }

    /// Sends the present round's poll to each slot that has answered its previous one.
    pub(super) fn send_due_requests(&mut self) {
        let mut ranges = None;
        for index in 0..self.slots.len() {
            let slot = &mut self.slots[index];
            if let Some(fetch) = &slot.session.missing_records
                && !std::mem::replace(&mut slot.session.has_records_request, true)
            {
                let request = fetch.create_request();
                self.send_request(index, &request, Pending::Records);
            }
            let slot = &self.slots[index];
            if slot.polled_round == self.round
                || slot.session.poll.is_some()
                || self.view.0.is_station_revoked(slot.station)
            {
                continue;
            }
            let is_forwarded = |signer: &&Slot| {
                (signer.forwarder)
                    .is_some_and(|(other, until_ms)| other == index && self.now_ms < until_ms)
            };
            let forwarded = self.slots.iter().filter(is_forwarded);
            let pushed_slots =
                forwarded.fold(slot.get_bit(), |slots, signer| slots | signer.get_bit());
            let own = (slot.session.announcements.iter())
                .filter(|own| own.id.signer == slot.station && !self.pool.is_known(&own.id));
            let numbers = own.map(|announcement| announcement.number).collect();
            // A new session only announces its testimony, most of which the pool may hold.
            let pushed_slots = if slot.session.next_sequence == 0 {
                0
            } else {
                pushed_slots
            };
            self.slots[index].polled_round = self.round;
            let ranges = ranges.get_or_insert_with(|| self.list_polled_ranges());
            self.send_poll(index, ranges, pushed_slots, numbers);
        }
    }

    pub(super) fn send_poll(
        &mut self,
        slot_index: usize,
        ranges: &[SensorRange],
        pushed_slots: u16,
        requested_numbers: Vec<u32>,
    ) {
        let slot = &mut self.slots[slot_index];
        let needed_age_ms = 3 * self.latency_ms / 2 + self.options.proof_lifetime_ms;
        let lease_ms = match needed_age_ms.saturating_sub(self.reader_options.max_summary_age_ms) {
            0 => 0,
            lease_ms => (lease_ms + self.latency_ms / 2).min(MAX_LEASE_MS),
        };
        let lease_ms = match self.latency_ms > CONGESTED_LATENCY_MS {
            true => (CONGESTED_LEASE_FACTOR * self.latency_ms)
                .max(lease_ms)
                .min(MAX_LEASE_MS),
            false => lease_ms,
        };
        let pushes_all = pushed_slots != 0 && self.latency_ms > PUSH_ALL_LATENCY_MS;
        let pushed_slots = if pushes_all { u16::MAX } else { pushed_slots };
        if slot.session.next_sequence == 0 {
            let ids = list_session_record_ids(&self.view.0, self.cell);
            slot.session.record_buckets = RecordBuckets::new(ids, None);
        }
        let poll = SummaryPoll {
            record_digests: slot.session.record_buckets.list_digests(),
            cell: self.cell,
            session_id: slot.session_id,
            sequence: slot.session.next_sequence,
            cursor: (self.change_logs.logs[slot_index].cursor)
                .filter(|_| slot.session.next_sequence == 0),
            nonce: self.random.random(),
            lease_ms,
            ranges: slot.session.mirror.compute_range_changes(ranges),
            pushed_slots,
            requested_numbers,
        };
        slot.session.next_sequence = poll.sequence.wrapping_add(1);
        slot.session.is_poll_incomplete = ranges.len() == MAX_SESSION_RANGES;
        slot.session.poll = Some((poll.clone(), self.now_ms));
        self.send_request(slot_index, &Request::Poll(poll), Pending::Poll);
    }

    /// Yields an error once in a round in which too many slots have failed.
    pub(super) fn report_failure(&mut self) {
        let is_failed = |slot: &&Slot| slot.failure.is_some() && slot.session.poll.is_none();
        let viable_count = self.slots.len() - self.slots.iter().filter(is_failed).count();
        if viable_count < self.view.0.parameters().quorum.size()
            && !std::mem::replace(&mut self.has_round_failed, true)
        {
            let causes: Vec<_> = (self.slots.iter().filter(is_failed))
                .map(|slot| (slot.station, slot.failure.as_ref().map(Failure::to_string)))
                .collect();
            let causes = causes
                .iter()
                .map(|(station, cause)| (*station, cause.as_deref()));
            let error = ClientError::new_no_quorum(&self.view.0, self.cell, causes);
            self.updates.push_back(Err(error));
        }
    }
}
