//! The requests for what keeps open ranges behind the cell's proof: announced testimony, other
//! evidence, and write-backs.

use std::collections::BTreeMap;

use pastnet_evidence::read::{
    Cursor, EvidenceBundle, Listing, Request, Selection, SensorRange, TARGET_RESPONSE_BYTES,
};
use pastnet_evidence::{Excerpt, Record};
use pastnet_protocol::SensorId;

use super::ranges::OpenRange;
use super::{CellFollower, Pending, Proof};
use crate::reader::{EvidenceTransfer, MAX_EVIDENCE_BYTES, estimate_transfer_ms};

/// For this long, a slot that failed or was overtaken as a source of evidence is asked last.
const AVOIDANCE_MS: u64 = 60_000;
/// The most ranges in one request, so that several slots share a large fetch.
const MAX_REQUESTED_RANGES: usize = 256;
/// The evidence of this many ranges takes about a second of a narrow uplink.
const MAX_URGENT_RANGES: usize = 16;

/// By this many, the requested ranges that a slot leaves undelivered may exceed those that it delivers.
const MAX_UNDELIVERED_EXCESS: i64 = 4;

/// A write-back waits for this many testimony intervals: a slot announces testimony in one, and a peer fetches it in the next.
const WRITE_BACK_DELAY_INTERVALS: u64 = 3;

/// A pending request for evidence.
pub(super) struct EvidenceRequest {
    transfer: EvidenceTransfer,
    is_recent: bool,
    /// The unverified parts of one page. They enter the pool together, or each would evict the previous one.
    parts: Vec<Excerpt>,
}

impl EvidenceRequest {
    /// Returns true if the response is recent, and short enough to precede the next poll's.
    pub fn is_urgent(&self) -> bool {
        self.is_recent && self.transfer.remainder.sensors.len() <= MAX_URGENT_RANGES
    }
}

impl CellFollower {
    /// Returns the time after which another slot is asked for what one has not sent.
    fn get_hedge_delay_ms(&self) -> u64 {
        self.reader_options.min_hedge_delay_ms + 2 * self.latency_ms
    }

    /// Returns the slot indices, the preferred source of evidence first.
    fn rank_sources(&self) -> Vec<usize> {
        let mut indices: Vec<usize> = (0..self.slots.len()).collect();
        indices.sort_by_key(|&index| {
            let slot = &self.slots[index];
            (self.now_ms < slot.avoided_until_ms, slot.latency_ms)
        });
        indices
    }

    /// Sends the requests for the evidence that lagging ranges lack, and returns when to try again.
    pub(super) fn request_missing_evidence(&mut self, proof: Proof) -> Option<u64> {
        let undelivered_slots = self.ranges.iter().fold(0, |slots, open| {
            slots
                | open.sole_listing_slots
                | (open.undelivered_slots * u16::from(open.needs_evidence(&proof)))
        });
        if undelivered_slots == 0 {
            return None;
        }
        self.avoid_undelivering_slots();
        let awaited_slots = self.request_announced_testimony(undelivered_slots);
        for is_recent in [true, false] {
            let excluded_slots = if is_recent { awaited_slots } else { 0 };
            self.request_excerpts(proof, is_recent, excluded_slots);
        }
        Some(self.now_ms + self.get_hedge_delay_ms() / 2)
    }

    /// Avoids each slot that has answered, and has delivered the evidence of few of the requested ranges.
    fn avoid_undelivering_slots(&mut self) {
        for slot in (self.slots.iter_mut()).filter(|slot| slot.evidence_due_ms == [None; 2]) {
            let asked = (self.ranges.iter()).filter(|open| open.asked_slots & slot.get_bit() != 0);
            let is_undelivered = |open: &OpenRange| open.undelivered_slots & slot.get_bit() != 0;
            let balance: i64 = asked
                .map(|open| if is_undelivered(open) { 1 } else { -1 })
                .sum();
            if balance > MAX_UNDELIVERED_EXCESS {
                slot.avoided_until_ms = self.now_ms + AVOIDANCE_MS;
            }
        }
    }

    /// Polls slots again for the announced testimony that the pool lacks. Returns the bitmap of the
    /// slots whose announced testimony is on its way.
    fn request_announced_testimony(&mut self, undelivered_slots: u16) -> u16 {
        let (now_ms, hedge_delay_ms, mut awaited_slots) =
            (self.now_ms, self.get_hedge_delay_ms(), 0);
        self.requested_ids.retain(|_, (slot_index, due_ms)| {
            let slot = &mut self.slots[*slot_index];
            let is_pending = slot.session.poll.is_some();
            if is_pending && *due_ms <= now_ms {
                slot.avoided_until_ms = now_ms + AVOIDANCE_MS;
            }
            is_pending && now_ms < *due_ms
        });
        for slot_index in self.rank_sources() {
            let slot = &mut self.slots[slot_index];
            let announcements = &mut slot.session.announcements;
            announcements.retain(|announcement| !self.pool.is_known(&announcement.id));
            let unrequested: Vec<_> = (announcements.iter().copied())
                .filter(|announcement| !self.requested_ids.contains_key(&announcement.id))
                .collect();
            if undelivered_slots & slot.get_bit() == 0 || slot.session.announcements.is_empty() {
                continue;
            }
            let is_possible = slot.session.poll.is_none() && slot.repolled_round < self.round;
            if unrequested.is_empty() || is_possible || slot.session.poll.is_some() {
                awaited_slots |= slot.get_bit();
            }
            if !unrequested.is_empty() && is_possible {
                slot.repolled_round = self.round;
                if slot.avoided_until_ms <= now_ms {
                    let request = (slot_index, now_ms + hedge_delay_ms);
                    let ids = unrequested.iter().map(|announcement| announcement.id);
                    self.requested_ids.extend(ids.map(|id| (id, request)));
                }
                let numbers = unrequested.iter().map(|announcement| announcement.number);
                self.send_poll(
                    slot_index,
                    &self.list_polled_ranges(),
                    u16::MAX,
                    numbers.collect(),
                );
            }
        }
        awaited_slots
    }

    /// Divides the recent ranges that lack evidence, or the others, among the slots that list it.
    fn request_excerpts(&mut self, proof: Proof, is_recent: bool, excluded_slots: u16) {
        let (now_ms, hedge_delay_ms) = (self.now_ms, self.get_hedge_delay_ms());
        for slot_index in self.rank_sources() {
            let slot = &mut self.slots[slot_index];
            if let Some(due_ms) = slot.evidence_due_ms[usize::from(is_recent)] {
                if due_ms <= now_ms {
                    slot.avoided_until_ms = now_ms + AVOIDANCE_MS;
                }
                continue;
            }
            let bit = slot.get_bit() & !excluded_slots;
            // The summary must be later than the view, and much later if the slot is avoided.
            let margin_ms = match now_ms < slot.avoided_until_ms {
                true => 2 * self.options.poll_interval_ms + hedge_delay_ms,
                false => 0,
            };
            let Some(mut own) = slot.get_proof() else {
                continue;
            };
            own.requested_at_ms = own.requested_at_ms.saturating_sub(margin_ms);
            let is_due = |open: &&mut OpenRange| {
                open.undelivered_slots & !open.asked_slots & bit != 0
                    && (open.sole_listing_slots & bit != 0
                        || open.needs_evidence(&proof) && open.needs_evidence(&own))
                    && open.hedge_at_ms <= now_ms
                    && is_recent != open.range.is_history(proof.as_of_ms)
            };
            let selected = (self.ranges.0.values_mut())
                .filter_map(|ranges| ranges.iter_mut().rfind(is_due))
                .filter_map(|open| {
                    let mut listing = Listing::new_empty(open.range.sensor);
                    Some((
                        (slot.copy_listing(open.range, &mut listing)?, listing),
                        open,
                    ))
                });
            let selected: Vec<_> = selected.take(MAX_REQUESTED_RANGES).collect();
            if selected.is_empty() {
                continue;
            }
            let listings = selected.iter().map(|((_, listing), _)| listing);
            let transfer_ms = estimate_transfer_ms(listings, self.latency_ms);
            // A hostile listing must not delay the hedge for long.
            let due_ms = now_ms
                + hedge_delay_ms
                + transfer_ms.min(AVOIDANCE_MS >> (3 * u8::from(is_recent)));
            let mut sensors = Vec::new();
            for ((to_ms, _), open) in selected {
                open.asked_slots |= bit;
                open.sole_listing_slots &= !bit;
                if to_ms == open.range.to_ms {
                    open.fetched_slots |= bit;
                }
                if slot.avoided_until_ms <= now_ms {
                    open.hedge_at_ms = due_ms;
                }
                let range = SensorRange {
                    to_ms,
                    ..open.range
                };
                // The testimony that a station keeps for a neighbor can verify a reading of a void seal.
                let definition =
                    (self.view.0.get_sensor(range.sensor)).filter(|_| open.lacks_evidence);
                sensors.push(definition.map_or(range, |definition| {
                    range.widen_to_testimony(definition.sample_period_ms)
                }));
            }
            slot.evidence_due_ms[usize::from(is_recent)] = Some(due_ms);
            let cell = self.cell;
            let request = EvidenceRequest {
                transfer: EvidenceTransfer::new(Selection { cell, sensors }),
                is_recent,
                parts: Vec::new(),
            };
            self.send_evidence_request(slot_index, request);
        }
    }

    fn send_evidence_request(&mut self, slot_index: usize, request: EvidenceRequest) {
        let message = request.transfer.create_request();
        self.send_request(slot_index, &message, Pending::Evidence(request));
    }

    /// Completes `request` with its response, or without one after a failure.
    pub(super) fn handle_evidence(
        &mut self,
        slot_index: usize,
        mut request: EvidenceRequest,
        response: Option<(EvidenceBundle, Cursor)>,
    ) {
        let (selection, mut may_continue) = (request.transfer.remainder.clone(), false);
        if let Some((bundle, complete)) = response {
            may_continue = request
                .transfer
                .record_response(bundle.len(), complete)
                .is_ok();
            request.parts.extend(bundle.into_vec());
            let sizes = request.parts.iter().map(Excerpt::get_size_bytes);
            may_continue &= sizes.sum::<usize>() <= MAX_EVIDENCE_BYTES;
            if !may_continue || request.transfer.remainder != selection {
                let (registry, excerpts) = (&self.view.0, std::mem::take(&mut request.parts));
                (self.pool).add_excerpts(registry, &mut self.verifier, &mut self.ranges, excerpts);
            }
        }
        let is_complete = request.transfer.is_complete();
        let is_continued = !is_complete && may_continue;
        let done_count = match is_continued {
            true => selection.sensors.len() - request.transfer.remainder.sensors.len(),
            false => selection.sensors.len(),
        };
        for &range in &selection.sensors[..done_count] {
            (self.ranges.list_overlapping(range)).for_each(|open| open.hedge_at_ms = 0);
        }
        if is_continued {
            return self.send_evidence_request(slot_index, request);
        }
        let slot = &mut self.slots[slot_index];
        slot.evidence_due_ms[usize::from(request.is_recent)] = None;
        if !is_complete {
            slot.avoided_until_ms = self.now_ms + AVOIDANCE_MS;
            for &range in &request.transfer.remainder.sensors {
                (self.ranges.list_overlapping(range))
                    .for_each(|open| open.clear_fetched_slots(slot.get_bit()));
            }
        }
    }

    /// Hands the records that decide rows to the slots that do not name them, until `q` do. Returns
    /// whether that has just happened for a sensor.
    pub(super) fn write_back_declarations(&mut self) -> bool {
        if self.unacknowledged_sensors.is_empty() {
            return false;
        }
        let slots = self.slots.iter().filter(|slot| slot.get_proof().is_some());
        // A session has its ids in the order of their arrival.
        let mut sorted_ids =
            Vec::from_iter(slots.map(|slot| slot.session.mirror.get_record_ids().to_vec()));
        sorted_ids.iter_mut().for_each(|ids| ids.sort_unstable());
        let named_ids = Vec::from_iter(sorted_ids.iter().map(Vec::as_slice));
        let previous_count = self.unacknowledged_sensors.len();
        let list_records = |sensors: &[SensorId]| {
            (self.view.0).list_unacknowledged_records(
                self.cell,
                sensors.iter().copied(),
                &named_ids,
            )
        };
        let records = Vec::from_iter(
            list_records(&self.unacknowledged_sensors)
                .into_iter()
                .cloned(),
        );
        (self.unacknowledged_sensors)
            .retain(|sensor| !records.is_empty() && !list_records(&[*sensor]).is_empty());
        for slot_index in 0..self.slots.len() {
            let slot = &mut self.slots[slot_index];
            let is_missing =
                |record: &&Record| !slot.session.mirror.get_record_ids().contains(&record.id());
            let records: Vec<Record> = records.iter().filter(is_missing).cloned().collect();
            if !records.is_empty() && slot.get_proof().is_some() && slot.written_round < self.round
            {
                slot.written_round = u64::MAX;
                self.send_request(
                    slot_index,
                    &Request::PutRecords { records },
                    Pending::WriteBack,
                );
            }
        }
        self.unacknowledged_sensors.len() < previous_count
    }

    /// Hands the certificates that have long been unstable at `proof` to the slots that lack them. The slots
    /// normally get the whole testimony first, which is far smaller than an excerpt for each sensor.
    pub(super) fn send_write_backs(&mut self, proof: Proof) {
        let interval_ms = self.view.0.parameters().testimony_interval_ms;
        let delay_ms = WRITE_BACK_DELAY_INTERVALS * interval_ms + 2 * self.latency_ms;
        let mut by_slot = BTreeMap::<usize, Vec<SensorRange>>::new();
        for awaited in
            (self.ranges.iter().filter_map(|open| open.awaited.as_ref())).filter(|awaited| {
                let delay_ms = delay_ms * u64::from(!awaited.has_old_certificate);
                awaited.is_overdue
                    || awaited.proof.requested_at_ms + delay_ms < proof.requested_at_ms
            })
        {
            for (slot_index, slot) in self.slots.iter().enumerate() {
                let is_current = (slot.get_proof())
                    .is_some_and(|own| own.requested_at_ms > awaited.proof.requested_at_ms);
                if awaited.lagging_slots & slot.get_bit() != 0
                    && (is_current || awaited.is_overdue)
                    && slot.written_round < self.round
                {
                    (by_slot.entry(slot_index).or_default()).push(awaited.unstable);
                }
            }
        }
        for (slot_index, ranges) in by_slot {
            let (mut excerpts, mut size_bytes) = (Vec::new(), 0);
            for range in ranges {
                let start = excerpts.len();
                excerpts.extend(self.pool.list_write_back_excerpts(range));
                size_bytes += excerpts[start..]
                    .iter()
                    .map(Excerpt::get_size_bytes)
                    .sum::<usize>();
                if size_bytes > TARGET_RESPONSE_BYTES {
                    break;
                }
            }
            self.slots[slot_index].written_round = u64::MAX;
            let cell = self.cell;
            let request = Request::WriteBack { cell, excerpts };
            self.send_request(slot_index, &request, Pending::WriteBack);
        }
    }
}

impl OpenRange {
    pub(super) fn needs_evidence(&self, proof: &Proof) -> bool {
        self.undelivered_slots != 0
            && (self.is_lagging(proof) || self.undelivered_slots & self.counted_slots != 0)
    }
}
