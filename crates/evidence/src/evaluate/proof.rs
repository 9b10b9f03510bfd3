//! The receive times that the seals and the testimony prove for one reading.

use pastnet_protocol::MAX_SLOTS;
use smallvec::SmallVec;

use super::claims::{Claim, Claims, Source};

/// Returns the `rank`-th smallest of `values`, counted from 1, if there are that many.
pub(super) fn get_nth_smallest<T: Ord + Copy>(
    values: impl Iterator<Item = T>,
    rank: usize,
) -> Option<T> {
    let mut values: SmallVec<[T; MAX_SLOTS]> = values.collect();
    values.sort_unstable();
    values.get(rank - 1).copied()
}

/// Returns the smaller of the values that are present.
#[inline]
pub(super) fn get_earlier<T: Ord>(first: Option<T>, second: Option<T>) -> Option<T> {
    match (first, second) {
        (Some(first), Some(second)) => Some(first.min(second)),
        (first, second) => first.or(second),
    }
}

/// Receive times in Unix seconds. A seal or certificate is trusted if `k + 1` of its slots signed
/// in key periods that no declaration exposes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Proof {
    /// The minimum over all seals and certificates, trusted or not.
    pub earliest_s: Option<u32>,
    pub trusted_seal_s: Option<u32>,
    pub trusted_certificate_s: Option<u32>,
}

impl Proof {
    #[inline]
    pub fn assess(claims: &Claims<'_>, group: &[Claim<'_>]) -> Self {
        let mut proof = Self::default();
        for claim in group {
            let timestamp_ms = claim.reading.timestamp_ms;
            if let Source::Seal {
                valid_from_ms,
                trusted_from_ms,
                ..
            } = *claims.get_source(claim)
                && timestamp_ms >= valid_from_ms
            {
                proof.earliest_s = get_earlier(proof.earliest_s, Some(claim.received_s));
                if trusted_from_ms.is_some_and(|from_ms| timestamp_ms >= from_ms) {
                    proof.trusted_seal_s =
                        get_earlier(proof.trusted_seal_s, Some(claim.received_s));
                }
            }
        }
        if group.len() >= claims.quorum.size() {
            proof.add_certificate(claims, group);
        }
        proof
    }

    fn add_certificate(&mut self, claims: &Claims<'_>, group: &[Claim<'_>]) {
        let mut by_slot = [None::<u32>; MAX_SLOTS];
        let mut undeclared_by_slot = [None::<u32>; MAX_SLOTS];
        for claim in group {
            if let Source::Testimony {
                scope, is_declared, ..
            } = claims.get_source(claim)
                && scope.timestamps.contains(&claim.reading.timestamp_ms)
            {
                let (slot, received_s) = (usize::from(scope.slot), Some(claim.received_s));
                by_slot[slot] = get_earlier(by_slot[slot], received_s);
                undeclared_by_slot[slot] = get_earlier(
                    undeclared_by_slot[slot],
                    received_s.filter(|_| !is_declared),
                );
            }
        }
        if by_slot.iter().flatten().count() < claims.quorum.size() {
            return;
        }
        let rank = usize::from(claims.quorum.k) + 1;
        let received_s = get_nth_smallest(by_slot.into_iter().flatten(), rank);
        self.earliest_s = get_earlier(self.earliest_s, received_s);
        let undeclared = undeclared_by_slot.into_iter().flatten();
        if undeclared.clone().count() >= rank {
            // More than `k` declared stations could otherwise choose the receive time.
            self.trusted_certificate_s = received_s.max(undeclared.min());
        }
    }

    /// Returns the minimum over the trusted seals and the trusted certificate.
    #[inline]
    pub fn get_trusted_s(&self) -> Option<u32> {
        get_earlier(self.trusted_seal_s, self.trusted_certificate_s)
    }
}
