//! The verified evidence of a follower's open ranges.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use pastnet_evidence::read::{SensorRange, TestimonyId, WholeTestimony};
use pastnet_evidence::{
    Excerpt, MerkleTree, Registry, Signature, SignatureVerifier, StatementKind, VerifiedExcerpt,
    verify_excerpts, verify_whole_testimony,
};
use pastnet_protocol::{CellId, SensorId, StationId};

use super::ranges::OpenRanges;

/// These bound what one signer can make the pool hold for each open range. Evicted evidence is
/// fetched again if a listing needs it.
const MAX_SIGNER_LEAVES: usize = 384;
const MAX_SIGNER_READINGS: usize = 4096;
const MAX_KNOWN_IDS: usize = 8192;

struct PooledExcerpt {
    excerpt: VerifiedExcerpt,
    timestamps_ms: RangeInclusive<u64>,
    reading_count: usize,
    /// What an excerpt of whole testimony lacks for a write-back.
    statement: Option<Arc<(MerkleTree, Signature)>>,
}

impl PooledExcerpt {
    fn is_overlapping(&self, range: &SensorRange) -> bool {
        *self.timestamps_ms.start() < range.to_ms && range.from_ms <= *self.timestamps_ms.end()
    }

    fn get_source(&self) -> (StatementKind, StationId) {
        let excerpt = &self.excerpt;
        (excerpt.statement.kind, excerpt.signatures[0].station)
    }
}

#[derive(Default)]
pub(super) struct Pool {
    excerpts: BTreeMap<SensorId, Vec<PooledExcerpt>>,
    /// The whole testimony that has been received, and the same oldest first.
    known_ids: HashSet<TestimonyId>,
    known_order: VecDeque<TestimonyId>,
}

impl Pool {
    pub fn is_known(&self, id: &TestimonyId) -> bool {
        self.known_ids.contains(id)
    }

    /// Verifies `testimony` and adds its leaves. Returns whether it is valid and new.
    pub fn add_testimony(
        &mut self,
        (registry, cell): (&Registry, CellId),
        verifier: &mut SignatureVerifier,
        ranges: &mut OpenRanges,
        WholeTestimony { signature, leaves }: WholeTestimony,
    ) -> bool {
        if registry.get_tenure(cell, signature.station).is_none() {
            return false;
        }
        let Ok((tree, excerpts)) =
            verify_whole_testimony(registry, verifier, cell, &signature, leaves)
        else {
            return false;
        };
        let id = TestimonyId::new(signature.station, &tree.root());
        if !self.known_ids.insert(id) {
            return false;
        }
        self.known_order.push_back(id);
        if self.known_order.len() > MAX_KNOWN_IDS {
            (self.known_order.pop_front()).map(|oldest| self.known_ids.remove(&oldest));
        }
        let statement = Arc::new((tree, signature));
        for excerpt in excerpts {
            self.evict_excerpts(ranges, &excerpt);
            self.insert_excerpt(ranges, excerpt, Some(statement.clone()));
        }
        true
    }

    /// Verifies and adds the `excerpts` of one response. None of them evicts another.
    pub fn add_excerpts(
        &mut self,
        registry: &Registry,
        verifier: &mut SignatureVerifier,
        ranges: &mut OpenRanges,
        excerpts: Vec<Excerpt>,
    ) {
        let results = verify_excerpts(registry, verifier, excerpts);
        let excerpts: Vec<VerifiedExcerpt> = results.into_iter().flatten().collect();
        (excerpts.iter()).for_each(|excerpt| self.evict_excerpts(ranges, excerpt));
        for excerpt in excerpts {
            self.insert_excerpt(ranges, excerpt, None);
        }
    }

    /// Removes the oldest excerpts that exceed the limits of the sensor and signer of `added`.
    fn evict_excerpts(&mut self, ranges: &OpenRanges, added: &VerifiedExcerpt) {
        let Some((sensor, excerpts)) =
            (added.get_sensor()).and_then(|sensor| Some((sensor, self.excerpts.get_mut(&sensor)?)))
        else {
            return;
        };
        let source = (added.statement.kind, added.signatures[0].station);
        let (mut leaf_count, mut reading_count) = (0, 0);
        for pooled in (excerpts.iter()).filter(|pooled| pooled.get_source() == source) {
            (leaf_count, reading_count) = (leaf_count + 1, reading_count + pooled.reading_count);
        }
        if leaf_count <= MAX_SIGNER_LEAVES && reading_count <= MAX_SIGNER_READINGS {
            return;
        }
        let range_count = ranges.get_sensor_ranges(sensor).len();
        excerpts.retain(|pooled| {
            let is_evicted = pooled.get_source() == source
                && (leaf_count > range_count * MAX_SIGNER_LEAVES
                    || reading_count > range_count * MAX_SIGNER_READINGS);
            if is_evicted {
                (leaf_count, reading_count) =
                    (leaf_count - 1, reading_count - pooled.reading_count);
            }
            !is_evicted
        });
    }

    fn insert_excerpt(
        &mut self,
        ranges: &mut OpenRanges,
        excerpt: VerifiedExcerpt,
        statement: Option<Arc<(MerkleTree, Signature)>>,
    ) {
        let Some(sensor) = excerpt.get_sensor() else {
            return;
        };
        let (mut first_ms, mut last_ms, mut reading_count) = (u64::MAX, 0, 0);
        for (reading, _) in excerpt.list_readings() {
            first_ms = first_ms.min(reading.timestamp_ms);
            last_ms = last_ms.max(reading.timestamp_ms);
            reading_count += 1;
        }
        let added = PooledExcerpt {
            excerpt,
            timestamps_ms: first_ms..=last_ms,
            reading_count,
            statement,
        };
        // A fetched excerpt outside the ranges refutes a reading in one.
        let mut is_needed = false;
        for open in ranges.get_sensor_ranges_mut(sensor) {
            if added.is_overlapping(&open.range) || added.statement.is_none() {
                is_needed = true;
                open.is_changed |= open.undelivered_slots != 0;
            }
        }
        if !is_needed {
            return;
        }
        let list_signers = |excerpt: &'_ VerifiedExcerpt| -> Vec<_> {
            let signatures = excerpt.signatures.iter();
            (signatures.map(|signature| (signature.station, signature.period))).collect()
        };
        let is_same = |pooled: &PooledExcerpt| {
            pooled.get_source() == added.get_source()
                && pooled.excerpt.get_leaf_hash() == added.excerpt.get_leaf_hash()
                && pooled.excerpt.statement == added.excerpt.statement
                && list_signers(&pooled.excerpt) == list_signers(&added.excerpt)
        };
        let excerpts = self.excerpts.entry(sensor).or_default();
        if !excerpts.iter().any(is_same) {
            excerpts.push(added);
        }
    }

    fn list_overlapping(&self, range: SensorRange) -> impl Iterator<Item = &PooledExcerpt> {
        let excerpts = self.excerpts.get(&range.sensor).into_iter().flatten();
        excerpts.filter(move |pooled| pooled.is_overlapping(&range))
    }

    pub fn list_excerpts(&self, range: SensorRange) -> Vec<&VerifiedExcerpt> {
        (self.list_overlapping(range).map(|pooled| &pooled.excerpt)).collect()
    }

    /// Iterates over the testimony for `range`, with the proofs that a station needs to store it.
    pub fn list_write_back_excerpts(&self, range: SensorRange) -> impl Iterator<Item = Excerpt> {
        let testimony = (self.list_overlapping(range))
            .filter(|pooled| pooled.excerpt.statement.kind == StatementKind::Testimony);
        testimony.map(|pooled| {
            let mut excerpt = Excerpt::clone(&pooled.excerpt);
            if let Some((tree, signature)) = pooled.statement.as_deref() {
                excerpt.proof = tree.prove(excerpt.leaf_index as usize);
                excerpt.signatures = vec![signature.clone()];
            }
            excerpt
        })
    }

    /// Removes the excerpts of `sensor` that overlap no open range.
    pub fn prune_sensor(&mut self, ranges: &OpenRanges, sensor: SensorId) {
        let ranges = ranges.get_sensor_ranges(sensor);
        if let Some(excerpts) = self.excerpts.get_mut(&sensor) {
            excerpts.retain(|pooled| ranges.iter().any(|open| pooled.is_overlapping(&open.range)));
            excerpts.shrink_to(2 * excerpts.len() + 16);
        }
    }
}
