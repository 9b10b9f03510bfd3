//! Decides when this slot's own witnesses show that a sensor is compromised.
//!
//! Junk from captured stations gives one window too many chances to match a witness by accident.
//! The slot then adds up the evidence of its adjacent windows and of its peers' overlapping ones.

use std::collections::BTreeMap;

use pastnet_evidence::CompromiseCause::Fork;
use pastnet_evidence::SlotId;
use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use crate::context::SlotIo;
use crate::ledger::{PROOF_BITS, Series, SuspectWindow};
use crate::message::CellMessage;
use crate::read::find_certified_conflict;
use crate::store::{LogRecord, Store};

/// What one lookup of `Ledger::restore_pruned_windows` reads. A slot can cause three in a second.
const LOOKUP_BUDGET_BYTES: usize = 512 << 10;
/// After this many suspect windows, the other sensors wait for the next second.
const MAX_WINDOWS_PER_RUN: usize = 128;
const RETRY_INTERVAL_MS: u64 = 10_000;
/// The most windows of one sensor that await a certificate.
const MAX_UNCONFIRMED_WINDOWS: usize = 8;

/// One slot's latest adjacent windows that each have a valid witness and a refuted reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    first_index: u32,
    last_index: u32,
    /// The index of the first refuted reading, and the date of [`pastnet_evidence::Finding`].
    conflict: (u32, u64),
    /// The sum of [`SuspectWindow::bits`].
    bits: u32,
}

/// The suspicions of one sensor, by slot.
#[derive(Default)]
struct Suspicions(BTreeMap<SlotId, Suspicion>);

impl Suspicions {
    /// Extends or replaces the suspicion of `slot`, and returns the result unless it is unchanged.
    fn add_window(&mut self, slot: SlotId, window: Suspicion) -> Option<Suspicion> {
        let run = match self.0.get(&slot) {
            Some(run)
                if (run.first_index..=run.last_index).contains(&window.last_index)
                    && window.bits < PROOF_BITS =>
            {
                return None;
            }
            Some(run) if run.last_index.checked_add(1) == Some(window.first_index) => Suspicion {
                last_index: window.last_index,
                bits: run.bits + window.bits,
                ..*run
            },
            _ => window,
        };
        self.0.insert(slot, run);
        Some(run)
    }

    /// Returns the conflict that `slot` found, if it reaches [`PROOF_BITS`] with the overlapping
    /// suspicions of its peers, without the `k` strongest, which may be invented.
    fn find_proven_conflict(&self, slot: SlotId, k: u8) -> Option<(u32, u64)> {
        let own = self.0.get(&slot)?;
        let overlapping = self.0.iter().filter(|(other_slot, other)| {
            **other_slot != slot
                && other.first_index <= own.last_index
                && own.first_index <= other.last_index
        });
        let mut peer_bits =
            Vec::from_iter(overlapping.map(|(_, other)| other.bits.min(PROOF_BITS)));
        peer_bits.sort_unstable();
        let bits = own.bits + peer_bits.iter().rev().skip(k.into()).sum::<u32>();
        (bits >= PROOF_BITS).then_some(own.conflict)
    }
}

/// Holds at most one suspicion for each sensor and slot.
#[derive(Default)]
pub struct Detector {
    sensors: BTreeMap<SensorId, Suspicions>,
    /// Windows of forked sensors whose conflicts may count once they are certified.
    unconfirmed: BTreeMap<SensorId, Vec<SuspectWindow>>,
    /// The monotonic time at which `unconfirmed` is checked again.
    retry_ms: u64,
}

impl Detector {
    /// Records the sender's `suspicion` of `sensor`.
    pub fn add_suspicion(&mut self, io: &SlotIo<'_>, sensor: SensorId, suspicion: Suspicion) {
        if io.context.has_sensor(sensor) {
            let suspicions = self.sensors.entry(sensor).or_default();
            suspicions.0.insert(io.context.sender, suspicion);
        }
    }

    /// Checks the ledger's new suspect windows, and logs the forks that are proven.
    pub fn collect_observations(&mut self, io: &mut SlotIo<'_>) {
        let (context, (ledger, segments)) = (io.context, io.store.split_ledger());
        let (registry, slot) = (context.registry, context.membership.slot);
        let is_undeclared = |sensor: SensorId| registry.find_cell_declaration(sensor).is_none();
        // If `lookup` fails, a later window that lies wholly after the fork shows the fork.
        ledger.restore_pruned_windows(|range| {
            let lookup = || segments.find_leaves_cached(range, LOOKUP_BUDGET_BYTES);
            Some(is_undeclared(range.sensor).then(lookup)?.ok()?.0.sealed)
        });
        ledger.search_refused_blocks();
        let suspects = &mut ledger.alarms_mut().suspects;
        if suspects.is_empty() && context.now.monotonic_ms >= self.retry_ms {
            suspects.append(&mut self.unconfirmed);
            self.retry_ms = context.now.monotonic_ms + RETRY_INTERVAL_MS;
        }
        let mut window_count = 0;
        while window_count < MAX_WINDOWS_PER_RUN
            && let Some((sensor, windows)) = io.store.ledger_mut().alarms_mut().suspects.pop_first()
        {
            let has_forked = (io.store.ledger().get_series(sensor)).is_some_and(Series::has_forked);
            if has_forked && !is_undeclared(sensor) {
                continue;
            }
            let (since_ms, mut changed) = (registry.get_cleared_time_ms(sensor), None);
            for window in windows {
                window_count += 1;
                let Some(new) = confirm_window(io.store, sensor, &window, since_ms) else {
                    if has_forked {
                        let windows = self.unconfirmed.entry(sensor).or_default();
                        windows.push(window);
                        windows.truncate(MAX_UNCONFIRMED_WINDOWS);
                    }
                    continue;
                };
                io.store.ledger_mut().mark_forked(sensor);
                if new.conflict.1 > since_ms && new.bits > 0 {
                    let suspicions = self.sensors.entry(sensor).or_default();
                    changed = suspicions.add_window(slot, new).or(changed);
                }
                if changed.is_some_and(|run| run.bits >= PROOF_BITS) {
                    break;
                }
            }
            if let Some(suspicion) = changed {
                (io.actions).broadcast(CellMessage::Suspicion(sensor, suspicion));
            }
        }
        self.sensors.retain(|&sensor, suspicions| {
            let conflict = suspicions.find_proven_conflict(slot, context.quorum().k);
            if let Some(observation) = conflict.map(|conflict| ((sensor, Fork), conflict))
                && io.store.ledger_mut().record_observation(observation)
            {
                io.store.append_record(&LogRecord::Observation(observation));
                io.actions.schedule_commit(0);
            }
            conflict.is_none() && is_undeclared(sensor)
        });
    }
}

/// Returns the suspicion of `window` if it has a conflict: the first that is dated after `since_ms`, or
/// else any. A closed index alone proves nothing: it may have expired.
fn confirm_window(
    store: &Store,
    sensor: SensorId,
    SuspectWindow { rows, bits }: &SuspectWindow,
    since_ms: u64,
) -> Option<Suspicion> {
    let conflicts = rows.iter().filter_map(|(row, vouched_ms)| {
        // An error of `find_certified_conflict` must not stop the station: peers hold the same windows.
        let certified_ms = find_certified_conflict(store, sensor, row).inspect_err(
            |error| tracing::warn!(sensor = sensor.0, %error, "a suspected fork cannot be checked"),
        );
        let conflict_ms = (*vouched_ms).max(certified_ms.ok()?)?;
        Some((row.index, conflict_ms.min(row.timestamp_ms)))
    });
    Some(Suspicion {
        first_index: rows[0].0.index,
        last_index: rows.last()?.0.index,
        conflict: conflicts.min_by_key(|(_, dated_ms)| *dated_ms <= since_ms)?,
        bits: *bits,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether slot 0 has a proof, given each slot's windows of 5 readings with 40 bits.
    fn has_proof(windows: &[(u8, u32)]) -> bool {
        let mut suspicions = Suspicions::default();
        for &(slot, first_index) in windows {
            let window = Suspicion {
                first_index,
                last_index: first_index + 4,
                conflict: (first_index, 1),
                bits: 40,
            };
            suspicions.add_window(SlotId(slot), window);
        }
        suspicions.find_proven_conflict(SlotId(0), 2).is_some()
    }

    #[test]
    fn own_windows_add_up_only_if_they_are_adjacent() {
        assert!(has_proof(&[(0, 10), (0, 15)]));
        assert!(!has_proof(&[(0, 10), (0, 10)]));
        assert!(!has_proof(&[(0, 10), (0, 16)]));
    }

    #[test]
    fn peers_count_only_beyond_k_and_with_overlapping_windows() {
        assert!(has_proof(&[(0, 10), (1, 6), (2, 11), (3, 14)]));
        assert!(!has_proof(&[(0, 10), (1, 6), (1, 11), (2, 6), (2, 11)]));
        assert!(!has_proof(&[(0, 10), (1, 6), (2, 11), (3, 15)]));
        assert!(!has_proof(&[(1, 10), (2, 10), (3, 10), (4, 10), (5, 10)]));
    }
}
