//! Which readings go into a segment, and how a signer checks another notary's choice.

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{LeafRef, LeafWriter, Parameters, get_key_period};
use pastnet_protocol::{MAX_PAYLOAD_BYTES, Quorum, ReadingRef};
use pastnet_storage::{Leaves, MAX_LEAF_BYTES, MAX_LEAF_READINGS, MAX_SEGMENT_LEAVES, Segment};

use super::schedule::get_turn_ms;
use crate::context::SlotIo;
use crate::ledger::{Ledger, Row, Series, flag};
use crate::read::MAX_REQUESTED_RANGES;

/// The canonical size to which a segment is cut: about 850,000 single-channel readings.
pub(super) const TARGET_SEGMENT_BYTES: usize = 6 << 20;
/// The largest canonical size of one reading: four varints and the payload.
const MAX_READING_BYTES: usize = 25 + MAX_PAYLOAD_BYTES;
/// About 1 MB in a response.
const MAX_UNSEALABLE_RANGES: usize = 65_536;

/// A witness that is later than this gives a later receive time, so its testimony changes nothing.
const WITNESS_DELAY_MS: u64 = 60_000;

/// Returns the `received_at` with which a seal can replace the certificate of `row`, if its signatures
/// count for the timestamps from `earliest_ms` on.
#[inline]
fn get_new_seal_time(series: &Series, row: &Row, quorum: Quorum, earliest_ms: u64) -> Option<u32> {
    (row.get_sealable_time(quorum))
        .filter(|_| row.timestamp_ms >= earliest_ms && !series.is_awaiting_withdrawal(row, quorum))
}

/// Answers `Request::ListUnsealable`.
pub fn list_unsealable(io: &SlotIo<'_>, to_ms: u64) -> Vec<(SensorRange, u32)> {
    let (context, ledger, quorum) = (io.context, io.store.ledger(), io.context.quorum());
    let length_ms = context.parameters().seal_interval_ms.max(1);
    let earliest_ms = (context.registry).get_earliest_timestamp_ms(context.signer.period());
    let (to_ms, mut scores) = (to_ms - to_ms % length_ms, BTreeMap::<_, u32>::new());
    for series in (ledger.list_series().iter()).map(|series| series.view_timestamps(0, to_ms)) {
        for row in series.rows().iter().filter(|row| row.timestamp_ms < to_ms) {
            if let Some(time) = row.get_receive_time(quorum)
                && get_new_seal_time(&series, row, quorum, earliest_ms).is_none()
            {
                let timeliness = series.classify_time(row.reading(), time.get_received_s());
                let key = (row.timestamp_ms / length_ms * length_ms, series.sensor());
                *scores.entry(key).or_default() +=
                    4 - timeliness as u32 + u32::from(time.trusted_s.is_some());
            }
        }
    }
    let create_range =
        |(start_ms, sensor)| SensorRange::new(sensor, start_ms, start_ms + length_ms);
    let latest = scores.into_iter().rev().take(MAX_UNSEALABLE_RANGES);
    Vec::from_iter(latest.map(|(key, score)| (create_range(key), score)))
}

/// Returns a function that gives the `received_at` of the certified readings that have all the testimony
/// that they are likely to get: that of every live slot, or what arrives within `delay_ms`. Sealing
/// sooner is safe, but testimony that lowers a `received_at` makes a reading need a second seal.
fn create_selector(io: &SlotIo<'_>, delay_ms: u64) -> impl Fn(&Series, &Row) -> Option<u32> {
    let context = io.context;
    let aged_until_s = (context.now.wall_ms.saturating_sub(delay_ms) / 1000) as u32;
    // Signers may already be in the next key period.
    let period = get_key_period(context.now.wall_ms + get_turn_ms(context.parameters()));
    // The peers may have sealed a reading from before the horizon, and would refuse it.
    let earliest_ms =
        (context.registry.get_earliest_timestamp_ms(period)).max(io.store.get_horizon_ms());
    let (quorum, live_slots) = (context.quorum(), context.live_slots);
    move |series, row| {
        get_new_seal_time(series, row, quorum, earliest_ms).filter(|received_s| {
            (live_slots - row.attested).is_empty() || *received_s <= aged_until_s
        })
    }
}

/// Returns the leaves of the readings that [`create_selector`] selects.
pub(super) fn select_leaves(io: &SlotIo<'_>, delay_ms: u64) -> impl Leaves {
    (io.store.ledger().list_series().iter()).filter_map(move |series| {
        let select = create_selector(io, delay_ms);
        (series.view_all_rows()).encode_leaf(|row| select(series, row))
    })
}

/// Counts the readings that [`create_selector`] selects, and those with a `received_at` before `cutoff_ms`.
pub(super) fn count_readings(io: &SlotIo<'_>, delay_ms: u64, cutoff_ms: u64) -> (usize, usize) {
    let select = create_selector(io, delay_ms);
    let (mut reading_count, mut early_count) = (0, 0);
    for series in io.store.ledger().list_series() {
        let view = series.view_all_rows();
        let rows = view.rows().iter().filter(|row| !row.has(flag::VARIANT));
        for received_s in rows.filter_map(|row| select(series, row)) {
            reading_count += 1;
            early_count += usize::from(u64::from(received_s) * 1000 < cutoff_ms);
        }
    }
    (reading_count, early_count)
}

/// Returns how long testimony may take. Under a backlog, selection waits less for it.
pub(super) fn get_selection_delay_ms(parameters: &Parameters, is_backlogged: bool) -> u64 {
    2 * parameters.testimony_interval_ms + if is_backlogged { 0 } else { WITNESS_DELAY_MS }
}

/// Returns true if `exact_count` is most of what any honest proposer must have selected, and a
/// fair part of what this notary would select now. `pruned_count` of them have left the ledger.
pub(super) fn is_enough_covered(io: &SlotIo<'_>, exact_count: usize, pruned_count: usize) -> bool {
    let delay_ms = get_selection_delay_ms(io.context.parameters(), false);
    let age_ms = delay_ms + get_turn_ms(io.context.parameters());
    let cutoff_ms = io.context.now.wall_ms.saturating_sub(age_ms);
    let (selected_count, aged_count) = count_readings(io, delay_ms, cutoff_ms);
    4 * exact_count >= (selected_count + pruned_count).max(3 * (aged_count + pruned_count))
}

/// Compares the proposed `segment` with `ledger`, unless no certificate could make it acceptable.
///
/// Returns the number of readings whose `received_at` equals the local one, which the seal would prune,
/// and the first ranges of those without a local certificate of the proposed time or an earlier one.
pub fn compare_leaves(ledger: &Ledger, segment: &Segment) -> Option<(usize, Vec<SensorRange>)> {
    let (mut exact_count, mut ranges) = (0, Vec::new());
    for leaf in segment.list_leaves() {
        let leaf = LeafRef::parse(&leaf).ok().filter(LeafRef::is_certifiable)?;
        let series = ledger.get_series(leaf.sensor())?.view_all_rows();
        // Returns the timestamp of a reading that lacks a certificate.
        let find_unsupported = |(reading, proposed_s): (ReadingRef<'_>, u32)| {
            let row = series.find_unsealed_row(reading);
            let received_s = row.and_then(|row| row.get_sealable_time(ledger.rules().quorum));
            let classify = |received_s| series.classify_time(reading, received_s);
            if received_s == Some(proposed_s) {
                exact_count += 1;
                return None;
            }
            // After a delivery limit was raised, the later time can be the timely one.
            let is_worse = |time_s| time_s > proposed_s || classify(time_s) > classify(proposed_s);
            (received_s.is_none_or(is_worse)).then_some(reading.timestamp_ms)
        };
        let timestamps = Vec::from_iter(leaf.iter().map(find_unsupported));
        let runs = (timestamps.split(Option::is_none)).filter_map(|run| {
            SensorRange::from_timestamps(leaf.sensor(), run.iter().flatten().copied())
        });
        ranges.extend(runs.take(MAX_REQUESTED_RANGES - ranges.len()));
    }
    Some((exact_count, ranges))
}

/// Returns true if `leaves` are near a size limit, so that a proposer may have had to omit readings.
pub(super) fn is_near_limit(leaves: impl Leaves) -> bool {
    let mut total_bytes = 0;
    (1..).zip(leaves).any(|(leaf_count, leaf)| {
        total_bytes += leaf.len();
        leaf_count >= MAX_SEGMENT_LEAVES / 2
            || total_bytes >= TARGET_SEGMENT_BYTES / 2
            || leaf.len() >= MAX_LEAF_BYTES / 2
            || LeafRef::parse(&leaf).is_ok_and(|leaf| leaf.len() >= MAX_LEAF_READINGS / 2)
    })
}

/// Cuts `leaves` to one segment of about `target_bytes`. Every sensor gives up the same share of its
/// latest readings, so none is starved.
pub(super) fn truncate_leaves(leaves: impl Leaves, target_bytes: usize) -> impl Leaves {
    let leaves = leaves.take(MAX_SEGMENT_LEAVES);
    let sizes = leaves.clone().map(|leaf| leaf.len().min(MAX_LEAF_BYTES));
    let total_bytes = sizes.sum::<usize>().max(target_bytes);
    leaves.map(move |bytes| {
        let max_bytes =
            bytes.len().min(MAX_LEAF_BYTES - MAX_READING_BYTES) * target_bytes / total_bytes;
        // A reading takes at least four bytes.
        if bytes.len() > max_bytes.min(4 * MAX_LEAF_READINGS)
            && let Ok(leaf) = LeafRef::parse(&bytes)
        {
            let mut head = LeafWriter::new(leaf.sensor());
            for (reading, received_s) in leaf.iter().take(MAX_LEAF_READINGS) {
                if head.is_empty() || head.as_bytes().len() < max_bytes {
                    head.push(reading, received_s);
                }
            }
            return head.finish();
        }
        bytes
    })
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::{CellId, SensorId};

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

    fn list_lengths(leaves: impl Leaves) -> Vec<usize> {
        Vec::from_iter(leaves.map(|leaf| LeafRef::parse(&leaf).unwrap().len()))
    }

    #[test]
    fn oversized_leaf_is_cut_and_marks_the_proposal_as_near_a_limit() {
        let leaves = [create_leaf(0, 3), create_leaf(1, MAX_LEAF_READINGS + 5)];
        let leaves = truncate_leaves(leaves.into_iter(), TARGET_SEGMENT_BYTES);
        assert_eq!(list_lengths(leaves.clone()), [3, MAX_LEAF_READINGS]);
        assert!(is_near_limit(leaves) && !is_near_limit([create_leaf(1, 5)].into_iter()));
    }

    #[test]
    fn every_sensor_gets_its_share_of_a_full_segment() {
        let leaves = [create_leaf(0, 1000), create_leaf(1, 1), create_leaf(2, 100)];
        let leaves = truncate_leaves(leaves.into_iter(), 3300);
        assert_eq!(list_lengths(leaves), [499, 1, 50]);
    }
}
