//! Derives key proofs from the seals: those that were lost with a slot's earlier holder, and those
//! that releases up to 0.4 did not store.
//!
//! A sensor opens its rekey messages in order, so a valid witness of this successor or a later one
//! proves that this slot's message was open. Seals show that an honest one had such a witness if their
//! signers had to require that. A wrong time in a record cannot satisfy that condition.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pastnet_evidence::{RecordBody, Scope, SlotId, SlotSet, Tenure, get_period_start_ms};
use pastnet_protocol::{Quorum, SensorId, StationId, get_rekey_epoch};
use pastnet_storage::SegmentReader;

use super::KeyProofs;
use crate::Result;
use crate::context::{Context, SlotIo};
use crate::ledger::ConditionalKeyProofs;

/// The seal intervals that are searched before the last seal, and before the end of a sensor's sealed
/// readings. With the defaults they exceed the delivery limit.
const SEARCHED_INTERVALS: u64 = 256;
/// A sensor's last closed range may follow a backlog whose proof is in the seals of the previous one.
const SEARCHED_CLOSED_RANGES: usize = 2;

/// The tenure of this successor or a later one, and the key epoch of its rekey messages.
#[derive(Clone, Copy)]
struct Succession {
    key_epoch: u16,
    slot: SlotId,
    station: StationId,
    /// The timestamp from which the slot's testimony needs the keys of this tenure or a later one.
    since_ms: u64,
}

/// Returns the timestamps of the seals that [`derive_key_proofs`] searches for `sensor`, however long it has been silent.
pub(super) fn list_search_ranges(io: &SlotIo<'_>, sensor: SensorId) -> Vec<Range<u64>> {
    let span_ms = SEARCHED_INTERVALS.saturating_mul(io.context.parameters().seal_interval_ms);
    let series = io.store.ledger().get_series(sensor);
    let closed_ranges = series.map_or(&[][..], |series| series.closed_ranges());
    let last_ranges = closed_ranges.iter().rev().take(SEARCHED_CLOSED_RANGES);
    let get_range = |last_ms: u64| last_ms.saturating_sub(span_ms)..last_ms.saturating_add(1);
    // A disk that is being rebuilt lacks closed ranges.
    let recent_ms = (io.store.last_seal()).map(|seal| get_range(seal.id.last_ms).start..u64::MAX);
    Vec::from_iter(last_ranges.map(|it| get_range(it.last_ms)).chain(recent_ms))
}

/// Returns the proofs that the seals give for the messages of `sensors` with the keys of `station`.
pub fn derive_key_proofs(
    io: &SlotIo<'_>,
    station: StationId,
    sensors: Vec<SensorId>,
) -> Result<KeyProofs> {
    let successions = list_successions(io.context, station).unwrap_or_default();
    search_seals(io, &successions, io.context.quorum(), sensors)
}

/// Returns the proofs for this station's own keys of `sensors` by the number of captured older slots.
///
/// Each captured older slot leaves one fewer among this successor and the later ones. The proofs for none
/// are those that the file of release 0.5.0 lacks for a sensor that had been silent for long.
pub fn derive_conditional_proofs(
    io: &SlotIo<'_>,
    sensors: &[SensorId],
) -> Result<ConditionalKeyProofs> {
    let (context, quorum) = (io.context, io.context.quorum());
    let successions =
        list_successions(context, context.membership.get_own_station()).unwrap_or_default();
    let successor_slots = SlotSet::from_iter(successions.iter().map(|it| it.slot));
    let mut proofs = ConditionalKeyProofs {
        older_slots: SlotSet::from_count(quorum.slot_count()) - successor_slots,
        received_s: BTreeMap::new(),
    };
    for captured_count in 0..=quorum.k.min(proofs.older_slots.len() as u8) {
        let k = quorum.k - captured_count;
        let found = search_seals(io, &successions, Quorum { k, ..quorum }, sensors.to_vec())?;
        let entries =
            (found.into_iter()).map(|(sensor, time_s)| ((sensor, captured_count), time_s));
        proofs.received_s.extend(entries);
    }
    Ok(proofs)
}

/// Returns the proofs for the first of `successions`, if at most `quorum.k` of their slots are captured,
/// and the other slots include the remaining captured ones.
fn search_seals(
    io: &SlotIo<'_>,
    successions: &[Succession],
    quorum: Quorum,
    sensors: Vec<SensorId>,
) -> Result<KeyProofs> {
    let segments = io.store.segments();
    let has_enough_successions = successions.len() >= quorum.size() && !sensors.is_empty();
    let Some(last_seal) = io.store.last_seal().filter(|_| has_enough_successions) else {
        return Ok(Vec::new());
    };
    // Every proof needs a reading that follows the first `q` successions.
    let begun_ms = (successions[..quorum.size()].iter()).fold(0, |ms, it| it.since_ms.max(ms));
    let mut searches = Vec::from_iter(sensors.into_iter().map(|sensor| {
        let mut ranges_ms = list_search_ranges(io, sensor);
        ranges_ms.retain(|range_ms| range_ms.end > begun_ms);
        (sensor, ranges_ms, BTreeSet::new())
    }));
    let starts_ms = searches.iter().flat_map(|it| &it.1).map(|it| it.start);
    let Some(from_ms) = starts_ms.min() else {
        return Ok(Vec::new());
    };
    // A file from before the horizon may be unverified.
    let from_ms = (from_ms.max(successions[0].since_ms)).max(io.store.get_horizon_ms());
    let mut ids = segments.list(from_ms, u64::MAX, None, usize::MAX)?;
    ids.retain(|id| id.is_signed);
    // Every stored seal existed by then. The timestamps correct a clock that was behind.
    let stored_ms = (ids.iter().map(|id| id.last_ms)).fold(last_seal.stored_ms, u64::max);
    let (mut proofs, mut signed_ms) = (Vec::new(), 0);
    for id in ids {
        let overlaps = |range: &Range<u64>| id.first_ms < range.end && range.start <= id.last_ms;
        if !searches.iter().flat_map(|it| &it.1).any(overlaps) {
            continue;
        }
        let add_proofs = |reader: SegmentReader<'_>| {
            let stations = Vec::from_iter(reader.signatures().iter().map(|it| it.station));
            for signature in reader.signatures() {
                signed_ms = signed_ms.max(get_period_start_ms(signature.period.saturating_add(1)));
            }
            let time_s = u32::try_from(signed_ms.min(stored_ms) / 1000).unwrap_or(u32::MAX);
            searches.retain_mut(|(sensor, _, indices)| {
                if let Ok(Some(leaf)) = reader.read_leaf(*sensor) {
                    indices.extend(list_signer_indices(successions, &stations, leaf.last_ms));
                }
                let is_proven = has_honest_witness(successions, indices, quorum);
                proofs.extend(is_proven.then_some((*sensor, time_s)));
                !is_proven
            });
            Ok(())
        };
        // A damaged seal proves nothing, and the store records it for repair.
        let _ = segments.read_segment(&id, add_proofs);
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

    /// Counts the cases that `has_honest_witness` accepts for `assumed_count` captured older slots, and those
    /// of them in which, with `actual_count` such slots, no honest signer required an honest successor's testimony.
    fn count_accepted_and_unsound_cases(assumed_count: u8, actual_count: usize) -> (u32, u32) {
        const QUORUM: Quorum = Quorum { f: 3, k: 2 };
        let (mut accepted_count, mut unsound_count) = (0, 0);
        // Every order of up to six replacements, apart from the names of the slots.
        let mut orders = vec![vec![0_u8]];
        while let Some(slots) = orders.pop() {
            let next_slots = (0..=slots.iter().max().unwrap() + 1).filter(|_| slots.len() < 6);
            orders.extend(next_slots.map(|slot| [&slots[..], &[slot]].concat()));
            let successions =
                Vec::from_iter(slots.iter().zip(0..).map(|(slot, key_epoch)| Succession {
                    key_epoch,
                    slot: SlotId(*slot),
                    station: StationId(key_epoch),
                    since_ms: 0,
                }));
            let list_known =
                |count: usize| SlotSet::from_iter(slots[..count].iter().copied().map(SlotId));
            let quorum = Quorum {
                k: QUORUM.k - assumed_count,
                ..QUORUM
            };
            for signer_bits in 0..1 << slots.len() {
                let signers =
                    BTreeSet::from_iter((0..slots.len()).filter(|it| signer_bits >> it & 1 == 1));
                if !has_honest_witness(&successions, &signers, quorum) {
                    continue;
                }
                for captured in (0..1 << QUORUM.slot_count()).map(SlotSet::from_bits) {
                    let older_count = (captured - list_known(slots.len())).len();
                    // Any `q` slots include one of `f` given ones.
                    let is_proof = |index: &usize| {
                        !captured.contains(SlotId(slots[*index]))
                            && (list_known(index + 1) - captured).len() >= QUORUM.f.into()
                    };
                    if captured.len() <= QUORUM.k.into() && older_count >= actual_count {
                        accepted_count += 1;
                        unsound_count += u32::from(!signers.iter().any(is_proof));
                    }
                }
            }
        }
        (accepted_count, unsound_count)
    }

    #[test]
    fn conditional_proof_holds_for_every_capture_that_meets_its_condition_and_not_for_all_others() {
        for captured_count in 0..=2 {
            let (accepted_count, unsound_count) =
                count_accepted_and_unsound_cases(captured_count, captured_count.into());
            assert!(accepted_count > 0 && unsound_count == 0, "{captured_count}");
        }
        for captured_count in 0..2 {
            assert!(
                count_accepted_and_unsound_cases(captured_count + 1, captured_count.into()).1 > 0
            );
        }
    }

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
