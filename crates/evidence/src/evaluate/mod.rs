//! Turns the listings and excerpts of one sensor into readings with verdicts. The live reader and
//! the offline verifier both call this.

mod claims;
mod conflicts;
mod delivery;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use pastnet_protocol::{ReadingRef, StationId, get_clock_error_ms};
use smallvec::SmallVec;

use crate::read::{Listing, RefillConflicts, SensorRange};
use crate::receive_time::{get_earlier, get_nth_smallest};
use crate::{
    ExcerptRef, ReadingFacts, Registry, SlotId, SlotSet, Timeliness, Verdict, VerdictContext,
    VerifiedExcerpt, WITNESS_MISMATCH, compute_proved_error_ms, is_certified,
};
use claims::{Claim, ClaimSource, Claims};
use conflicts::{OrderedReading, find_conflicts};
use delivery::find_undelivered_slots;

/// Slots normally list a certificate within this time after the reading's receipt.
const MAX_LISTING_DELAY_MS: u64 = 90_000;
/// No reading is certified with a timestamp this far after the clocks of `q` slots.
const MAX_FUTURE_MS: u64 = 600_000;

/// A reading with its verdict.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading {
    pub index: u32,
    pub timestamp_ms: u64,
    pub payload: SmallVec<[u8; 16]>,
    pub verdict: Verdict,
    /// The Unix second by which the reading was received, if it is certified or sealed. If it
    /// `is_anchored`, `q` slots list this time or an earlier one.
    pub received_at_s: Option<u32>,
    /// Whether default output leaves the reading out: it has no certificate, and either only
    /// declared stations list it, or a verified reading of an undeclared sensor refutes it.
    pub is_omitted: bool,
    /// Whether the reading has a trusted proof that every later quorum will find.
    pub is_anchored: bool,
    /// Set only by [`evaluate_sensor_with_facts`].
    pub facts: Option<Box<ReadingFacts>>,
}

impl Reading {
    /// Returns whether a certificate or a seal covers the reading. Otherwise its values are only
    /// what a station claims.
    pub fn is_certified(&self) -> bool {
        self.received_at_s.is_some()
    }

    /// Returns whether the reading is anchored, and only a new record can change its verdict.
    pub fn is_final(&self) -> bool {
        self.is_anchored && matches!(self.verdict, Verdict::Verified | Verdict::AfterCompromise)
    }

    /// Returns the sensor's own bound on its clock error, or else the one that verifies the reading.
    #[inline]
    pub fn get_clock_error_ms(&self) -> Option<u64> {
        get_clock_error_ms(&self.payload).or_else(|| {
            let received_s = self
                .received_at_s
                .filter(|_| self.verdict == Verdict::Verified)?;
            compute_proved_error_ms(self.timestamp_ms, received_s)
        })
    }

    /// Returns the index of `reading` in `readings`, which is an [`Evaluation`]'s.
    pub fn find_index(readings: &[Self], reading: ReadingRef<'_>) -> Option<usize> {
        let key = (reading.index, reading.timestamp_ms, reading.payload);
        readings
            .binary_search_by_key(&key, |other| {
                (other.index, other.timestamp_ms, &other.payload)
            })
            .ok()
    }

    /// Returns the index, timestamp and payload.
    pub fn as_reading_ref(&self) -> ReadingRef<'_> {
        ReadingRef {
            index: self.index,
            timestamp_ms: self.timestamp_ms,
            payload: &self.payload,
        }
    }
}

/// One slot's listing of a range that includes the evaluated range. The caller has verified its
/// summary and holds every record that the summary lists.
#[derive(Clone, Copy, Debug)]
pub struct SlotListing<'a> {
    pub slot: SlotId,
    /// The signer of the summary.
    pub station: StationId,
    pub as_of_ms: u64,
    pub listing: &'a Listing,
}

/// A reading with a certificate that fewer than `q` slots list, so that an earlier or a later reader
/// may show another verdict or an earlier `received_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnstableReading {
    /// The index in [`Evaluation::readings`].
    pub reading_index: usize,
    /// The bitmap of the slots that list the reading with a time that is early enough.
    pub listing_slots: u16,
    /// Whether the certificate is so new that no slot lists any, and the reading is pending without
    /// it. Otherwise a captured slot may have given its testimony to this reader alone.
    pub is_new: bool,
    /// Whether the certificate is so old that only a write-back will make the slots list it.
    pub is_overdue: bool,
}

/// The result of [`evaluate_sensor`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evaluation {
    /// Whether the listings of `q` slots count. Otherwise every verdict is [`Verdict::NoQuorum`]
    /// and readings may be missing.
    pub has_quorum: bool,
    /// The `q`-th latest `as_of_ms` of the listings that count, or 0 without a quorum.
    pub as_of_ms: u64,
    /// In ascending order of (index, timestamp, payload), closing blocks included.
    pub readings: Vec<Reading>,
    /// The slots whose listing does not count, because the excerpts lack a seal or a certificate
    /// that it names. Ascending.
    pub undelivered_slots: Vec<SlotId>,
    /// For each of those, the timestamp from which evidence is missing.
    pub undelivered_from_ms: Vec<u64>,
    /// In the order of `readings`.
    pub unstable_readings: Vec<UnstableReading>,
    /// The excerpt indices, ascending, of the testimony of those readings. The reader writes it back and
    /// asks again.
    pub write_back: Vec<usize>,
    /// Whether a slot may hold further evidence that changes a verdict.
    pub lacks_evidence: bool,
    /// The least and the greatest index of the readings that at most `k` slots list, and that a certified
    /// reading outside the range could refute. Their listers need not have named that reading.
    pub unchecked_indices: Option<(u32, u32)>,
}

/// The rules of an evaluation. An exhibit keeps those of its format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum VerdictRules {
    /// Also of format 3. They lack [`crate::compute_quorum_time_s`].
    Format4,
    /// An overdue proof prevails over a later seal that is not overdue.
    Format5,
    /// A compromised reading refutes a certified one that is not.
    Format6,
    Current,
}

/// Evaluates the readings in `range`. Excerpts of other sensors, repeated excerpts and a slot's
/// second listing are ignored. Takes time linear in the number of sealed readings.
pub fn evaluate_sensor(
    registry: &Registry,
    range: SensorRange,
    listings: &[SlotListing<'_>],
    excerpts: &[&VerifiedExcerpt],
) -> Evaluation {
    evaluate_sensor_with_rules(registry, range, listings, excerpts, VerdictRules::Current)
}

/// Like [`evaluate_sensor`] under `rules`.
pub fn evaluate_sensor_with_rules(
    registry: &Registry,
    range: SensorRange,
    listings: &[SlotListing<'_>],
    excerpts: &[&VerifiedExcerpt],
    rules: VerdictRules,
) -> Evaluation {
    let excerpts = Vec::from_iter(excerpts.iter().copied().map(ExcerptRef::from));
    Evaluator::new(registry, range, listings, &excerpts, true, rules).evaluate()
}

/// Like [`evaluate_sensor`], and sets [`Reading::facts`]. The facts of a sealed reading need no listing.
/// The caller shows the result before its write-back ends, so it lacks each provisional certificate.
pub fn evaluate_sensor_with_facts(
    registry: &Registry,
    range: SensorRange,
    listings: &[SlotListing<'_>],
    excerpts: &[ExcerptRef<'_>],
) -> Evaluation {
    let mut evaluator = Evaluator::new(
        registry,
        range,
        listings,
        excerpts,
        true,
        VerdictRules::Current,
    );
    evaluator.keeps_facts = true;
    evaluator.evaluate()
}

/// Like [`evaluate_sensor`], or with `keeps_facts` like [`evaluate_sensor_with_facts`], for a reader that has just
/// collected `listings`. A certificate counts as listed by `q` slots only if those have none of `conflicts`.
pub fn evaluate_live_sensor<'a>(
    registry: &Registry,
    range: SensorRange,
    (listings, conflicts): (&[SlotListing<'a>], &'a RefillConflicts),
    excerpts: &[ExcerptRef<'a>],
    keeps_facts: bool,
) -> Evaluation {
    let mut evaluator = Evaluator::new(
        registry,
        range,
        listings,
        excerpts,
        true,
        VerdictRules::Current,
    );
    evaluator.keeps_facts = keeps_facts;
    evaluator.refill_conflicts = Some(conflicts).filter(|it| !it.is_empty());
    evaluator.evaluate()
}

/// Evaluates under a newer `registry` the listings that all counted under an older one. Evidence
/// that has lost its validity since then downgrades its readings, not the listings that name it.
pub fn reevaluate_sensor(
    registry: &Registry,
    range: SensorRange,
    listings: &[SlotListing<'_>],
    excerpts: &[&VerifiedExcerpt],
    rules: VerdictRules,
) -> Evaluation {
    let excerpts = Vec::from_iter(excerpts.iter().copied().map(ExcerptRef::from));
    Evaluator::new(registry, range, listings, &excerpts, false, rules).evaluate()
}

/// Returns the bounds of two ranges of indices, of which `later` does not start or end before `earlier`.
fn join_indices(earlier: Option<(u32, u32)>, later: Option<(u32, u32)>) -> Option<(u32, u32)> {
    Some((earlier.or(later)?.0, later.or(earlier)?.1))
}

struct Evaluator<'a> {
    range: SensorRange,
    rules: VerdictRules,
    claims: Claims<'a>,
    context: VerdictContext,
    /// The `q`-th latest `as_of_ms` of the listings that count, if there are that many.
    as_of_ms: Option<u64>,
    /// The slots whose listings lack evidence, each with the timestamp from which they do.
    undelivered: BTreeMap<SlotId, u64>,
    /// The slots whose listings do not count.
    ignored_slots: SlotSet,
    refill_conflicts: Option<&'a RefillConflicts>,
    keeps_facts: bool,
}

impl<'a> Evaluator<'a> {
    fn new(
        registry: &Registry,
        range: SensorRange,
        listings: &[SlotListing<'a>],
        excerpts: &[ExcerptRef<'a>],
        checks_delivery: bool,
        rules: VerdictRules,
    ) -> Self {
        let uses_quorum_time = rules >= VerdictRules::Format5;
        let claims = Claims::collect(registry, range, listings, excerpts, uses_quorum_time);
        let undelivered = match checks_delivery {
            true => find_undelivered_slots(&claims, range),
            false => BTreeMap::new(),
        };
        let as_of_times = (claims.listings.iter())
            .filter(|listed| !undelivered.contains_key(&listed.slot))
            .map(|listed| Reverse(listed.as_of_ms));
        let as_of_ms = get_nth_smallest(as_of_times, claims.quorum.size()).map(|time| time.0);
        // Without a quorum, everything that was reached is shown as pending.
        let ignored_slots = undelivered.keys().filter(|_| as_of_ms.is_some());
        Self {
            range,
            rules,
            claims,
            context: VerdictContext::new(registry, range.sensor, as_of_ms.unwrap_or(0)),
            as_of_ms,
            ignored_slots: ignored_slots.copied().collect(),
            undelivered,
            refill_conflicts: None,
            keeps_facts: false,
        }
    }

    fn evaluate(&self) -> Evaluation {
        let (claims, context) = (&self.claims, &self.context);
        let (groups, ordered): (SmallVec<[_; 8]>, SmallVec<[_; 8]>) = (claims.list_groups())
            .filter_map(|group| Some((group, self.order_group(group)?)))
            .unzip();
        let mut conflicts = find_conflicts(&ordered);
        if self.rules > VerdictRules::Format6
            && conflicts.iter().any(|it| ordered[*it].is_certified)
        {
            self.remove_compromised_conflicts(&groups, &ordered, &mut conflicts);
        }
        let mut evaluation = Evaluation {
            has_quorum: self.as_of_ms.is_some(),
            as_of_ms: self.as_of_ms.unwrap_or(0),
            readings: Vec::with_capacity(groups.len()),
            undelivered_slots: self.undelivered.keys().copied().collect(),
            undelivered_from_ms: self.undelivered.values().copied().collect(),
            ..Evaluation::default()
        };
        let mut write_back = BTreeSet::new();
        // The unchecked indices before the first certified reading, and after the latest one so far.
        let (mut leading, mut trailing, mut has_certified) = (None, None, false);
        for (group_index, group) in groups.into_iter().enumerate() {
            if !self.range.contains(group[0].reading.timestamp_ms) {
                continue;
            }
            let mut facts = self.collect_facts(group);
            facts.is_refuted = conflicts.contains(&group_index);
            let mut reading = context.evaluate(&facts);
            if ordered[group_index].is_certified {
                (trailing, has_certified) = (None, true);
            } else if self.is_unchecked(&facts) {
                let indices = Some((facts.index, facts.index));
                trailing = join_indices(trailing, indices);
                leading = join_indices(leading, indices.filter(|_| !has_certified));
            }
            // Also without a quorum: a slot that is asked for a remainder first is not asked again.
            evaluation.lacks_evidence |= reading.verdict == Verdict::NotariesCompromised;
            if !evaluation.has_quorum {
                reading.verdict = Verdict::NoQuorum;
            } else if let Some(proven_s) = claims.get_proven_s(group)
                && let Some(listing_slots) = self.find_listing_slots(group, &facts, reading.verdict)
            {
                let is_overdue = context.is_expired(facts.timestamp_ms)
                    || evaluation.as_of_ms > u64::from(proven_s) * 1000 + MAX_LISTING_DELAY_MS;
                evaluation.unstable_readings.push(UnstableReading {
                    reading_index: evaluation.readings.len(),
                    listing_slots,
                    is_new: !is_overdue
                        && (facts.listed_s.is_none() && self.list_times(group).next().is_none()),
                    is_overdue,
                });
                write_back.extend(claims.list_testimony_indices(group));
            }
            reading.facts = self.keeps_facts.then(|| Box::new(facts));
            evaluation.readings.push(reading);
        }
        evaluation.write_back.extend(write_back);
        let future_ms = evaluation.as_of_ms.saturating_add(MAX_FUTURE_MS);
        evaluation.unchecked_indices = join_indices(
            leading.filter(|_| self.range.from_ms > 0),
            trailing.filter(|_| self.range.to_ms < future_ms),
        );
        evaluation
    }

    /// Removes from `conflicts` each certified reading from before the compromise time that only later ones refute.
    #[cold]
    fn remove_compromised_conflicts(
        &self,
        groups: &[&[Claim<'_>]],
        ordered: &[OrderedReading],
        conflicts: &mut BTreeSet<usize>,
    ) {
        let mut uncompromised = ordered.to_vec();
        for (reading, group) in uncompromised.iter_mut().zip(groups) {
            let facts = self.collect_facts(group);
            let is_compromised = |time_s| {
                self.context.classify(facts.as_reading_ref(), time_s) == Timeliness::Compromised
            };
            reading.is_certified &= !self
                .context
                .get_trusted_s(&facts)
                .is_some_and(is_compromised);
        }
        let remaining = find_conflicts(&uncompromised);
        conflicts.retain(|it| !uncompromised[*it].is_certified || remaining.contains(it));
    }

    /// Returns whether `facts` are of an unrefuted reading that perhaps no honest slot lists.
    fn is_unchecked(&self, facts: &ReadingFacts) -> bool {
        facts.proven_s.is_none()
            && !facts.is_refuted
            && facts.listing_stations.len() <= self.claims.quorum.k.into()
    }

    /// Returns [`UnstableReading::listing_slots`] if the reading of `group` is unstable.
    #[inline]
    fn find_listing_slots(
        &self,
        group: &[Claim<'_>],
        facts: &ReadingFacts,
        verdict: Verdict,
    ) -> Option<u16> {
        let context = &self.context;
        let select_slots = |is_early: &dyn Fn(u32) -> bool| {
            let early = self
                .list_times(group)
                .filter(|(_, time_s)| is_early(*time_s));
            self.remove_outdated_slots(early.map(|(slot, _)| slot).collect())
                .bits()
        };
        match (verdict, facts.listed_s) {
            (_, None) if self.is_provisional(group) => Some(select_slots(&|_| true)),
            (Verdict::AwaitingWitnesses, _) => Some(select_slots(&|time_s| {
                context.classify(facts.as_reading_ref(), time_s) == Timeliness::Timely
            })),
            // After the retention, slots take only a certificate that changes the timeliness.
            (Verdict::Verified, Some(listed_s))
                if listed_s > facts.proven_s? && !context.is_expired(facts.timestamp_ms) =>
            {
                // Of the `q` slots that an earlier reader counted, `rank` are honest and count here.
                let counted_count = self.claims.listings.len() - self.undelivered.len();
                let rank = counted_count + 1 - self.claims.quorum.size();
                let shown_s = get_nth_smallest(self.list_times(group).map(|time| time.1), rank)?;
                let max_s = shown_s.max(context.get_trusted_s(facts)?);
                (listed_s > max_s).then(|| select_slots(&|time_s| time_s <= max_s))
            }
            _ => None,
        }
    }

    /// Returns `slots` without those that the reader must ask again. One remains, since the reading is listed.
    fn remove_outdated_slots(&self, slots: SlotSet) -> SlotSet {
        match self
            .refill_conflicts
            .map_or(slots, |it| slots - it.outdated_slots)
        {
            SlotSet::EMPTY => slots.iter().take(1).collect(),
            current_slots => current_slots,
        }
    }

    /// Returns whether the reading of `group` is unverifiable by a receive time that the next quorum may lack.
    #[inline]
    fn is_provisional(&self, group: &[Claim<'_>]) -> bool {
        let (context, reading) = (&self.context, group[0].reading);
        (self.claims.get_proven_s(group))
            .is_some_and(|proven_s| context.classify(reading, proven_s) != Timeliness::Timely)
            && !context.is_tainted(reading.timestamp_ms)
            && self.get_listed_s(group).is_none()
    }

    /// Returns [`ReadingFacts::proven_s`].
    #[inline]
    fn get_proven_s(&self, group: &[Claim<'_>]) -> Option<u32> {
        (self.claims.get_proven_s(group))
            .filter(|_| !self.keeps_facts || !self.is_provisional(group))
    }

    /// Returns [`ReadingFacts::listed_s`] of a reading with a proof.
    #[inline]
    fn get_listed_s(&self, group: &[Claim<'_>]) -> Option<u32> {
        let find_listed_s = |slots: &SlotSet| {
            let listed = (self.list_times(group)).filter(|(slot, _)| slots.contains(*slot));
            get_nth_smallest(listed.map(|(_, time_s)| time_s), self.claims.quorum.size())
        };
        let listed_s = match self.refill_conflicts {
            Some(conflicts) => conflicts.quorums.iter().filter_map(find_listed_s).min(),
            None => find_listed_s(&SlotSet::from_bits(u16::MAX)),
        };
        get_earlier(listed_s, self.claims.get_sealed_s(group))
    }

    /// Returns `None` if no proof, seal or counted listing holds the reading of `group`.
    #[inline]
    fn order_group(&self, group: &[Claim<'_>]) -> Option<OrderedReading> {
        let is_proven = self.claims.get_proven_s(group).is_some();
        let is_sealed = |claim| matches!(self.claims.get_source(claim), ClaimSource::Seal { .. });
        (is_proven || self.list_counted(group).next().is_some() || group.iter().any(is_sealed))
            .then(|| OrderedReading {
                index: group[0].reading.index,
                timestamp_ms: group[0].reading.timestamp_ms,
                is_certified: match self.context.needs_proofs() {
                    true => (self.context.get_trusted_s(&self.collect_facts(group))).is_some(),
                    false => self.get_proven_s(group).is_some(),
                },
            })
    }

    /// Iterates over the counted slots that list the reading of `group`, each with its time or marker.
    #[inline]
    fn list_counted(&self, group: &[Claim<'_>]) -> impl Iterator<Item = (SlotId, u32)> {
        (self.claims.list_listed(group))
            .filter(|(slot, _)| !self.ignored_slots.contains(SlotId(slot.0)))
    }

    /// Like [`Self::list_counted`], without the markers.
    #[inline]
    fn list_times(&self, group: &[Claim<'_>]) -> impl Iterator<Item = (SlotId, u32)> {
        (self.list_counted(group)).filter(|(_, listed_s)| is_certified(*listed_s))
    }

    /// Limits the proofs of `facts` to the seals that are not overdue, if `k + 1` slots list one of those.
    ///
    /// Such a seal can follow an overdue proof after a raise of the limit without `keeps_overdue`. Readers have
    /// verified the reading by it, and its honest signers held a timely certificate. A seal that only
    /// captured slots list could be withheld from the next reader.
    #[cold]
    fn prefer_timely_seals(&self, group: &[Claim<'_>], facts: &mut ReadingFacts) {
        let claims = &self.claims;
        let is_timely = |time_s| !self.context.is_overdue(facts.timestamp_ms, time_s);
        let seals = Vec::from_iter(group.iter().filter_map(|claim| {
            let ClaimSource::Seal { listing_slots, .. } = claims.get_source(claim) else {
                return None;
            };
            let sealed_s = claims.get_sealed_s(std::slice::from_ref(claim))?;
            Some((sealed_s, *listing_slots - self.ignored_slots))
        }));
        let timely_seals = seals.iter().filter(|(sealed_s, _)| is_timely(*sealed_s));
        if (timely_seals.clone()).any(|(_, slots)| slots.len() > claims.quorum.k.into()) {
            facts.proven_s = timely_seals.map(|(sealed_s, _)| *sealed_s).min();
            // The proofs of the seals precede the certificate, in the same order.
            let mut sealed_times = seals.iter().map(|(sealed_s, _)| *sealed_s);
            (facts.proofs).retain(|_| sealed_times.next().is_some_and(is_timely));
        }
    }

    #[inline]
    fn collect_facts(&self, group: &[Claim<'_>]) -> ReadingFacts {
        let (claims, reading) = (&self.claims, group[0].reading);
        let mut facts = ReadingFacts {
            index: reading.index,
            timestamp_ms: reading.timestamp_ms,
            payload: SmallVec::from_slice(reading.payload),
            proven_s: self.get_proven_s(group),
            ..ReadingFacts::default()
        };
        if let Some(proven_s) = facts.proven_s {
            facts.listed_s = self.get_listed_s(group);
            if self.keeps_facts || self.context.needs_proofs() {
                facts.proofs = claims.collect_proofs(group);
            }
            if self.context.is_overdue(reading.timestamp_ms, proven_s)
                && self.rules >= VerdictRules::Format6
            {
                self.prefer_timely_seals(group, &mut facts);
            }
            return facts;
        }
        let mismatches =
            (self.list_counted(group)).filter(|(_, marker)| *marker == WITNESS_MISMATCH);
        facts.has_witness_mismatch = mismatches.count() > usize::from(claims.quorum.k);
        facts.has_forked = claims.forked_slots.len() > usize::from(claims.quorum.k);
        let slots = group.iter().fold(SlotSet::EMPTY, |slots, claim| {
            match *claims.get_source(claim) {
                ClaimSource::Listing { listing_slots }
                | ClaimSource::Seal { listing_slots, .. } => slots | listing_slots,
                ClaimSource::Testimony { .. } => slots,
            }
        });
        let listers = (claims.listings.iter()).filter(|listed| slots.contains(listed.slot));
        (facts.listing_stations).extend(listers.map(|listed| listed.station));
        facts.listing_stations.sort_unstable();
        facts
    }
}
