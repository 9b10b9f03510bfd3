//! Testimony that a captured notary signs without checking any witness.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{
    Excerpt, LeafRef, LeafWriter, MerkleTree, Registry, Statement, StatementKind, get_leaf_sensor,
    hash_leaf,
};
use pastnet_notary::message::{CellMessage, CompactTestimony, encode_compact_leaves};
use pastnet_protocol::{CellId, SensorId};
use rand::Rng;

use super::adversary::Adversary;
use crate::forgery::OwnedReading;
use crate::scenario::Behaviour;

/// The number of versions of one index that get testimony in one round.
const MAX_VERSIONS: usize = 3;
/// The number of excerpts per sensor that the adversary keeps for readers.
const MAX_EXCERPTS_PER_SENSOR: usize = 64;

#[derive(Default)]
pub(super) struct FalseTestimony {
    unsigned: BTreeMap<CellId, BTreeMap<SensorId, BTreeSet<OwnedReading>>>,
    excerpts: BTreeMap<SensorId, VecDeque<Excerpt>>,
    next_round_ms: u64,
}

impl FalseTestimony {
    /// Iterates over the kept excerpts that hold a reading in `range`.
    pub fn list_excerpts(&self, range: SensorRange) -> impl Iterator<Item = &Excerpt> {
        self.excerpts
            .get(&range.sensor)
            .into_iter()
            .flatten()
            .filter(move |excerpt| {
                LeafRef::parse(&excerpt.leaf).is_ok_and(|leaf| {
                    leaf.iter()
                        .any(|(reading, _)| range.contains(reading.timestamp_ms))
                })
            })
    }
}

impl Adversary {
    /// Queues `readings` for the next round. Colluding stations forge the same readings.
    pub(super) fn note_readings(&mut self, sensor: SensorId, mut readings: Vec<OwnedReading>) {
        if self.has_behaviour(Behaviour::ForgeRows) {
            let forgeries: Vec<_> = readings
                .iter()
                .map(|reading| OwnedReading::forge(reading.index, reading.timestamp_ms, 0))
                .collect();
            readings.extend(forgeries);
        }
        if !readings.is_empty()
            && self
                .behaviours
                .iter()
                .any(|behaviour| behaviour.signs_testimony())
        {
            self.testimony
                .unsigned
                .entry(sensor.cell())
                .or_default()
                .entry(sensor)
                .or_default()
                .extend(readings);
        }
    }

    /// Once per testimony interval, signs every queued version of every reading.
    pub(super) fn sign_false_testimony(&mut self, registry: &Registry, now_ms: u64) {
        if now_ms < self.testimony.next_round_ms {
            return;
        }
        self.testimony.next_round_ms = now_ms + registry.parameters().testimony_interval_ms;
        for (cell, mut sensors) in std::mem::take(&mut self.testimony.unsigned) {
            for _ in 0..MAX_VERSIONS {
                let received_ms = if self.has_behaviour(Behaviour::LieAboutTimes) {
                    self.falsify_time_ms(now_ms)
                } else {
                    now_ms
                };
                let received_s = (received_ms / 1000) as u32;
                let leaves: Vec<_> = sensors
                    .iter_mut()
                    .filter_map(|(sensor, readings)| take_leaf(*sensor, readings, received_s))
                    .collect();
                if !leaves.is_empty() {
                    self.publish_testimony(registry, now_ms, cell, leaves);
                }
            }
        }
    }

    fn publish_testimony(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        cell: CellId,
        leaves: Vec<Vec<u8>>,
    ) {
        let tree =
            MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
        let statement = Statement::from_tree(StatementKind::Testimony, cell, &tree);
        let Some(signature) = self.sign_digest(now_ms, &statement.digest(&registry.fingerprint()))
        else {
            return;
        };
        let compact_leaves = encode_compact_leaves(leaves.iter().map(Vec::as_slice));
        let compact_leaves = pastnet_notary::packed::compress(&compact_leaves);
        for peer in self.list_peers(registry, cell) {
            if !self.has_behaviour(Behaviour::SelectiveTestimony)
                && (!self.has_behaviour(Behaviour::Equivocate) || self.random.random())
            {
                let message = CellMessage::Testimony(CompactTestimony {
                    statement,
                    signature: signature.clone(),
                    compact_leaves: compact_leaves.clone(),
                });
                self.send_cell_message(peer, cell, message);
            }
        }
        for (leaf_index, leaf) in leaves.iter().enumerate() {
            let sensor = get_leaf_sensor(leaf).expect("the adversary wrote the leaf");
            let excerpts = self.testimony.excerpts.entry(sensor).or_default();
            if excerpts.len() == MAX_EXCERPTS_PER_SENSOR {
                excerpts.pop_front();
            }
            let signatures = vec![signature.clone()];
            excerpts.push_back(Excerpt {
                statement,
                signatures,
                leaf_index: leaf_index as u32,
                leaf: leaf.clone(),
                proof: tree.prove(leaf_index),
            });
        }
    }
}

/// Removes one version of each index from `readings`, and returns their leaf if there are any.
fn take_leaf(
    sensor: SensorId,
    readings: &mut BTreeSet<OwnedReading>,
    received_s: u32,
) -> Option<Vec<u8>> {
    let mut writer = LeafWriter::new(sensor);
    let mut last_index = None;
    readings.retain(|reading| {
        let is_repeated = last_index.replace(reading.index) == Some(reading.index);
        if !is_repeated {
            writer.push(reading.as_reading(), received_s);
        }
        is_repeated
    });
    (!writer.is_empty()).then(|| writer.finish())
}
