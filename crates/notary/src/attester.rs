//! Attests the records that apply from when the cell stored them, in the two rounds of [`Proposal`].
//!
//! Captured slots can keep a proposal secret, but it has no effect. An attestation needs an honest slot,
//! which sends the proposal to all others. They then endorse the same time or the next, and need no captured slot.

use std::collections::VecDeque;

use pastnet_evidence::{
    Attestation, Claim, Hash, MAX_ATTESTED_RECORDS, Proposal, Record, RoundClaim, SlotSet,
    compute_endorsement_digest,
};

use crate::context::{Context, SlotIo};
use crate::endorsement::{Endorsements, MAX_LEAD_MS, ROUND_MS, compute_claim_time_ms};
use crate::message::CellMessage;

/// The lead of an attestation grows by [`ROUND_MS`] after this many times that failed.
const TIMES_PER_LEAD_STEP: u64 = 4;
/// The claims of the first round that a slot keeps, for peers' endorsements that arrive late.
const MAX_FIRST_CLAIMS: usize = 8;
/// The proposals that a slot confirms at once. Their holders send the others again.
const MAX_PROPOSALS: usize = 4;

#[derive(Default)]
pub struct Attester {
    pub endorsements: Endorsements,
    /// The ids of the first records that await an attestation.
    records: Vec<Hash>,
    /// [`pastnet_evidence::Registry::len`] when `records` was derived.
    registry_length: usize,
    /// The latest claims that this slot has endorsed in the first round, oldest first.
    first_claims: VecDeque<Attestation>,
    second_rounds: Vec<SecondRound>,
}

struct SecondRound {
    proposal: Proposal,
    /// The claims that this slot has endorsed and whose times are still to come.
    claims: Vec<Attestation>,
    endorsed_count: u64,
}

/// Returns the ids of `proposal` that have no attestation. Endorsing another again would move its time.
fn list_undated_records(context: &Context<'_>, proposal: &Proposal) -> Vec<Hash> {
    let registry = context.registry;
    let is_undated = |id: &&Hash| {
        let mut times = registry.list_stored_times(id, proposal.claim.cell);
        !times.any(|(record, _)| registry.is_record_effective(record))
    };
    Vec::from_iter(proposal.claim.records.iter().filter(is_undated).copied())
}

/// Returns whether `proposal` has an undated record, and only endorsements by distinct, unrevoked members.
fn is_proposal_current(context: &Context<'_>, proposal: &Proposal) -> bool {
    let slots = (proposal.endorsements.iter())
        .filter(|signature| !context.registry.is_station_revoked(signature.station))
        .filter_map(|signature| context.membership.find_slot(signature.station));
    SlotSet::from_iter(slots).len() == proposal.endorsements.len()
        && !list_undated_records(context, proposal).is_empty()
}

impl Attester {
    /// Starts the second round for a peer's `proposal`, unless it is in progress or complete.
    pub fn handle_proposal(&mut self, io: &mut SlotIo<'_>, proposal: Proposal) {
        let context = io.context;
        if proposal.claim.cell != context.membership.cell
            || proposal.claim.records.len() > MAX_ATTESTED_RECORDS
            || proposal.endorsements.len() < context.quorum().size()
        {
            return io.reject_message();
        }
        let mut known = self
            .second_rounds
            .iter()
            .map(|it| &it.proposal.claim.records);
        if self.second_rounds.len() >= MAX_PROPOSALS
            || known.any(|records| *records == proposal.claim.records)
            || !is_proposal_current(context, &proposal)
        {
            return;
        }
        let claim = RoundClaim::First(&proposal.claim);
        let digest =
            compute_endorsement_digest(&context.registry.fingerprint(), &claim.compute_id());
        let is_valid = proposal.endorsements.iter().all(|signature| {
            claim.may_be_endorsed_by(signature) && io.verify_signature(&digest, signature)
        });
        match is_valid {
            true => self.second_rounds.push(SecondRound::new(proposal)),
            false => io.reject_message(),
        }
    }

    /// Endorses the present time of the round in progress. Returns an attestation to store, once `k + 1`
    /// slots have endorsed a time of the second round that has not passed.
    pub fn run_maintenance(&mut self, io: &mut SlotIo<'_>) -> Option<Record> {
        let context = io.context;
        (self.second_rounds).retain(|round| is_proposal_current(context, &round.proposal));
        if self.second_rounds.is_empty() {
            let proposal = self.advance_first_round(io)?;
            self.second_rounds.push(SecondRound::new(proposal));
        }
        let rounds = self.second_rounds.iter_mut();
        let records = rounds.filter_map(|round| round.advance(io, &mut self.endorsements));
        // Every round must advance. Another complete one is returned by the next call.
        Vec::from_iter(records).into_iter().next()
    }

    /// Returns a proposal, once `q` slots have endorsed the same claim.
    fn advance_first_round(&mut self, io: &mut SlotIo<'_>) -> Option<Proposal> {
        let context = io.context;
        self.update_records(context);
        let quorum_size = context.quorum().size();
        if self.records.is_empty() || context.live_slots.len() < quorum_size {
            return None;
        }
        for claim in self.first_claims.iter().rev() {
            let mut endorsements =
                (self.endorsements).list_signatures(context, &RoundClaim::First(claim));
            if endorsements.len() >= quorum_size {
                endorsements.truncate(quorum_size);
                let claim = claim.clone();
                return Some(Proposal {
                    claim,
                    endorsements,
                });
            }
        }
        let at_ms = compute_claim_time_ms(context);
        if self.first_claims.iter().all(|claim| claim.at_ms != at_ms) {
            let claim = Attestation {
                cell: context.membership.cell,
                at_ms,
                records: self.records.clone(),
            };
            let endorsement =
                (self.endorsements).endorse_claim(context, &RoundClaim::First(&claim))?;
            io.actions.broadcast(CellMessage::Endorsement(endorsement));
            if self.first_claims.len() == MAX_FIRST_CLAIMS {
                self.first_claims.pop_front();
            }
            self.first_claims.push_back(claim);
        }
        None
    }

    fn update_records(&mut self, context: &Context<'_>) {
        let registry = context.registry;
        if std::mem::replace(&mut self.registry_length, registry.len()) != registry.len() {
            let records = registry.list_unattested_records(context.membership.cell);
            let ids = Vec::from_iter(records.map(Record::id).take(MAX_ATTESTED_RECORDS));
            if ids != self.records {
                (self.records, self.first_claims) = (ids, VecDeque::new());
            }
        }
    }
}

impl SecondRound {
    fn new(proposal: Proposal) -> Self {
        Self {
            proposal,
            claims: Vec::new(),
            endorsed_count: 0,
        }
    }

    fn advance(&mut self, io: &mut SlotIo<'_>, endorsements: &mut Endorsements) -> Option<Record> {
        let context = io.context;
        let records = list_undated_records(context, &self.proposal);
        (self.claims).retain(|claim| claim.at_ms > context.now.wall_ms && claim.records == records);
        for claim in &self.claims {
            let mut signatures = endorsements.list_signatures(context, &RoundClaim::Second(claim));
            let required_count = usize::from(context.quorum().k) + 1;
            if signatures.len() >= required_count {
                signatures.truncate(required_count);
                return self
                    .proposal
                    .clone()
                    .create_record(claim.clone(), signatures)
                    .ok();
            }
        }
        let extra_lead_ms = (self.endorsed_count / TIMES_PER_LEAD_STEP * ROUND_MS).min(MAX_LEAD_MS);
        let at_ms = (compute_claim_time_ms(context) + extra_lead_ms).max(self.proposal.claim.at_ms);
        if self.claims.iter().all(|claim| claim.at_ms != at_ms) {
            let claim = Attestation {
                cell: context.membership.cell,
                at_ms,
                records,
            };
            let endorsement = endorsements.endorse_claim(context, &RoundClaim::Second(&claim))?;
            (io.actions).broadcast(CellMessage::Proposal(Box::new(self.proposal.clone())));
            io.actions.broadcast(CellMessage::Endorsement(endorsement));
            self.claims.push(claim);
            self.endorsed_count += 1;
        }
        None
    }
}
