//! Reads some sensors' part of a pack.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::try_join;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{
    Excerpt, Hash, SignatureTable, Statement, StatementKind, compute_paths, hash_leaf,
};
use pastnet_protocol::{CellId, MAX_SLOTS, SensorId};
use pastnet_storage::Leaf;
use rayon::prelude::*;

use super::{BlockProof, PackedSeal, get_block, get_block_bit, open_pack};
use crate::{Archive, PackId};

/// A leaf with its index and its audit path.
type ProvenLeaf = (Leaf, u32, Vec<Hash>);

/// The leaves of some sensors in the seals of one pack. Each has been checked against its seal's root.
pub(crate) struct PackedSensors {
    cell: CellId,
    seals: Vec<PackedSeal>,
    seal_indices: BTreeMap<SegmentId, usize>,
    signatures: SignatureTable,
    /// By the index of the seal.
    leaves: BTreeMap<SensorId, BTreeMap<usize, ProvenLeaf>>,
}

/// Joins the section of `sensor` with that of its block.
fn decode_sensor(
    seals: &[PackedSeal],
    sensor: SensorId,
    mut block_section: &[u8],
    section: &[u8],
) -> Result<BTreeMap<usize, ProvenLeaf>> {
    let mut leaves = Leaf::decompress_series(sensor, section)?.into_iter();
    let (mut proven, bit) = (BTreeMap::new(), get_block_bit(sensor));
    while !block_section.is_empty() {
        let proof: BlockProof;
        (proof, block_section) = postcard::take_from_bytes(block_section)?;
        if proof.sensor_bits & bit == 0 {
            continue;
        }
        let prove_leaf = |leaf: Leaf| {
            let (seal, offset) = (
                seals.get(proof.seal_index)?,
                (proof.sensor_bits & (bit - 1)).count_ones(),
            );
            let indices = proof.first_leaf_index..u32::MAX;
            let hashes = Vec::from_iter(indices.zip(proof.leaf_hashes));
            let (leaf_index, leaf_hash) = *hashes.get(offset as usize)?;
            let (root, mut paths) = compute_paths(seal.leaf_count, hashes, &proof.nodes)?;
            (root == seal.id.root && leaf_hash == hash_leaf(&leaf.bytes))
                .then(|| (leaf, leaf_index, paths.swap_remove(offset as usize)))
        };
        let leaf = (leaves.next().and_then(prove_leaf)).with_context(|| {
            format!(
                "a leaf of sensor {} does not match its seal's root",
                sensor.0
            )
        })?;
        proven.insert(proof.seal_index, leaf);
    }
    Ok(proven)
}

impl PackedSensors {
    pub async fn load(
        archive: Archive,
        cell: CellId,
        id: PackId,
        sensors: Arc<BTreeSet<SensorId>>,
    ) -> Result<Self> {
        let reader = open_pack(&archive, cell, id).await?;
        let (index, shared) = (&reader.content, &reader);
        let read_block = async |block: u32| {
            let number = index
                .blocks
                .binary_search(&block)
                .ok()
                .context("a sensor has no block")?;
            anyhow::Ok((block, shared.read_section(1 + number).await?))
        };
        let read_sensor = async |(number, sensor): (usize, SensorId)| {
            anyhow::Ok((
                sensor,
                shared.read_section(1 + index.blocks.len() + number).await?,
            ))
        };
        let find_sensor =
            |sensor: &SensorId| Some((index.sensors.binary_search(sensor).ok()?, *sensor));
        let present = Vec::from_iter(sensors.iter().filter_map(find_sensor));
        let blocks = BTreeSet::from_iter(present.iter().map(|(_, sensor)| get_block(*sensor)));
        let (table, block_sections, sections) = try_join!(
            async {
                match present.is_empty() {
                    true => Ok(Vec::new()),
                    false => shared.read_section(0).await,
                }
            },
            try_join_all(blocks.into_iter().map(read_block)),
            try_join_all(present.iter().copied().map(read_sensor))
        )?;
        let (seals, block_sections) = (reader.content.seals, BTreeMap::from_iter(block_sections));
        let decode = move || {
            let decode_section = |(sensor, section): (SensorId, Vec<u8>)| {
                let block_section = &block_sections[&get_block(sensor)];
                Ok((
                    sensor,
                    decode_sensor(&seals, sensor, block_section, &section)?,
                ))
            };
            let leaves = sections
                .into_par_iter()
                .map(decode_section)
                .collect::<Result<_>>()?;
            let mut signatures = SignatureTable::default();
            signatures.append(&table)?;
            Ok(Self {
                cell,
                seal_indices: seals.iter().map(|seal| seal.id).zip(0..).collect(),
                seals,
                signatures,
                leaves,
            })
        };
        super::run_parallel_task(decode).await
    }

    /// Returns the excerpt of `sensor`, if it has one, in the seal `id` whose object has `size_bytes`.
    /// The outer `None` means that the pack lacks that object.
    pub fn find_excerpt(
        &self,
        (id, size_bytes): (SegmentId, u64),
        sensor: SensorId,
    ) -> Option<Option<Excerpt>> {
        let seal_index = *self.seal_indices.get(&id)?;
        let seal = Some(&self.seals[seal_index]).filter(|seal| {
            seal.size_bytes == size_bytes && seal.signature_numbers.len() <= 2 * MAX_SLOTS
        })?;
        let Some((leaf, leaf_index, proof)) =
            self.leaves.get(&sensor).and_then(|it| it.get(&seal_index))
        else {
            return Some(None);
        };
        let numbers = seal.signature_numbers.iter();
        Some(Some(Excerpt {
            statement: Statement {
                kind: StatementKind::Seal,
                cell: self.cell,
                leaf_count: seal.leaf_count,
                root: id.root,
            },
            signatures: (numbers.map(|number| self.signatures.get_signature(*number)))
                .collect::<Option<_>>()?,
            leaf_index: *leaf_index,
            leaf: leaf.bytes.clone(),
            proof: proof.clone(),
        }))
    }
}
