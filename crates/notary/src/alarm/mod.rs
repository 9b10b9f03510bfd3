//! Declares a sensor for which `k + 1` slots have found a compromise.
//!
//! A slot that confirms a fork, or holds the certificate of a tamper reading, signs a finding and
//! sends it to its peers. A slot that holds `k + 1` findings passes them on and endorses a time a
//! few seconds ahead, in every round until `k + 1` slots have endorsed the same one. Each slot then
//! stores the record.

mod detector;

use std::collections::BTreeMap;

use pastnet_evidence::{
    Claim, CompromiseCause, CompromiseClaim, CompromiseProof, Finding, KEY_PROOF_BYTES, Record,
    Registry, SlotId,
};
use pastnet_protocol::{MAX_SLOTS, SensorId};
use serde::{Deserialize, Serialize};

pub use self::detector::{Detector, Suspicion};
use crate::context::{Context, SlotIo};
use crate::endorsement::{Endorsement, Endorsements, ROUND_MS, compute_claim_time_ms};
use crate::ledger::Observation;
use crate::message::{CellMessage, decode_value, encode_value};
use crate::packed::{compress, decompress, iterate_items, push_item};

/// The claims that this slot remembers of one case.
const MAX_KEPT_CLAIMS: usize = 8;
/// The signatures that a slot sends to each peer in one second: about 20 KB, or 64 endorsed cases.
const MAX_SIGNATURES_PER_RUN: usize = 256;
/// The same while heartbeats queue for [`CONGESTION_DELAY_MS`].
const MAX_CONGESTED_SIGNATURES_PER_RUN: usize = 32;
const CONGESTION_DELAY_MS: u64 = 700;
/// The expanded size of a batch, whose last message may exceed [`MAX_SIGNATURES_PER_RUN`].
const MAX_BATCH_BYTES: usize = (MAX_SIGNATURES_PER_RUN + MAX_SLOTS) * (KEY_PROOF_BYTES + 160);
/// A case that makes no progress is sent again after a delay that doubles up to this.
const MAX_RESEND_DELAY_MS: u64 = 3_600_000;
/// A case with `k + 1` findings is endorsed in this many rounds before the delay starts to double.
const EAGER_ROUND_COUNT: u32 = 12;

type Subject = (SensorId, CompromiseCause);

/// What one slot knows of one case.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AlarmMessage {
    pub subject: Subject,
    pub findings: Vec<Finding>,
    /// The sender's.
    pub endorsement: Option<Endorsement>,
}

#[derive(Default)]
struct Case {
    /// By slot. The signatures are valid.
    findings: BTreeMap<SlotId, Finding>,
    endorsements: Endorsements,
    /// The latest claims of this slot, oldest first.
    claims: Vec<CompromiseClaim>,
    /// The monotonic time of the next message.
    send_ms: u64,
    /// The messages sent since the case last gained a finding.
    send_count: u32,
}

/// The open cases of one slot: at most one for each sensor and cause.
#[derive(Default)]
pub struct Alarms {
    pub detector: Detector,
    cases: BTreeMap<Subject, Case>,
}

impl Alarms {
    /// Handles the messages of a [`CellMessage::Alarms`], up to the first invalid one.
    pub fn handle_batch(&mut self, io: &mut SlotIo<'_>, batch: &[u8]) {
        let Some(list) = decompress(batch, MAX_BATCH_BYTES) else {
            return io.reject_message();
        };
        let invalid_counts = io.actions.invalid_counts;
        for item in iterate_items(&list).take(MAX_SIGNATURES_PER_RUN) {
            match decode_value(item) {
                Some(message) => self.handle_message(io, message),
                None => io.reject_message(),
            }
            if io.actions.invalid_counts != invalid_counts {
                break;
            }
        }
    }

    /// Keeps the valid statements of `message`.
    fn handle_message(&mut self, io: &mut SlotIo<'_>, message: AlarmMessage) {
        let context = io.context;
        let (registry, subject @ (sensor, _)) = (context.registry, message.subject);
        if !context.has_sensor(sensor) || registry.find_cell_declaration(sensor).is_some() {
            return;
        }
        if message.findings.len() > context.membership.slot_count() {
            return io.reject_message();
        }
        let case = self.cases.entry(subject).or_default();
        for finding in message.findings {
            if let Some(signer_slot) = context.membership.find_slot(finding.signature.station)
                && !case.findings.contains_key(&signer_slot)
                && is_current(registry, sensor, &finding)
            {
                let (index, dated_ms) = (finding.index, finding.dated_ms);
                let digest =
                    Finding::compute_digest(&registry.fingerprint(), subject, index, dated_ms);
                match io.verify_signature(&digest, &finding.signature) {
                    true => case.add_finding(signer_slot, finding),
                    false => return io.reject_message(),
                }
            }
        }
        if let Some(endorsement) = message.endorsement {
            case.endorsements.handle_endorsement(io, endorsement);
        }
    }

    /// Signs a finding for each new one of `observations`, and advances the cases. Returns the declarations to store.
    pub fn advance(&mut self, io: &mut SlotIo<'_>, observations: Vec<Observation>) -> Vec<Record> {
        let context = io.context;
        let Some(signer) = context.get_signer() else {
            return Vec::new();
        };
        let (registry, slot) = (context.registry, context.membership.slot);
        let capture_period = registry.get_capture_period(context.membership.get_own_station());
        let is_open = |((sensor, _), (_, dated_ms)): &Observation| {
            capture_period.is_none_or(|period| signer.period() < period)
                && registry.find_cell_declaration(*sensor).is_none()
                && *dated_ms > registry.get_cleared_time_ms(*sensor)
        };
        for (subject @ (sensor, cause), (index, dated_ms)) in
            observations.into_iter().filter(is_open)
        {
            let case = self.cases.entry(subject).or_default();
            if !case.findings.contains_key(&slot) {
                tracing::warn!(
                    sensor = sensor.0,
                    index,
                    ?cause,
                    "a sensor's keys are compromised"
                );
                let digest =
                    Finding::compute_digest(&registry.fingerprint(), subject, index, dated_ms);
                let finding = Finding {
                    index,
                    dated_ms,
                    signature: signer.sign(&digest),
                };
                case.add_finding(slot, finding);
            }
        }
        self.cases.retain(|&(sensor, _), case| {
            (case.findings).retain(|_, finding| is_current(registry, sensor, finding));
            !case.findings.is_empty() && registry.find_cell_declaration(sensor).is_none()
        });
        self.send_batch(io);
        Vec::from_iter((self.cases.values()).filter_map(|case| case.assemble_record(context)))
    }

    /// Broadcasts the first messages that are due. All slots take the cases in one order, so that
    /// they endorse a case in the same round.
    fn send_batch(&mut self, io: &mut SlotIo<'_>) {
        let (context, delays, mut list) = (io.context, io.context.delays, Vec::new());
        let mut budget = match delays.round_trip_ms > delays.min_round_trip_ms + CONGESTION_DELAY_MS
        {
            true => MAX_CONGESTED_SIGNATURES_PER_RUN,
            false => MAX_SIGNATURES_PER_RUN,
        };
        let mut messages = (self.cases.iter_mut())
            .filter_map(|(subject, case)| case.poll_message(context, *subject));
        while budget > 0
            && let Some(message) = messages.next()
        {
            let signature_count = message.findings.len() + message.endorsement.iter().len();
            budget = budget.saturating_sub(signature_count);
            push_item(&mut list, &encode_value(&message));
        }
        if !list.is_empty() {
            io.actions.broadcast(CellMessage::Alarms(&compress(&list)));
        }
    }
}

/// Returns true if `finding` follows the last withdrawal for `sensor`, and its signer is undeclared.
fn is_current(registry: &Registry, sensor: SensorId, finding: &Finding) -> bool {
    finding.dated_ms > registry.get_cleared_time_ms(sensor)
        && !registry.is_signature_declared(&finding.signature)
}

impl Case {
    fn add_finding(&mut self, slot: SlotId, finding: Finding) {
        self.findings.insert(slot, finding);
        (self.send_count, self.send_ms) = (0, 0);
    }

    /// Returns the declaration of the earliest current claim that `k + 1` slots have endorsed.
    fn assemble_record(&self, context: &Context<'_>) -> Option<Record> {
        let (registry, k) = (context.registry, usize::from(context.quorum().k));
        self.claims.iter().find_map(|&claim| {
            let mut endorsements = self.endorsements.list_signatures(context, &claim);
            endorsements.retain(|signature| !registry.is_signature_declared(signature));
            let is_complete = endorsements.len().min(self.findings.len()) > k
                && claim.since_ms == registry.get_cleared_time_ms(claim.sensor)
                && registry.get_record(&claim.compute_id()).is_none();
            let findings = is_complete.then(|| self.findings.values().cloned().collect())?;
            (CompromiseProof { claim, findings }.create_record(endorsements)).ok()
        })
    }

    /// Returns the message that is due: this slot's finding, or `k + 1` of them with an endorsement.
    fn poll_message(&mut self, context: &Context<'_>, subject: Subject) -> Option<AlarmMessage> {
        let (sensor, cause) = subject;
        let (now, k) = (context.now, usize::from(context.quorum().k));
        if now.monotonic_ms < self.send_ms {
            return None;
        }
        let (findings, endorsement, eager_count) = if self.findings.len() > k {
            let claim = CompromiseClaim {
                sensor,
                cause,
                since_ms: context.registry.get_cleared_time_ms(sensor),
                at_ms: compute_claim_time_ms(context),
            };
            (self.claims).drain(..self.claims.len().saturating_sub(MAX_KEPT_CLAIMS - 1));
            self.claims.push(claim);
            let findings = self.findings.values().take(k + 1).cloned().collect();
            let endorsement = self.endorsements.endorse_claim(context, &claim);
            (findings, endorsement, EAGER_ROUND_COUNT)
        } else {
            let own_finding = self.findings.get(&context.membership.slot)?;
            (vec![own_finding.clone()], None, 0)
        };
        // `send_ms` is aligned to the wall clock, so slots with one `delay_ms` resend in the same round.
        let doubling_count = self.send_count.saturating_sub(eager_count).min(16);
        let delay_ms = (ROUND_MS << doubling_count).min(MAX_RESEND_DELAY_MS);
        self.send_ms = now.monotonic_ms + delay_ms - now.wall_ms % delay_ms;
        self.send_count += 1;
        Some(AlarmMessage {
            subject,
            findings,
            endorsement,
        })
    }
}

#[cfg(test)]
mod tests {
    use pastnet_deployment::{DeploymentSpec, provision};
    use pastnet_evidence::{Declaration, RecordBody, Subject};

    use super::*;
    use crate::context::Actions;
    use crate::message::PeerMessage;
    use crate::store::Store;
    use crate::test_support::{CELL, Environment, START_MS};

    /// Runs seven slots for 20 s, of which `observer_count` observe a fork, and returns the first record.
    fn run_alarms(
        environments: &[Environment],
        store: &mut Store,
        observer_count: usize,
    ) -> Option<Record> {
        let mut slots = <[Alarms; 7]>::default();
        for (elapsed_ms, slot) in (0..140).map(|step| (step as u64 / 7 * 1000, step % 7)) {
            let context = environments[slot].create_context(elapsed_ms);
            let mut actions = Actions::new(context.membership);
            let observation = (
                (SensorId::new(CELL, 0), CompromiseCause::Fork),
                (7, START_MS),
            );
            let observations = Vec::from_iter((slot < observer_count).then_some(observation));
            let io = &mut SlotIo::new(&context, store, &mut actions);
            if let Some(record) = slots[slot].advance(io, observations).pop() {
                return Some(record);
            }
            for (station, bytes) in std::mem::take(&mut actions.messages) {
                let Some(PeerMessage::Cell {
                    message: CellMessage::Alarms(batch),
                    ..
                }) = PeerMessage::decode(&bytes)
                else {
                    panic!("an alarm sent another message");
                };
                let peer = usize::from(context.membership.find_slot(station).unwrap());
                let context = Context {
                    sender: context.membership.slot,
                    ..environments[peer].create_context(elapsed_ms)
                };
                let io = &mut SlotIo::new(&context, store, &mut actions);
                slots[peer].handle_batch(io, batch);
            }
        }
        None
    }

    #[test]
    fn declaration_needs_the_findings_of_more_than_k_undeclared_slots() {
        let provisioned =
            provision(&DeploymentSpec::generate(7, 1), &mut rand::rng(), START_MS).unwrap();
        let mut environments =
            Vec::from_iter((0..7).map(|slot| Environment::open(&provisioned, SlotId(slot)).0));
        // Alarms use only the store's signature verifier.
        let store = &mut Environment::open(&provisioned, SlotId(0)).1;
        assert_eq!(run_alarms(&environments, store, 2), None);
        let record = run_alarms(&environments, store, 3).unwrap();
        assert!(record.get_issued_at_ms() > START_MS);
        provisioned
            .registry
            .clone()
            .insert_all(vec![record])
            .unwrap();

        let station = environments[0].membership.get_own_station();
        let body = RecordBody::Declaration(Declaration {
            subject: Subject::Station {
                station,
                last_proven_period: None,
            },
            at_ms: 0,
            reason: String::new(),
        });
        let record =
            (provisioned.root_key).sign_record(&provisioned.registry.fingerprint(), START_MS, body);
        for environment in &mut environments {
            environment
                .registry
                .insert_valid(vec![record.clone().unwrap()]);
        }
        assert_eq!(run_alarms(&environments, store, 3), None);
    }
}
