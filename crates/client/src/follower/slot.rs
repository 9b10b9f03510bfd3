//! A follower's session with one station.

use std::collections::VecDeque;
use std::mem::take;

use pastnet_evidence::read::{
    Announcement, DecodedUpdate, Listing, RecordBuckets, SensorRange, SummaryMirror, SummaryPoll,
    SummaryTimes, SummaryUpdate,
};
use pastnet_evidence::{Registry, SignatureVerifier, SlotId, SlotListing};
use pastnet_protocol::{MAX_SLOTS, StationId};

use super::Proof;
use crate::as_of::ClockSample;
use crate::operation::Failure;
use crate::registry::RecordFetch;

/// The most announcements that are kept of one station. Older testimony is fetched as excerpts.
const MAX_ANNOUNCEMENTS: usize = 512;

/// The state that a failure discards.
#[derive(Default)]
pub(super) struct Session {
    pub mirror: SummaryMirror,
    pub next_sequence: u32,
    /// The slot's part of a proof, from the summary in `mirror`.
    pub proof: Option<Proof>,
    /// Of the same summary, also if its as-of time has cost it the proof.
    pub clock_sample: Option<ClockSample>,
    /// See [`SummaryTimes::refills_ms`].
    refills_ms: [u64; MAX_SLOTS],
    /// The records that the summary names and the registry lacks.
    pub missing_records: Option<RecordFetch>,
    pub has_records_request: bool,
    /// The testimony that the station holds and the pool may lack, oldest first.
    pub announcements: VecDeque<Announcement>,
    /// The pending poll, and when it was sent.
    pub poll: Option<(SummaryPoll, u64)>,
    /// The records whose digests the pending first poll has.
    pub record_buckets: RecordBuckets,
    /// Whether that poll may lack an open range, which `mirror` then stops covering without a change.
    pub is_poll_incomplete: bool,
}

pub(super) struct Slot {
    pub index: u8,
    pub station: StationId,
    pub session_id: u64,
    /// Counts the sessions, so that a response for an earlier one is ignored.
    pub generation: u64,
    pub session: Session,
    /// Why the latest poll failed.
    pub failure: Option<Failure>,
    /// The round trip of the latest poll.
    pub latency_ms: u64,
    /// Until this time other slots are preferred as sources of evidence.
    pub avoided_until_ms: u64,
    /// The latest round in which the slot got a poll, an extra poll for testimony, and a write-back.
    /// `written_round` is `u64::MAX` while a write-back is pending.
    pub polled_round: u64,
    pub repolled_round: u64,
    pub written_round: u64,
    /// When the pending request for evidence of history, and that for recent ranges, is overdue.
    pub evidence_due_ms: [Option<u64>; 2],
    /// The index of another slot that pushes this slot's testimony too, and until when.
    pub forwarder: Option<(usize, u64)>,
}

impl Slot {
    pub fn new(index: u8, station: StationId, session_id: u64) -> Self {
        Self {
            index,
            station,
            session_id,
            generation: session_id >> 1,
            session: Session::default(),
            failure: None,
            latency_ms: 0,
            avoided_until_ms: 0,
            polled_round: 0,
            repolled_round: 0,
            written_round: 0,
            evidence_due_ms: [None; 2],
            forwarder: None,
        }
    }

    /// Returns the slot's bit in a bitmap of slots.
    pub fn get_bit(&self) -> u16 {
        1 << self.index
    }

    /// Returns whether the poll that was sent at `sent_at_ms` is pending, and the previous one succeeded.
    pub fn is_answering(&self, sent_at_ms: u64) -> bool {
        let poll = self.session.poll.as_ref();
        self.failure.is_none() && poll.is_some_and(|(_, time_ms)| *time_ms == sent_at_ms)
    }

    /// Returns the slot's part of a proof, unless the registry lacks a record of its summary.
    pub fn get_proof(&self) -> Option<Proof> {
        (self.session.proof).filter(|_| self.session.missing_records.is_none())
    }

    pub fn get_summary_times(&self) -> Option<SummaryTimes> {
        Some(SummaryTimes {
            slot: SlotId(self.index),
            requested_at_ms: self.get_proof()?.requested_at_ms,
            refills_ms: self.session.refills_ms,
        })
    }

    /// Returns the end of the prefix of `range` that the summary covers, and writes its listing to `listing`.
    /// The listing of a wider range covers nothing if narrowing it would hide a conflict.
    pub fn copy_listing(&self, range: SensorRange, listing: &mut Listing) -> Option<u64> {
        let mirror = &self.session.mirror;
        let mirrored = mirror.find_range(range.sensor, range.from_ms)?;
        let (covered, source) = (mirrored.get_covered_range(), mirror.get_listing(mirrored));
        self.get_proof().filter(|_| covered.to_ms > range.from_ms)?;
        match range.covers(&covered) {
            true => source.unsealed.clone_into(&mut listing.unsealed),
            false => listing.unsealed = source.narrow_leaf(range, take(&mut listing.unsealed)),
        }
        if !range.covers(&covered)
            && !listing.is_enclosed(range)
            && source.has_outer_refutation(range)
        {
            return None;
        }
        source.sealed.clone_into(&mut listing.sealed);
        Some(covered.to_ms.min(range.to_ms))
    }

    /// Returns `listing`, from [`Self::copy_listing`], as an input of the verdict function.
    pub fn attribute_listing<'a>(&self, listing: &'a Listing) -> SlotListing<'a> {
        SlotListing {
            slot: SlotId(self.index),
            station: self.station,
            as_of_ms: self.session.proof.map_or(0, |proof| proof.as_of_ms),
            listing,
        }
    }

    /// Discards the session, so that the next poll starts another.
    pub fn record_failure(&mut self, failure: Failure) {
        (self.session, self.failure) = (Session::default(), Some(failure));
        self.written_round = 0;
        (self.generation, self.evidence_due_ms) = (self.generation + 1, [None; 2]);
    }

    /// Verifies and applies the answer to the pending poll. After an error the session must be discarded.
    pub fn apply_update(
        &mut self,
        (registry, verifier): (&Registry, &mut SignatureVerifier),
        update: &SummaryUpdate,
        now_ms: u64,
        max_age_ms: u64,
    ) -> Result<DecodedUpdate, Failure> {
        let session = &mut self.session;
        let (poll, sent_at_ms) = session.poll.take().ok_or(Failure::Unexpected)?;
        session
            .mirror
            .apply_range_changes(poll.cell, &poll.ranges)?;
        let shared_ids = take(&mut session.record_buckets).list_ids(&update.shared_buckets);
        session.mirror.add_record_ids(&shared_ids);
        let mut decoded = session.mirror.apply_update(update)?;
        if decoded.signature.station != self.station {
            return Err(Failure::Unexpected);
        }
        let fingerprint = registry.fingerprint();
        let digest = (session.mirror).compute_digest(&fingerprint, &poll.nonce, update.as_of_ms);
        verifier.verify(registry, &digest, &decoded.signature)?;
        decoded.changed_ranges.extend(&poll.ranges.added);
        session.proof = Some(Proof {
            requested_at_ms: sent_at_ms,
            expires_at_ms: sent_at_ms + poll.lease_ms + max_age_ms,
            as_of_ms: update.as_of_ms,
        });
        session.clock_sample = Some(ClockSample {
            as_of_ms: update.as_of_ms,
            received_at_ms: now_ms,
        });
        session.refills_ms = update.refill_ages.convert_to_times(now_ms);
        let is_requested =
            |announcement: &Announcement| poll.requested_numbers.contains(&announcement.number);
        (session.announcements).retain(|announcement| !is_requested(announcement));
        session.announcements.extend(&update.announcements);
        let excess_count = (session.announcements.len()).saturating_sub(MAX_ANNOUNCEMENTS);
        session.announcements.drain(..excess_count);
        if !update.record_ids.is_empty() {
            self.check_records(registry);
        }
        (self.failure, self.latency_ms) = (None, now_ms - sent_at_ms);
        Ok(decoded)
    }

    /// Finds the records of the summary that `registry` lacks.
    pub fn check_records(&mut self, registry: &Registry) {
        let Session {
            mirror,
            missing_records,
            ..
        } = &mut self.session;
        missing_records.take_if(|fetch| fetch.is_complete(registry));
        if missing_records.is_none() {
            *missing_records = Some(RecordFetch::new(registry, mirror.get_record_ids()));
            missing_records.take_if(|fetch| fetch.is_complete(registry));
        }
    }
}
