//! Sealing: the cell replaces readings and their testimony with segments under `q` signatures.
//! See `docs/sealing.md`.

mod message;
mod outline;
mod proposal;
mod proposer;
mod redundancy;
mod schedule;
mod selection;
mod uncertified;

use std::collections::VecDeque;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Hash, KEY_PROOF_BYTES, Parameters, Signature};
use pastnet_protocol::CellId;
use pastnet_storage::{MAX_SEGMENT_BYTES, SegmentReader};

pub use self::message::SealMessage;
use self::outline::{PartialLeaves, encode_requested_leaves};
use self::proposal::{Contents, Proposal, ProposerLimits};
use self::proposer::Proposer;
use self::schedule::Schedule;
use self::selection::is_enough_covered;
use crate::Result;
use crate::context::{Actions, Context};
use crate::read::{collect_certificates, store_certificate_page};
use crate::store::{Store, seals};

/// The turns for which a proposal is kept.
const PROPOSAL_LIFETIME_TURNS: u64 = 4;
const MAX_EARLY_SIGNATURES_PER_SLOT: usize = 8;
/// The requests for certificates or leaves of one peer that get their content in a second.
const MAX_ANSWERS_PER_SECOND: usize = 16;
/// The memory to which the certificates of one answer may expand.
const MAX_ANSWER_BYTES: usize = 16 << 20;

/// The sealing state of one notary slot. None of it outlives a restart.
pub struct Sealer {
    schedule: Schedule,
    proposer: Proposer,
    /// Indexed by slot, this notary's included.
    slots: Vec<SlotState>,
    /// The root of the last proposal that was completed here and covered enough.
    sufficient_root: Option<Hash>,
}

/// What one slot has in progress. Nothing that a slot sends displaces another slot's state.
#[derive(Default)]
struct SlotState {
    proposal: Option<Proposal>,
    limits: ProposerLimits,
    /// Unverified signatures that arrived before their proposal.
    early_signatures: VecDeque<(Hash, Signature)>,
    answer_count: usize,
}

impl Sealer {
    pub fn new(cell: CellId, parameters: &Parameters) -> Self {
        Self {
            schedule: Schedule::new(cell, parameters),
            proposer: Proposer::default(),
            slots: (0..parameters.quorum.slot_count())
                .map(|_| SlotState::default())
                .collect(),
            sufficient_root: None,
        }
    }

    /// Returns how much longer an announced seal should wait for its proposal to complete here.
    pub fn get_completion_delay_ms(&self, root: &Hash) -> u64 {
        let mut proposals = self.slots.iter().flat_map(|state| &state.proposal);
        let is_pending = proposals.any(|proposal| {
            proposal.statement.root == *root && !matches!(proposal.contents, Contents::Unavailable)
        });
        u64::from(is_pending) * self.schedule.turn_ms / 3
    }

    /// Fails the open request to `slot`.
    pub fn handle_unreachable(&mut self, slot: u8) {
        if let Some(proposal) = &mut self.slots[usize::from(slot)].proposal {
            proposal.is_awaiting_answer = false;
        }
    }

    /// Handles any message but [`SealMessage::Announce`].
    pub fn handle_message(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        slot: u8,
        message: SealMessage,
    ) -> Result<()> {
        let now_ms = context.now.monotonic_ms;
        let proposal = match message {
            SealMessage::Propose { segment } => {
                let reader = SegmentReader::from_bytes(&segment)
                    .ok()
                    .filter(|_| segment.len() <= MAX_SEGMENT_BYTES);
                let header = reader.map(|reader| (reader.statement(), reader.is_uncertified()));
                header.map(|(statement, is_uncertified)| {
                    let mut proposal = Proposal::new(statement, Contents::Encoded(segment), now_ms);
                    // An uncertified seal has a quota instead of a turn.
                    proposal.is_in_turn = is_uncertified;
                    proposal
                })
            }
            SealMessage::ProposeOutline { statement, leaves } => {
                PartialLeaves::new(&statement, leaves)
                    .map(|leaves| Proposal::new(statement, Contents::Outline(leaves), now_ms))
            }
            SealMessage::Endorse { root, signature } => {
                return self.handle_endorsement(context, store, actions, slot, root, signature);
            }
            SealMessage::GetCertificates { .. } | SealMessage::GetLeaves { .. } => {
                store.commit_testimony()?;
                self.answer_request(context, store, actions, slot, message);
                return Ok(());
            }
            SealMessage::Certificates { testimony } => {
                let state = &mut self.slots[usize::from(slot)];
                let Some(count) = state.limits.certificate_request_count.checked_sub(1) else {
                    return Ok(());
                };
                state.limits.certificate_request_count = count;
                let excerpts = testimony.select_excerpts(MAX_ANSWER_BYTES, |_| true);
                let is_new = store_certificate_page(context, store, actions, slot, excerpts)?;
                if let Some(proposal) = &mut state.proposal {
                    proposal.handle_certificates(is_new);
                }
                return self.check_proposal(context, store, actions, slot);
            }
            SealMessage::Leaves { segment } => {
                if let Some(proposal) = &mut self.slots[usize::from(slot)].proposal {
                    proposal.handle_leaves(&segment);
                }
                return self.check_proposal(context, store, actions, slot);
            }
            SealMessage::Announce { .. } => return Ok(()),
        };
        let Some(mut proposal) =
            proposal.filter(|proposal| proposal.statement.cell == context.membership.cell)
        else {
            actions.report_invalid(slot);
            return Ok(());
        };
        for (root, signature) in self.slots.iter().flat_map(|state| &state.early_signatures) {
            proposal.add_signature(context, store, root, signature);
        }
        self.slots[usize::from(slot)].proposal = Some(proposal);
        self.check_proposal(context, store, actions, slot)
    }

    /// Answers a signer of this slot's proposal. Beyond the limit the answer is empty.
    fn answer_request(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        actions: &mut Actions,
        slot: u8,
        request: SealMessage,
    ) {
        self.slots[usize::from(slot)].answer_count += 1;
        let is_allowed = self.slots[usize::from(slot)].answer_count <= MAX_ANSWERS_PER_SECOND;
        let own_proposal = self.slots[usize::from(context.membership.slot)]
            .proposal
            .as_ref();
        let answer = match request {
            SealMessage::GetLeaves { root, leaf_indices } => {
                let encode = |leaves: &_| {
                    encode_requested_leaves(context.membership.cell, leaves, &leaf_indices)
                };
                let proposed = own_proposal.filter(|proposal| proposal.statement.root == root);
                // The seal can be complete before the slowest signer asks.
                let sealed = store.last_seal().filter(|seal| seal.id.root == root);
                let segment = match (proposed.and_then(Proposal::get_leaves), sealed) {
                    (Some(leaves), _) if is_allowed => encode(leaves),
                    (_, Some(seal)) if is_allowed => (store
                        .segments()
                        .read_segment(&seal.id, |reader| reader.read_all_leaves()))
                    .map_or_else(|_| Vec::new(), |leaves| encode(&leaves)),
                    _ => Vec::new(),
                };
                SealMessage::Leaves { segment }
            }
            SealMessage::GetCertificates { ranges } if is_allowed && own_proposal.is_some() => {
                SealMessage::Certificates {
                    testimony: collect_certificates(context, store, actions, &ranges)
                        .0
                        .into(),
                }
            }
            _ => SealMessage::Certificates {
                testimony: Default::default(),
            },
        };
        actions.send_seal(slot, answer);
    }

    fn handle_endorsement(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        slot: u8,
        root: Hash,
        signature: Signature,
    ) -> Result<()> {
        if signature.station != context.membership.get_station(slot)
            || signature.key_proof.len() != KEY_PROOF_BYTES
        {
            actions.report_invalid(slot);
            return Ok(());
        }
        for proposer in 0..self.slots.len() as u8 {
            let Some(proposal) = &mut self.slots[usize::from(proposer)].proposal else {
                continue;
            };
            // Another proposer may have put the root in a false statement, so only this case is proof.
            if !proposal.add_signature(context, store, &root, &signature)
                && proposer == context.membership.slot
            {
                actions.report_invalid(slot);
            }
            self.complete_proposal(context, store, actions, proposer, get_spare_count(context))?;
        }
        let early_signatures = &mut self.slots[usize::from(slot)].early_signatures;
        if early_signatures.len() == MAX_EARLY_SIGNATURES_PER_SLOT {
            early_signatures.pop_front();
        }
        early_signatures.push_back((root, signature));
        Ok(())
    }

    /// Completes, retries or drops each pending proposal, and proposes what is due. Runs once a second.
    pub fn run_maintenance(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
    ) -> Result<()> {
        let (now_ms, turn_ms) = (context.now.monotonic_ms, self.schedule.turn_ms);
        store.segments().release_lookup_cache();
        for slot in 0..self.slots.len() as u8 {
            self.complete_proposal(context, store, actions, slot, 0)?;
            let state = &mut self.slots[usize::from(slot)];
            state.answer_count = 0;
            (state.proposal).take_if(|proposal| {
                now_ms > proposal.received_ms + PROPOSAL_LIFETIME_TURNS * turn_ms
            });
            self.check_proposal(context, store, actions, slot)?;
        }
        if !context.is_ready() {
            return Ok(());
        }
        let own_proposal = &mut self.slots[usize::from(context.membership.slot)].proposal;
        if own_proposal
            .as_ref()
            .is_none_or(|proposal| now_ms >= proposal.received_ms + turn_ms)
            && let Some(proposal) =
                self.proposer
                    .propose_if_due(context, store, actions, &mut self.schedule)?
        {
            *own_proposal = Some(proposal);
        }
        self.proposer
            .expire_if_due(context, store, actions, &self.schedule)
    }

    /// Signs the proposal of `slot` if its check is due and it passes.
    fn check_proposal(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        slot: u8,
    ) -> Result<()> {
        let SlotState {
            proposal, limits, ..
        } = &mut self.slots[usize::from(slot)];
        if let Some(proposal) = proposal {
            proposal.check(context, store, actions, (slot, limits), &self.schedule)?;
        }
        self.complete_proposal(context, store, actions, slot, get_spare_count(context))
    }

    /// Stores the proposal of `slot` as a seal if `spare_count` more signatures than `q` count for it.
    fn complete_proposal(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        slot: u8,
        spare_count: usize,
    ) -> Result<()> {
        let SlotState {
            proposal, limits, ..
        } = &mut self.slots[usize::from(slot)];
        let required_count = context.quorum().size() + spare_count;
        let is_complete = |proposal: &mut Proposal| {
            proposal.signature_count() >= required_count
                && proposal.decode(
                    context,
                    store,
                    actions,
                    (slot, limits),
                    self.schedule.turn_ms,
                )
                && proposal.attach_signatures(context, store, required_count)
        };
        let Some(Proposal {
            contents: Contents::Decoded {
                segment, leaves, ..
            },
            is_sufficient,
            ..
        }) = proposal.take_if(is_complete)
        else {
            return Ok(());
        };
        let id = segment.id();
        if seals::is_needed(store, &id)? {
            limits.decode_after_ms = 0;
            self.sufficient_root = is_sufficient.then_some(id.root);
            seals::store_seal(context, store, actions, &segment, &leaves)?;
            actions.broadcast_seal(SealMessage::Announce { id });
            // The next proposal of this maintenance depends on the result.
            if let Some(&(_, sealed_count)) = actions.stored_seals.last() {
                self.handle_stored_seal(context, store, &id, sealed_count);
            }
        }
        Ok(())
    }

    /// Ends the epoch's turns if the seal `id`, which replaced `sealed_count` certificates, covered enough.
    pub fn handle_stored_seal(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        id: &SegmentId,
        sealed_count: usize,
    ) {
        self.proposer.handle_stored_seal(&id.root);
        for state in &mut self.slots {
            state
                .proposal
                .take_if(|proposal| proposal.statement.root == id.root);
        }
        if sealed_count > 0 {
            let is_sufficient = self.sufficient_root == Some(id.root)
                || is_enough_covered(
                    context,
                    store.ledger(),
                    self.schedule.turn_ms,
                    sealed_count,
                    sealed_count,
                );
            self.schedule
                .record_seal(context.now.wall_ms, &id.root, is_sufficient);
        }
    }
}

/// Returns the signatures beyond `q` that a proposal waits for until the next maintenance: one that
/// keeps the seal valid when a signer is replaced, unless no more can come.
fn get_spare_count(context: &Context<'_>) -> usize {
    usize::from(context.live_slots.len() > context.quorum().size())
}
