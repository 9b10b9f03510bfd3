//! The times at which declared stations can change the verdicts of certified readings.
//!
//! A proof loses its trust or its time only if over `k` slots gave it a declared signature. A station signs
//! only during its tenure, so declarations of different years change nothing, however many there are.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_evidence::{KEY_PERIOD_MS, RecordBody, Registry, Tenure};
use pastnet_protocol::CellId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::dependencies::{Digest, digest_value};

/// A member that has, or has had, a declaration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Capture {
    slot: u8,
    /// It concerns the readings that were signed at or after the start, and are dated before the end.
    range_ms: Range<u64>,
    /// Of its declarations and their withdrawals, so that a withdrawal does not restore an earlier state.
    digest: Digest,
    is_in_force: bool,
}

/// The declared members of one cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Captures {
    k: u8,
    captures: Vec<Capture>,
}

fn describe_capture(registry: &Registry, cell: CellId, tenure: &Tenure) -> Option<Capture> {
    let records = registry.list_station_declarations(tenure.station);
    let periods = records.iter().filter_map(|record| match record.get_body() {
        RecordBody::Declaration(declaration) => Some(declaration.get_capture_period()),
        _ => None,
    });
    let from_ms = u64::from(periods.min()?) * KEY_PERIOD_MS;
    let withdrawals = (records.iter()).flat_map(|record| registry.list_withdrawals(&record.id()));
    let ids = BTreeSet::from_iter(records.iter().chain(withdrawals).map(|record| record.id()));
    let is_successor =
        |other: &&Tenure| other.slot == tenure.slot && other.generation == tenure.generation + 1;
    let successor = registry.list_tenures(cell).iter().find(is_successor);
    // The successor's signatures can rest on the station's secret.
    let inherited_ms = (successor.and_then(|successor| successor.inheritance))
        .map_or(0..0, |inheritance| {
            inheritance.from_ms..inheritance.until_ms
        });
    let mut exposures = registry.list_exposures(cell);
    exposures.retain(|own| successor.is_some_and(|successor| successor.station == own.signer));
    let describe_exposure = |exposure: &pastnet_evidence::Exposure| {
        let ends_ms = [inherited_ms.start, inherited_ms.end.saturating_sub(1)];
        // Another member's declaration can move the time from which early receipts are exempt.
        let [first, last] = ends_ms.map(|time_ms| exposure.has_reading(time_ms, 0));
        (first, (first != last).then(|| format!("{exposure:?}")))
    };
    let period = registry.get_capture_period(tenure.station);
    let exposures = Vec::from_iter(exposures.iter().map(describe_exposure));
    Some(Capture {
        slot: tenure.slot.0,
        range_ms: from_ms..registry.get_signing_end_ms(cell, tenure),
        digest: digest_value((ids, period, exposures)),
        is_in_force: period.is_some(),
    })
}

impl Captures {
    pub fn from_cell(registry: &Registry, cell: CellId) -> Self {
        let tenures = registry.list_tenures(cell).iter();
        Self {
            k: registry.parameters().quorum.k,
            captures: Vec::from_iter(
                tenures.filter_map(|own| describe_capture(registry, cell, own)),
            ),
        }
    }

    /// Returns the captures that concern a reading which is dated `timestamp_ms` and signed by `latest_ms`,
    /// or none if they are of at most `k` slots.
    fn select_captures(&self, timestamp_ms: u64, latest_ms: u64) -> Vec<&Capture> {
        let is_selected =
            |own: &&Capture| own.range_ms.start <= latest_ms && timestamp_ms < own.range_ms.end;
        let selected = Vec::from_iter(self.captures.iter().filter(is_selected));
        match self.exceeds_k(&selected) {
            true => selected,
            false => Vec::new(),
        }
    }

    fn exceeds_k(&self, captures: &[&Capture]) -> bool {
        BTreeSet::from_iter(captures.iter().map(|own| own.slot)).len() > self.k.into()
    }

    /// Returns a digest of what concerns the readings from `from_ms` on that were signed by `latest_ms`, if anything does.
    pub fn digest_range(&self, from_ms: u64, latest_ms: u64) -> Option<Digest> {
        let digests = (self.select_captures(from_ms, latest_ms).into_iter()).map(|own| own.digest);
        Some(Vec::from_iter(digests))
            .filter(|digests| !digests.is_empty())
            .map(digest_value)
    }

    /// Returns the timestamps whose verdicts can differ under `earlier`, for readings that were signed within
    /// `delay_ms`. With `needs_force`, only those that over `k` declarations in force concern.
    pub fn list_changes(&self, earlier: &Self, delay_ms: u64, needs_force: bool) -> RangeSet<u64> {
        let captures = self.captures.iter().chain(&earlier.captures);
        let list_bounds = |own: &Capture| {
            [
                own.range_ms.start.saturating_sub(delay_ms),
                own.range_ms.end,
            ]
        };
        let bounds_ms = Vec::from_iter(BTreeSet::from_iter(captures.flat_map(list_bounds)));
        let is_changed = |range_ms: &Range<u64>| {
            let (from_ms, latest_ms) = (range_ms.start, range_ms.start.saturating_add(delay_ms));
            let mut in_force = self.select_captures(from_ms, latest_ms);
            in_force.retain(|own| own.is_in_force);
            self.digest_range(from_ms, latest_ms) != earlier.digest_range(from_ms, latest_ms)
                && (!needs_force || self.exceeds_k(&in_force))
        };
        RangeSet::from_iter((bounds_ms.windows(2).map(|pair| pair[0]..pair[1])).filter(is_changed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member is its slot, its range and its digest.
    fn create_captures(members: &[(u8, Range<u64>, u8)]) -> Captures {
        let create_capture = |(slot, range_ms, digest): &(u8, Range<u64>, u8)| Capture {
            slot: *slot,
            range_ms: range_ms.clone(),
            digest: [*digest; 8],
            is_in_force: *digest < 100,
        };
        let captures = members.iter().map(create_capture).collect();
        Captures { k: 2, captures }
    }

    #[test]
    fn verdicts_change_only_where_over_k_slots_have_a_declared_holder() {
        let earlier = [(0, 100..500, 0), (1, 300..u64::MAX, 1)];
        let list_changes = |third: (u8, Range<u64>, u8), needs_force| {
            let later = create_captures(&[&earlier[..], &[third]].concat());
            Vec::from_iter(later.list_changes(&create_captures(&earlier), 10, needs_force))
        };
        assert_eq!(list_changes((2, 510..u64::MAX, 2), true), []);
        assert_eq!(list_changes((1, 0..400, 2), true), []);
        assert_eq!(
            list_changes((2, 505..u64::MAX, 2), true).pop(),
            Some(495..500)
        );
        assert_eq!(list_changes((2, 0..400, 2), true).pop(), Some(290..400));
        // A declaration that was made and withdrawn meanwhile may have reached a client.
        assert_eq!(list_changes((2, 0..400, 100), false).pop(), Some(290..400));
        assert_eq!(list_changes((2, 0..400, 100), true), []);
    }

    #[test]
    fn a_later_declaration_leaves_an_earlier_overlap_alone() {
        let mut members = Vec::from_iter((0..3).map(|slot| (slot, 100..200, slot)));
        let earlier = create_captures(&members);
        members.push((3, 900..u64::MAX, 3));
        let later = create_captures(&members);
        assert!(later.list_changes(&earlier, 10, false).is_empty());
        assert_eq!(later.digest_range(150, 160), earlier.digest_range(150, 160));
        assert!(later.digest_range(150, 160).is_some() && later.digest_range(250, 950).is_none());
    }
}
