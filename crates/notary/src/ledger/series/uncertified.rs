//! Chooses the readings for an uncertified seal. Each may have been acknowledged, so none leaves
//! memory before such a seal holds it.

use pastnet_evidence::{LeafRef, SlotSet, WITNESS_MISMATCH, encode_leaf_entries};
use pastnet_protocol::{Payload, SensorId};

use crate::ledger::Ledger;
use crate::ledger::row::{Row, Source, flag};

/// Stands for the `received_s` of a sensor that has forked, in an uncertified seal.
pub const FORK_MARKER: u32 = WITNESS_MISMATCH;
/// How long the last block of a window may take to arrive.
const CONFLICT_DELAY_MS: u64 = 3000;
/// The same, with a retransmission, for conflicts from more than `k` origins. Those come from someone
/// with the sensor's link keys, and a window that has lost a block to a seal cannot show the fork.
const SUSPECT_DELAY_MS: u64 = 30_000;

/// Returns the canonical leaves of `rows`.
pub fn encode_uncertified_leaves(
    mut rows: Vec<(SensorId, &Row)>,
    get_marker: impl Fn(SensorId) -> u32,
) -> Vec<Vec<u8>> {
    rows.sort_unstable_by_key(|(sensor, row)| (*sensor, row.reading()));
    let encode_leaf = |rows: &[(SensorId, &Row)]| {
        let (sensor, marker) = (rows[0].0, get_marker(rows[0].0));
        encode_leaf_entries(sensor, rows.iter().map(|(_, row)| (row.reading(), marker)))
    };
    Vec::from_iter((rows.chunk_by(|left, right| left.0 == right.0)).map(encode_leaf))
}

impl Ledger {
    /// Iterates over the timestamps of the readings that have values and no certificate. Blocks
    /// that only close windows are left out, because the last of them never get witnesses.
    pub fn list_uncertified_timestamps(&self) -> impl Iterator<Item = u64> {
        let quorum = self.rules().quorum;
        (self.series.iter().flat_map(|series| &series.rows))
            .filter(move |row| !row.is_settled(quorum) && !row.has(flag::VARIANT))
            .filter(|row| {
                Payload::decode(row.reading().payload).is_ok_and(|payload| !payload.is_closing())
            })
            .map(|row| row.timestamp_ms)
    }

    /// Returns the rows that need an uncertified seal: those whose windows should have been complete
    /// by `cutoff_ms`, and conflicts whose windows have had the time to reveal a fork.
    ///
    /// They are ordered by source, starting at the one that
    /// `rotation` selects so that no source's forgeries delay the others for ever, then by age.
    pub fn list_uncertified(
        &self,
        cutoff_ms: u64,
        wall_ms: u64,
        rotation: u64,
    ) -> Vec<(SensorId, &Row)> {
        let rules = self.rules();
        let get_stored_ms = |row: &Row| match row.stored_s {
            0 if row.timestamp_ms > wall_ms + rules.clock_tolerance_ms => 0,
            0 => row.timestamp_ms,
            stored_s => u64::from(stored_s) * 1000,
        };
        let mut rows = Vec::new();
        for series in &self.series {
            let window_ms = (series.sample_period_ms)
                .saturating_mul(u64::from(series.layout.window_length) - 1);
            let is_origin_conflict =
                |row: &&Row| matches!(row.source, Source::Origin(_)) && series.is_conflict(row);
            let conflicts = series.rows.iter().filter(is_origin_conflict);
            let origins = SlotSet::from_iter(conflicts.map(|row| row.source.get_slot()));
            let is_suspect = origins.len() > rules.quorum.k.into() && !series.has_forked;
            let is_due = |row: &&Row| {
                let due_ms = match series.is_conflict(row) {
                    true if is_suspect => wall_ms.saturating_sub(SUSPECT_DELAY_MS),
                    true => wall_ms.saturating_sub(CONFLICT_DELAY_MS),
                    false => cutoff_ms,
                };
                !row.is_settled(rules.quorum)
                    && !row.has(flag::VARIANT)
                    && row.needs_uncertified_seal()
                    && get_stored_ms(row).saturating_add(window_ms) < due_ms
            };
            rows.extend((series.rows.iter().filter(is_due)).map(|row| (series.sensor, row)));
        }
        let slot_count = rules.quorum.slot_count() as u64;
        rows.sort_by_key(|(_, row)| {
            let path_index = match row.source {
                Source::Origin(_) => 0,
                Source::Repair(_) => 1,
                Source::Testimony(_) => 2,
            };
            let source_index = path_index * slot_count + u64::from(row.source.get_slot().0);
            let rank = (source_index + rotation) % (3 * slot_count);
            (rank, get_stored_ms(row))
        });
        rows
    }

    /// Records a leaf of an uncertified seal that is on this station's disk.
    pub fn mark_in_uncertified_seal(&mut self, leaf: &LeafRef<'_>) {
        self.add_stored_sensor(leaf.sensor());
        self.update_series(leaf.sensor(), |series, state| {
            series.touch(state);
            for (reading, marker) in leaf.iter() {
                series.has_forked |= marker == FORK_MARKER;
                let row =
                    (series.find_reading(reading).ok()).map(|offset| &mut series.rows[offset]);
                let Some(row) = row else {
                    series.log_copied_reading(state, reading.index, reading.timestamp_ms);
                    continue;
                };
                row.flags |= flag::IN_UNCERTIFIED_SEAL;
                if row.is_unsupported_testimony() {
                    series.log_stored_reading(state, reading.index, reading.timestamp_ms);
                }
            }
        });
    }
}
