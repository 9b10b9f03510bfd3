//! Finds each sensor's floor: an index above all those in the seals before the horizon.
//!
//! The filter is the horizon. An id is a peer's claim of a floor. It needs no proof if `k + 1` peers claim
//! as much. Otherwise its item is the peer's sealed excerpt with the highest index, if it has one.

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Excerpt, SlotSet, StatementKind, list_leaf_entries};
use pastnet_protocol::MAX_SLOTS;
use serde::{Deserialize, Serialize};

use super::reconciler::*;
use crate::Result;
use crate::context::SlotIo;
use crate::ledger::Series;
use crate::message::{decode_value, encode_value};
use crate::store::Store;

/// The decoding budget of the search for one sensor's last seal: about 1,000 segments.
const SEARCH_BUDGET_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FloorClaim {
    sensor_number: usize,
    floor: u64,
}

#[derive(Default)]
pub struct FloorSet {
    /// By sensor number, the floors that an excerpt or `k + 1` claims have proved.
    floors: BTreeMap<usize, u64>,
    /// By slot and sensor number, the claims for which the peer has not given its last seal.
    claims: [BTreeMap<usize, u64>; MAX_SLOTS],
}

impl FloorSet {
    /// Returns true if a claim of `peer` exceeds what is proved. Its copy does not count then.
    pub fn has_unproven_claims(&self, store: &Store, peer: Peer) -> bool {
        let mut claims = self.claims[usize::from(peer)].iter();
        claims.any(|(number, floor)| *floor > self.get_floor(store, *number))
    }

    /// Returns the floor of each sensor. The claims of `trusted_slots` need no proof.
    pub fn list_floors(&self, store: &Store, trusted_slots: SlotSet) -> Vec<u64> {
        let get_floor = |number| {
            let claims =
                (trusted_slots.iter()).filter_map(|slot| self.claims[slot].get(&number).copied());
            claims.fold(self.get_floor(store, number), u64::max)
        };
        Vec::from_iter((0..store.ledger().list_series().len()).map(get_floor))
    }

    /// The seals after the horizon close the indices that no peer claims.
    fn get_floor(&self, store: &Store, number: usize) -> u64 {
        let closed_end = (store.ledger().list_series().get(number)).map(Series::get_closed_end);
        closed_end
            .max(self.floors.get(&number).copied())
            .unwrap_or(0)
    }

    fn raise_floor(&mut self, number: usize, floor: u64) {
        let known = self.floors.entry(number).or_default();
        *known = floor.max(*known);
    }
}

/// Returns the floor that this notary's own refill has left for `series`, or 0.
fn get_inherited_floor(store: &Store, series: &Series) -> u64 {
    let floors = &store.ledger().horizon().floors;
    (floors.get(series.sensor().number() as usize).copied()).unwrap_or(0)
}

fn get_end_index(excerpt: &Excerpt) -> u64 {
    let indices = list_leaf_entries(&excerpt.leaf).map(|(reading, _)| reading.index);
    indices.max().map_or(0, |index| u64::from(index) + 1)
}

/// Returns the sealed excerpt of `series` with the highest index. The closed indices above it are
/// those of expired vouches. Fails if a seal that this notary cannot read may have a higher one.
fn find_last_excerpt(store: &Store, series: &Series) -> io::Result<Option<Excerpt>> {
    let create_error = || io::Error::other("the sensor's last seal is unavailable");
    if get_inherited_floor(store, series) > series.get_closed_end() {
        return Err(create_error());
    }
    let ranges = series.closed_ranges().iter();
    let first_ms = ranges.clone().map(|range| range.first_ms).min();
    let end_ms = ranges.map(|range| range.last_ms.saturating_add(1)).max();
    let (first_ms, mut to_ms) = first_ms.zip(end_ms).unwrap_or_default();
    let (mut scan, mut span_ms) = (store.segments().begin_scan(SEARCH_BUDGET_BYTES)?, 1u64);
    while to_ms > first_ms {
        let from_ms = to_ms.saturating_sub(span_ms).max(first_ms);
        let page = scan.find_excerpts(SensorRange::new(series.sensor(), from_ms, to_ms))?;
        if page.until_ms < to_ms {
            return Err(create_error());
        } else if let Some(excerpt) = page.excerpts.into_iter().max_by_key(get_end_index) {
            return Ok(Some(excerpt));
        }
        (to_ms, span_ms) = (from_ms, span_ms.saturating_mul(2));
    }
    Ok(None)
}

impl ItemSet for FloorSet {
    type Io<'a> = SlotIo<'a>;
    type Id = FloorClaim;
    const KIND: SetKind = SetKind::Floors;
    const REQUEST_IDS: usize = 8;
    const ITEM_BYTES: usize = 8192;
    /// A peer is asked until it has settled each claim.
    const MAX_POSTPONED_ITEMS: usize = PAGE_IDS - 1;

    /// Leaves out each sensor whose highest index is in a seal after the horizon, which the peer copies next.
    fn list_ids(&mut self, io: &SlotIo<'_>, query: &Query) -> Result<Listing<Self>> {
        let (Some(horizon_ms), None) = (decode_value(&query.filter), query.peer) else {
            return Ok(Vec::new());
        };
        let create_claim = |(sensor_number, series): (usize, &Series)| {
            let floor = get_inherited_floor(io.store, series).max(series.get_closed_end());
            let last_index = u32::try_from(floor.checked_sub(1)?).ok()?;
            let claim = FloorClaim {
                sensor_number,
                floor,
            };
            (!series.is_sealed_from(last_index, horizon_ms))
                .then_some((sensor_number as u64, claim))
        };
        let series_list = io.store.ledger().list_series().iter().enumerate();
        Ok(series_list.filter_map(create_claim).collect())
    }

    fn accept_listed_id(&mut self, io: &SlotIo<'_>, claim: FloorClaim) -> bool {
        let number = claim.sensor_number;
        if number >= io.store.ledger().list_series().len() {
            return false;
        }
        let previous = self.claims[io.context.sender].insert(number, claim.floor);
        let mut floors = (self.claims.each_ref()).map(|claims| claims.get(&number).copied());
        floors.sort_unstable_by(|left, right| right.cmp(left));
        let supported = floors[usize::from(io.context.quorum().k)];
        self.raise_floor(number, supported.unwrap_or(0));
        previous != Some(claim.floor)
    }

    fn is_needed(&self, io: &SlotIo<'_>, claim: FloorClaim) -> Result<bool> {
        Ok(claim.floor > self.get_floor(io.store, claim.sensor_number))
    }

    fn read_item(io: &mut SlotIo<'_>, claim: FloorClaim, _: &[u8]) -> Result<Vec<u8>> {
        let series = io.store.ledger().list_series().get(claim.sensor_number);
        let found = series.and_then(|series| find_last_excerpt(io.store, series).ok());
        Ok(found.as_ref().map(encode_value).unwrap_or_default())
    }

    fn store_item(&mut self, io: &mut SlotIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        let number = reply.fetch.id.sensor_number;
        let Some(last_excerpt) = decode_value::<Option<Excerpt>>(reply.item) else {
            return Ok(Outcome::Postponed);
        };
        if let Some(excerpt) = last_excerpt {
            let sensor = io.store.ledger().list_series()[number].sensor();
            if excerpt.statement.kind != StatementKind::Seal
                || excerpt.get_sensor() != Some(sensor)
                || !io.store.verify_excerpt(io.context.registry, &excerpt)
            {
                io.reject_message();
                return Ok(Outcome::Postponed);
            }
            self.raise_floor(number, get_end_index(&excerpt));
        }
        self.claims[io.context.sender].remove(&number);
        Ok(Outcome::Finished)
    }
}
