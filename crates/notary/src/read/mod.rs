//! Answers readers: signed summaries of what this slot holds, and the evidence behind them.

mod certificates;
mod contradictions;
mod kept_summaries;
mod kept_testimony;
mod lease;
mod sealed_summary;
mod session;
mod signatures;
mod write_back;

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::read::{
    Cursor, EvidenceBundle, Listing, Response, Selection, SensorRange, Summary, SummaryBody,
    TARGET_RESPONSE_BYTES,
};
use pastnet_evidence::{
    Excerpt, Hash, RootFingerprint, UNCERTIFIED, encode_leaf_entries, hash_leaf, list_leaf_entries,
};
use pastnet_protocol::{ReadingRef, SensorId};
use pastnet_storage::{Leaf, SegmentScan};

pub use self::certificates::{
    MAX_REQUESTED_RANGES, PageEnd, collect_certificates, visit_certificates,
};
pub use self::contradictions::find_certified_conflict;
use self::contradictions::find_contradictions;
pub use self::kept_summaries::{keep_summaries, load_summaries};
use self::kept_testimony::visit_seals;
pub use self::kept_testimony::{attach_testimony, has_bounded_testimony};
pub use self::lease::Leases;
pub use self::sealed_summary::SealedSummaryScans;
pub use self::session::Sessions;
pub use self::write_back::{store_certificate_page, store_certificates};
use crate::context::SlotIo;
use crate::ledger::Series;

/// A summary covers about this much evidence: 150,000 sealed readings or 13,000 unsealed ones.
/// Acks wait while a page is decoded, so pages are small.
const SUMMARY_BUDGET_BYTES: usize = 1 << 20;
/// More than a summary's, so that one response normally carries all that the summary lists.
const EVIDENCE_BUDGET_BYTES: usize = 2 * SUMMARY_BUDGET_BYTES;
/// How many times smaller testimony is in an [`EvidenceBundle`] than as excerpts, before compression.
const BUNDLE_RATIO: usize = 8;
/// Testimony padded by a hostile signer can exceed its estimate. A page above this is cut shorter.
const MAX_EVIDENCE_BYTES: usize = 3 * TARGET_RESPONSE_BYTES;
/// The size of each part of a page that cannot be cut. It exceeds that of any one excerpt.
const MAX_PART_BYTES: usize = 2 * TARGET_RESPONSE_BYTES;

impl SlotIo<'_> {
    /// Lists and signs as much of `selection` as fits one page.
    pub fn create_summary(&self, nonce: [u8; 16], selection: Selection) -> io::Result<Summary> {
        let mut listings = Vec::new();
        let complete = self.scan_selection(&selection, SUMMARY_BUDGET_BYTES, |scan, range| {
            let page = scan.find_leaves(range)?;
            let range = SensorRange::new(range.sensor, range.from_ms, page.until_ms);
            let listing = Listing {
                unsealed: self.list_unsealed(range, &page.uncertified),
                sealed: (page.sealed.iter().map(|leaf| hash_leaf(&leaf.bytes))).collect(),
            };
            listings.push(self.add_contradictions(range, listing)?);
            Ok(range.to_ms)
        })?;
        Ok(self.sign_summary(
            (nonce, selection),
            (complete, listings),
            SummaryBody::digest,
        ))
    }

    /// Like [`Self::create_summary`], without the certified and sealed readings.
    pub fn create_uncertified_summary(
        &self,
        nonce: [u8; 16],
        selection: Selection,
    ) -> io::Result<Summary> {
        let mut listings = Vec::new();
        let complete = self.scan_selection(&selection, SUMMARY_BUDGET_BYTES, |scan, range| {
            scan.set_skipped_spans([0..u64::MAX, 0..0]);
            let page = scan.find_leaves(range)?;
            let range = SensorRange::new(range.sensor, range.from_ms, page.until_ms);
            let mut listing = Listing {
                unsealed: self.list_unsealed(range, &page.uncertified),
                sealed: Vec::new(),
            };
            listing.retain_uncertified(range.sensor);
            listings.push(listing);
            Ok(range.to_ms)
        })?;
        let compute_digest = SummaryBody::digest_uncertified;
        Ok(self.sign_summary((nonce, selection), (complete, listings), compute_digest))
    }

    fn sign_summary(
        &self,
        (nonce, selection): ([u8; 16], Selection),
        (complete, listings): (Cursor, Vec<Listing>),
        compute_digest: fn(&SummaryBody, &RootFingerprint) -> Hash,
    ) -> Summary {
        let covered = selection.list_covered_ranges(complete);
        let sensors: Vec<SensorId> = covered.map(|range| range.sensor).collect();
        let registry = self.context.registry;
        let body = SummaryBody {
            nonce,
            record_ids: registry.list_relevant_record_ids(selection.cell, &sensors),
            selection,
            as_of_ms: self.context.get_as_of_ms(),
            complete,
            listings,
        };
        let signature = (self.context.signer).sign(&compute_digest(&body, &registry.fingerprint()));
        Summary { body, signature }
    }

    /// Answers [`pastnet_evidence::read::Request::Contradictions`].
    pub fn collect_contradictions(
        &self,
        selection: &Selection,
        indices: &[(u32, u32)],
    ) -> io::Result<Response> {
        let (mut seals, mut points) = (Vec::new(), Vec::new());
        for (range, &(first_index, last_index)) in selection.sensors.iter().zip(indices) {
            let create_entry = |index| {
                let (timestamp_ms, payload) = (range.from_ms, &[][..]);
                let reading = ReadingRef {
                    index,
                    timestamp_ms,
                    payload,
                };
                (reading, UNCERTIFIED)
            };
            let entries = BTreeMap::from_iter([first_index, last_index].map(create_entry));
            let leaf = encode_leaf_entries(range.sensor, entries);
            self.add_refuting_evidence(*range, &leaf, (&mut seals, &mut points))?;
        }
        let mut excerpts = EvidenceBundle::default();
        visit_seals(self, seals, |found| excerpts.add_excerpts(found))?;
        visit_certificates(self, &points, |found| excerpts.add_excerpts(found));
        let complete = selection.get_end_cursor();
        Ok(Response::Evidence { excerpts, complete })
    }

    /// Adds the seals and the ranges of the nearest certified readings outside `range` that refute an
    /// uncertified one of `leaf`.
    fn add_refuting_evidence(
        &self,
        range: SensorRange,
        leaf: &[u8],
        (seals, ranges): (&mut Vec<Excerpt>, &mut Vec<SensorRange>),
    ) -> io::Result<()> {
        for point in find_contradictions(self.store, range, leaf)? {
            let mut scan = self.store.segments().begin_scan(EVIDENCE_BUDGET_BYTES)?;
            seals.extend(scan.find_excerpts(point)?.excerpts);
            ranges.push(point);
        }
        Ok(())
    }

    /// Adds to the `listing` of `range` the nearest certified readings outside it that refute one in it.
    fn add_contradictions(&self, range: SensorRange, mut listing: Listing) -> io::Result<Listing> {
        for point in find_contradictions(self.store, range, &listing.unsealed)? {
            let mut scan = self.store.segments().begin_scan(SUMMARY_BUDGET_BYTES)?;
            for leaf in scan.find_leaves(point)?.sealed {
                let hash = hash_leaf(&leaf.bytes);
                if !listing.sealed.contains(&hash) {
                    listing.sealed.push(hash);
                }
            }
            let added = self.list_unsealed(point, &[]);
            let entries = list_leaf_entries(&listing.unsealed).chain(list_leaf_entries(&added));
            listing.unsealed = encode_leaf_entries(range.sensor, BTreeMap::from_iter(entries));
        }
        Ok(listing)
    }

    /// Returns a leaf of the readings in `range` that are in memory or in `uncertified` leaves.
    fn list_unsealed(&self, range: SensorRange, uncertified: &[Leaf]) -> Vec<u8> {
        let ledger = self.store.ledger();
        let held = ledger.list_unsealed(range);
        if uncertified.is_empty() {
            return held;
        }
        let marker = (ledger.get_series(range.sensor)).map_or(UNCERTIFIED, Series::get_marker);
        let stored = (uncertified.iter().flat_map(Leaf::list_entries))
            .filter(|(reading, _)| range.contains(reading.timestamp_ms))
            .map(|(reading, _)| (reading, marker));
        let entries = BTreeMap::from_iter(stored.chain(list_leaf_entries(&held)));
        encode_leaf_entries(range.sensor, entries)
    }

    /// Returns the seals and certificates of `selection`, and how much of it they cover.
    pub fn collect_evidence(&self, selection: &Selection) -> io::Result<Response> {
        let (mut budget_bytes, mut previous) = (EVIDENCE_BUDGET_BYTES, None);
        while budget_bytes > 1 {
            let mut excerpts = EvidenceBundle::default();
            let complete = self.visit_evidence(selection, budget_bytes, |found| {
                excerpts.add_excerpts(found)
            })?;
            if excerpts.estimate_size_bytes() <= MAX_EVIDENCE_BYTES {
                return Ok(Response::Evidence { excerpts, complete });
            } else if previous.replace(complete) == Some(complete) {
                break;
            }
            budget_bytes = budget_bytes.div_ceil(4);
        }
        self.collect_evidence_part(selection, 0)
    }

    /// Returns the evidence of the shortest page of `selection`, after its first `skipped_count`
    /// excerpts. The cursor advances only if the rest fits one response.
    pub fn collect_evidence_part(
        &self,
        selection: &Selection,
        skipped_count: usize,
    ) -> io::Result<Response> {
        let (mut excerpts, mut count, mut size_bytes) = (EvidenceBundle::default(), 0, 0);
        let mut complete = self.visit_evidence(selection, 1, |mut found| {
            found.retain(|excerpt| {
                count += 1;
                size_bytes += usize::from(count > skipped_count) * excerpt.get_size_bytes();
                count > skipped_count && size_bytes <= MAX_PART_BYTES
            });
            excerpts.add_excerpts(found);
        })?;
        if size_bytes > MAX_PART_BYTES {
            complete = Cursor::default();
        }
        Ok(Response::Evidence { excerpts, complete })
    }

    /// Calls `visit` with the seals and then the certificates of one page of `selection`, and returns its end.
    fn visit_evidence(
        &self,
        selection: &Selection,
        budget_bytes: usize,
        mut visit: impl FnMut(Vec<Excerpt>),
    ) -> io::Result<Cursor> {
        let (mut seals, mut ranges) = (Vec::new(), Vec::new());
        let complete = self.scan_selection(selection, budget_bytes, |scan, range| {
            let page = scan.find_excerpts(range)?;
            let range = SensorRange::new(range.sensor, range.from_ms, page.until_ms);
            let unsealed = self.list_unsealed(range, &page.uncertified);
            seals.extend(page.excerpts);
            ranges.push(range);
            self.add_refuting_evidence(range, &unsealed, (&mut seals, &mut ranges))?;
            Ok(range.to_ms)
        })?;
        visit_seals(self, seals, &mut visit)?;
        certificates::visit_proofs(self, &ranges, visit);
        Ok(complete)
    }

    /// Calls `visit` for the ranges of `selection` until `budget_bytes` of evidence are covered.
    /// `visit` may cut a range short by returning a time before its end.
    fn scan_selection(
        &self,
        selection: &Selection,
        budget_bytes: usize,
        mut visit: impl FnMut(&mut SegmentScan<'_>, SensorRange) -> io::Result<u64>,
    ) -> io::Result<Cursor> {
        let mut scan = self.store.segments().begin_scan(budget_bytes)?;
        let closed_ms = self.store.ledger().get_closed_span_ms();
        for (range, sensor_index) in selection.sensors.iter().zip(0..) {
            let create_cursor = |until_ms| Cursor {
                sensor_index,
                until_ms,
            };
            if sensor_index > 0 && scan.is_exhausted() {
                return Ok(create_cursor(0));
            }
            let (to_ms, cost_bytes) = self.store.ledger().limit_range(*range, budget_bytes / 2);
            scan.set_skipped_spans(
                self.store
                    .ledger()
                    .list_silent_spans(range.sensor, &closed_ms),
            );
            let until_ms = visit(&mut scan, SensorRange { to_ms, ..*range })?;
            if until_ms < range.to_ms {
                return Ok(create_cursor(until_ms));
            }
            scan.charge(cost_bytes / BUNDLE_RATIO);
        }
        Ok(selection.get_end_cursor())
    }
}
