//! Packs: a month's seals, rearranged so that a reader fetches one sensor by byte range.
//!
//! A pack is derived. Readers take the list of seals from the seals' own names, check each excerpt against
//! the root in such a name, and read the seal itself whenever the pack does not serve.
//!
//! Its [sections](crate::sections) are the signatures of all seals, the [`BlockProof`]s of each block of
//! sensors, and the compressed leaves of each sensor. Both lists are in the order of the seals.

mod builder;
mod reader;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use pastnet_evidence::Hash;
use pastnet_evidence::read::SegmentId;
use pastnet_protocol::{CellId, SensorId};
use serde::{Deserialize, Serialize};

pub use builder::PackBuilder;
use rayon::{ThreadPool, ThreadPoolBuilder};
pub(crate) use reader::PackedSensors;

use crate::layout::ObjectName;
use crate::sections::SectionReader;
use crate::{Archive, PackId};

/// Sensors whose ids differ only in this many low bits share their audit paths. With 3, a pack has 72
/// bytes of proof for each leaf of a full cell instead of 320, and a reader of one sensor fetches 576.
const BLOCK_BITS: u32 = 3;

fn get_block(sensor: SensorId) -> u32 {
    sensor.0 >> BLOCK_BITS
}

fn get_block_bit(sensor: SensorId) -> u8 {
    1 << (sensor.0 % (1 << BLOCK_BITS))
}

#[derive(Serialize, Deserialize)]
struct PackedSeal {
    id: SegmentId,
    /// The size of the seal's object. If that changes, the seal has got other signatures.
    size_bytes: u64,
    leaf_count: u32,
    signature_numbers: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
struct PackIndex {
    seals: Vec<PackedSeal>,
    /// Ascending. Their sections follow that of the signatures.
    blocks: Vec<u32>,
    /// Ascending. Their sections follow those of the blocks.
    sensors: Vec<SensorId>,
}

/// The joint inclusion proof of one block's leaves in one seal.
#[derive(Serialize, Deserialize)]
struct BlockProof {
    /// In [`PackIndex::seals`].
    seal_index: usize,
    /// The [`get_block_bit`] of each sensor with a leaf.
    sensor_bits: u8,
    first_leaf_index: u32,
    leaf_hashes: Vec<Hash>,
    nodes: Vec<Hash>,
}

/// Runs `task`, which uses rayon and waits for nothing else. It gets threads of its own, because the callers that
/// wait for it can be all the threads of any other pool.
async fn run_parallel_task<T: Send + 'static>(
    task: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    static THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
        let builder = ThreadPoolBuilder::new().thread_name(|_| "pack".to_owned());
        builder.build().expect("the process can start threads")
    });
    tokio::task::spawn_blocking(|| THREADS.install(task)).await?
}

impl Archive {
    /// Stores the pack of `builder`, which must have a seal. It serves the seals that end in `range_ms`.
    pub async fn save_pack(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
        created_ms: u64,
        builder: PackBuilder,
    ) -> Result<PackId> {
        let (index_hash, parts) = tokio::task::spawn_blocking(|| builder.finish()).await??;
        let id = PackId {
            first_ms: range_ms.start,
            last_ms: range_ms.end - 1,
            created_ms,
            index_hash,
        };
        self.store.write_parts(&id.format_path(cell), parts).await?;
        Ok(id)
    }

    /// Returns the packs whose seals can end in `range_ms`, ascending.
    pub async fn list_packs(&self, cell: CellId, range_ms: Range<u64>) -> Result<Vec<PackId>> {
        self.list_names(cell, range_ms).await
    }

    /// Returns the signed seals that end in `range_ms`, with the sizes of their objects, in the order of a pack.
    pub async fn list_packable_seals(
        &self,
        cell: CellId,
        range_ms: &Range<u64>,
    ) -> Result<Vec<(SegmentId, u64)>> {
        let mut seals = self.list_segment_sizes(cell, range_ms.clone()).await?;
        seals.retain(|(id, _)| id.is_signed && range_ms.contains(&id.last_ms));
        seals.sort_by_key(|(id, _)| (id.last_ms, *id));
        Ok(seals)
    }

    /// Reads the whole pack `id`, and returns the number of the seals in `builder` that it lacks, or has another
    /// copy of. The inner error means that it is damaged, or has the same seals with other content.
    pub async fn compare_pack(
        &self,
        cell: CellId,
        id: PackId,
        builder: PackBuilder,
    ) -> Result<Result<usize>> {
        let expected_seals = builder.list_seals();
        let (expected_hash, _) = tokio::task::spawn_blocking(|| builder.finish()).await??;
        let compare = async {
            let reader = open_pack(self, cell, id).await?;
            for number in 0..reader.count_sections() {
                reader.read_section(number).await?;
            }
            let seals =
                BTreeSet::from_iter((reader.content.seals.iter()).map(|it| (it.id, it.size_bytes)));
            let missing_count = expected_seals.difference(&seals).count();
            ensure!(
                missing_count > 0 || id.index_hash == expected_hash,
                "it differs from its seals"
            );
            Ok(missing_count)
        };
        match compare.await {
            // If the storage fails, the pack may be intact.
            Err(error)
                if self
                    .list_packs(cell, id.first_ms..id.last_ms)
                    .await
                    .is_err() =>
            {
                Err(error)
            }
            result => Ok(result),
        }
    }
}

async fn open_pack(
    archive: &Archive,
    cell: CellId,
    id: PackId,
) -> Result<SectionReader<PackIndex>> {
    let path = id.format_path(cell);
    let reader = SectionReader::open(&archive.store, path.clone()).await?;
    ensure!(
        reader.index_hash == id.index_hash,
        "the index of {path} is not the one that its name states"
    );
    Ok(reader)
}
