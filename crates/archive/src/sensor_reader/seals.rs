//! Supplies some sensors' excerpts of the seals, from a pack where one serves and otherwise from the
//! seals' own objects.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Excerpt, Hash, hash_leaf};
use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::SegmentReader;
use tokio::task::{JoinHandle, JoinSet};

use super::{BATCH_SIZE, Loaded, Parts, SensorReader, group_excerpts};
use crate::pack::PackedSensors;
use crate::{Archive, PackId};

/// Twice as far as a station searches on each side of a range.
const MAX_SEARCHED_SEALS: usize = 4096;
/// A pack has a whole month of each sensor, so it is read only for this many of its seals for each sensor.
const MIN_PACKED_SEALS: usize = 4;
/// The number of packs that are read ahead, divided by that of the sensors.
const READ_AHEAD_SENSOR_PACKS: usize = 4;

#[derive(Clone, Copy)]
struct ListedSeal {
    id: SegmentId,
    size_bytes: u64,
    /// The latest `last_ms` of the seals up to this one.
    latest_ms: u64,
    /// The newest pack that can have it.
    pack: Option<PackId>,
}

/// The signed seals that overlap a range, ascending.
pub(super) struct SealListing(Vec<ListedSeal>);

impl SealListing {
    pub async fn load(archive: &Archive, cell: CellId, range_ms: Range<u64>) -> Result<Self> {
        let mut seals = archive.list_segment_sizes(cell, range_ms.clone()).await?;
        seals.retain(|(id, _)| id.is_signed);
        let end_ms = (seals.iter().map(|(id, _)| id.last_ms.saturating_add(1))).max();
        let packs = (archive
            .list_packs(cell, range_ms.start..end_ms.unwrap_or(0))
            .await)
            .inspect_err(|error| tracing::warn!("reading whole seals instead of packs: {error:#}"))
            .unwrap_or_default();
        let mut latest_ms = 0;
        let list_seal = |(id, size_bytes): (SegmentId, u64)| {
            latest_ms = id.last_ms.max(latest_ms);
            ListedSeal {
                id,
                size_bytes,
                latest_ms,
                pack: PackId::select_newest(&packs, &id),
            }
        };
        Ok(Self(seals.into_iter().map(list_seal).collect()))
    }

    pub fn count_overlapping(&self, range_ms: Range<u64>) -> usize {
        self.list_overlapping(range_ms).count()
    }

    /// Iterates over the seals that end at or after `from_ms`.
    fn list_from(&self, from_ms: u64) -> impl Iterator<Item = &ListedSeal> + Clone {
        let first_index = self.0.partition_point(|seal| seal.latest_ms < from_ms);
        (self.0[first_index..].iter()).filter(move |seal| seal.id.last_ms >= from_ms)
    }

    fn list_overlapping(&self, range_ms: Range<u64>) -> impl Iterator<Item = &ListedSeal> + Clone {
        (self.list_from(range_ms.start)).take_while(move |seal| seal.id.first_ms < range_ms.end)
    }
}

enum PackState {
    Unread,
    Loading(JoinHandle<Result<PackedSensors>>),
    Loaded(PackedSensors),
}

pub(super) struct SealSource {
    archive: Archive,
    cell: CellId,
    sensors: Arc<BTreeSet<SensorId>>,
    listing: Arc<SealListing>,
    range_ms: Range<u64>,
    /// The packs that are worth reading, and have not failed.
    packs: BTreeMap<PackId, PackState>,
    /// The seals that were read whole and can be needed again.
    loaded_seals: BTreeMap<SegmentId, Loaded<Excerpt>>,
}

impl SealSource {
    /// The caller will ask for the seals in about `range_ms`, in about the order of time.
    pub fn new(
        archive: Archive,
        (cell, sensors): (CellId, Arc<BTreeSet<SensorId>>),
        listing: Arc<SealListing>,
        range_ms: Range<u64>,
    ) -> Self {
        let mut counts = BTreeMap::<PackId, usize>::new();
        for pack in (listing.list_overlapping(range_ms.clone())).filter_map(|seal| seal.pack) {
            *counts.entry(pack).or_default() += 1;
        }
        counts.retain(|_, count| {
            *count >= MIN_PACKED_SEALS * sensors.len().min(SensorReader::MAX_SENSOR_COUNT)
        });
        Self {
            archive,
            cell,
            sensors,
            listing,
            range_ms,
            packs: counts
                .into_keys()
                .map(|id| (id, PackState::Unread))
                .collect(),
            loaded_seals: BTreeMap::new(),
        }
    }

    /// Stops using each pack that gives `sensor` no leaf in one of its seals in `range_ms`. Returns whether there was one.
    pub fn distrust_incomplete_packs(&mut self, sensor: SensorId, range_ms: Range<u64>) -> bool {
        let count = self.packs.len();
        for seal in self.listing.list_overlapping(range_ms) {
            if let (Some(pack), Some(None)) = (seal.pack, self.find_packed_excerpt(seal, sensor)) {
                self.packs.remove(&pack);
            }
        }
        self.packs.len() < count
    }

    async fn load_pack(&mut self, id: PackId) {
        if matches!(self.packs.get(&id), None | Some(PackState::Loaded(_))) {
            return;
        }
        let count = 1 + READ_AHEAD_SENSOR_PACKS / self.sensors.len();
        for (&id, state) in self.packs.range_mut(id..).take(count) {
            if matches!(state, PackState::Unread) {
                let load =
                    PackedSensors::load(self.archive.clone(), self.cell, id, self.sensors.clone());
                *state = PackState::Loading(tokio::spawn(load));
            }
        }
        if let Some(PackState::Loading(task)) = self.packs.remove(&id) {
            match task.await.unwrap_or_else(|error| Err(error.into())) {
                Ok(pack) => drop(self.packs.insert(id, PackState::Loaded(pack))),
                Err(error) => tracing::warn!("reading whole seals instead of a pack: {error:#}"),
            }
        }
    }

    fn find_packed_excerpt(&self, seal: &ListedSeal, sensor: SensorId) -> Option<Option<Excerpt>> {
        match self.packs.get(&seal.pack?)? {
            PackState::Loaded(pack) => pack.find_excerpt((seal.id, seal.size_bytes), sensor),
            _ => None,
        }
    }

    /// Returns the excerpts of `sensor` in the seals that overlap `range_ms`, in the order of their ids.
    /// Each is followed by the testimony that its seal keeps.
    pub async fn read_excerpts(
        &mut self,
        sensor: SensorId,
        range_ms: Range<u64>,
    ) -> Result<Vec<Excerpt>> {
        let listing = self.listing.clone();
        for (_, state) in (self.packs.iter_mut()).filter(|(id, _)| id.last_ms < range_ms.start) {
            *state = PackState::Unread;
        }
        let (mut found, mut unread_ids) = (Vec::new(), Vec::new());
        for seal in listing.list_overlapping(range_ms.clone()) {
            if let Some(pack) = seal.pack {
                self.load_pack(pack).await;
            }
            let packed = self.find_packed_excerpt(seal, sensor);
            unread_ids.extend(
                Some(seal.id).filter(|id| packed.is_none() && !self.loaded_seals.contains_key(id)),
            );
            found.push((seal.id, packed));
        }
        if !unread_ids.is_empty() {
            self.loaded_seals
                .retain(|id, _| id.last_ms >= range_ms.start);
            let following = (listing.list_overlapping(range_ms.start..self.range_ms.end))
                .skip(found.len())
                .take(BATCH_SIZE)
                .filter(|seal| seal.pack.is_none_or(|pack| !self.packs.contains_key(&pack)));
            unread_ids.extend(
                following
                    .map(|seal| seal.id)
                    .filter(|id| !self.loaded_seals.contains_key(id)),
            );
            for ids in unread_ids.chunks(2 * BATCH_SIZE) {
                let batch = self.load_seals(ids).await;
                self.loaded_seals.extend(batch);
            }
        }
        let mut excerpts = Vec::new();
        for (id, packed) in found {
            match packed {
                Some(excerpt) => excerpts.extend(excerpt),
                None => {
                    let parts = self.loaded_seals[&id].require_intact()?.get(&sensor);
                    excerpts.extend(parts.into_iter().flatten().cloned());
                }
            }
        }
        Ok(excerpts)
    }

    async fn load_seals(&self, ids: &[SegmentId]) -> Vec<(SegmentId, Loaded<Excerpt>)> {
        let mut tasks = JoinSet::new();
        for &id in ids {
            let (archive, cell, sensors) =
                (self.archive.clone(), self.cell, Arc::clone(&self.sensors));
            tasks.spawn(async move {
                let result = read_seal(&archive, cell, &id, &sensors).await;
                (id, Loaded::new(result.map(|parts| (parts, None))))
            });
        }
        tasks.join_all().await
    }

    /// Returns the excerpts of the seals outside `range_ms` whose leaves of `sensor` have the hashes
    /// `missing`. A summary lists such a seal because it refutes one of its readings.
    pub async fn find_refuting_seals(
        &self,
        sensor: SensorId,
        range_ms: Range<u64>,
        mut missing: BTreeSet<Hash>,
    ) -> Result<Vec<Excerpt>> {
        let mut ids = self.archive.list_segments(self.cell, 0..u64::MAX).await?;
        ids.retain(|id| {
            id.is_signed && (id.last_ms < range_ms.start || id.first_ms >= range_ms.end)
        });
        ids.sort_by_key(|id| {
            (range_ms.start.saturating_sub(id.last_ms))
                .max(id.first_ms.saturating_sub(range_ms.end))
        });
        let (mut found, mut unread_error) = (Vec::new(), None);
        for id in ids.iter().take(MAX_SEARCHED_SEALS) {
            let mut parts = (read_seal(&self.archive, self.cell, id, &[sensor].into()).await)
                .unwrap_or_else(|error| {
                    unread_error.get_or_insert(error);
                    Parts::new()
                });
            let excerpts = parts.remove(&sensor).unwrap_or_default();
            if (excerpts.first()).is_some_and(|seal| missing.remove(&hash_leaf(&seal.leaf))) {
                found.extend(excerpts);
            }
            if missing.is_empty() {
                return Ok(found);
            }
        }
        unread_error.map_or(Ok(found), Err)
    }
}

/// Returns each sensor's excerpt of the seal `id`, followed by the testimony that the seal keeps.
async fn read_seal(
    archive: &Archive,
    cell: CellId,
    id: &SegmentId,
    sensors: &BTreeSet<SensorId>,
) -> Result<Parts<Excerpt>> {
    let bytes = archive.read_segment(cell, id).await?;
    let read_excerpts = |mut reader: SegmentReader<'_>| {
        let mut excerpts = Vec::new();
        for sensor in sensors {
            excerpts.extend(reader.read_excerpt(*sensor)?);
        }
        excerpts.extend(reader.read_testimony(sensors)?);
        Ok(group_excerpts(excerpts))
    };
    (SegmentReader::from_bytes(&bytes).and_then(read_excerpts))
        .with_context(|| format!("the archived segment {} is corrupt", hex::encode(id.root)))
}
