//! The verdict rules of exhibit formats 1 and 2, which `docs/spec/exhibit-format.md` specifies. Released
//! exhibits are derived again with them, so no result of this module may change.

mod claims;
mod conflicts;
mod delivery;
mod omission;
mod proof;
mod receive_time;
mod timeliness;
mod verdict;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{
    Evaluation, Reading, Registry, SlotId, SlotListing, Verdict, VerifiedExcerpt, WITNESS_MISMATCH,
};
use pastnet_protocol::get_clock_error_ms;

use claims::{Claim, ClaimSource, Claims};
use conflicts::OrderedReading;
use delivery::find_undelivered_slots;
use proof::Proof;
use receive_time::{Deadlines, Timeliness};
use timeliness::Agreement;
pub use verdict::Rules;
use verdict::{Context, Facts, compute_verdict};

/// Evaluates the readings in `range`. Excerpts of other sensors, repeated excerpts and a slot's
/// second listing are ignored. Takes time linear in the number of sealed readings.
pub fn evaluate_sensor(
    rules: Rules,
    registry: &Registry,
    range: SensorRange,
    listings: &[SlotListing<'_>],
    excerpts: &[&VerifiedExcerpt],
) -> Evaluation {
    let claims = Claims::collect(rules, registry, range, listings, excerpts);
    let (undelivered_slots, undelivered_from_ms) = find_undelivered_slots(&claims, range, excerpts)
        .into_iter()
        .unzip();
    let needs_agreement = rules == Rules::Version2;
    let evaluator = Evaluator::new(
        rules,
        registry,
        range,
        &claims,
        undelivered_slots,
        needs_agreement,
    );
    Evaluation {
        undelivered_from_ms,
        ..evaluator.evaluate()
    }
}

/// Evaluates under a newer `registry` the listings that all counted under an older one. Evidence
/// that has lost its validity since then downgrades its readings, not the listings that name it.
/// The slots could not agree on a deadline that they did not know, so the evidence alone decides.
pub fn reevaluate_sensor(
    rules: Rules,
    registry: &Registry,
    range: SensorRange,
    listings: &[SlotListing<'_>],
    excerpts: &[&VerifiedExcerpt],
) -> Evaluation {
    let claims = Claims::collect(rules, registry, range, listings, excerpts);
    Evaluator::new(rules, registry, range, &claims, Vec::new(), false).evaluate()
}

struct Evaluator<'a> {
    registry: &'a Registry,
    range: SensorRange,
    claims: &'a Claims<'a>,
    context: Context,
    as_of_ms: u64,
    undelivered_slots: Vec<SlotId>,
    /// The bitmap of the slots whose listings count.
    counted_slots: u16,
    /// Whether a timeliness other than [`Timeliness::Timely`] needs the listings of `q` slots.
    needs_agreement: bool,
}

/// A reading that some seal, certificate or counted listing holds.
struct Candidate<'a> {
    group: &'a [Claim<'a>],
    facts: Facts,
}

impl<'a> Evaluator<'a> {
    fn new(
        rules: Rules,
        registry: &'a Registry,
        range: SensorRange,
        claims: &'a Claims<'a>,
        undelivered_slots: Vec<SlotId>,
        needs_agreement: bool,
    ) -> Self {
        let mut as_of_times: Vec<u64> = (claims.listings.iter())
            .filter(|listed| !undelivered_slots.contains(&listed.slot))
            .map(|listed| listed.as_of_ms)
            .collect();
        as_of_times.sort_unstable();
        let as_of_ms = as_of_times.into_iter().nth_back(claims.quorum.size() - 1);
        // Without a quorum, everything that was reached is shown as pending.
        let ignored_slots = undelivered_slots.iter().filter(|_| as_of_ms.is_some());
        Self {
            registry,
            range,
            claims,
            context: Context {
                rules,
                has_quorum: as_of_ms.is_some(),
                deadlines: Deadlines::new(registry, range.sensor),
                expiry_ms: as_of_ms.unwrap_or(0).saturating_sub(claims.retention_ms),
            },
            as_of_ms: as_of_ms.unwrap_or(0),
            counted_slots: ignored_slots.fold(u16::MAX, |slots, slot| slots & !(1 << slot.0)),
            undelivered_slots,
            needs_agreement,
        }
    }

    fn evaluate(self) -> Evaluation {
        let (claims, context) = (self.claims, &self.context);
        let candidates: Vec<Candidate<'_>> = (claims.list_groups())
            .filter_map(|group| self.assess_group(group))
            .collect();
        let order_candidate = |Candidate { group, facts }: &Candidate<'_>| OrderedReading {
            index: group[0].reading.index,
            timestamp_ms: facts.timestamp_ms,
            is_certified: match context.rules {
                Rules::Version1 => compute_verdict(context, facts, false) == Verdict::Verified,
                Rules::Version2 => facts.is_trusted,
            },
        };
        let ordered: Vec<_> = candidates.iter().map(order_candidate).collect();
        let conflicts = conflicts::find_conflicts(&ordered);
        let mut evaluation = Evaluation {
            has_quorum: context.has_quorum,
            as_of_ms: self.as_of_ms,
            readings: Vec::with_capacity(candidates.len()),
            ..Evaluation::default()
        };
        let is_in_range =
            |candidate: &Candidate<'_>| self.range.contains(candidate.facts.timestamp_ms);
        for (index, candidate) in candidates.iter().enumerate() {
            if !is_in_range(candidate) {
                continue;
            }
            let Candidate { group, facts } = candidate;
            let verdict = compute_verdict(context, facts, conflicts.binary_search(&index).is_ok());
            evaluation.readings.push(Reading {
                index: group[0].reading.index,
                timestamp_ms: facts.timestamp_ms,
                payload: group[0].reading.payload.into(),
                verdict,
                received_at_s: facts.received_s,
                is_omitted: false,
                is_anchored: false,
                facts: None,
            });
        }
        let groups = (candidates.iter().filter(|candidate| is_in_range(candidate)))
            .map(|candidate| candidate.group);
        let readings = &mut evaluation.readings;
        omission::mark_omitted_readings(self.registry, self.range.sensor, claims, groups, readings);
        Evaluation {
            undelivered_slots: self.undelivered_slots,
            ..evaluation
        }
    }

    /// Assesses the reading that all of `group` claim. Returns `None` if nothing that counts holds it.
    #[inline]
    fn assess_group(&self, group: &'a [Claim<'a>]) -> Option<Candidate<'a>> {
        let (claims, reading) = (self.claims, group[0].reading);
        let proof = Proof::assess(claims, group);
        let classify = |received_s| self.context.classify(reading.timestamp_ms, received_s);
        let mut agreement = proof.get_trusted_s().map(|received_s| {
            timeliness::assess_agreement(
                &self.context,
                (claims, group),
                self.counted_slots,
                &proof,
                received_s,
            )
        });
        let is_void = agreement
            .take_if(|agreement| self.needs_agreement && *agreement == Agreement::Expired)
            .is_some();
        let proven_s = (proof.get_trusted_s().or(proof.earliest_s)).filter(|_| !is_void);
        let is_timely = |received_s| classify(received_s) == Timeliness::Timely;
        let stable_s = match agreement {
            Some(Agreement::Reached(stable_s)) if self.needs_agreement || is_timely(stable_s) => {
                Some(stable_s)
            }
            Some(_) if self.needs_agreement => None,
            _ => proven_s.filter(|proven_s| !is_timely(*proven_s)),
        };
        let mut facts = Facts {
            timestamp_ms: reading.timestamp_ms,
            is_clock_known: get_clock_error_ms(reading.payload).is_some(),
            received_s: stable_s.or(proven_s),
            is_trusted: agreement.is_some(),
            timeliness: stable_s.map(classify),
            has_witness_mismatch: false,
        };
        if proven_s.is_none() {
            let listed = || {
                (claims.list_listed(group))
                    .filter(|(slot, _)| self.counted_slots >> slot.0 & 1 == 1)
            };
            let is_sealed =
                |claim: &Claim<'_>| matches!(claims.get_source(claim), ClaimSource::Seal { .. });
            if listed().next().is_none() && !group.iter().any(is_sealed) {
                return None;
            }
            let mismatches = listed().filter(|(_, listed_s)| *listed_s == WITNESS_MISMATCH);
            facts.has_witness_mismatch = mismatches.count() > usize::from(claims.quorum.k);
        }
        Some(Candidate { group, facts })
    }
}
