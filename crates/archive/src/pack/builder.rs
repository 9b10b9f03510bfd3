//! Rearranges seals into a pack.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{
    Hash, MerkleTree, Signature, SignatureTable, get_leaf_sensor, hash_leaf, merge_paths,
};
use pastnet_protocol::SensorId;
use pastnet_storage::{Leaf, SegmentReader};
use rayon::prelude::*;

use super::{BlockProof, PackIndex, PackedSeal, get_block, get_block_bit};
use crate::sections::encode_object;

/// A pack in memory. Equal calls give equal packs.
#[derive(Default)]
pub struct PackBuilder {
    seals: Vec<(PackedSeal, Vec<Signature>)>,
    block_sections: BTreeMap<u32, Vec<u8>>,
    pub(super) sensor_sections: BTreeMap<SensorId, Vec<u8>>,
}

struct DecodedSeal {
    seal: (PackedSeal, Vec<Signature>),
    leaves: Vec<(SensorId, Vec<u8>)>,
    tree: MerkleTree,
}

/// Returns `None` for a seal that keeps testimony, which readers take from its own object.
fn decode_seal(id: SegmentId, file: &[u8]) -> Result<Option<DecodedSeal>> {
    let reader = SegmentReader::from_bytes(file)?;
    if reader.has_testimony() {
        return Ok(None);
    }
    let leaves = reader.read_all_leaves()?;
    let tree = MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
    ensure!(tree.root() == id.root, "its leaves have another root");
    let seal = PackedSeal {
        id,
        size_bytes: file.len() as u64,
        leaf_count: leaves.len() as u32,
        signature_numbers: Vec::new(),
    };
    let name_leaf = |leaf: Vec<u8>| Some((get_leaf_sensor(&leaf)?, leaf));
    Ok(Some(DecodedSeal {
        seal: (seal, reader.signatures().to_vec()),
        leaves: (leaves.into_iter().map(name_leaf).collect::<Option<_>>())
            .context("a leaf is truncated")?,
        tree,
    }))
}

impl PackBuilder {
    /// The number of seals to add at a time. Each sensor's leaves of one call are compressed together.
    const BATCH_SEAL_COUNT: usize = 24;

    /// Returns the pack of `seals`, which ascend by `last_ms`. `read_file` gives the object of each.
    pub async fn load<F: Future<Output = Result<Vec<u8>>>>(
        seals: &[(SegmentId, u64)],
        read_file: impl Fn(SegmentId) -> F,
    ) -> Result<Self> {
        let mut builder = Self::default();
        for batch in seals.chunks(Self::BATCH_SEAL_COUNT) {
            let ids = Vec::from_iter(batch.iter().map(|(id, _)| *id));
            let files = try_join_all(Vec::from_iter(ids.iter().copied().map(&read_file))).await?;
            let files = Vec::from_iter(ids.into_iter().zip(files));
            let add_files = move || builder.add_seals(&files).map(|()| builder);
            builder = super::run_parallel_task(add_files).await?;
        }
        Ok(builder)
    }

    /// Adds the signed seals `files`, on all cores.
    pub(super) fn add_seals(&mut self, files: &[(SegmentId, Vec<u8>)]) -> Result<()> {
        let decode_file = |(id, file): &(SegmentId, Vec<u8>)| {
            decode_seal(*id, file).with_context(|| {
                format!("the archived segment {} is corrupt", hex::encode(id.root))
            })
        };
        let decoded: Vec<_> = files.par_iter().map(decode_file).collect::<Result<_>>()?;
        let mut series = BTreeMap::<SensorId, Vec<&[u8]>>::new();
        for (seal_index, seal) in (self.seals.len()..).zip(decoded.iter().flatten()) {
            self.add_proofs(seal_index, seal)?;
            for (sensor, leaf) in &seal.leaves {
                series.entry(*sensor).or_default().push(leaf);
                self.sensor_sections.entry(*sensor).or_default();
            }
        }
        (self.sensor_sections.par_iter_mut()).try_for_each(|(sensor, section)| {
            Leaf::compress_series(series.get(sensor).map_or(&[], Vec::as_slice), section)
        })?;
        (self.seals).extend(decoded.into_iter().flatten().map(|decoded| decoded.seal));
        Ok(())
    }

    fn add_proofs(&mut self, seal_index: usize, seal: &DecodedSeal) -> Result<()> {
        let mut first_index = 0;
        for block in (seal.leaves).chunk_by(|left, right| get_block(left.0) == get_block(right.0)) {
            let indices = first_index..first_index + block.len();
            let paths = Vec::from_iter(indices.clone().map(|index| seal.tree.prove(index)));
            let paths = (first_index as u32..).zip(paths.iter().map(Vec::as_slice));
            let proof = BlockProof {
                seal_index,
                sensor_bits: (block.iter())
                    .fold(0, |bits, (sensor, _)| bits | get_block_bit(*sensor)),
                first_leaf_index: first_index as u32,
                leaf_hashes: seal.tree.get_leaf_hashes()[indices.clone()].to_vec(),
                nodes: merge_paths(seal.leaves.len() as u32, paths.collect()),
            };
            postcard::to_io(
                &proof,
                self.block_sections
                    .entry(get_block(block[0].0))
                    .or_default(),
            )?;
            first_index = indices.end;
        }
        Ok(())
    }

    /// Returns each seal with the size of its object.
    pub(super) fn list_seals(&self) -> BTreeSet<(SegmentId, u64)> {
        (self
            .seals
            .iter()
            .map(|(seal, _)| (seal.id, seal.size_bytes)))
        .collect()
    }

    /// Returns the hash of the index, and the parts of the object.
    pub(super) fn finish(self) -> Result<(Hash, Vec<Vec<u8>>)> {
        let signatures = Vec::from_iter(self.seals.iter().flat_map(|(_, signatures)| signatures));
        let (table, numbers) = SignatureTable::encode(&signatures)?;
        let mut numbers = numbers.into_iter();
        let number_signatures = |(seal, signatures): (PackedSeal, Vec<Signature>)| PackedSeal {
            signature_numbers: numbers.by_ref().take(signatures.len()).collect(),
            ..seal
        };
        let index = PackIndex {
            seals: self.seals.into_iter().map(number_signatures).collect(),
            blocks: self.block_sections.keys().copied().collect(),
            sensors: self.sensor_sections.keys().copied().collect(),
        };
        let sections = [table].into_iter().chain(self.block_sections.into_values());
        encode_object(
            &index,
            sections.chain(self.sensor_sections.into_values()).collect(),
        )
    }
}
