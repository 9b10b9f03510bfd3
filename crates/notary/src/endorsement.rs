//! The rounds in which the slots of a cell endorse a time that is still to come.
//!
//! A slot endorses one time in each round and sends the signature to its peers, until enough slots
//! have endorsed the same one. Whoever keeps those signatures to itself therefore gains seconds.

use std::collections::{BTreeMap, VecDeque};

use pastnet_evidence::{Claim, Hash, Signature, SlotId, compute_endorsement_digest};

use crate::context::{Context, SlotIo};

/// The claims' times are multiples of this, so that slots with slightly different clocks agree.
pub const ROUND_MS: u64 = 5_000;
pub const MAX_LEAD_MS: u64 = 30_000;
/// The endorsements that are kept of one slot: more than the rounds in the longest lead.
const MAX_KEPT_ENDORSEMENTS: usize = 16;

/// Returns the time to endorse now. The lead leaves room for the endorsements to arrive, so that no
/// verified reading changes.
pub fn compute_claim_time_ms(context: &Context<'_>) -> u64 {
    let lead_ms = 2 * (context.parameters().clock_tolerance_ms + context.get_transit_ms());
    (context.now.wall_ms + lead_ms.min(MAX_LEAD_MS)).next_multiple_of(ROUND_MS)
}

/// The id of a claim or the root of a seal, and a slot's signature of it.
pub type Endorsement = (Hash, Signature);

/// Each slot's latest valid endorsements, oldest first.
#[derive(Default)]
pub struct Endorsements(BTreeMap<SlotId, VecDeque<Endorsement>>);

impl Endorsements {
    /// Keeps the sender's `endorsement`. It may precede what its claim names.
    pub fn handle_endorsement(&mut self, io: &mut SlotIo<'_>, endorsement: Endorsement) {
        let (slot, (id, signature)) = (io.context.sender, &endorsement);
        let digest = compute_endorsement_digest(&io.context.registry.fingerprint(), id);
        let is_valid = signature.station == io.context.membership.get_station(slot)
            && io.verify_signature(&digest, signature);
        match is_valid {
            true => self.insert_endorsement(slot, endorsement),
            false => io.reject_message(),
        }
    }

    /// Signs and keeps this slot's endorsement of `claim`, if its key may make one.
    pub fn endorse_claim(
        &mut self,
        context: &Context<'_>,
        claim: &impl Claim,
    ) -> Option<Endorsement> {
        let id = claim.compute_id();
        let digest = compute_endorsement_digest(&context.registry.fingerprint(), &id);
        let endorsement = (id, context.get_signer()?.sign(&digest));
        claim.may_be_endorsed_by(&endorsement.1).then(|| {
            self.insert_endorsement(context.membership.slot, endorsement.clone());
            endorsement
        })
    }

    fn insert_endorsement(&mut self, slot: SlotId, endorsement: Endorsement) {
        let kept = self.0.entry(slot).or_default();
        if kept.iter().all(|(id, _)| *id != endorsement.0) {
            kept.drain(..kept.len().saturating_sub(MAX_KEPT_ENDORSEMENTS - 1));
            kept.push_back(endorsement);
        }
    }

    /// Returns the endorsements of `claim`, at most one of each slot, without those of retiring members.
    pub fn list_signatures(&self, context: &Context<'_>, claim: &impl Claim) -> Vec<Signature> {
        let claim_id = claim.compute_id();
        let signatures = self.0.values().flatten().filter(|(id, signature)| {
            *id == claim_id
                && claim.may_be_endorsed_by(signature)
                && !context.registry.is_station_revoked(signature.station)
        });
        signatures.map(|(_, signature)| signature.clone()).collect()
    }
}
