//! Derives key proofs from the seals: those that were lost with a slot's earlier holder, and those
//! that releases up to 0.4 did not store.
//!
//! A sensor opens its rekey messages in order, so a valid witness of this successor or a later one
//! proves that this slot's message was open. Seals show that an honest one had such a witness if their
//! signers had to require that. A wrong time in a record cannot satisfy that condition.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::{RecordBody, Scope, SlotId, SlotSet, Tenure, get_period_start_ms};
use pastnet_protocol::{Quorum, SensorId, StationId, get_rekey_epoch};
use pastnet_storage::SegmentReader;

use super::KeyProofs;
use crate::Result;
use crate::context::{Context, SlotIo};

/// The seal intervals that are searched. With the defaults they exceed the delivery limit.
const SEARCHED_INTERVALS: u64 = 256;

/// The tenure of this successor or a later one, and the key epoch of its rekey messages.
#[derive(Clone, Copy)]
struct Succession {
    key_epoch: u16,
    slot: SlotId,
    station: StationId,
    /// The timestamp from which the slot's testimony needs the keys of this tenure or a later one.
    since_ms: u64,
}

/// Returns the earliest timestamp of the seals that [`derive_key_proofs`] searches.
pub(super) fn get_search_start_ms(io: &SlotIo<'_>) -> u64 {
    let span_ms = SEARCHED_INTERVALS.saturating_mul(io.context.parameters().seal_interval_ms);
    (io.store.last_seal()).map_or(0, |seal| seal.id.last_ms.saturating_sub(span_ms))
}

/// Returns the proofs that the recent seals give for the messages of `sensors` with the keys of `station`.
pub fn derive_key_proofs(
    io: &SlotIo<'_>,
    station: StationId,
    sensors: Vec<SensorId>,
) -> Result<KeyProofs> {
    let (context, segments) = (io.context, io.store.segments());
    let (Some(last_seal), Some(successions)) =
        (io.store.last_seal(), list_successions(context, station))
    else {
        return Ok(Vec::new());
    };
    // A file from before the horizon may be unverified.
    let from_ms = get_search_start_ms(io).max(io.store.get_horizon_ms());
    let mut ids = segments.list(from_ms, u64::MAX, None, usize::MAX)?;
    ids.retain(|id| id.is_signed);
    // Every stored seal existed by then. The timestamps correct a clock that was behind.
    let stored_ms = (ids.iter().map(|id| id.last_ms)).fold(last_seal.stored_ms, u64::max);
    let mut signers = BTreeMap::from_iter(sensors.into_iter().map(|it| (it, BTreeSet::new())));
    let (mut proofs, mut signed_ms) = (Vec::new(), 0);
    let mut add_proofs = |reader: SegmentReader<'_>| {
        let stations = Vec::from_iter(reader.signatures().iter().map(|it| it.station));
        for signature in reader.signatures() {
            signed_ms = signed_ms.max(get_period_start_ms(signature.period.saturating_add(1)));
        }
        let time_s = u32::try_from(signed_ms.min(stored_ms) / 1000).unwrap_or(u32::MAX);
        signers.retain(|sensor, indices| {
            if let Ok(Some(leaf)) = reader.read_leaf(*sensor) {
                indices.extend(list_signer_indices(&successions, &stations, leaf.last_ms));
            }
            let is_proven = has_honest_witness(&successions, indices, context.quorum());
            proofs.extend(is_proven.then_some((*sensor, time_s)));
            !is_proven
        });
        Ok(signers.is_empty())
    };
    for id in ids {
        // A damaged seal proves nothing, and the store records it for repair.
        if let Ok(true) = segments.read_segment(&id, &mut add_proofs) {
            break;
        }
    }
    Ok(proofs)
}

/// Returns the succession of `station` and the later ones, by ascending key epoch. Returns `None` if
/// the records define no such order.
fn list_successions(context: &Context<'_>, station: StationId) -> Option<Vec<Succession>> {
    let (registry, cell) = (context.registry, context.membership.cell);
    let mut pairs = BTreeSet::new();
    for record in registry.list_scope_records(Scope::Cell(cell)) {
        if let RecordBody::Rekeys(rekeys) = record.get_body() {
            let key_epoch = get_rekey_epoch(&rekeys.messages.first()?.message)?;
            pairs.insert(((rekeys.slot, rekeys.generation), key_epoch));
        }
    }
    let key_epochs = BTreeMap::from_iter(pairs.iter().copied());
    if BTreeSet::from_iter(key_epochs.values()).len() != pairs.len() {
        return None;
    }
    let get_succession = |tenure: &Tenure| {
        Some(Succession {
            key_epoch: *key_epochs.get(&(tenure.slot, tenure.generation))?,
            slot: tenure.slot,
            station: tenure.station,
            since_ms: (tenure.inheritance)
                .map_or(tenure.since_ms, |it| it.until_ms.max(tenure.since_ms)),
        })
    };
    let own = get_succession(registry.get_tenure(cell, station)?)?;
    let all = registry
        .list_tenures(cell)
        .iter()
        .filter_map(get_succession);
    let mut successions = Vec::from_iter(all.filter(|it| it.key_epoch >= own.key_epoch));
    successions.sort_by_key(|it| it.key_epoch);
    Some(successions)
}

/// Lists the indices of the `successions` among `signers` that counted no testimony for `timestamp_ms`
/// from their own predecessor or from that of an earlier succession, all of which they knew.
fn list_signer_indices(
    successions: &[Succession],
    signers: &[StationId],
    timestamp_ms: u64,
) -> impl Iterator<Item = usize> {
    let begun = (successions.iter()).take_while(move |it| it.since_ms <= timestamp_ms);
    (begun.enumerate()).filter_map(|(index, it)| signers.contains(&it.station).then_some(index))
}

/// Returns true if the certificates that the `successions` at `signer_indices` checked include the
/// testimony of an honest succession.
///
/// The signers after the latest honest one are among the `k` captured slots. It suffices that their
/// slots and those of the successions up to that signer are `q`.
fn has_honest_witness(
    successions: &[Succession],
    signer_indices: &BTreeSet<usize>,
    quorum: Quorum,
) -> bool {
    let mut captured_slots = SlotSet::EMPTY;
    let is_sufficient = |index: &&usize| {
        let known = successions[..=**index].iter().map(|it| it.slot);
        let slots = SlotSet::from_iter(known.chain(captured_slots.iter()));
        captured_slots.insert(successions[**index].slot);
        slots.len() >= quorum.size()
    };
    let sufficient_count = signer_indices
        .iter()
        .rev()
        .take_while(is_sufficient)
        .count();
    let sufficient = signer_indices.iter().rev().take(sufficient_count);
    SlotSet::from_iter(sufficient.map(|index| successions[*index].slot)).len() > quorum.k.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seals_are_a_key_proof_only_if_every_possible_honest_signer_knew_enough_successions() {
        // Station `10 + i` took `slots[i]` at the time `10 * i`.
        let cases: [(&[u8], &[u16], _, _); 8] = [
            (&[0, 1, 2, 3, 4], &[5, 6, 12, 13, 14], 40, true),
            (&[0, 1, 2, 3, 4], &[5, 6, 12, 13, 14], 39, false),
            // The predecessors' seal, under records whose clock was behind.
            (&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4, 5], 99, false),
            // Two captured successors can add their signatures to that seal.
            (&[0, 1, 2, 3, 4], &[0, 1, 2, 13, 14], 99, false),
            (&[0, 1, 2, 3, 4], &[5, 10, 11, 12, 13], 99, false),
            (&[0, 1, 2, 3, 4], &[5, 10, 11, 12, 14], 99, false),
            (&[0, 1, 2, 3, 3], &[10, 11, 12, 13, 14], 99, false),
            (&[0, 1, 2, 3, 4, 5, 6], &[10, 11, 12, 13, 15], 50, true),
        ];
        for (slots, signers, timestamp_ms, expected) in cases {
            let create_succession = |(slot, key_epoch): (&u8, u16)| Succession {
                key_epoch,
                slot: SlotId(*slot),
                station: StationId(10 + key_epoch),
                since_ms: 10 * u64::from(key_epoch),
            };
            let successions = Vec::from_iter(slots.iter().zip(0..).map(create_succession));
            let signers = Vec::from_iter(signers.iter().copied().map(StationId));
            let indices = list_signer_indices(&successions, &signers, timestamp_ms).collect();
            let is_proven = has_honest_witness(&successions, &indices, Quorum { f: 3, k: 2 });
            assert_eq!(is_proven, expected, "{slots:?} {signers:?} {timestamp_ms}");
        }
    }
}
