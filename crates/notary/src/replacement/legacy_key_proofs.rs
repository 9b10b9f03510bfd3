//! Finds the readings whose seals prove that their sensor holds a successor's keys.
//!
//! Releases up to 0.4 logged no key proofs. A sensor opens its rekey messages in order, so a valid
//! witness of this successor or a later one proves that it has opened this slot's. Once `q` slots have
//! such a holder, every certificate includes an honest one.
//!
//! This applies only to what those releases sealed. A thief can add that witness to a genuine reading,
//! which gained it nothing while the successors vouched for its own readings too.

use std::collections::BTreeMap;

use pastnet_evidence::{RecordBody, Scope, SlotId, Tenure};
use pastnet_protocol::{Quorum, get_rekey_epoch};

use crate::context::Context;

/// A successor's slot, the key epoch of its rekey messages, and the start of its tenure.
type Succession = (SlotId, u16, u64);

/// Returns the earliest timestamp at which a closed range of release 0.4 or before is a key proof.
pub fn find_legacy_proof_start_ms(context: &Context<'_>) -> Option<u64> {
    let (registry, cell) = (context.registry, context.membership.cell);
    let mut key_epochs = BTreeMap::new();
    for record in registry.list_scope_records(Scope::Cell(cell)) {
        if let RecordBody::Rekeys(rekeys) = record.get_body()
            && let Some(key_epoch) = get_rekey_epoch(&rekeys.messages.first()?.message)
        {
            let previous = key_epochs.insert((rekeys.slot, rekeys.generation), key_epoch);
            // Records that give one tenure two epochs define no order.
            if previous.is_some_and(|previous| previous != key_epoch) {
                return None;
            }
        }
    }
    let get_succession = |tenure: &Tenure| {
        let key_epoch = key_epochs.get(&(tenure.slot, tenure.generation))?;
        Some((tenure.slot, *key_epoch, tenure.since_ms))
    };
    let own = get_succession(registry.get_tenure(cell, context.membership.get_own_station())?)?;
    let all = (registry.list_tenures(cell).iter()).filter_map(get_succession);
    let start_ms = find_quorum_start_ms(own, all, context.quorum())?;
    // Expiry closes indices too, without a certificate.
    let now_ms = context.now.wall_ms.max(context.trusted_time_ms);
    Some(start_ms.max(now_ms.saturating_sub(registry.parameters().witness_retention_ms)))
}

/// Returns the time from which `q` slots are held by `own` or by successors with a later key epoch.
fn find_quorum_start_ms(
    own: Succession,
    all: impl Iterator<Item = Succession>,
    quorum: Quorum,
) -> Option<u64> {
    let mut starts_ms = BTreeMap::new();
    for (slot, _, since_ms) in all.filter(|other| *other == own || other.1 > own.1) {
        let start_ms = starts_ms.entry(slot).or_insert(since_ms);
        *start_ms = since_ms.min(*start_ms);
    }
    let mut starts_ms = Vec::from_iter(starts_ms.into_values());
    starts_ms.sort_unstable();
    starts_ms.get(quorum.size() - 1).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result for each successor, if `slots` are replaced at the times 0, 10, 20 and so on.
    fn list_starts_ms(slots: &[u8]) -> Vec<Option<u64>> {
        let all = (slots.iter().zip(0_u16..))
            .map(|(slot, key_epoch)| (SlotId(*slot), key_epoch, u64::from(key_epoch) * 10));
        let find_start_ms = |own| find_quorum_start_ms(own, all.clone(), Quorum { f: 3, k: 2 });
        all.clone().map(find_start_ms).collect()
    }

    #[test]
    fn legacy_seal_is_a_key_proof_only_once_q_slots_have_this_or_a_later_successor() {
        assert_eq!(
            list_starts_ms(&[0, 1, 2, 3, 4, 5, 6]),
            [Some(40), Some(50), Some(60), None, None, None, None]
        );
        assert_eq!(list_starts_ms(&[0, 1, 2, 3, 3, 1]), [None; 6]);
        assert_eq!(list_starts_ms(&[0, 1, 1, 2, 3, 4, 1])[0], Some(50));
    }
}
