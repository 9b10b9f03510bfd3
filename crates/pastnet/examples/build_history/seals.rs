//! Builds, signs and stores each hour's seal and checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::executor::block_on;
use pastnet_archive::{Archive, CheckpointId};
use pastnet_deployment::Deployment;
use pastnet_evidence::{Hash, LeafWriter, Registry, get_key_period, hash_leaf};
use pastnet_protocol::{CellId, ClockError, Payload, ReadingRef, SensorId};
use pastnet_storage::{OsFileSystem, Segment, SegmentStore, get_segment_directory};
use rayon::prelude::*;

use crate::checkpoints::RelevantRecords;
use crate::device::Device;
use crate::files::{UnsyncedFileSystem, link_directory, list_station_directories};
use crate::keyring::{CellSigners, Keyring};
use crate::plan::{HOUR_MS, MINUTE_MS, Plan};

/// The most hours of one task. Each task first opens an epoch of each key, which costs as much as 512 signatures.
const MAX_TASK_HOURS: u32 = 1024;
/// From the start of a seal's hour to its checkpoint, which follows the next seal.
const CHECKPOINT_DELAY_MS: u64 = 2 * HOUR_MS + 3 * MINUTE_MS;

pub struct History<'a> {
    pub plan: &'a Plan,
    pub deployment: &'a Deployment,
    pub registry: &'a Registry,
    pub keyring: &'a Keyring,
    /// Ascending by id.
    pub devices: &'a [Device<'a>],
}

impl History<'_> {
    /// Returns the canonical leaf of each device of `cell` that has a reading in `hour`.
    fn build_leaves(&self, cell: CellId, hour: u32) -> Result<Vec<(SensorId, Vec<u8>)>> {
        let first_index = self.devices.partition_point(|it| it.id.cell() < cell);
        let devices = (self.devices[first_index..].iter()).take_while(|it| it.id.cell() == cell);
        let (mut leaves, mut readings) = (Vec::new(), Vec::new());
        for device in devices {
            device.generate_readings(hour, &mut readings);
            if readings.is_empty() {
                continue;
            }
            let mut leaf = LeafWriter::new(device.id);
            for reading in &readings {
                let payload =
                    Payload::encode(ClockError::from_ms(4100), 0, &[Some(reading.value)])?;
                let entry = ReadingRef {
                    index: reading.index,
                    timestamp_ms: reading.timestamp_ms,
                    payload: &payload,
                };
                leaf.push(entry, reading.received_s);
            }
            leaves.push((device.id, leaf.finish()));
        }
        Ok(leaves)
    }

    /// Returns the end of the last hour of `cell` before `hour` that has a seal, or else 0.
    fn find_previous_end_ms(&self, cell: CellId, hour: u32) -> Result<u64> {
        for previous in (0..hour).rev() {
            if !self.build_leaves(cell, previous)?.is_empty() {
                return Ok(self.plan.get_hour_start_ms(previous + 1));
            }
        }
        Ok(0)
    }

    fn write_hours(
        &self,
        (cell, hours): (CellId, Range<u32>),
        store: &SegmentStore,
        archive: Option<(&Archive, &RelevantRecords)>,
    ) -> Result<()> {
        let (root, quorum) = (
            self.registry.fingerprint(),
            self.registry.parameters().quorum,
        );
        let (mut signers, keys) = (CellSigners::default(), (self.keyring, self.registry, cell));
        let mut covered_until_ms = self.find_previous_end_ms(cell, hours.start)?;
        for hour in hours {
            let (sensors, leaves): (Vec<_>, Vec<_>) =
                self.build_leaves(cell, hour)?.into_iter().unzip();
            if leaves.is_empty() {
                continue;
            }
            let start_ms = self.plan.get_hour_start_ms(hour);
            let mut segment = Segment::build(cell, &leaves)?;
            let (digest, period) = (segment.statement().digest(&root), get_key_period(start_ms));
            // A seal keeps `q + 1` signatures.
            segment.set_signatures(signers.sign_digest(
                keys,
                period + 1,
                &digest,
                quorum.size() + 1,
            )?);
            store.insert(&segment)?;
            let id = CheckpointId {
                first_ms: std::mem::replace(&mut covered_until_ms, start_ms + HOUR_MS),
                last_ms: start_ms + HOUR_MS - 1,
                seal_root: segment.id().root,
                as_of_ms: start_ms + CHECKPOINT_DELAY_MS,
            };
            if let Some((archive, records)) =
                archive.filter(|_| id.as_of_ms < self.plan.get_end_ms())
            {
                let hashes = leaves.iter().map(|leaf| hash_leaf(leaf));
                let leaf_hashes = Vec::from_iter(sensors.into_iter().zip(hashes));
                let sign_digest = |digest: &Hash| {
                    signers.sign_digest(keys, get_key_period(id.as_of_ms), digest, quorum.size())
                };
                let checkpoint =
                    records.build_checkpoint((&root, cell), &id, &leaf_hashes, sign_digest)?;
                block_on(archive.save_checkpoint(cell, &id, &checkpoint))?;
            }
        }
        Ok(())
    }

    /// Writes the seals of every station and, with `relevant_records`, the archive.
    pub fn write_files(
        &self,
        relevant_records: Option<&BTreeMap<CellId, RelevantRecords>>,
    ) -> Result<()> {
        let root = self.registry.fingerprint();
        let location = self.deployment.get_gateway_directory().join("archive");
        let open_archive = |_| {
            OsFileSystem::open(&location)?;
            let archive = Archive::open_without_sync(&location.to_string_lossy(), root)?;
            block_on(archive.save_registry(self.registry))?;
            anyhow::Ok(archive)
        };
        let archive = relevant_records.map(open_archive).transpose()?;
        let (stations, hour_count) = (
            list_station_directories(self.deployment)?,
            self.plan.hour_count,
        );
        let task_count = (4 * rayon::current_num_threads()).div_ceil(self.plan.cell_count);
        let task_hours = hour_count
            .div_ceil(task_count as u32)
            .clamp(6, MAX_TASK_HOURS);
        self.registry
            .list_cells()
            .into_par_iter()
            .try_for_each(|cell| {
                let members = (stations.iter())
                    .filter(|it| self.registry.get_slot(cell, it.station).is_some());
                let directories = Vec::from_iter(members.map(|it| it.get_data_directory()));
                let (source, others) = directories
                    .split_first()
                    .context("the cell has no member")?;
                let data = Arc::new(UnsyncedFileSystem(OsFileSystem::open(source)?));
                let segment_directory = get_segment_directory(cell);
                let first_hours = (0..hour_count).into_par_iter().step_by(task_hours as usize);
                first_hours.with_max_len(1).try_for_each(|first_hour| {
                    self.write_hours(
                        (cell, first_hour..hour_count.min(first_hour + task_hours)),
                        &SegmentStore::open(data.clone(), &segment_directory),
                        archive.as_ref().zip(relevant_records.map(|it| &it[&cell])),
                    )
                })?;
                let segments = source.join(&segment_directory);
                if archive.is_some() && segments.exists() {
                    let prefix = location.join(Archive::format_prefix(root));
                    link_directory(&segments, &prefix.join(&segment_directory))?;
                }
                // Includes the catalog: a station that finds segments without one treats its disk as stale.
                others
                    .iter()
                    .try_for_each(|target| link_directory(source, target))
            })
    }
}
