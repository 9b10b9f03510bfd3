//! Repeats the read around a skipped index. A verifier accepts the absence of a reading only under
//! summaries that were signed well after the receipt of the next one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use pastnet_archive::CheckpointId;
use pastnet_client::Query;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_evidence::{Hash, Reading, get_leaf_sensor, is_certified, list_leaf_entries};
use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::SegmentReader;
use pastnet_verify::CERTIFICATION_DELAY_MS;

use crate::{Archiver, RECENT_SEAL_INTERVALS};
use pastnet_replica::{LimitedScan, QuorumStatus, RowDetail};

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
pub(crate) struct SkippedIndexTracker {
    scanned_roots: BTreeSet<Hash>,
    /// The highest certified index of each sensor, and its timestamp.
    last_readings: BTreeMap<SensorId, (u32, u64)>,
    pending_reads: Vec<PendingRead>,
}

/// A certified reading that does not continue the previous one of its sensor.
#[derive(Debug, PartialEq)]
struct RunStart {
    sensor: SensorId,
    index: u32,
    timestamp_ms: u64,
    received_s: u32,
    /// The index and the timestamp of the certified reading before it, if the tracker knows them. It
    /// does not for a delayed reading, nor for a sensor's first one since the gateway's start.
    previous: Option<(u32, u64)>,
}

impl PendingRead {
    /// Returns the read that `starts` need, which are in the order of their sensors.
    fn from_run_starts(seal_root: Hash, starts: &[RunStart]) -> Option<Self> {
        let (mut ranges, mut latest_received_s) = (Vec::<SensorRange>::new(), 0);
        for start in starts {
            if let Some((index, previous_ms)) = start.previous
                && start.index.saturating_sub(index) > 1
                && previous_ms < start.timestamp_ms
            {
                // One range for each sensor bounds the number of queries.
                let earlier = ranges.pop_if(|range| range.sensor == start.sensor);
                let from_ms = earlier.map_or(previous_ms, |range| range.from_ms.min(previous_ms));
                let to_ms = start.timestamp_ms.saturating_add(1);
                ranges.push(SensorRange::new(start.sensor, from_ms, to_ms));
                latest_received_s = latest_received_s.max(start.received_s);
            }
        }
        (!ranges.is_empty()).then(|| Self {
            seal_root,
            ranges,
            min_as_of_ms: u64::from(latest_received_s) * 1000 + CERTIFICATION_DELAY_MS,
        })
    }
}

impl SkippedIndexTracker {
    fn add_seal(&mut self, leaves: &[Vec<u8>]) -> Vec<RunStart> {
        let mut starts = Vec::new();
        for leaf in leaves {
            let Some(sensor) = get_leaf_sensor(leaf) else {
                continue;
            };
            let (mut previous_index, mut last) = (None, self.last_readings.get(&sensor).copied());
            for (reading, received_s) in
                list_leaf_entries(leaf).filter(|entry| is_certified(entry.1))
            {
                let previous = last.filter(|(index, _)| *index < reading.index);
                let known_indices = [previous_index, previous.map(|(index, _)| index)];
                if !known_indices.contains(&reading.index.checked_sub(1)) && reading.index > 0 {
                    starts.push(RunStart {
                        sensor,
                        index: reading.index,
                        timestamp_ms: reading.timestamp_ms,
                        received_s,
                        previous,
                    });
                }
                previous_index = Some(reading.index);
                last = last.max(Some((reading.index, reading.timestamp_ms)));
            }
            self.last_readings.extend(last.map(|last| (sensor, last)));
        }
        starts
    }
}

impl Archiver {
    /// Takes a further checkpoint for each recent one of `seals` that skips an index, once it is due.
    /// Each of `seals` must be among `checkpoints`, so that the archive's coverage does not change.
    pub(crate) async fn cover_skipped_indices(
        &self,
        cell: CellId,
        mut seals: Vec<SegmentId>,
        checkpoints: &[CheckpointId],
    ) -> Result<()> {
        seals.sort_by_key(|id| id.last_ms);
        let (earlier_seals, recent_seals) =
            seals.split_at(seals.len().saturating_sub(RECENT_SEAL_INTERVALS as usize));
        let lock_trackers =
            || (self.skipped_index_trackers.lock()).expect("no panic occurs under this lock");
        let mut tracker = lock_trackers().remove(&cell).unwrap_or_default();
        // Otherwise each sensor needs a search, for which a new gateway asks the stations.
        if tracker.last_readings.is_empty()
            && let Some(&seal) = earlier_seals.last()
        {
            let file = self.read_intact_segment(cell, seal).await?;
            tracker.add_seal(&SegmentReader::from_bytes(&file)?.read_all_leaves()?);
        }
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
            if tracker.scanned_roots.contains(&seal.root) {
                continue;
            }
            let file = self.read_intact_segment(cell, *seal).await?;
            let leaves = SegmentReader::from_bytes(&file)?.read_all_leaves()?;
            let mut starts = tracker.add_seal(&leaves);
            for start in starts.iter_mut().filter(|start| start.previous.is_none()) {
                start.previous = self.find_previous_reading(start).await?;
            }
            (tracker.pending_reads).extend(PendingRead::from_run_starts(seal.root, &starts));
            tracker.scanned_roots.insert(seal.root);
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

    /// Returns the index and the timestamp of the last certified reading before `start`.
    async fn find_previous_reading(&self, start: &RunStart) -> Result<Option<(u32, u64)>> {
        let registry = self.client.get_registry();
        let Some(definition) = registry.get_sensor(start.sensor) else {
            return Ok(None);
        };
        let scan = LimitedScan {
            sensor: start.sensor,
            definition,
            range_ms: 0..start.timestamp_ms.saturating_add(1),
            is_descending: true,
            count: 1,
            detail: RowDetail::Values,
        };
        let mut quorum_status = QuorumStatus::default();
        let is_earlier = |reading: &Reading| reading.is_certified() && reading.index < start.index;
        let readings = (scan
            .collect_readings(&self.replica, &mut quorum_status, is_earlier)
            .await)?;
        ensure!(quorum_status.has_quorum(), "the cell has no quorum");
        Ok((readings.first()).map(|reading| (reading.index, reading.timestamp_ms)))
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
        let mut add_seal = |number, leaves: &[Vec<u8>]| {
            PendingRead::from_run_starts([number; 32], &tracker.add_seal(leaves))
        };
        let reads = [
            add_seal(1, &[create_leaf(0, &[4, 5]), create_leaf(1, &[0])]),
            add_seal(2, &[create_leaf(0, &[7, 9]), create_leaf(1, &[1])]),
            add_seal(3, &[create_leaf(0, &[6, 10])]),
        ];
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
        assert_eq!(reads, [None, Some(expected), None]);
    }

    #[test]
    fn predecessor_of_a_first_or_delayed_reading_is_looked_up() {
        let mut tracker = SkippedIndexTracker::default();
        let mut list_unknown_indices = |indices: &[u32]| {
            let starts = tracker.add_seal(&[create_leaf(0, indices)]).into_iter();
            Vec::from_iter(
                starts
                    .filter(|start| start.previous.is_none())
                    .map(|start| start.index),
            )
        };
        assert_eq!(list_unknown_indices(&[2, 3, 9]), [2]);
        assert_eq!(list_unknown_indices(&[5, 6, 10]), [5]);
    }
}
