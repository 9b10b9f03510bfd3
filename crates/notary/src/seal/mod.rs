//! Sealing: the cell replaces readings and their testimony with segments under `q` signatures.
//! See `docs/internals/sealing.md`.

mod message;
mod outline;
mod proposal;
mod proposer;
mod schedule;
mod selection;
mod uncertified;

use std::collections::VecDeque;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Hash, KEY_PROOF_BYTES, Parameters, SlotId};
use pastnet_protocol::{CellId, MAX_SLOTS};
use pastnet_storage::{MAX_SEGMENT_BYTES, SegmentReader};

pub use self::message::SealMessage;
use self::outline::{MAX_REQUESTED_LEAVES, PartialLeaves};
use self::proposal::{Contents, Proposal, ProposerLimits};
use self::schedule::{Schedule, get_turn_ms};
use self::selection::is_enough_covered;
pub use self::selection::{compare_leaves, list_unsealable};
use crate::Result;
use crate::context::SlotIo;
use crate::endorsement::Endorsement;
use crate::message::CellMessage::Seal;
use crate::read::{collect_certificates, store_certificate_page};
use crate::store::{Store, checkpoint, seals};
use crate::sync::SyncIo;

/// The turns for which a proposal is kept.
const PROPOSAL_LIFETIME_TURNS: u64 = 4;
const MAX_EARLY_SIGNATURES_PER_SLOT: usize = 8;
/// The requests for certificates or leaves of one peer that get their content in a second.
const MAX_ANSWERS_PER_SECOND: usize = 16;
/// The canonical size at which an answer of leaves ends. It compresses to about a sixth.
const ANSWER_LEAF_BYTES: usize = 192 << 10;
/// The memory to which the certificates of one answer may expand.
const MAX_ANSWER_BYTES: usize = 16 << 20;

/// The sealing state of one notary slot. None of it outlives a restart.
#[derive(Default)]
pub struct Sealer {
    schedule: Schedule,
    /// The epoch in which this slot last had its turn for an uncertified seal.
    uncertified_epoch: Option<u64>,
    /// The root of this slot's last uncertified proposal, until it is sealed.
    unsealed_root: Option<Hash>,
    /// Indexed by slot, this notary's included.
    slots: [SlotState; MAX_SLOTS],
    /// The last epoch in which the expired rows were dropped.
    expiry_epoch: Option<u64>,
}

/// What one slot has in progress. Nothing that a slot sends displaces another slot's state.
#[derive(Default)]
struct SlotState {
    proposal: Option<Proposal>,
    limits: ProposerLimits,
    /// Unverified signatures that arrived before their proposal.
    early_signatures: VecDeque<Endorsement>,
    /// The slot's requests since the last maintenance.
    request_count: usize,
}

impl Sealer {
    pub fn new(cell: CellId, parameters: &Parameters) -> Self {
        Self {
            schedule: Schedule::new(cell, parameters),
            ..Self::default()
        }
    }

    /// Returns how much longer the announced seal `root` should wait for its proposal to complete here.
    pub fn get_completion_delay_ms(&self, parameters: &Parameters, root: &Hash) -> u64 {
        let mut proposals = self.slots.iter().flat_map(|state| &state.proposal);
        let is_pending = proposals.any(|proposal| {
            proposal.statement.root == *root && !matches!(proposal.contents, Contents::Unavailable)
        });
        u64::from(is_pending) * get_turn_ms(parameters) / 3
    }

    /// Fails the open request to `slot`.
    pub fn handle_unreachable(&mut self, slot: SlotId) {
        if let Some(proposal) = &mut self.slots[slot].proposal {
            proposal.is_awaiting_answer = false;
        }
    }

    /// Handles any `message` but [`SealMessage::Announce`]. Requests beyond
    /// [`MAX_ANSWERS_PER_SECOND`] get an empty answer.
    pub fn handle_message(&mut self, io: &mut SlotIo<'_>, message: SealMessage) -> Result<()> {
        let slot = io.context.sender;
        let is_proposing = self.slots[io.context.membership.slot].proposal.is_some();
        let state = &mut self.slots[slot];
        let mut is_answered = || {
            state.request_count += 1;
            state.request_count <= MAX_ANSWERS_PER_SECOND
        };
        match message {
            SealMessage::Propose { segment } => {
                let reader = SegmentReader::from_bytes(&segment).ok();
                let header = (reader.filter(|_| segment.len() <= MAX_SEGMENT_BYTES))
                    .map(|reader| (reader.statement(), reader.is_uncertified()));
                let proposal = header.map(|(statement, is_uncertified)| {
                    let mut proposal =
                        Proposal::new(io.context, statement, Contents::Encoded(segment));
                    // An uncertified seal has a quota instead of a turn.
                    proposal.is_in_turn = is_uncertified;
                    proposal
                });
                self.add_proposal(io, proposal)
            }
            SealMessage::ProposeOutline { statement, leaves } => {
                let contents = PartialLeaves::new(&statement, leaves).map(Contents::Outline);
                let proposal =
                    contents.map(|contents| Proposal::new(io.context, statement, contents));
                self.add_proposal(io, proposal)
            }
            SealMessage::Endorse { root, signature } => {
                return self.add_endorsement(io, (root, signature));
            }
            SealMessage::GetLeaves { root, leaf_indices } => {
                let segment =
                    is_answered().then(|| self.encode_leaves(io.store, &root, &leaf_indices));
                let segment = segment.flatten().unwrap_or_default();
                io.actions.send(slot, Seal(SealMessage::Leaves { segment }));
                return Ok(());
            }
            SealMessage::GetCertificates { ranges } => {
                let ranges = (is_answered() && is_proposing).then_some(ranges);
                let (excerpts, _) = collect_certificates(io, &ranges.unwrap_or_default())?;
                let testimony = excerpts.into();
                (io.actions).send(slot, Seal(SealMessage::Certificates { testimony }));
                return Ok(());
            }
            SealMessage::Leaves { segment } => {
                (state.proposal.iter_mut()).for_each(|proposal| proposal.handle_leaves(&segment))
            }
            SealMessage::Certificates { testimony }
                if state.limits.certificate_request_count > 0 =>
            {
                state.limits.certificate_request_count -= 1;
                let excerpts = testimony.select_excerpts(MAX_ANSWER_BYTES, |_| true);
                let is_new = store_certificate_page(io, excerpts)?;
                (state.proposal.iter_mut())
                    .for_each(|proposal| proposal.handle_certificates(is_new));
            }
            SealMessage::Certificates { .. } | SealMessage::Announce { .. } => return Ok(()),
        }
        self.check_proposal(io, slot)
    }

    /// Replaces the sender's proposal. `None` stands for a malformed one.
    fn add_proposal(&mut self, io: &mut SlotIo<'_>, proposal: Option<Proposal>) {
        let (cell, slot) = (io.context.membership.cell, io.context.sender);
        let Some(mut proposal) = proposal.filter(|proposal| proposal.statement.cell == cell) else {
            return io.reject_message();
        };
        let sensor_count = io.store.ledger().list_series().len();
        let leaf_count = sensor_count.min(proposal.statement.leaf_count as usize);
        (self.schedule).record_proposal(proposal.received_ms, slot, leaf_count);
        for endorsement in self.slots.iter().flat_map(|state| &state.early_signatures) {
            proposal.add_signature(io, endorsement);
        }
        self.slots[slot].proposal = Some(proposal);
    }

    /// Returns a segment file of the leaves at `leaf_indices` of this slot's proposal `root`.
    fn encode_leaves(&self, store: &Store, root: &Hash, leaf_indices: &[u32]) -> Option<Vec<u8>> {
        let indices = leaf_indices.chunks(MAX_REQUESTED_LEAVES).next()?;
        let encode = |reader: SegmentReader<'_>| reader.extract_leaves(indices, ANSWER_LEAF_BYTES);
        let proposal = &self.slots[store.ledger().rules().slot].proposal;
        if let Some(proposal) = proposal.as_ref().filter(|own| own.statement.root == *root) {
            return encode(SegmentReader::from_bytes(&proposal.get_segment()?.to_bytes()).ok()?);
        }
        // The seal can be complete before the slowest signer asks.
        let id = store.last_seal().filter(|seal| seal.id.root == *root)?.id;
        (store.segments().read_segment(&id, |file| Ok(encode(file)))).ok()?
    }

    fn add_endorsement(&mut self, io: &mut SlotIo<'_>, new: Endorsement) -> Result<()> {
        let slot = io.context.sender;
        let (membership, (_, signature)) = (io.context.membership, &new);
        if signature.station != membership.get_station(slot)
            || signature.key_proof.len() != KEY_PROOF_BYTES
        {
            io.reject_message();
            return Ok(());
        }
        for proposer in io.context.membership.get_slots().iter() {
            // Another proposer may have put the root in a false statement, so only this case is proof.
            if let Some(proposal) = &mut self.slots[proposer].proposal
                && !proposal.add_signature(io, &new)
                && proposer == membership.slot
            {
                io.reject_message();
            }
            self.complete_proposal(io, proposer, true)?;
        }
        let early_signatures = &mut self.slots[slot].early_signatures;
        if early_signatures.len() == MAX_EARLY_SIGNATURES_PER_SLOT {
            early_signatures.pop_front();
        }
        early_signatures.push_back(new);
        Ok(())
    }

    /// Completes, retries or drops each pending proposal, and proposes what is due. Runs once a second.
    pub fn run_maintenance(&mut self, io: &mut SlotIo<'_>) -> Result<()> {
        let (now_ms, turn_ms) = (io.get_now_ms(), get_turn_ms(io.context.parameters()));
        let get_age_ms = |proposal: &Proposal| now_ms - proposal.received_ms;
        io.store.segments().release_lookup_cache();
        for slot in io.context.membership.get_slots().iter() {
            self.complete_proposal(io, slot, false)?;
            let state = &mut self.slots[slot];
            state.request_count = 0;
            (state.proposal)
                .take_if(|proposal| get_age_ms(proposal) > PROPOSAL_LIFETIME_TURNS * turn_ms);
            self.check_proposal(io, slot)?;
        }
        let has_quorum = io.context.live_slots.len() >= io.context.quorum().size();
        self.schedule.record_quorum(now_ms, has_quorum);
        if !io.context.is_ready() {
            return Ok(());
        }
        let slot = io.context.membership.slot;
        let own_proposal = self.slots[slot].proposal.as_ref();
        if own_proposal.is_none_or(|proposal| get_age_ms(proposal) >= turn_ms)
            && let Some(proposal) = self.propose_if_due(io)?
        {
            (self.schedule).record_proposal(now_ms, slot, proposal.statement.leaf_count as usize);
            self.slots[slot].proposal = Some(proposal);
        }
        let epoch = self.schedule.get_epoch(io.context.now.wall_ms);
        if self.expiry_epoch.replace(epoch) != Some(epoch) {
            checkpoint::remove_expired(io)?;
        }
        Ok(())
    }

    /// Signs the proposal of `slot` if its check is due and it passes.
    fn check_proposal(&mut self, io: &mut SlotIo<'_>, slot: SlotId) -> Result<()> {
        let state = &mut self.slots[slot];
        if let Some(proposal) = &mut state.proposal {
            proposal.check(io, &mut state.limits, &self.schedule)?;
        }
        self.complete_proposal(io, slot, true)
    }

    /// Stores the proposal of `slot` as a seal once `q` signatures count for it. With `awaits_spare`
    /// it needs one more, which keeps the seal valid when a signer is replaced, unless none can come.
    fn complete_proposal(
        &mut self,
        io: &mut SlotIo<'_>,
        slot: SlotId,
        awaits_spare: bool,
    ) -> Result<()> {
        let state = &mut self.slots[slot];
        let quorum_size = io.context.quorum().size();
        let required_count =
            quorum_size + usize::from(awaits_spare && io.context.live_slots.len() > quorum_size);
        let complete = state.proposal.take_if(|proposal| {
            proposal.signatures.len() >= required_count
                && proposal.decode(io, &mut state.limits)
                && proposal.attach_signatures(io, required_count)
        });
        if let Some(proposal) = complete
            && let Some(segment) = proposal.get_segment()
            && seals::is_needed(io.store, &segment.id())
        {
            state.limits.decode_after_ms = 0;
            let (id, sealed_count) = (segment.id(), seals::store_seal(io, segment)?);
            io.actions.broadcast(Seal(SealMessage::Announce { id }));
            if proposal.is_sufficient && sealed_count > 0 {
                (self.schedule).record_seal(io.context.now.wall_ms, &id.root, true);
            }
            // The next proposal of this maintenance depends on the result.
            self.handle_stored_seal(io, &id, sealed_count);
        }
        Ok(())
    }

    /// Ends the epoch's turns if the seal `id`, which replaced `sealed_count` certificates, covered enough.
    pub fn handle_stored_seal(&mut self, io: &SlotIo<'_>, id: &SegmentId, sealed_count: usize) {
        self.unsealed_root.take_if(|root| *root == id.root);
        for state in &mut self.slots {
            (state.proposal).take_if(|proposal| proposal.statement.root == id.root);
        }
        if sealed_count > 0 {
            let (wall_ms, schedule) = (io.context.now.wall_ms, &mut self.schedule);
            let is_sufficient = schedule.is_epoch_sealed(wall_ms)
                || is_enough_covered(io, sealed_count, sealed_count);
            schedule.record_seal(wall_ms, &id.root, is_sufficient);
        }
    }
}
