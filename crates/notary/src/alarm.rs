//! Declares a sensor for which `k + 1` slots have found a compromise.
//!
//! A slot that confirms a fork, or holds the certificate of a tamper reading, signs a finding and
//! sends it to its peers. A slot that holds `k + 1` findings passes them on and endorses a time a
//! few seconds ahead, in every round until `k + 1` slots have endorsed the same one. Each slot then
//! stores the record.

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::{
    Claim, CompromiseCause, CompromiseClaim, CompromiseProof, Finding, Hash, Record, Signature,
    Signer,
};
use pastnet_protocol::SensorId;
use pastnet_storage::SegmentStore;
use serde::{Deserialize, Serialize};

use crate::context::{Actions, Context};
use crate::endorsement::{Endorsements, ROUND_MS, compute_claim_time_ms};
use crate::ledger::{Ledger, SuspectRun};
use crate::message::CellMessage;
use crate::read::find_certified_conflict;
use crate::store::Store;

/// The claims that this slot remembers of one case.
const MAX_KEPT_CLAIMS: usize = 8;
/// The most suspects that are confirmed, and the most messages that are sent, in one second.
const MAX_CASES_PER_RUN: usize = 4;
/// A case that makes no progress is sent again after a delay that doubles up to this.
const MAX_RESEND_DELAY_MS: u64 = 3_600_000;
/// A case with `k + 1` findings is endorsed in this many rounds before the delay starts to double.
const EAGER_ROUND_COUNT: u32 = 12;

type Subject = (SensorId, CompromiseCause);

/// What one slot knows of one case.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AlarmMessage {
    pub sensor: SensorId,
    pub cause: CompromiseCause,
    pub findings: Vec<Finding>,
    /// The sender's, with the id of its claim.
    pub endorsement: Option<(Hash, Signature)>,
}

#[derive(Default)]
struct Case {
    /// By slot. The signatures are valid.
    findings: BTreeMap<u8, Finding>,
    endorsements: Endorsements,
    /// The latest claims of this slot, oldest first.
    claims: Vec<CompromiseClaim>,
    /// The monotonic time of the next message.
    send_ms: u64,
    /// The messages sent since the case last gained a finding.
    send_count: u32,
}

/// The open cases of one slot: at most one for each sensor and cause.
pub struct Alarms {
    cases: BTreeMap<Subject, Case>,
    /// Guesses are counted from this wall time on, so an earlier vouch proves nothing.
    opened_ms: u64,
}

impl Alarms {
    pub fn new(wall_ms: u64) -> Self {
        Self {
            cases: BTreeMap::new(),
            opened_ms: wall_ms,
        }
    }

    /// Keeps the valid statements of a message from `slot`.
    pub fn handle_message(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
        slot: u8,
        message: AlarmMessage,
    ) {
        let (registry, sensor, cause) = (context.registry, message.sensor, message.cause);
        if store.ledger.get_series(sensor).is_none()
            || registry.find_cell_declaration(sensor).is_some()
        {
            return;
        }
        if message.findings.len() > context.membership.slot_count() {
            return actions.report_invalid(slot);
        }
        let (fingerprint, since_ms) =
            (registry.fingerprint(), registry.get_cleared_time_ms(sensor));
        let case = self.cases.entry((sensor, cause)).or_default();
        for finding in message.findings {
            let Some(signer_slot) = context.membership.find_slot(finding.signature.station) else {
                continue;
            };
            if finding.dated_ms <= since_ms
                || case.findings.contains_key(&signer_slot)
                || registry.is_signature_declared(&finding.signature)
            {
                continue;
            }
            let digest = Finding::compute_digest(
                &fingerprint,
                (sensor, cause),
                finding.index,
                finding.dated_ms,
            );
            if store
                .verifier
                .verify(registry, &digest, &finding.signature)
                .is_err()
            {
                return actions.report_invalid(slot);
            }
            case.add_finding(signer_slot, finding);
        }
        if let Some(endorsement) = message.endorsement
            && !(case.endorsements).add_peer_endorsement(
                context,
                &mut store.verifier,
                slot,
                endorsement,
            )
        {
            actions.report_invalid(slot);
        }
    }

    /// Confirms suspects and advances the cases. Returns the declarations to store.
    pub fn run_maintenance(
        &mut self,
        context: &Context<'_>,
        store: &mut Store,
        actions: &mut Actions,
    ) -> Vec<Record> {
        let Some(signer) = context.get_signer() else {
            return Vec::new();
        };
        let registry = context.registry;
        self.cases.retain(|(sensor, _), case| {
            let since_ms = registry.get_cleared_time_ms(*sensor);
            case.findings.retain(|_, finding| {
                finding.dated_ms > since_ms && !registry.is_signature_declared(&finding.signature)
            });
            !case.findings.is_empty() && registry.find_cell_declaration(*sensor).is_none()
        });
        self.confirm_suspects(context, signer, &mut store.ledger, &store.segments);
        self.confirm_tamper_readings(context, signer, &mut store.ledger);
        let mut records = Vec::new();
        let mut sent_count = 0;
        for (subject, case) in &mut self.cases {
            if sent_count < MAX_CASES_PER_RUN
                && let Some(message) = case.poll_message(context, *subject)
            {
                actions.broadcast(CellMessage::Alarm(message));
                sent_count += 1;
            }
            records.extend(case.assemble_record(context));
        }
        records
    }

    fn confirm_suspects(
        &mut self,
        context: &Context<'_>,
        signer: &Signer,
        ledger: &mut Ledger,
        segments: &SegmentStore,
    ) {
        let (registry, slot) = (context.registry, context.membership.slot);
        let mut checked_count = 0;
        while checked_count < MAX_CASES_PER_RUN
            && let Some((sensor, run)) = ledger.pop_suspect()
        {
            let subject = (sensor, CompromiseCause::Fork);
            if registry.find_cell_declaration(sensor).is_some()
                || self
                    .cases
                    .get(&subject)
                    .is_some_and(|case| case.findings.contains_key(&slot))
            {
                continue;
            }
            checked_count += 1;
            let since_ms = registry.get_cleared_time_ms(sensor);
            // A damaged segment must not stop the station. The other slots hold the same windows.
            let fork = self.confirm_fork(ledger, segments, sensor, &run, since_ms);
            if let Ok(Some((index, dated_ms))) = fork.inspect_err(|error| {
                tracing::warn!(sensor = sensor.0, %error, "a suspected fork cannot be checked");
            }) {
                tracing::warn!(
                    sensor = sensor.0,
                    index,
                    "two incompatible readings have valid witnesses"
                );
                self.add_own_finding(context, signer, subject, index, dated_ms);
            }
        }
    }

    fn confirm_tamper_readings(
        &mut self,
        context: &Context<'_>,
        signer: &Signer,
        ledger: &mut Ledger,
    ) {
        let registry = context.registry;
        let readings = std::iter::from_fn(|| ledger.pop_tamper_reading());
        for (sensor, (index, timestamp_ms)) in readings.take(MAX_CASES_PER_RUN) {
            if registry.find_cell_declaration(sensor).is_none()
                && timestamp_ms > registry.get_cleared_time_ms(sensor)
            {
                tracing::warn!(sensor = sensor.0, index, "a sensor's enclosure was opened");
                self.add_own_finding(
                    context,
                    signer,
                    (sensor, CompromiseCause::Tamper),
                    index,
                    timestamp_ms,
                );
            }
        }
    }

    fn add_own_finding(
        &mut self,
        context: &Context<'_>,
        signer: &Signer,
        subject: Subject,
        index: u32,
        dated_ms: u64,
    ) {
        let digest =
            Finding::compute_digest(&context.registry.fingerprint(), subject, index, dated_ms);
        let finding = Finding {
            index,
            dated_ms,
            signature: signer.sign(&digest),
        };
        (self.cases.entry(subject).or_default()).add_finding(context.membership.slot, finding);
    }

    /// Returns the index and date of the first conflict of `run`, if each of its windows has one
    /// that is dated after `since_ms`. A closed index alone proves nothing: it may have expired.
    fn confirm_fork(
        &self,
        ledger: &Ledger,
        segments: &SegmentStore,
        sensor: SensorId,
        run: &SuspectRun,
        since_ms: u64,
    ) -> io::Result<Option<(u32, u64)>> {
        let mut first = None;
        'windows: for window in &run.windows {
            for reading in window
                .iter()
                .filter(|reading| reading.timestamp_ms > since_ms)
            {
                let vouched_ms = reading
                    .vouched_conflict_ms
                    .filter(|time_ms| *time_ms >= self.opened_ms);
                let conflict_ms =
                    vouched_ms.max(find_certified_conflict(ledger, segments, sensor, reading)?);
                if let Some(conflict_ms) = conflict_ms.filter(|time_ms| *time_ms > since_ms) {
                    first.get_or_insert((reading.index, conflict_ms.min(reading.timestamp_ms)));
                    continue 'windows;
                }
            }
            return Ok(None);
        }
        Ok(first)
    }
}

impl Case {
    fn add_finding(&mut self, slot: u8, finding: Finding) {
        self.findings.insert(slot, finding);
        self.send_count = 0;
        self.send_ms = 0;
    }

    /// Returns the declaration of the earliest current claim that `k + 1` slots have endorsed.
    fn assemble_record(&self, context: &Context<'_>) -> Option<Record> {
        let (registry, k) = (context.registry, usize::from(context.quorum().k));
        let mut claims = self.claims.iter().filter(|claim| {
            claim.since_ms == registry.get_cleared_time_ms(claim.sensor)
                && registry.get_record(&claim.compute_id()).is_none()
        });
        claims.find_map(|&claim| {
            let mut endorsements = self.endorsements.list_signatures(context, &claim);
            endorsements.retain(|signature| !registry.is_signature_declared(signature));
            (endorsements.len() > k && self.findings.len() > k).then_some(())?;
            let findings = self.findings.values().cloned().collect();
            CompromiseProof { claim, findings }
                .create_record(endorsements)
                .ok()
        })
    }

    /// Returns the message that is due: this slot's finding, or `k + 1` of them with an endorsement.
    fn poll_message(
        &mut self,
        context: &Context<'_>,
        (sensor, cause): Subject,
    ) -> Option<AlarmMessage> {
        let (now, slot, k) = (
            context.now,
            context.membership.slot,
            usize::from(context.quorum().k),
        );
        if now.monotonic_ms < self.send_ms {
            return None;
        }
        let mut message = AlarmMessage {
            sensor,
            cause,
            findings: Vec::new(),
            endorsement: None,
        };
        let mut doubling_count = self.send_count;
        if self.findings.len() > k {
            let claim = CompromiseClaim {
                sensor,
                cause,
                since_ms: context.registry.get_cleared_time_ms(sensor),
                at_ms: compute_claim_time_ms(context),
            };
            let signature = self.endorsements.endorse_claim(context, &claim);
            message.endorsement = signature.map(|signature| (claim.compute_id(), signature));
            (self.claims).drain(..self.claims.len().saturating_sub(MAX_KEPT_CLAIMS - 1));
            self.claims.push(claim);
            message
                .findings
                .extend(self.findings.values().take(k + 1).cloned());
            doubling_count = doubling_count.saturating_sub(EAGER_ROUND_COUNT);
        } else {
            message.findings.push(self.findings.get(&slot)?.clone());
        }
        // Slots that resend after the same delay must do so in the same round.
        let delay_ms = (ROUND_MS << doubling_count.min(16)).min(MAX_RESEND_DELAY_MS);
        self.send_ms = now.monotonic_ms + delay_ms - now.wall_ms % delay_ms;
        self.send_count += 1;
        Some(message)
    }
}
