//! One slot's proposal: decoding it, deciding whether to sign it, and collecting its signatures.

use pastnet_evidence::{Signature, Signer, SlotId, Statement};
use pastnet_storage::Segment;

use super::outline::PartialLeaves;
use super::schedule::{BACKLOG_READINGS, Schedule, get_turn_ms};
use super::selection::{compare_leaves, is_enough_covered, is_near_limit};
use super::{SealMessage, uncertified};
use crate::Result;
use crate::context::{Context, SlotIo};
use crate::endorsement::Endorsement;
use crate::message::CellMessage::Seal;
use crate::store::seals;

/// A compressed size that only a proposal cut to the file size limit is likely to reach.
const LARGE_FILE_BYTES: usize = 3 << 20;

/// What limits the work that one proposer can cause.
#[derive(Default)]
pub struct ProposerLimits {
    /// The slot's next proposal is not decoded before this, unless its last one was sealed.
    pub decode_after_ms: u64,
    /// The last epoch in which this notary signed an uncertified seal of the slot.
    uncertified_epoch: Option<u64>,
    /// The unanswered requests for certificates. On a slow link an answer outlives its proposal,
    /// and is stored for the next one.
    pub certificate_request_count: usize,
}

pub struct Proposal {
    proposer: SlotId,
    pub statement: Statement,
    pub contents: Contents,
    /// Verified signatures of distinct current members.
    pub signatures: Vec<Signature>,
    pub received_ms: u64,
    /// True once the turn of `proposer` has come, which may have passed by the time of a retry.
    pub is_in_turn: bool,
    /// When the proposal is checked next; `None` once it is signed or refused for good.
    check_ms: Option<u64>,
    /// True while a request for leaves or certificates is open.
    pub is_awaiting_answer: bool,
    /// True if it covered enough when it was made or checked, so that its seal ends the epoch.
    pub is_sufficient: bool,
}

/// Decoding is costly, so it waits until the proposal is admissible or has a quorum.
pub enum Contents {
    Encoded(Vec<u8>),
    Outline(PartialLeaves),
    Decoded(Segment),
    /// The proposer delivered something else than its statement, or nothing.
    Unavailable,
}

enum Decision {
    Sign,
    Retry,
    Refuse,
}

impl Proposal {
    /// Returns a proposal of `context.sender`.
    pub fn new(context: &Context<'_>, statement: Statement, contents: Contents) -> Self {
        Self {
            proposer: context.sender,
            statement,
            contents,
            signatures: Vec::new(),
            received_ms: context.now.monotonic_ms,
            is_in_turn: false,
            check_ms: Some(0),
            is_awaiting_answer: false,
            is_sufficient: false,
        }
    }

    /// Returns the segment, once it is decoded.
    pub fn get_segment(&self) -> Option<&Segment> {
        match &self.contents {
            Contents::Decoded(segment) => Some(segment),
            _ => None,
        }
    }

    /// Adds `signature` if it is for `root` and new. Returns false if it is that, and invalid.
    pub fn add_signature(&mut self, io: &mut SlotIo<'_>, (root, signature): &Endorsement) -> bool {
        let is_known = (self.signatures.iter()).any(|other| other.station == signature.station);
        if self.statement.root != *root || is_known {
            return true;
        }
        let is_valid = io.verify_statement(&self.statement, signature);
        self.signatures.extend(is_valid.then(|| signature.clone()));
        is_valid
    }

    /// Signs the statement and sends the signature to all slots.
    pub fn endorse(&mut self, io: &mut SlotIo<'_>, signer: &Signer) {
        let digest = self.statement.digest(&io.context.registry.fingerprint());
        let (root, signature) = (self.statement.root, signer.sign(&digest));
        self.signatures.push(signature.clone());
        self.check_ms = None;
        (io.actions).broadcast(Seal(SealMessage::Endorse { root, signature }));
    }

    /// Gives the decoded segment its signatures. Returns false unless `required_count` of them
    /// count, and `k + 1` precede any declared capture, as `verified` requires.
    pub fn attach_signatures(&mut self, io: &mut SlotIo<'_>, required_count: usize) -> bool {
        let Contents::Decoded(segment) = &mut self.contents else {
            return false;
        };
        let (registry, quorum) = (io.context.registry, io.context.quorum());
        let mut signatures =
            seals::filter_signatures(io, &segment.id(), &self.statement, &self.signatures);
        let is_declared = |signature: &Signature| registry.is_signature_declared(signature);
        signatures.sort_by_key(|signature| (is_declared(signature), signature.station));
        signatures.truncate(quorum.size() + 1);
        let is_valid =
            signatures.len() >= required_count && !is_declared(&signatures[usize::from(quorum.k)]);
        segment.set_signatures(signatures);
        is_valid
    }

    /// Returns true once the contents are decoded. Until then it asks the proposer for the leaves
    /// that it lacks. A slot whose last proposal failed must first wait for one turn.
    pub fn decode(&mut self, io: &mut SlotIo<'_>, limits: &mut ProposerLimits) -> bool {
        let (now_ms, root) = (io.context.now.monotonic_ms, self.statement.root);
        let turn_ms = get_turn_ms(io.context.parameters());
        let decoded = match &mut self.contents {
            Contents::Encoded(bytes) if now_ms >= limits.decode_after_ms => {
                limits.decode_after_ms = now_ms + turn_ms;
                Segment::parse(bytes).ok().map(|(segment, _)| segment)
            }
            Contents::Outline(partial) if !self.is_awaiting_answer => {
                if partial.own.is_none() {
                    if now_ms < limits.decode_after_ms {
                        return false;
                    }
                    limits.decode_after_ms = now_ms + turn_ms;
                    partial.build_own_leaves(io.store.ledger());
                }
                let leaf_indices = partial.list_missing();
                if !leaf_indices.is_empty() {
                    self.is_awaiting_answer = true;
                    let request = SealMessage::GetLeaves { root, leaf_indices };
                    io.actions.send(self.proposer, Seal(request));
                    return false;
                }
                partial.take_segment(self.statement.cell)
            }
            _ => return self.get_segment().is_some(),
        };
        self.contents = match decoded {
            Some(segment) if segment.statement() == self.statement => Contents::Decoded(segment),
            _ => {
                io.actions.report_invalid(self.proposer);
                Contents::Unavailable
            }
        };
        self.get_segment().is_some()
    }

    /// Handles the `segment` of the leaves that the proposer was asked for.
    pub fn handle_leaves(&mut self, segment: &[u8]) {
        if let Contents::Outline(partial) = &mut self.contents
            && std::mem::take(&mut self.is_awaiting_answer)
        {
            if !partial.add_leaves(segment) {
                self.contents = Contents::Unavailable;
            }
            self.check_ms = self.check_ms.and(Some(0));
        }
    }

    /// Only certificates of which one `is_new` earn an immediate check, and the next request.
    pub fn handle_certificates(&mut self, is_new: bool) {
        if self.get_segment().is_some() {
            self.is_awaiting_answer = false;
            self.check_ms = self.check_ms.map(|check_ms| check_ms * u64::from(!is_new));
        }
    }

    /// Signs the proposal if its check is due and it passes.
    pub fn check(
        &mut self,
        io: &mut SlotIo<'_>,
        limits: &mut ProposerLimits,
        schedule: &Schedule,
    ) -> Result<()> {
        let (context, now_ms) = (io.context, io.context.now.monotonic_ms);
        if self.check_ms.is_none_or(|check_ms| now_ms < check_ms) {
            return Ok(());
        }
        self.is_in_turn |=
            schedule.has_turn_come(context.now.wall_ms, self.proposer, context.live_slots);
        let Some(signer) = context.get_signer() else {
            return Ok(());
        };
        match self.evaluate(io, limits, schedule)? {
            Decision::Sign => {
                io.store.commit_testimony()?;
                self.endorse(io, signer)
            }
            Decision::Retry => self.check_ms = Some(now_ms + (now_ms - self.received_ms) / 4),
            Decision::Refuse => self.check_ms = None,
        }
        Ok(())
    }

    fn evaluate(
        &mut self,
        io: &mut SlotIo<'_>,
        limits: &mut ProposerLimits,
        schedule: &Schedule,
    ) -> Result<Decision> {
        let context = io.context;
        let is_backlogged = io.store.ledger().certified_count() >= BACKLOG_READINGS * 3 / 4;
        let is_decoded = (self.is_in_turn || is_backlogged) && self.decode(io, limits);
        let (true, Contents::Decoded(segment)) = (is_decoded, &self.contents) else {
            return Ok(Decision::Retry);
        };
        if segment.is_uncertified() {
            let leaves = &Vec::from_iter(segment.list_leaves());
            let epoch = Some(schedule.get_epoch(context.now.wall_ms));
            // One of `k + 1` signers is honest, and has seen the forks itself.
            let may_sign_forks = self.signatures.len() > context.quorum().k.into()
                || uncertified::are_forks_known(io.store.ledger(), leaves);
            if limits.uncertified_epoch == epoch || !may_sign_forks {
                return Ok(Decision::Retry);
            }
            if !uncertified::is_acceptable(io, &segment.id(), leaves)? {
                return Ok(Decision::Refuse);
            }
            limits.uncertified_epoch = epoch;
            return Ok(Decision::Sign);
        }
        let earliest_ms = (context.registry).get_earliest_timestamp_ms(context.signer.period());
        let comparison = compare_leaves(io.store.ledger(), segment);
        let Some((exact_count, ranges)) =
            comparison.filter(|_| segment.id().first_ms >= earliest_ms)
        else {
            return Ok(Decision::Refuse);
        };
        if !ranges.is_empty() {
            // At the first check, the testimony is usually still in flight.
            if context.now.monotonic_ms > self.received_ms && !self.is_awaiting_answer {
                self.is_awaiting_answer = true;
                limits.certificate_request_count += 1;
                (io.actions).send(self.proposer, Seal(SealMessage::GetCertificates { ranges }));
            }
            return Ok(Decision::Retry);
        }
        // A later time than the local one is harmless, because the certificate is then kept for a
        // later seal. Refusing it would let a captured slot veto seals with one late testimony.
        self.is_sufficient = self.is_in_turn && is_enough_covered(io, exact_count, 0);
        let is_useful = 2 * exact_count >= segment.reading_count() as usize
            && (self.is_sufficient
                || (is_backlogged && exact_count >= BACKLOG_READINGS * 3 / 8)
                || is_near_limit(segment.list_leaves())
                || segment.to_bytes().len() >= LARGE_FILE_BYTES);
        if !is_useful {
            let (cell, slot) = (context.membership.cell.0, self.proposer.0);
            tracing::debug!(cell, slot, exact_count, "refusing too small a proposal");
            return Ok(Decision::Refuse);
        }
        Ok(Decision::Sign)
    }
}
