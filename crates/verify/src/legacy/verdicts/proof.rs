//! The receive times that the seals and the testimony prove for one reading.

use pastnet_protocol::MAX_SLOTS;

use super::claims::{Claim, ClaimSource, Claims};
use super::receive_time::{ReceiveTime, SlotTimes};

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
    pub is_sealed: bool,
    pub trusted_seal_s: Option<u32>,
    pub trusted_certificate_s: Option<u32>,
    /// The latest time of a trusted seal, or below which no missing testimony can bring the trusted
    /// certificate.
    pub lower_bound_s: u32,
}

impl Proof {
    #[inline]
    pub fn assess(claims: &Claims<'_>, group: &[Claim<'_>]) -> Self {
        let mut proof = Self::default();
        for claim in group {
            let timestamp_ms = claim.reading.timestamp_ms;
            if let ClaimSource::Seal {
                valid_from_ms,
                trusted_from_ms,
                ..
            } = *claims.get_source(claim)
                && timestamp_ms >= valid_from_ms
            {
                proof.earliest_s = get_earlier(proof.earliest_s, Some(claim.received_s));
                proof.is_sealed = true;
                if trusted_from_ms.is_some_and(|from_ms| timestamp_ms >= from_ms) {
                    proof.trusted_seal_s =
                        get_earlier(proof.trusted_seal_s, Some(claim.received_s));
                    proof.lower_bound_s = proof.lower_bound_s.max(claim.received_s);
                }
            }
        }
        if group.len() >= claims.quorum.size() {
            proof.add_certificate(claims, group);
        }
        proof
    }

    fn add_certificate(&mut self, claims: &Claims<'_>, group: &[Claim<'_>]) {
        let mut by_slot = [None::<SlotTimes>; MAX_SLOTS];
        for claim in group {
            if let ClaimSource::Testimony {
                scope, is_declared, ..
            } = claims.get_source(claim)
                && scope.timestamps.contains(&claim.reading.timestamp_ms)
            {
                let times = &mut by_slot[usize::from(scope.slot)];
                *times = Some(SlotTimes::extend(*times, claim.received_s, *is_declared));
            }
        }
        let Some(time) = ReceiveTime::compute(claims.quorum, by_slot.into_iter().flatten()) else {
            return;
        };
        self.earliest_s = get_earlier(self.earliest_s, Some(time.signed_s));
        self.trusted_certificate_s = time.trusted_s;
        if time.trusted_s.is_some() {
            self.lower_bound_s = self.lower_bound_s.max(time.lower_bound_s);
        }
    }

    /// Returns the minimum over the trusted seals and the trusted certificate.
    #[inline]
    pub fn get_trusted_s(&self) -> Option<u32> {
        get_earlier(self.trusted_seal_s, self.trusted_certificate_s)
    }
}
