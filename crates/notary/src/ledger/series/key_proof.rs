//! Keeps a successor from vouching for the time in which a sensor had not opened its rekey message.
//!
//! That message gives a thief this slot's keys for every index and for the whole tenure. A valid
//! witness proves that it has been opened: by the sensor, which then erased the past keys, or by a
//! thief, which thus had the sensor by then. An earlier reading needs the testimony of `k + 1` slots,
//! because the first honest one of those has vouched with keys that no thief had.

use std::collections::BTreeMap;

use pastnet_evidence::SlotSet;
use pastnet_protocol::SensorId;

use super::Series;
use crate::ledger::row::Row;
use crate::ledger::{CellState, Ledger, Rules};

/// A sensor that has been silent for this long no longer counts as reachable.
const REACHABLE_MS: u64 = 600_000;

/// What a slot knows about a sensor's possession of its keys.
#[derive(Clone, Copy, Default)]
pub(super) struct KeyProof {
    /// True if a rekey message holds this slot's keys for the sensor.
    is_required: bool,
    /// The earliest known Unix second in which this station held a valid witness. A later one is safe.
    received_s: Option<u32>,
}

impl KeyProof {
    pub fn require(&mut self) {
        self.is_required = true;
    }

    #[inline]
    pub fn record_witness(&mut self, received_s: u32) {
        self.received_s = Some(received_s.min(self.received_s.unwrap_or(u32::MAX)));
    }

    /// Returns the earliest timestamp for which this slot's witness suffices.
    #[inline]
    pub fn get_start_ms(&self, rules: &Rules) -> u64 {
        match self.received_s {
            _ if !self.is_required => 0,
            Some(received_s) => (u64::from(received_s) + 1) * 1000 + rules.clock_tolerance_ms,
            None => u64::MAX,
        }
    }

    /// Returns true if this slot may vouch for `row`, given a valid witness.
    #[inline]
    pub fn allows_vouch(&self, row: &Row, rules: &Rules) -> bool {
        row.timestamp_ms >= self.get_start_ms(rules) || row.trusted.len() > rules.quorum.k.into()
    }
}

/// The key proofs that the seals give only if some of the older slots are captured. A reading for which
/// that many have testified is safe either way: if one of them is honest, it has vouched first.
#[derive(Default)]
pub struct ConditionalKeyProofs {
    /// The slots whose holders' keys the sensors got before this station's.
    pub older_slots: SlotSet,
    /// By sensor and the number of captured older slots, as in [`KeyProof`].
    pub received_s: BTreeMap<(SensorId, u8), u32>,
}

impl ConditionalKeyProofs {
    /// Like [`KeyProof::allows_vouch`].
    pub(super) fn allows_vouch(&self, sensor: SensorId, row: &Row, rules: &Rules) -> bool {
        let older_count = (row.trusted & self.older_slots).len() as u8;
        (self.received_s.range((sensor, 0)..=(sensor, older_count))).any(|(_, received_s)| {
            let proof = KeyProof {
                is_required: true,
                received_s: Some(*received_s),
            };
            row.timestamp_ms >= proof.get_start_ms(rules)
        })
    }
}

impl Ledger {
    pub fn set_conditional_proofs(&mut self, proofs: ConditionalKeyProofs) {
        self.state.conditional_proofs = proofs;
    }

    /// Returns the sensors for whose readings at `timestamp_ms` this slot's witness does not suffice.
    pub fn list_sensors_without_key_proof(&self, timestamp_ms: u64) -> Vec<SensorId> {
        let lacks_proof = |it: &&Series| it.key_proof.get_start_ms(self.rules()) > timestamp_ms;
        Vec::from_iter(
            self.series
                .iter()
                .filter(lacks_proof)
                .map(|series| series.sensor),
        )
    }

    /// Records that a rekey message holds this slot's keys for `sensor`.
    pub fn require_key_proof(&mut self, sensor: SensorId) {
        self.update_series(sensor, |series, _| series.key_proof.require());
    }

    /// Returns the second of each sensor's first valid witness.
    pub fn list_key_proofs(&self) -> Vec<(SensorId, u32)> {
        let get_proof = |series: &Series| Some((series.sensor, series.key_proof.received_s?));
        self.series.iter().filter_map(get_proof).collect()
    }

    /// Iterates over the sensors of [`Self::require_key_proof`].
    pub fn list_rekeyed_sensors(&self) -> impl Iterator<Item = SensorId> {
        (self.series.iter())
            .filter_map(|series| series.key_proof.is_required.then_some(series.sensor))
    }

    /// Restores a result of [`Self::list_key_proofs`].
    pub fn restore_key_proofs(&mut self, proofs: &[(SensorId, u32)]) {
        for &(sensor, received_s) in proofs {
            self.update_series(sensor, |series, _| {
                series.key_proof.record_witness(received_s)
            });
        }
    }
}

impl Series {
    /// Returns true if the cell has heard the undeclared sensor lately, and this slot has had no
    /// valid witness of it.
    pub fn is_awaiting_rekey(&self, rules: &Rules, wall_ms: u64) -> bool {
        let compromise_ms = self.deadlines.get_compromise_time_ms();
        if self.key_proof.received_s.is_some() || compromise_ms.is_some_and(|ms| ms <= wall_ms) {
            return false;
        }
        // A backlog has old timestamps, and a sealed reading may have no row.
        let received_s =
            (self.rows.iter().rev()).find_map(|row| row.get_certified_time(rules.quorum));
        let sealed_ms = self.closed_ranges().last().map_or(0, |range| range.last_ms);
        let heard_ms = (self.find_newest_timestamp_ms().max(sealed_ms))
            .max(u64::from(received_s.unwrap_or(0)) * 1000);
        wall_ms.saturating_sub(heard_ms) < REACHABLE_MS
    }

    /// Has the windows evaluated again that await testimony from `first_index` to `last_index`.
    #[cold]
    pub(super) fn resume_windows(
        &mut self,
        state: &mut CellState,
        first_index: u32,
        last_index: u32,
    ) {
        // The testimony may be for the other half of a double window.
        let reach = u32::from(self.layout.window_length);
        let is_affected = |first: u32, last: u32| {
            first <= last_index.saturating_add(reach) && first_index <= last.saturating_add(reach)
        };
        for window in &mut self.open_windows {
            window.is_changed |=
                window.awaits_testimony && is_affected(window.first_index, window.last_index);
        }
        self.enqueue(state);
    }
}
