//! Repeats the read around a skipped index. A verifier accepts the absence of a reading only under
//! summaries that were signed well after the receipt of the next one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use pastnet_archive::CheckpointId;
use pastnet_client::Query;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_evidence::{Hash, get_leaf_sensor, is_certified, list_leaf_entries};
use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::SegmentReader;
use pastnet_verify::CERTIFICATION_DELAY_MS;

use super::{Archiver, RECENT_SEAL_INTERVALS};

/// By how much the stations' clocks can lag the gateway's.
const CLOCK_MARGIN_MS: u64 = 5_000;

/// The skipped indices before the readings of one seal.
#[derive(Debug, PartialEq)]
struct PendingRead {
    seal_root: Hash,
    /// Each includes the readings on both sides of a skipped index.
    ranges: Vec<SensorRange>,
    /// The as-of time that the summaries need.
    min_as_of_ms: u64,
}

impl PendingRead {
    fn is_stored_as(&self, id: &CheckpointId) -> bool {
        id.seal_root == self.seal_root
            && id.as_of_ms >= self.min_as_of_ms
            && self.ranges.iter().map(|range| range.from_ms).min() == Some(id.first_ms)
            && self.ranges.iter().map(|range| range.to_ms - 1).max() == Some(id.last_ms)
    }
}

/// Follows the indices of one cell's sensors. After a restart, the recent seals restore it.
#[derive(Default)]
pub(super) struct SkippedIndexTracker {
    scanned_roots: BTreeSet<Hash>,
    /// The highest certified index of each sensor, and its timestamp.
    last_readings: BTreeMap<SensorId, (u32, u64)>,
    pending_reads: Vec<PendingRead>,
}

impl SkippedIndexTracker {
    fn add_seal(&mut self, seal_root: Hash, leaves: &[Vec<u8>]) {
        let (mut ranges, mut latest_received_s) = (Vec::<SensorRange>::new(), 0);
        for leaf in leaves {
            let Some(sensor) = get_leaf_sensor(leaf) else {
                continue;
            };
            let certified = list_leaf_entries(leaf).filter(|entry| is_certified(entry.1));
            for (reading, received_s) in certified {
                let current = (reading.index, reading.timestamp_ms);
                let last = self.last_readings.entry(sensor).or_insert(current);
                if reading.index.saturating_sub(last.0) > 1 && last.1 < reading.timestamp_ms {
                    // One range for each sensor bounds the number of queries.
                    let earlier = ranges.pop_if(|range| range.sensor == sensor);
                    let from_ms = earlier.map_or(last.1, |range| range.from_ms.min(last.1));
                    let to_ms = reading.timestamp_ms.saturating_add(1);
                    ranges.push(SensorRange::new(sensor, from_ms, to_ms));
                    latest_received_s = latest_received_s.max(received_s);
                }
                *last = current.max(*last);
            }
        }
        if !ranges.is_empty() {
            self.pending_reads.push(PendingRead {
                seal_root,
                ranges,
                min_as_of_ms: u64::from(latest_received_s) * 1000 + CERTIFICATION_DELAY_MS,
            });
        }
    }
}

impl Archiver {
    /// Takes a further checkpoint for each recent one of `seals` that skips an index, once it is due.
    /// Each of `seals` must be among `checkpoints`, so that the archive's coverage does not change.
    pub(super) async fn cover_skipped_indices(
        &self,
        cell: CellId,
        mut seals: Vec<SegmentId>,
        checkpoints: &[CheckpointId],
    ) -> Result<()> {
        seals.sort_by_key(|id| id.last_ms);
        let recent_seals = &seals[seals.len().saturating_sub(RECENT_SEAL_INTERVALS as usize)..];
        let lock_trackers =
            || (self.skipped_index_trackers.lock()).expect("no panic occurs under this lock");
        let mut tracker = lock_trackers().remove(&cell).unwrap_or_default();
        let result = (self.update_tracker(cell, &mut tracker, recent_seals, checkpoints)).await;
        lock_trackers().insert(cell, tracker);
        result
    }

    async fn update_tracker(
        &self,
        cell: CellId,
        tracker: &mut SkippedIndexTracker,
        seals: &[SegmentId],
        checkpoints: &[CheckpointId],
    ) -> Result<()> {
        (tracker.scanned_roots).retain(|root| seals.iter().any(|seal| seal.root == *root));
        for seal in seals {
            // A seal that cannot be read is not retried: its readings then count as skipped.
            if tracker.scanned_roots.insert(seal.root) {
                let file = self.archive.read_segment(cell, seal).await?;
                let leaves = SegmentReader::from_bytes(&file)?.read_all_leaves()?;
                tracker.add_seal(seal.root, &leaves);
            }
        }
        let pending_reads = &mut tracker.pending_reads;
        pending_reads.retain(|read| !checkpoints.iter().any(|id| read.is_stored_as(id)));
        let is_due = |read: &PendingRead| read.min_as_of_ms + CLOCK_MARGIN_MS <= get_wall_time_ms();
        while let Some(index) = pending_reads.iter().position(is_due) {
            let read = &pending_reads[index];
            let queries = (read.ranges.iter())
                .map(|range| Query::new(vec![range.sensor], range.from_ms, range.to_ms));
            (self.take_checkpoint(cell, read.seal_root, queries.collect())).await?;
            pending_reads.remove(index);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::encode_leaf_entries;
    use pastnet_protocol::ReadingRef;

    use super::*;

    /// Reading `index` is taken at `100 + index` s, and received 1 s later.
    fn create_leaf(sensor: u32, indices: &[u32]) -> Vec<u8> {
        let entries = indices.iter().map(|&index| {
            let reading = ReadingRef {
                index,
                timestamp_ms: u64::from(100 + index) * 1000,
                payload: &[0x50],
            };
            (reading, 101 + index)
        });
        encode_leaf_entries(SensorId(sensor), entries)
    }

    #[test]
    fn only_a_skipped_index_is_read_again() {
        let mut tracker = SkippedIndexTracker::default();
        tracker.add_seal([1; 32], &[create_leaf(0, &[4, 5]), create_leaf(1, &[0])]);
        tracker.add_seal([2; 32], &[create_leaf(0, &[7, 9]), create_leaf(1, &[1])]);
        tracker.add_seal([3; 32], &[create_leaf(0, &[6, 10])]);
        let expected = PendingRead {
            seal_root: [2; 32],
            ranges: vec![SensorRange::new(SensorId(0), 105_000, 109_001)],
            min_as_of_ms: 170_000,
        };
        let create_id = |as_of_ms| CheckpointId {
            first_ms: 105_000,
            last_ms: 109_000,
            seal_root: [2; 32],
            as_of_ms,
        };
        assert!(expected.is_stored_as(&create_id(170_000)));
        assert!(!expected.is_stored_as(&create_id(169_999)));
        assert_eq!(tracker.pending_reads, [expected]);
    }
}
