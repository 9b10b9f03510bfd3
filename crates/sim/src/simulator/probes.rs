//! Checks of the invariants that no query can show, made on a host's disks and status.

use pastnet_evidence::{Signer, get_key_period};
use pastnet_storage::FileSystem;

use super::host::Host;
use crate::history::Rule;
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
