//! Checks of the invariants that no query can show, made on the hosts' disks and responses.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use pastnet_deployment::SensorIssuer;
use pastnet_evidence::{Registry, Signer, get_key_period};
use pastnet_protocol::{Frame, LinkKey, SensorId, StationId};
use pastnet_storage::FileSystem;

use super::host::Host;
use crate::forgery::decode_frame;
use crate::history::Rule;
use crate::scenario::FaultKind;
use crate::workload::RunContext;

/// A station erases the key of a period at most this long after the period's end, or after its start-up.
const MAX_EVOLUTION_DELAY_MS: u64 = 60_000;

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
