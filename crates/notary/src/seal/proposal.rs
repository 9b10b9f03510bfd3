//! One slot's proposal: decoding it, deciding whether to sign it, and collecting its signatures.

use pastnet_evidence::{Hash, Signature, Signer, Statement};
use pastnet_storage::Segment;

use super::outline::PartialLeaves;
use super::schedule::{BACKLOG_READINGS, Schedule};
use super::selection::{Leaves, compare_leaves, is_enough_covered, is_near_limit};
use super::{SealMessage, uncertified};
use crate::Result;
use crate::context::{Actions, Context};
use crate::store::{Store, seals};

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
    pub statement: Statement,
    pub contents: Contents,
    /// Verified signatures of distinct current members.
    signatures: Vec<Signature>,
    pub received_ms: u64,
    /// True once the proposer's turn has come, which may have passed by the time of a retry.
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
    Decoded {
        segment: Segment,
        leaves: Leaves,
    },
    /// The proposer delivered something else than its statement, or nothing.
    Unavailable,
}

enum Decision {
    Sign,
    Retry,
    Refuse,
}

impl Proposal {
    pub fn new(statement: Statement, contents: Contents, now_ms: u64) -> Self {
        Self {
            statement,
            contents,
            signatures: Vec::new(),
            received_ms: now_ms,
            is_in_turn: false,
            check_ms: Some(now_ms),
            is_awaiting_answer: false,
            is_sufficient: false,
        }
    }

    pub fn get_leaves(&self) -> Option<&Leaves> {
        match &self.contents {
            Contents::Decoded { leaves, .. } => Some(leaves),
            _ => None,
        }
    }

    pub fn signature_count(&self) -> usize {
        self.signatures.len()
    }

    /// Adds `signature` if it is for `root` and new. Returns false if it is that, and invalid.
    pub fn add_signature(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        root: &Hash,
        signature: &Signature,
    ) -> bool {
        if self.statement.root != *root
            || (self.signatures.iter()).any(|other| other.station == signature.station)
        {
            return true;
        }
        let is_valid = store.verify_signature(context, &self.statement, signature);
        self.signatures.extend(is_valid.then(|| signature.clone()));
        is_valid
    }

    /// Signs the statement and sends the signature to all slots.
    pub fn endorse(&mut self, context: &Context<'_>, signer: &Signer, actions: &mut Actions) {
        let signature = signer.sign(&self.statement.digest(&context.registry.fingerprint()));
        let root = self.statement.root;
        actions.broadcast_seal(SealMessage::Endorse {
            root,
            signature: signature.clone(),
        });
        self.signatures.push(signature);
        self.check_ms = None;
    }

    /// Gives the decoded segment its signatures. Returns false unless `required_count` of them
    /// count, and `k + 1` precede any declared capture, as `verified` requires.
    pub fn attach_signatures(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        required_count: usize,
    ) -> bool {
        let Contents::Decoded { segment, .. } = &mut self.contents else {
            return false;
        };
        let first_ms = (!segment.is_uncertified()).then_some(segment.id().first_ms);
        let mut signatures =
            seals::filter_signatures(context, store, &self.statement, first_ms, &self.signatures);
        let is_declared = |signature: &Signature| context.registry.is_signature_declared(signature);
        signatures.sort_by_key(|signature| (is_declared(signature), signature.station));
        signatures.truncate(context.quorum().size() + 1);
        let is_sufficient = signatures.len() >= required_count
            && !is_declared(&signatures[usize::from(context.quorum().k)]);
        segment.set_signatures(signatures);
        is_sufficient
    }

    /// Returns true once the contents are decoded. Until then it asks the proposer, `slot`, for the
    /// leaves that it lacks. A slot whose last proposal failed must first wait out a turn.
    pub fn decode(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        actions: &mut Actions,
        (slot, limits): (u8, &mut ProposerLimits),
        turn_ms: u64,
    ) -> bool {
        let now_ms = context.now.monotonic_ms;
        let mut may_start = || {
            let is_allowed = now_ms >= limits.decode_after_ms;
            if is_allowed {
                limits.decode_after_ms = now_ms + turn_ms;
            }
            is_allowed
        };
        let decoded = match &mut self.contents {
            Contents::Decoded { .. } => return true,
            Contents::Encoded(bytes) if may_start() => Segment::parse(bytes),
            Contents::Outline(partial)
                if !self.is_awaiting_answer && (partial.is_started() || may_start()) =>
            {
                if !partial.is_started() {
                    partial.build_own_leaves(store.ledger(), context.quorum());
                }
                let leaf_indices = partial.list_missing();
                if !leaf_indices.is_empty() {
                    self.is_awaiting_answer = true;
                    actions.send_seal(
                        slot,
                        SealMessage::GetLeaves {
                            root: self.statement.root,
                            leaf_indices,
                        },
                    );
                    return false;
                }
                let leaves = partial.take_leaves();
                Segment::build(self.statement.cell, &leaves).map(|segment| (segment, leaves))
            }
            _ => return false,
        };
        self.contents = match decoded {
            Ok((segment, leaves)) if segment.statement() == self.statement => {
                Contents::Decoded { segment, leaves }
            }
            _ => {
                actions.report_invalid(slot);
                Contents::Unavailable
            }
        };
        self.get_leaves().is_some()
    }

    /// Handles the leaves that the proposer was asked for.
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
        if self.get_leaves().is_some() {
            self.is_awaiting_answer = false;
            self.check_ms = self.check_ms.map(|check_ms| check_ms * u64::from(!is_new));
        }
    }

    /// Signs the proposal if its check is due and it passes.
    pub fn check(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        proposer: (u8, &mut ProposerLimits),
        schedule: &Schedule,
    ) -> Result<()> {
        let now_ms = context.now.monotonic_ms;
        if self.check_ms.is_none_or(|check_ms| now_ms < check_ms) {
            return Ok(());
        }
        self.is_in_turn |=
            schedule.has_turn_come(context.now.wall_ms, proposer.0, context.live_slots);
        let Some(signer) = context.get_signer() else {
            return Ok(());
        };
        match self.evaluate(context, store, actions, proposer, schedule)? {
            Decision::Sign => {
                store.commit_testimony()?;
                self.endorse(context, signer, actions)
            }
            Decision::Retry => self.check_ms = Some(now_ms + (now_ms - self.received_ms) / 4),
            Decision::Refuse => self.check_ms = None,
        }
        Ok(())
    }

    fn evaluate(
        &mut self,
        context: &Context<'_>,
        store: &Store,
        actions: &mut Actions,
        (slot, limits): (u8, &mut ProposerLimits),
        schedule: &Schedule,
    ) -> Result<Decision> {
        let is_backlogged = store.ledger().certified_count() >= BACKLOG_READINGS * 3 / 4;
        if self.is_in_turn || is_backlogged {
            self.decode(context, store, actions, (slot, limits), schedule.turn_ms);
        }
        let (segment, leaves) = match &self.contents {
            Contents::Decoded { segment, leaves } if self.is_in_turn || is_backlogged => {
                (segment, leaves)
            }
            Contents::Unavailable => return Ok(Decision::Refuse),
            _ => return Ok(Decision::Retry),
        };
        if segment.is_uncertified() {
            let epoch = Some(schedule.get_epoch(context.now.wall_ms));
            // One of `k + 1` signers is honest, and has seen the forks itself.
            let may_sign_forks = self.signatures.len() > context.quorum().k.into()
                || uncertified::are_forks_known(store.ledger(), leaves);
            if limits.uncertified_epoch == epoch || !may_sign_forks {
                return Ok(Decision::Retry);
            }
            if !uncertified::is_acceptable(context, store, segment, leaves)? {
                return Ok(Decision::Refuse);
            }
            limits.uncertified_epoch = epoch;
            return Ok(Decision::Sign);
        }
        let is_within_retention = segment.id().first_ms
            >= context
                .registry
                .get_earliest_timestamp_ms(context.signer.period());
        let Some(comparison) = is_within_retention
            .then(|| compare_leaves(store.ledger(), leaves))
            .flatten()
        else {
            return Ok(Decision::Refuse);
        };
        if !comparison.unsupported.is_empty() {
            // At the first check, the testimony is usually still in flight.
            if context.now.monotonic_ms > self.received_ms
                && !std::mem::replace(&mut self.is_awaiting_answer, true)
            {
                limits.certificate_request_count += 1;
                actions.send_seal(
                    slot,
                    SealMessage::GetCertificates {
                        ranges: comparison.unsupported,
                    },
                );
            }
            return Ok(Decision::Retry);
        }
        // A later time than the local one is harmless, because the certificate is then kept for a
        // later seal. Refusing it would let a captured slot veto seals with one late testimony.
        let exact_count = comparison.exact_count;
        self.is_sufficient = self.is_in_turn
            && is_enough_covered(context, store.ledger(), schedule.turn_ms, exact_count, 0);
        let is_useful = 2 * exact_count >= segment.reading_count() as usize
            && (self.is_sufficient
                || (is_backlogged && exact_count >= BACKLOG_READINGS * 3 / 8)
                || is_near_limit(leaves)
                || segment.to_bytes().len() >= LARGE_FILE_BYTES);
        if !is_useful {
            let cell = context.membership.cell.0;
            tracing::debug!(
                cell,
                slot,
                exact_count,
                "refusing a proposal that seals too little"
            );
            return Ok(Decision::Refuse);
        }
        Ok(Decision::Sign)
    }
}
