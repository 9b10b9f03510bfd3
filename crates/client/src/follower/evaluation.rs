//! Applies the verdict function to the open ranges whose listings have changed.

use std::cmp::Reverse;

use pastnet_evidence::read::{Listing, RefillConflicts, SensorRange};
use pastnet_evidence::{
    Evaluation, ExcerptRef, Reading, ReadingFacts, Registry, SlotSet, UnstableReading, Verdict,
    VerdictContext, evaluate_live_sensor,
};
use pastnet_protocol::{MAX_SLOTS, SensorId};
use smallvec::SmallVec;

use super::change_logs::ChangeLogs;
use super::outliers::{FETCH_READINGS, RETRY_INTERVAL_MS, RowAllowance, compute_listing_cost};
use super::pool::Pool;
use super::ranges::{MAX_MERGED_WEIGHT, OpenRange, OpenRanges, SensorRanges, merge_ranges};
use super::slot::Slot;
use super::{Proof, RangeUpdate};
use crate::prefetch::{prefetch_facts, prefetch_slice};

/// The weight of a sealed leaf, and the bytes of a listing that count as one reading.
const SEAL_WEIGHT: usize = 8;
const BYTES_PER_READING: usize = 16;
/// A listing is an outlier if it has this many bytes more than twice the `(k + 1)`-th longest. It is
/// evaluated only if the others do not suffice, so one captured slot cannot fill the follower with rows.
const OUTLIER_MARGIN_BYTES: usize = 256;
const MAX_PREFIX_LAG_MS: u64 = 15_000;
/// For this long a range waits for `q` slots to list its certificates, or for their evidence, before it is
/// reported without.
const MAX_UNSTABLE_DELAY_MS: u64 = 10_000;

pub(super) struct Evaluator<'a> {
    pub registry: &'a Registry,
    pub slots: &'a [Slot],
    pub refill_conflicts: RefillConflicts,
    pub pool: &'a Pool,
    pub change_logs: &'a mut ChangeLogs,
    /// Those of the cell's latest proof.
    pub requested_at_ms: u64,
    pub as_of_ms: u64,
    /// The listings of the range that is being evaluated, by slot. Their allocations are reused.
    pub listings: Vec<Listing>,
    pub updates: Vec<RangeUpdate>,
    /// The sensors of which a span has closed.
    pub narrowed_sensors: Vec<SensorId>,
    /// Whether a range was read for the first time, or a part of it for good, so that the stations may have deferred others.
    pub has_progress: bool,
}

/// The evaluation of the prefix of a range that ends at `to_ms`.
struct Prefix {
    to_ms: u64,
    evaluation: Evaluation,
    counted_slots: u16,
    /// That of `counted_slots`.
    proof: Proof,
    /// Whether `proof` is over `MAX_PREFIX_LAG_MS` older than the cell's.
    is_stale: bool,
    weight: usize,
    /// Whether a slot has readings that it may not add yet; see [`super::outliers`].
    has_deferred_rows: bool,
}

/// One slot's listing of the prefix of a range that ends at `to_ms`.
#[derive(Clone, Copy)]
struct CoveringListing<'a> {
    slot: &'a Slot,
    to_ms: u64,
    listing: &'a Listing,
    is_outlier: bool,
}

impl CoveringListing<'_> {
    /// The listings are used in ascending order of this, and those of one rank together.
    fn get_rank(&self) -> (bool, Reverse<u64>) {
        (self.is_outlier, Reverse(self.to_ms))
    }

    /// Returns about the number of readings.
    fn get_weight(&self) -> usize {
        self.listing.unsealed.len() / BYTES_PER_READING + self.listing.sealed.len() * SEAL_WEIGHT
    }
}

impl Prefix {
    /// Returns a key by which the better evaluation is greater.
    fn get_score(&self) -> (bool, usize) {
        let readings = self.evaluation.readings.iter();
        (
            !self.is_stale,
            readings.filter(|reading| reading.is_final()).count(),
        )
    }
}

/// Returns the proof of the `q` latest summaries of the slots in the bitmap `counted_slots`.
pub(super) fn combine_proofs(
    registry: &Registry,
    slots: &[Slot],
    counted_slots: u16,
) -> Option<Proof> {
    let counted = (slots.iter()).filter(|slot| counted_slots & slot.get_bit() != 0);
    Proof::combine(
        counted.map(Slot::get_proof),
        registry.parameters().quorum.size(),
    )
}

impl Evaluator<'_> {
    /// Evaluates `ranges[index]`, which are one sensor's, and replaces it by its open parts. Returns
    /// the index after them.
    fn evaluate_range(&mut self, ranges: &mut SensorRanges, index: usize) -> usize {
        let open = &mut ranges[index];
        (open.is_changed, open.counted_slots, open.undelivered_slots) = (false, 0, 0);
        let mut buffers = std::mem::take(&mut self.listings);
        let covering = self.list_covering(open.range, &mut buffers);
        for listed in &covering {
            let (index, seal_count) = (listed.slot.index, listed.listing.sealed.len() as u8);
            if std::mem::replace(&mut open.seal_counts[usize::from(index)], seal_count)
                != seal_count
            {
                open.fetched_slots &= !listed.slot.get_bit();
            }
        }
        let mut allowances = Vec::new();
        let mut prefix = self.evaluate_best_prefix(open, &covering, &mut allowances);
        open.sole_listing_slots = 0;
        if let Some(prefix) = &mut prefix {
            self.select_sole_listing_slots(open, (&covering, prefix), &mut allowances);
        }
        drop(covering);
        for (slot_index, allowance) in allowances {
            self.change_logs.logs[slot_index].row_allowance = allowance;
        }
        self.listings = buffers;
        let Some(prefix) = prefix else {
            // The pool may have evicted the merged signatures.
            open.fetched_slots = 0;
            return index + 1;
        };
        // The caller's copy may have these readings as verified, and captured slots can omit them.
        if open.is_named && (prefix.evaluation.unstable_readings.iter()).any(|own| !own.is_new) {
            if self.requested_at_ms < open.opened_at_ms + MAX_UNSTABLE_DELAY_MS {
                return index + 1;
            }
            open.proof = None;
        }
        if self.awaits_evidence(open, &prefix) {
            return index + 1;
        }
        let is_whole = prefix.to_ms == open.range.to_ms;
        if !is_whole {
            let mut rest = open.split_off(prefix.to_ms);
            rest.undelivered_slots = open.undelivered_slots;
            ranges.insert(index + 1, rest);
        }
        let range = ranges[index].range;
        let has_gap = |time_ms: u64| {
            let point = SensorRange::new(range.sensor, time_ms, time_ms.saturating_add(1));
            self.change_logs.has_gap(point)
        };
        let has_neighbors = [
            (ranges[..index].last()).is_some_and(|left| left.range.to_ms == range.from_ms)
                || range.from_ms.checked_sub(1).is_some_and(has_gap),
            (ranges.get(index + 1)).is_some_and(|right| right.range.from_ms == range.to_ms)
                || has_gap(range.to_ms),
        ];
        let open = &mut ranges[index];
        open.is_named = false;
        open.unread_slots &= !prefix.counted_slots;
        open.unread_slots |= self.change_logs.mark_read(range, prefix.counted_slots);
        if open.held_until_ms > 0 && self.change_logs.find_unread_slots(range) == 0 {
            open.held_until_ms = 0;
        }
        let has_changed = self.apply_evaluation(open, prefix);
        let parts = match open.held_until_ms {
            0 => open.list_open_parts(has_neighbors, |reading| {
                let is_awaited = (open.awaited.as_ref())
                    .is_some_and(|awaited| awaited.unstable.contains(reading.timestamp_ms));
                is_anchor(reading) && !is_awaited
            }),
            _ => vec![range],
        };
        (self.change_logs.receive_times).add_readings(range.sensor, &open.readings, is_anchor);
        if open.has_settled_ends != [false; 2] {
            self.refute_settled_readings(open, &parts);
        }
        let is_reported = std::mem::replace(&mut open.is_reported, true);
        self.has_progress |= match is_whole {
            true => !is_reported,
            false => parts != [range] || open.weight >= MAX_MERGED_WEIGHT,
        };
        if parts != [range] {
            self.narrowed_sensors.push(range.sensor);
        }
        if is_reported && !has_changed && parts == [range] {
            // The evaluation has reserved room for every reading of the overlapping seals.
            open.readings.shrink_to_fit();
            for reading in (open.readings.iter_mut()).filter(|reading| !reading.is_certified()) {
                reading.facts = None;
            }
            return index + 1;
        }
        open.reported_at_ms = self.requested_at_ms;
        let part_count = parts.len();
        let narrowed = SensorRanges::from_iter(parts.iter().map(|part| open.narrow_range(*part)));
        self.updates.push(RangeUpdate {
            range,
            readings: std::mem::take(&mut open.readings),
            open_ranges: parts,
            proof: open.proof,
        });
        ranges.remove(index);
        ranges.insert_many(index, narrowed);
        ranges.shrink_to_fit();
        index + part_count
    }

    /// Marks the uncertified readings outside `parts` as refuted. They lie between readings with consecutive
    /// indices, which the range need not include, and which a captured lister does not name.
    fn refute_settled_readings(&self, open: &mut OpenRange, parts: &[SensorRange]) {
        let is_settled = |reading: &&mut Reading| {
            !reading.is_certified() && !parts.iter().any(|part| part.contains(reading.timestamp_ms))
        };
        for reading in open.readings.iter_mut().filter(is_settled) {
            if let Some(mut facts) = reading.facts.take() {
                facts.is_refuted = true;
                *reading = VerdictContext::new(self.registry, open.range.sensor, self.as_of_ms)
                    .evaluate(&facts);
                reading.facts = Some(facts);
            }
        }
    }

    /// Returns whether `prefix` has a reading that a counted slot's evidence may yet verify. It must not
    /// replace the caller's verdict before that has arrived.
    fn awaits_evidence(&self, open: &mut OpenRange, prefix: &Prefix) -> bool {
        if !prefix.evaluation.lacks_evidence {
            open.evidence_search = None;
            return false;
        }
        let record_count = self.registry.len();
        let search = open
            .evidence_search
            .filter(|(count, _)| *count == record_count);
        let (_, started_ms) = *open.evidence_search.insert(search.unwrap_or_else(|| {
            open.fetched_slots = 0;
            (record_count, self.requested_at_ms)
        }));
        let sending = self
            .slots
            .iter()
            .filter(|slot| slot.evidence_due_ms != [None; 2]);
        let unfetched_slots = prefix.counted_slots & !open.fetched_slots;
        (open.lacks_evidence, open.undelivered_slots) =
            (true, open.undelivered_slots | unfetched_slots);
        sending.fold(unfetched_slots, |slots, slot| slots | slot.get_bit()) & prefix.counted_slots
            != 0
            && self.requested_at_ms < started_ms + MAX_UNSTABLE_DELAY_MS
    }

    /// Evaluates the changed ranges of `sensors` that `is_due` accepts.
    pub fn evaluate_sensors(
        &mut self,
        ranges: &mut OpenRanges,
        sensors: &[SensorId],
        is_due: impl Fn(&OpenRange) -> bool,
    ) {
        for (index, sensor) in sensors.iter().enumerate() {
            self.prefetch_sensors(ranges, &sensors[index..]);
            if let Some(ranges) = ranges.0.get_mut(*sensor) {
                self.evaluate_sensor(ranges, &is_due);
            }
        }
    }

    /// Prefetches for the evaluations after the first of `sensors`. Each stage reads the addresses
    /// that the previous one has loaded.
    fn prefetch_sensors(&self, ranges: &OpenRanges, sensors: &[SensorId]) {
        if let Some(&sensor) = sensors.get(2) {
            self.pool.prefetch_excerpts(sensor);
            for open in ranges.get_sensor_ranges(sensor) {
                prefetch_slice(&open.readings);
            }
            for slot in self.slots {
                prefetch_slice(slot.session.mirror.estimate_ranges(sensor));
            }
        }
        if let Some(&sensor) = sensors.get(1) {
            self.pool.prefetch_leaves(sensor);
            for mirror in self.slots.iter().map(|slot| &slot.session.mirror) {
                if let Some(range) = mirror.estimate_ranges(sensor).first() {
                    prefetch_slice(mirror.get_listing_prefix(range));
                }
            }
            let readings =
                (ranges.get_sensor_ranges(sensor).iter()).flat_map(|open| &open.readings);
            readings.for_each(prefetch_facts);
        }
    }

    fn evaluate_sensor(&mut self, ranges: &mut SensorRanges, is_due: impl Fn(&OpenRange) -> bool) {
        let (mut index, mut has_evaluated) = (0, false);
        while let Some(open) = ranges.get(index) {
            index = match open.is_changed && is_due(open) {
                true => {
                    has_evaluated = true;
                    self.evaluate_range(ranges, index)
                }
                false => index + 1,
            };
        }
        if has_evaluated {
            merge_ranges(ranges);
        }
    }

    /// Copies the slots' listings of `range` to `buffers`, and returns them in the order of their ranks.
    fn list_covering<'a>(
        &'a self,
        range: SensorRange,
        buffers: &'a mut Vec<Listing>,
    ) -> SmallVec<[CoveringListing<'a>; MAX_SLOTS]> {
        buffers.resize_with(self.slots.len(), || Listing::new_empty(range.sensor));
        let mut covering = SmallVec::<[_; MAX_SLOTS]>::new();
        for (slot, listing) in self.slots.iter().zip(buffers) {
            if let Some(to_ms) = slot.copy_listing(range, listing) {
                covering.push(CoveringListing {
                    slot,
                    to_ms,
                    listing,
                    is_outlier: false,
                });
            }
        }
        let sizes = covering.iter().map(|listed| listed.listing.unsealed.len());
        let max_bytes = OUTLIER_MARGIN_BYTES + 2 * self.get_honest_maximum(sizes);
        for listed in &mut covering {
            listed.is_outlier = listed.listing.unsealed.len() > max_bytes;
        }
        covering.sort_by_key(CoveringListing::get_rank);
        covering
    }

    /// Returns the `(k + 1)`-th greatest of `values`, which `k` slots cannot raise, or 0.
    fn get_honest_maximum(&self, values: impl Iterator<Item = usize>) -> usize {
        let mut values = SmallVec::<[_; MAX_SLOTS]>::from_iter(values);
        values.sort_unstable();
        let k = self.registry.parameters().quorum.k;
        values.into_iter().nth_back(k.into()).unwrap_or(0)
    }

    /// Returns the evaluation with a quorum that has the most final readings. A listing that covers
    /// less than `q` others do, or is an outlier, matters only if one of those does not count or omits a certificate,
    /// or if it has further readings. `allowances` gets what remains to the slots that have added some.
    fn evaluate_best_prefix(
        &self,
        open: &mut OpenRange,
        covering: &[CoveringListing<'_>],
        allowances: &mut Vec<(usize, RowAllowance)>,
    ) -> Option<Prefix> {
        let range = open.range;
        let excerpts = match covering
            .iter()
            .all(|listed| listed.listing.is_enclosed(range))
        {
            true => self.pool.list_excerpts(range),
            false => self.pool.list_excerpts(SensorRange {
                from_ms: 0,
                to_ms: u64::MAX,
                ..range
            }),
        };
        let (mut best, mut count) = (None::<(Prefix, usize)>, 0);
        for rank in covering.chunk_by(|left, right| left.get_rank() == right.get_rank()) {
            count += rank.len();
            if count >= self.registry.parameters().quorum.size()
                && let Some(prefix) = self.evaluate_prefix(open, &covering[..count], &excerpts)
                && best
                    .as_ref()
                    .is_none_or(|(best, _)| prefix.get_score() > best.get_score())
            {
                let is_final = prefix.evaluation.unstable_readings.is_empty() && !prefix.is_stale;
                best = Some((prefix, count));
                if is_final {
                    break;
                }
            }
        }
        let (mut best, count) = best?;
        let mut admitted = Vec::new();
        for listed in &covering[count..] {
            let (index, to_ms) = (usize::from(listed.slot.index), listed.to_ms.min(best.to_ms));
            let cost = compute_listing_cost(
                (listed.listing, SensorRange { to_ms, ..range }),
                (&best.evaluation.readings, &open.readings),
                to_ms < best.to_ms,
            );
            let allowance = self.change_logs.logs[index].row_allowance;
            match cost.map(|cost| allowance.charge_readings(self.requested_at_ms, cost)) {
                Some(Some(allowance)) => {
                    allowances.push((index, allowance));
                    admitted.push(*listed);
                }
                Some(None) => best.has_deferred_rows = true,
                None => {}
            }
        }
        if admitted.is_empty() {
            return Some(best);
        }
        let weights = admitted.iter().map(CoveringListing::get_weight);
        let weight = weights.fold(best.weight, usize::max);
        admitted.extend(&covering[..count]);
        let has_deferred_rows = best.has_deferred_rows;
        let extended = (self.evaluate_prefix(open, &admitted, &excerpts)).filter(|prefix| {
            prefix.evaluation.unstable_readings.len() <= best.evaluation.unstable_readings.len()
        });
        Some(extended.map_or(
            Prefix {
                has_deferred_rows: true,
                ..best
            },
            |prefix| Prefix {
                weight,
                has_deferred_rows,
                ..prefix
            },
        ))
    }

    /// Selects the slots whose evidence is fetched although a quorum counts without them, and charges them.
    /// A thief's row at the end of a range makes a listing name the certificates beyond, which no other does.
    fn select_sole_listing_slots(
        &self,
        open: &mut OpenRange,
        (covering, prefix): (&[CoveringListing<'_>], &mut Prefix),
        allowances: &mut Vec<(usize, RowAllowance)>,
    ) {
        let (range, slots) = (open.range, open.undelivered_slots & !prefix.counted_slots);
        if slots == 0 || (self.registry.list_sensor_declarations(range.sensor)).is_empty() {
            return;
        }
        for listed in covering.iter().filter(|it| slots & it.slot.get_bit() != 0) {
            let (index, to_ms) = (
                usize::from(listed.slot.index),
                listed.to_ms.min(prefix.to_ms),
            );
            let covered = (listed.listing, SensorRange { to_ms, ..range });
            let readings = (&prefix.evaluation.readings[..], &open.readings[..]);
            if listed.listing.is_enclosed(range)
                || compute_listing_cost(covered, readings, false).is_none()
            {
                continue;
            }
            let allowance = self.change_logs.logs[index].row_allowance;
            match allowance.charge_readings(self.requested_at_ms, FETCH_READINGS) {
                Some(allowance) => {
                    allowances.push((index, allowance));
                    open.sole_listing_slots |= listed.slot.get_bit();
                }
                None => prefix.has_deferred_rows = true,
            }
        }
    }

    /// Evaluates the prefix of `open` that all of `covering` cover, and records the undelivered slots.
    /// Returns `None` unless `q` of them count.
    fn evaluate_prefix(
        &self,
        open: &mut OpenRange,
        covering: &[CoveringListing<'_>],
        excerpts: &[ExcerptRef<'_>],
    ) -> Option<Prefix> {
        let to_ms = covering.iter().map(|listed| listed.to_ms).min()?;
        let listings = SmallVec::<[_; MAX_SLOTS]>::from_iter(
            (covering.iter()).map(|listed| listed.slot.attribute_listing(listed.listing)),
        );
        let prefix = SensorRange {
            to_ms,
            ..open.range
        };
        let evaluation = evaluate_live_sensor(
            self.registry,
            prefix,
            (&listings, &self.refill_conflicts),
            excerpts,
            true,
        );
        let undelivered_slots =
            SlotSet::from_iter(evaluation.undelivered_slots.iter().copied()).bits();
        open.undelivered_slots |= undelivered_slots;
        let counted_slots = SlotSet::from_iter(listings.iter().map(|listed| listed.slot)).bits()
            & !undelivered_slots;
        // Summaries older than the view's proof may lack readings that it vouches for.
        let proof = combine_proofs(self.registry, self.slots, counted_slots)
            .filter(|proof| proof.requested_at_ms >= open.get_latest_request_ms())?;
        Some(Prefix {
            to_ms,
            evaluation,
            counted_slots,
            proof,
            is_stale: proof.requested_at_ms + MAX_PREFIX_LAG_MS < self.requested_at_ms,
            has_deferred_rows: false,
            weight: self.get_honest_maximum(covering.iter().map(CoveringListing::get_weight)),
        })
    }

    /// Gives `readings` the times with which `q` slots have listed them before, since a captured slot
    /// can omit a reading later. Removes from `unstable_readings` those that then have their verdict.
    fn restore_listed_times(
        &self,
        open: &OpenRange,
        readings: &mut [Reading],
        unstable_readings: &mut Vec<UnstableReading>,
    ) {
        for (index, reading) in readings.iter_mut().enumerate() {
            let Some(facts) = (reading.facts.as_deref())
                .filter(|facts| facts.listed_s.is_none() || facts.listed_s > facts.proven_s)
            else {
                continue;
            };
            let previous = open
                .find_reading(reading)
                .and_then(|old| old.facts.as_deref());
            let Some(previous) = previous.filter(|previous| {
                (previous.listed_s)
                    .is_some_and(|old_s| facts.listed_s.is_none_or(|new_s| old_s < new_s))
            }) else {
                continue;
            };
            let offset =
                unstable_readings.binary_search_by_key(&index, |unstable| unstable.reading_index);
            let facts = match facts.proven_s {
                Some(_) => ReadingFacts {
                    listed_s: previous.listed_s,
                    ..facts.clone()
                },
                None if offset.is_ok() => previous.clone(),
                None => continue,
            };
            let was_verified = reading.verdict == Verdict::Verified;
            *reading = VerdictContext::new(self.registry, open.range.sensor, self.as_of_ms)
                .evaluate(&facts);
            reading.facts = Some(Box::new(facts));
            if let Ok(offset) = offset
                && !was_verified
                && !reading.verdict.is_pending()
            {
                unstable_readings.remove(offset);
            }
        }
    }

    /// Marks as new the certificates that too few slots list for any reader to have counted them before `proof`.
    /// A captured slot can list every certificate early, and a write-back of each would fill the links and the logs.
    fn mark_unseen_certificates(
        &self,
        (counted_slots, proof): (u16, Proof),
        readings: &[Reading],
        unstable_readings: &mut [UnstableReading],
    ) {
        let is_current = |slot: &&Slot| {
            counted_slots & slot.get_bit() != 0 && !Proof::is_before(slot.get_proof(), &proof)
        };
        let current_slots = self.slots.iter().filter(is_current);
        let current_slots = current_slots.fold(0, |slots, slot| slots | slot.get_bit());
        for unstable in unstable_readings
            .iter_mut()
            .filter(|_| self.refill_conflicts.is_empty())
        {
            // Such a reader has counted `f` honest slots, none of which omits the certificate later.
            let omitting_count = (current_slots & !unstable.listing_slots).count_ones() as usize;
            unstable.is_new |= !unstable.is_overdue
                && readings[unstable.reading_index].verdict == Verdict::AwaitingWitnesses
                && self.slots.len() - omitting_count < self.registry.parameters().quorum.f.into();
        }
    }

    /// Stores the readings and the proof of `prefix` in `open`. Returns whether the readings changed.
    fn apply_evaluation(&self, open: &mut OpenRange, prefix: Prefix) -> bool {
        let Evaluation {
            mut readings,
            mut unstable_readings,
            lacks_evidence,
            ..
        } = prefix.evaluation;
        let record_count = self.registry.len();
        let has_new_records =
            std::mem::replace(&mut open.record_count, record_count) != record_count;
        // A certificate that no slot lists becomes overdue without any change of the listings.
        self.mark_unseen_certificates(
            (prefix.counted_slots, prefix.proof),
            &readings,
            &mut unstable_readings,
        );
        let has_new_certificate = unstable_readings.iter().any(|unstable| unstable.is_new);
        self.restore_listed_times(open, &mut readings, &mut unstable_readings);
        unstable_readings.retain(|unstable| !unstable.is_new);
        (open.counted_slots, open.weight) = (prefix.counted_slots, prefix.weight);
        open.lacks_evidence = lacks_evidence;
        open.update_proof(prefix.proof, &readings, &unstable_readings);
        let retention_ms = self.registry.parameters().witness_retention_ms;
        let expiries_ms = (readings.iter().filter(|reading| !reading.is_certified()))
            .map(|reading| reading.timestamp_ms.saturating_add(retention_ms))
            .filter(|expiry_ms| *expiry_ms >= prefix.evaluation.as_of_ms);
        let unlisted_ms = has_new_certificate.then_some(self.as_of_ms);
        let retry_ms = (prefix.has_deferred_rows).then_some(self.as_of_ms + RETRY_INTERVAL_MS);
        open.expiry_ms = expiries_ms
            .chain(unlisted_ms)
            .chain(retry_ms)
            .min()
            .unwrap_or(u64::MAX);
        let previous = std::mem::replace(&mut open.readings, readings);
        // The other facts of an uncertified reading change its row only through a declaration.
        let needs_facts = has_new_records && self.has_declarations(open.range.sensor);
        let is_same = |(new, old): (&Reading, &Reading)| match new.is_certified() {
            true => new == old,
            false => !needs_facts && has_same_row(new, old),
        };
        previous.len() != open.readings.len() || !open.readings.iter().zip(&previous).all(is_same)
    }

    /// Returns whether `sensor` or a station of its cell has been declared.
    fn has_declarations(&self, sensor: SensorId) -> bool {
        !self.registry.list_sensor_declarations(sensor).is_empty()
            || (self.registry.list_tenures(sensor.cell()).iter())
                .any(|tenure| self.registry.get_capture_period(tenure.station).is_some())
    }
}

/// Returns whether `reading` is final, and no other quorum lists it with an earlier time. A slot that
/// lowers the time later names that in its log.
fn is_anchor(reading: &Reading) -> bool {
    reading.is_final()
        && (reading.facts.as_ref()).is_some_and(|facts| facts.listed_s <= facts.proven_s)
}

fn has_same_row(first: &Reading, second: &Reading) -> bool {
    let get_status =
        |reading: &Reading| (reading.verdict, reading.is_omitted, reading.received_at_s);
    first.as_reading_ref() == second.as_reading_ref() && get_status(first) == get_status(second)
}
