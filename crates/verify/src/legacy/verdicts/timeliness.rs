//! Decides whether every later quorum will find the same [`Timeliness`] for a reading.
//!
//! More testimony can only lower a receive time. A timely one is therefore stable once `q` slots
//! list it. Any other is stable once no missing testimony can change it, or a seal or the end of
//! `witness_retention` has ended the wait, and `q` slots list it: each of them then refuses to change it.

use pastnet_evidence::is_certified;
use pastnet_protocol::MAX_SLOTS;

use super::claims::{Claim, ClaimSource, Claims};
use super::proof::{Proof, get_earlier};
use super::receive_time::{Timeliness, get_nth_smallest};
use super::verdict::{Context, Rules};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Agreement {
    /// The timeliness is stable. It is that of this receive time.
    Reached(u32),
    /// Missing testimony can still change it, or too few slots list it.
    Open,
    /// `q` slots have let the reading expire without its certificate, which therefore counts for nothing.
    Expired,
}

/// Assesses the reading of `group`, whose trusted proofs have the earliest time `received_s`.
/// `counted_slots` is the bitmap of the slots whose listings count.
#[inline]
pub(super) fn assess_agreement(
    context: &Context,
    (claims, group): (&Claims<'_>, &[Claim<'_>]),
    counted_slots: u16,
    proof: &Proof,
    received_s: u32,
) -> Agreement {
    let classify = |received_s| context.classify(group[0].reading.timestamp_ms, received_s);
    let is_timely = |received_s: &u32| classify(*received_s) == Timeliness::Timely;
    // Testimony that a seal keeps is as stable as the seal.
    let is_kept = proof.is_sealed && context.rules == Rules::Version2;
    let sealed_s = proof.trusted_seal_s.or(is_kept.then_some(received_s));
    if sealed_s.filter(is_timely).is_some() {
        return Agreement::Reached(received_s);
    }
    let is_counted = |slot: usize| counted_slots >> slot & 1 == 1;
    let listed_times = (claims.list_listed(group))
        .filter(|(slot, listed_s)| is_counted(usize::from(*slot)) && is_certified(*listed_s))
        .map(|(_, listed_s)| listed_s);
    let listed_s = get_nth_smallest(listed_times, claims.quorum.size());
    if let Some((proven_s, listed_s)) = proof.trusted_certificate_s.zip(listed_s)
        && is_timely(&proven_s.max(listed_s))
    {
        return Agreement::Reached(received_s);
    }

    let mut by_slot = [None::<u32>; MAX_SLOTS];
    for claim in group.iter().filter(|claim| is_certified(claim.received_s)) {
        let slots = match claims.get_source(claim) {
            ClaimSource::Listing { slot } => 1 << slot.0,
            ClaimSource::Seal { listing_slots, .. } => *listing_slots,
            ClaimSource::Testimony { .. } => 0,
        };
        for slot in (0..MAX_SLOTS).filter(|slot| slots >> slot & 1 == 1 && is_counted(*slot)) {
            by_slot[slot] = get_earlier(by_slot[slot], Some(claim.received_s.max(received_s)));
        }
    }
    let times = || by_slot.iter().flatten().copied();
    let is_expired = group[0].reading.timestamp_ms < context.expiry_ms;
    // A slot can still accept the certificate after a summary from before the expiry.
    let refusing = claims.listings.iter().filter(|listed| {
        is_counted(listed.slot.into())
            && by_slot[usize::from(listed.slot)].is_none()
            && group[0].reading.timestamp_ms < listed.as_of_ms.saturating_sub(claims.retention_ms)
    });
    if !proof.is_sealed && refusing.count() >= claims.quorum.size() {
        return Agreement::Expired;
    }
    let is_proven = |time_s: u32| is_expired || classify(proof.lower_bound_s) >= classify(time_s);
    let has_quorum = |time_s: &u32| {
        let agreeing = times().filter(|other_s| classify(*other_s) == classify(*time_s));
        !is_timely(time_s) && agreeing.count() >= claims.quorum.size()
    };
    match times().filter(has_quorum).min() {
        Some(agreed_s) if is_proven(agreed_s) => {
            let is_same = classify(agreed_s) == classify(received_s);
            Agreement::Reached(if is_same { received_s } else { agreed_s })
        }
        _ => Agreement::Open,
    }
}
