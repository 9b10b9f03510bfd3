//! Which readings go into a segment, and how a signer checks another notary's choice.

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{LeafRef, LeafWriter, Parameters, get_key_period};
use pastnet_protocol::{MAX_PAYLOAD_BYTES, Quorum};
use pastnet_storage::{MAX_LEAF_BYTES, MAX_LEAF_READINGS, MAX_SEGMENT_LEAVES};

use crate::context::Context;
use crate::ledger::{Ledger, Row, Series};
use crate::read::MAX_REQUESTED_RANGES;
use crate::slots::SlotSet;

/// The canonical size to which a segment is cut: about 850,000 single-channel readings.
pub(super) const TARGET_SEGMENT_BYTES: usize = 6 << 20;
/// The largest canonical size of one reading: four varints and the payload.
const MAX_READING_BYTES: usize = 25 + MAX_PAYLOAD_BYTES;

/// A witness that is later than this gives a later receive time, so its testimony changes nothing.
const WITNESS_DELAY_MS: u64 = 60_000;

/// Canonical leaves in ascending order of sensor.
pub(super) type Leaves = Vec<Vec<u8>>;

/// Decides which certified readings have all the testimony that they are likely to get. Sealing
/// sooner is safe, but testimony that lowers a `received_at` makes a reading need a second seal.
#[derive(Clone, Copy)]
pub(super) struct Selection {
    pub quorum: Quorum,
    pub live_slots: SlotSet,
    /// Readings received up to this Unix second do not wait for the live slots.
    pub aged_until_s: u32,
    /// The earliest timestamp for which a new signature counts.
    pub earliest_ms: u64,
}

impl Selection {
    /// Returns the rule for the next seal. Under a backlog it waits less for missing testimony.
    pub fn new(context: &Context<'_>, turn_ms: u64, is_backlogged: bool) -> Self {
        let (parameters, wall_ms) = (context.parameters(), context.now.wall_ms);
        let delay_ms = get_selection_delay_ms(parameters, is_backlogged);
        Self {
            quorum: parameters.quorum,
            live_slots: context.live_slots,
            aged_until_s: (wall_ms.saturating_sub(delay_ms) / 1000) as u32,
            // Signers may already be in the next key period.
            earliest_ms: context
                .registry
                .get_earliest_timestamp_ms(get_key_period(wall_ms + turn_ms)),
        }
    }

    /// Returns the `received_at` of `row` if it belongs in the next seal.
    pub fn select_row(&self, series: &Series, row: &Row) -> Option<u32> {
        let received_s = row.get_sealable_time(self.quorum).filter(|_| {
            row.timestamp_ms >= self.earliest_ms && !series.is_awaiting_withdrawal(row, self.quorum)
        })?;
        ((self.live_slots - row.attested).is_empty() || received_s <= self.aged_until_s)
            .then_some(received_s)
    }

    /// Iterates over the `received_at` of the selected readings.
    pub fn list_times(self, ledger: &Ledger) -> impl Iterator<Item = u32> {
        ledger.list_series().iter().flat_map(move |series| {
            series
                .view_all_rows()
                .rows()
                .iter()
                .filter_map(|row| self.select_row(series, row))
                .collect::<Vec<_>>()
        })
    }

    /// Returns one leaf per sensor with the selected readings, their count and their earliest `received_at`.
    pub fn collect_leaves(&self, ledger: &Ledger) -> (Leaves, usize, u32) {
        let (mut reading_count, mut earliest_s) = (0, u32::MAX);
        let mut select = |series: &Series, row: &Row| {
            let received_s = self.select_row(series, row)?;
            (reading_count, earliest_s) = (reading_count + 1, earliest_s.min(received_s));
            Some(received_s)
        };
        let leaves = ledger
            .list_series()
            .iter()
            .filter_map(|series| {
                series
                    .view_all_rows()
                    .encode_leaf(|row| select(series, row))
            })
            // A station's memory peaks here, when it holds a whole interval of rows.
            .map(|leaf| leaf.into_boxed_slice().into_vec())
            .collect();
        (leaves, reading_count, earliest_s)
    }
}

/// Returns how long testimony may take.
pub(super) fn get_selection_delay_ms(parameters: &Parameters, is_backlogged: bool) -> u64 {
    2 * parameters.testimony_interval_ms + if is_backlogged { 0 } else { WITNESS_DELAY_MS }
}

/// Returns true if `exact_count` is most of what any honest proposer must have selected, and a
/// fair part of what this notary would select now. `pruned_count` of them have left the ledger.
pub(super) fn is_enough_covered(
    context: &Context<'_>,
    ledger: &Ledger,
    turn_ms: u64,
    exact_count: usize,
    pruned_count: usize,
) -> bool {
    let selection = Selection::new(context, turn_ms, false);
    let aged_until_s = selection
        .aged_until_s
        .saturating_sub((turn_ms / 1000) as u32);
    let (selected_count, aged_count) =
        (selection.list_times(ledger)).fold((0, 0), |(selected, aged), received_s| {
            (selected + 1, aged + usize::from(received_s <= aged_until_s))
        });
    4 * exact_count >= (selected_count + pruned_count).max(3 * (aged_count + pruned_count))
}

/// A proposal compared with the local certificates.
#[derive(Default)]
pub(super) struct Comparison {
    /// Readings whose proposed `received_at` equals the local one, which the seal would prune.
    pub exact_count: usize,
    /// The first readings that have no local certificate with the proposed time or an earlier one.
    pub unsupported: Vec<SensorRange>,
}

/// Compares `leaves` with the ledger. Returns `None` if no certificate could make them acceptable.
pub(super) fn compare_leaves(ledger: &Ledger, leaves: &[Vec<u8>]) -> Option<Comparison> {
    let mut comparison = Comparison::default();
    for leaf in leaves {
        let leaf = LeafRef::parse(leaf).ok().filter(LeafRef::is_certifiable)?;
        let (sensor, series) = (
            leaf.sensor(),
            ledger.get_series(leaf.sensor())?.view_all_rows(),
        );
        let mut is_range_open = false;
        for (reading, proposed_s) in leaf.iter() {
            let row = series.find_unsealed_row(reading);
            let received_s = row.and_then(|row| row.get_sealable_time(ledger.rules().quorum));
            let classify = |received_s| series.classify_time(reading.timestamp_ms, received_s);
            comparison.exact_count += usize::from(received_s == Some(proposed_s));
            // After a delivery limit was raised, the later time can be the timely one.
            let is_unsupported = received_s.is_none_or(|received_s| {
                received_s > proposed_s || classify(received_s) > classify(proposed_s)
            });
            let (from_ms, to_ms) = (reading.timestamp_ms, reading.timestamp_ms.saturating_add(1));
            match comparison.unsupported.last_mut() {
                Some(range) if is_unsupported && is_range_open => {
                    range.to_ms = range.to_ms.max(to_ms)
                }
                _ => comparison
                    .unsupported
                    .extend(is_unsupported.then_some(SensorRange {
                        sensor,
                        from_ms,
                        to_ms,
                    })),
            }
            is_range_open = is_unsupported;
            if comparison.unsupported.len() == MAX_REQUESTED_RANGES {
                return Some(comparison);
            }
        }
    }
    Some(comparison)
}

/// Returns true if `leaves` are near a size limit, so that a proposer may have had to omit readings.
pub(super) fn is_near_limit(leaves: &[Vec<u8>]) -> bool {
    let has_many_readings = |leaf: &[u8]| {
        leaf.len() >= MAX_LEAF_READINGS
            && LeafRef::parse(leaf).is_ok_and(|leaf| leaf.len() >= MAX_LEAF_READINGS / 2)
    };
    leaves.len() >= MAX_SEGMENT_LEAVES / 2
        || leaves.iter().map(Vec::len).sum::<usize>() >= TARGET_SEGMENT_BYTES / 2
        || leaves
            .iter()
            .any(|leaf| leaf.len() >= MAX_LEAF_BYTES / 2 || has_many_readings(leaf))
}

/// Splits `leaves` into a part that fits one segment of about `target_bytes`, and the remainder.
/// Every sensor gives up the same share of its latest readings, so none is starved.
pub(super) fn split_leaves(mut leaves: Leaves, target_bytes: usize) -> (Leaves, Leaves) {
    let excess = leaves.split_off(leaves.len().min(MAX_SEGMENT_LEAVES));
    let total_bytes = leaves
        .iter()
        .map(|leaf| leaf.len().min(MAX_LEAF_BYTES))
        .sum::<usize>()
        .max(target_bytes);
    let (mut taken, mut remainder) = (Vec::new(), Vec::new());
    for bytes in leaves {
        let max_bytes =
            bytes.len().min(MAX_LEAF_BYTES - MAX_READING_BYTES) * target_bytes / total_bytes;
        // A reading takes at least four bytes.
        if bytes.len() <= max_bytes.min(4 * MAX_LEAF_READINGS) {
            taken.push(bytes);
            continue;
        }
        let Ok(leaf) = LeafRef::parse(&bytes) else {
            continue;
        };
        let (mut head, mut tail) = (
            LeafWriter::new(leaf.sensor()),
            LeafWriter::new(leaf.sensor()),
        );
        for (entry_index, (reading, received_s)) in leaf.iter().enumerate() {
            let fits = entry_index == 0
                || (entry_index < MAX_LEAF_READINGS && head.as_bytes().len() < max_bytes);
            if fits { &mut head } else { &mut tail }.push(reading, received_s);
        }
        taken.push(head.finish());
        remainder.extend((!tail.is_empty()).then(|| tail.finish()));
    }
    remainder.extend(excess);
    (taken, remainder)
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::{CellId, ReadingRef, SensorId};

    use super::*;

    fn create_leaf(number: u32, reading_count: usize) -> Vec<u8> {
        let mut writer = LeafWriter::new(SensorId::new(CellId(0), number));
        for index in 0..reading_count as u32 {
            writer.push(
                ReadingRef {
                    index,
                    timestamp_ms: index.into(),
                    payload: &[0, 1],
                },
                9,
            );
        }
        writer.finish()
    }

    fn count_readings(leaves: &[Vec<u8>]) -> Vec<usize> {
        leaves
            .iter()
            .map(|leaf| LeafRef::parse(leaf).unwrap().len())
            .collect()
    }

    #[test]
    fn oversized_leaf_is_cut_and_marks_the_proposal_as_near_a_limit() {
        let (taken, remainder) = split_leaves(
            vec![create_leaf(0, 3), create_leaf(1, MAX_LEAF_READINGS + 5)],
            TARGET_SEGMENT_BYTES,
        );
        assert_eq!(
            (count_readings(&taken), count_readings(&remainder)),
            (vec![3, MAX_LEAF_READINGS], vec![5])
        );
        assert!(is_near_limit(&taken) && !is_near_limit(&remainder));
    }

    #[test]
    fn every_sensor_gets_its_share_of_a_full_segment() {
        let (taken, remainder) = split_leaves(
            vec![create_leaf(0, 1000), create_leaf(1, 1), create_leaf(2, 100)],
            3300,
        );
        assert_eq!(
            (count_readings(&taken), count_readings(&remainder)),
            (vec![499, 1, 50], vec![501, 50])
        );
    }
}
