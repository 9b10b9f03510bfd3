//! Finds the rows that default output leaves out, because one captured station can invent them.

use pastnet_evidence::{Reading, Registry, SlotId, Verdict};
use pastnet_protocol::SensorId;

use super::claims::{Claim, ClaimSource, Claims};

/// Sets [`Reading::is_omitted`]. `groups` has the claims of each of `readings`.
pub(super) fn mark_omitted_readings<'a>(
    registry: &Registry,
    sensor: SensorId,
    claims: &Claims<'_>,
    groups: impl Iterator<Item = &'a [Claim<'a>]>,
    readings: &mut [Reading],
) {
    if readings.iter().all(Reading::is_certified) {
        return;
    }
    let is_undeclared = |slot: SlotId| {
        (claims.listings.iter()).any(|listed| {
            listed.slot == slot && registry.get_capture_period(listed.station).is_none()
        })
    };
    // A refuted reading of such a sensor is evidence of the theft.
    let has_forked = claims.forked_slots.count_ones() > u32::from(claims.quorum.k);
    let is_compromised = has_forked || registry.get_compromise_time_ms(sensor).is_some();
    for (reading, group) in readings.iter_mut().zip(groups) {
        let is_refuted = reading.verdict == Verdict::Conflict && !is_compromised;
        let is_listed = || {
            group.iter().any(|claim| match *claims.get_source(claim) {
                ClaimSource::Listing { slot } => is_undeclared(slot),
                ClaimSource::Seal { listing_slots, .. } => (0..u16::BITS as u8)
                    .any(|slot| listing_slots >> slot & 1 == 1 && is_undeclared(SlotId(slot))),
                ClaimSource::Testimony { .. } => false,
            })
        };
        reading.is_omitted = !reading.is_certified() && (is_refuted || !is_listed());
    }
}
