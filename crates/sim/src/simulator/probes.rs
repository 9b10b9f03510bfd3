//! Checks of the invariants that no query can show, made on the hosts' disks and responses.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use pastnet_deployment::SensorIssuer;
use pastnet_evidence::{Registry, Signer, get_key_period};
use pastnet_protocol::{Frame, LinkKey, SensorId, StationId};
use pastnet_storage::FileSystem;

use super::host::Host;
use crate::forgery::decode_frame;
use crate::history::{Event, Rule, Usage};
use crate::scenario::FaultKind;
use crate::timeline::{NEVER, ScheduledFault};
use crate::workload::RunContext;

/// A station erases the key of a period at most this long after the period's end, or after its start-up.
const MAX_EVOLUTION_DELAY_MS: u64 = 60_000;
/// Stations serve readers at most this long after the start of the workload.
const MAX_START_UP_MS: u64 = 10_000;
/// Stations have caught up at most this long after the last fault of their cell.
const MAX_CATCH_UP_MS: u64 = 60_000;
/// The same if the links have a limited rate.
const MAX_LIMITED_RATE_CATCH_UP_MS: u64 = 120_000;

/// Checks that `host` has a proof of misbehaviour only against stations that were captured.
pub fn check_accusations(context: &RunContext, host: &Host, now_ms: u64) {
    let slots = host
        .get_status(now_ms)
        .into_iter()
        .flat_map(|status| status.slots);
    for peer in slots.flat_map(|slot| slot.peers) {
        let station = StationId(peer.station);
        let was_captured = (context.timeline.faults.iter()).any(|fault| {
            matches!(fault.kind, FaultKind::Capture { .. }) && fault.stations.contains(&station)
        });
        if peer.false_testimony.is_some() && !was_captured {
            let name = context.topology.get_station_name(station);
            let detail = format!("the honest {name} is called misbehaving");
            (context.recorder).record_violation(Rule::FalseAlarm, detail, now_ms);
        }
    }
}

/// Checks that whoever steals the keys directory of a running notary can sign for no past key period,
/// and that a wrong clock has not pushed the keys into the future.
pub fn check_signing_keys(context: &RunContext, host: &Host, now_ms: u64) {
    if host
        .get_status(now_ms)
        .is_none_or(|status| status.slots.is_empty())
    {
        return;
    }
    let name = context.topology.get_station_name(host.station);
    let tolerance_ms = context.topology.registry.parameters().clock_tolerance_ms;
    let expected =
        get_key_period(now_ms - MAX_EVOLUTION_DELAY_MS)..=get_key_period(now_ms + 2 * tolerance_ms);
    for (file, _) in host.keys.list_all_files() {
        let Some(mut signer) = host
            .keys
            .read_file(&file)
            .ok()
            .flatten()
            .and_then(|bytes| Signer::from_bytes(&bytes).ok())
        else {
            continue;
        };
        let period = signer.period();
        if !expected.contains(&period) || signer.evolve_to(period - 1).is_ok() {
            let detail = format!(
                "{name} has a key of period {period} in `{file}`, expected {expected:?} and none earlier"
            );
            context
                .recorder
                .record_violation(Rule::StationForwardSecurity, detail, now_ms);
        }
    }
}

/// Records the largest storage use among the `hosts` that run and are not captured.
pub fn record_usage(context: &RunContext, hosts: &[Host], now_ms: u64) {
    let mut usage = Usage {
        at_ms: now_ms,
        ..Usage::default()
    };
    let is_honest = |host: &&Host| {
        !(context.timeline.list_station_faults(host.station, now_ms))
            .any(|kind| matches!(kind, FaultKind::Capture { .. }))
    };
    for status in (hosts.iter().filter(is_honest)).filter_map(|host| host.get_status(now_ms)) {
        let slots = || status.slots.iter();
        let unsealed_readings = slots().map(|slot| slot.unsealed_readings).sum();
        usage.unsealed_readings = usage.unsealed_readings.max(unsealed_readings);
        usage.log_bytes = (usage.log_bytes).max(slots().map(|slot| slot.log_bytes).sum());
    }
    context.recorder.record_event(Event::Usage(usage));
}

/// Records, for each cell, the spans in which a reader has no excuse for lacking a quorum: until fewer
/// than a quorum of members have never had a fault, and from [`MAX_CATCH_UP_MS`] after the last change.
/// With link profiles, [`MAX_LIMITED_RATE_CATCH_UP_MS`] applies instead.
pub fn record_assured_quorums(context: &RunContext) {
    let RunContext {
        topology, timeline, ..
    } = context;
    let quorum = topology.registry.parameters().quorum;
    let is_declaration = |fault: &ScheduledFault| matches!(fault.kind, FaultKind::Declare { .. });
    let spare_count = usize::from(quorum.f - 1);
    let catch_up_ms = match context.scenario.backhaul.profiles.is_empty() {
        true => MAX_CATCH_UP_MS,
        false => MAX_LIMITED_RATE_CATCH_UP_MS,
    };
    for (cell, cell_id) in topology.registry.list_cells().into_iter().enumerate() {
        let list_faults = |station| {
            (timeline.faults.iter()).filter(move |fault| fault.stations.contains(&station))
        };
        let members = || topology.list_members(cell_id);
        let faults = || members().flat_map(list_faults);
        let get_first_fault_ms = |station| list_faults(station).map(|fault| fault.start_ms).min();
        let mut first_faults_ms = Vec::from_iter(members().filter_map(get_first_fault_ms));
        first_faults_ms.sort_unstable();
        // A change of membership or a station's declaration makes the other members catch up too.
        let has_succession = faults().any(|fault| fault.kind.is_succession());
        let record_ms = faults()
            .filter(|fault| fault.kind.is_succession() || is_declaration(fault))
            .map(|fault| fault.start_ms)
            .min();
        let until_ms = (first_faults_ms.get(spare_count).copied().into_iter())
            .chain(record_ms)
            .min();
        let mut spans_ms = vec![(
            timeline.start_ms + MAX_START_UP_MS,
            until_ms.unwrap_or(NEVER).saturating_sub(1),
        )];
        let is_lost = |station: &_| {
            list_faults(*station).any(|fault| fault.end_ms == NEVER && !is_declaration(fault))
        };
        let changes_ms = faults().flat_map(|fault| [fault.start_ms, fault.end_ms]);
        if let Some(last_ms) = changes_ms.filter(|time_ms| *time_ms != NEVER).max()
            && !has_succession
            && members().filter(is_lost).count() <= spare_count
        {
            spans_ms.push((last_ms + catch_up_ms, NEVER));
        }
        for (from_ms, to_ms) in spans_ms {
            context.recorder.record_event(Event::QuorumAssured {
                cell,
                from_ms,
                to_ms,
                at_ms: timeline.start_ms,
            });
        }
    }
}

/// The witnesses and slot secrets that no response to a reader may contain, by their first 8 bytes.
pub struct SecretScanner {
    prefixes: HashSet<[u8; 8]>,
    link_keys: BTreeMap<(SensorId, u8), LinkKey>,
}

impl SecretScanner {
    /// Returns a scanner if no station is captured: a captor may disclose what it knows. Scanning is
    /// slow, so only odd seeds do it.
    pub fn create(context: &RunContext, issuer: &SensorIssuer) -> Result<Option<Self>> {
        let RunContext {
            topology, timeline, ..
        } = context;
        if timeline.seed % 2 == 0
            || timeline
                .faults
                .iter()
                .any(|fault| matches!(fault.kind, FaultKind::Capture { .. }))
        {
            return Ok(None);
        }
        let mut scanner = Self {
            prefixes: HashSet::new(),
            link_keys: BTreeMap::new(),
        };
        for cell in topology.registry.list_cells() {
            for (slot, secret) in (0..).zip(issuer.derive_cell_secrets(&topology.registry, cell)?.0)
            {
                scanner.add_secret(&secret.0);
                for sensor in topology.list_cell_sensors(cell) {
                    let link_key = secret.derive_link_key(sensor.id);
                    scanner.add_secret(&link_key.0);
                    scanner.link_keys.insert((sensor.id, slot), link_key);
                }
            }
        }
        Ok(Some(scanner))
    }

    /// Adds the witnesses of a frame, unless the radio corrupted it and they may be other bytes.
    pub fn add_frame(&mut self, registry: &Registry, datagram: &[u8]) {
        let is_intact = |frame: &Frame<'_>| {
            self.link_keys
                .get(&(frame.sensor(), frame.origin()))
                .is_some_and(|key| frame.verify_link_tag(key))
        };
        let decoded = decode_frame(registry, datagram).filter(|(frame, ..)| is_intact(frame));
        for block in decoded.into_iter().flat_map(|(_, _, blocks)| blocks) {
            block
                .witnesses
                .chunks(registry.parameters().witness_length.into())
                // Zeros stand for a deferred witness.
                .filter(|witness| witness.iter().any(|byte| *byte != 0))
                .for_each(|witness| self.add_secret(witness));
        }
    }

    pub fn check_response(
        &self,
        context: &RunContext,
        station: StationId,
        response: &[u8],
        now_ms: u64,
    ) {
        if response
            .array_windows()
            .any(|window| self.prefixes.contains(window))
        {
            let detail = format!(
                "a response of {} contains a witness or a key",
                context.topology.get_station_name(station)
            );
            context
                .recorder
                .record_violation(Rule::Secrecy, detail, now_ms);
        }
    }

    fn add_secret(&mut self, secret: &[u8]) {
        self.prefixes.extend(secret.first_chunk());
    }
}
