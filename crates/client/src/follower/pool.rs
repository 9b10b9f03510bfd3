//! The verified evidence of a follower's open ranges.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use pastnet_evidence::read::{SensorRange, TestimonyId, WholeTestimony};
use pastnet_evidence::{
    Excerpt, ExcerptRef, Registry, Signature, SignatureVerifier, StatementKind, TestimonyLeaf,
    VerifiedExcerpt, VerifiedTestimony, get_leaf_sensor, list_leaf_entries, verify_excerpts,
};
use pastnet_protocol::{CellId, SensorId, StationId};
use smallvec::SmallVec;

use super::ranges::OpenRanges;
use crate::SensorMap;
use crate::prefetch::{PREFETCH_DISTANCE, prefetch_slice};

/// These bound what one signer can make the pool hold for each open range. Evicted evidence is
/// fetched again if a listing needs it.
const MAX_SIGNER_LEAVES: usize = 384;
const MAX_SIGNER_READINGS: usize = 4096;
/// The memory that one signer's testimony, or its seals, may take: a base, and a part for each sensor.
const SOURCE_BASE_BYTES: usize = 32 << 20;
const SOURCE_SENSOR_BYTES: usize = 128 << 10;
const MAX_KNOWN_IDS: usize = 8192;

/// A testimony is released once the pool needs less than this fraction of its leaves.
const RELEASE_FRACTION: usize = 16;

enum Evidence {
    Leaf(TestimonyLeaf),
    /// An excerpt, and the key proof if its signature lacks that.
    Excerpt(Box<(VerifiedExcerpt, Option<Arc<[u8]>>)>),
}

/// One copy of the key proof of each signer and period.
#[derive(Default)]
struct KeyProofs(BTreeMap<(StationId, u32), Arc<[u8]>>);

impl KeyProofs {
    /// `signature` is valid. A captured signer can have several valid key proofs for one period.
    fn share_key_proof(&mut self, signature: &Signature) -> Arc<[u8]> {
        let shared = self
            .0
            .entry((signature.station, signature.period))
            .or_default();
        if **shared != *signature.key_proof {
            *shared = signature.key_proof[..].into();
        }
        shared.clone()
    }
}

struct PooledExcerpt {
    evidence: Evidence,
    first_ms: u64,
    last_ms: u64,
    reading_count: u32,
    /// The kind of the statement and its first signer.
    source: (StatementKind, StationId),
}

impl Evidence {
    /// Returns the memory of an excerpt, or a leaf's share of that of its testimony.
    fn get_size_bytes(&self) -> usize {
        match self {
            Self::Leaf(leaf) => {
                let testimony = leaf.get_testimony();
                testimony
                    .get_size_bytes()
                    .div_ceil(Arc::strong_count(testimony))
            }
            Self::Excerpt(excerpt) => excerpt.0.get_size_bytes(),
        }
    }

    fn as_excerpt_ref(&self) -> ExcerptRef<'_> {
        match self {
            Self::Leaf(leaf) => leaf.into(),
            Self::Excerpt(excerpt) => (&excerpt.0).into(),
        }
    }
}

impl PooledExcerpt {
    /// Returns the sensor of `evidence` with its entry.
    fn new(evidence: Evidence) -> Option<(SensorId, Self)> {
        let excerpt = evidence.as_excerpt_ref();
        let (mut first_ms, mut last_ms, mut reading_count) = (u64::MAX, 0, 0);
        for (reading, _) in list_leaf_entries(excerpt.leaf) {
            first_ms = first_ms.min(reading.timestamp_ms);
            last_ms = last_ms.max(reading.timestamp_ms);
            reading_count += 1;
        }
        let (sensor, source) = (
            get_leaf_sensor(excerpt.leaf)?,
            (excerpt.statement.kind, excerpt.signatures[0].station),
        );
        Some((
            sensor,
            Self {
                evidence,
                first_ms,
                last_ms,
                reading_count,
                source,
            },
        ))
    }

    fn is_overlapping(&self, range: &SensorRange) -> bool {
        self.first_ms < range.to_ms && range.from_ms <= self.last_ms
    }

    fn is_same(&self, other: &Self) -> bool {
        (self.source, self.first_ms, self.last_ms) == (other.source, other.first_ms, other.last_ms)
            && {
                let [own, other] = [self, other].map(|pooled| pooled.evidence.as_excerpt_ref());
                let get_signer = |signature: &Signature| (signature.station, signature.period);
                (own.statement, own.leaf) == (other.statement, other.leaf)
                    && (own.signatures.iter().map(get_signer))
                        .eq(other.signatures.iter().map(get_signer))
            }
    }
}

#[derive(Default)]
pub(super) struct Pool {
    excerpts: SensorMap<Vec<PooledExcerpt>>,
    /// An upper bound of the memory of each [`PooledExcerpt::source`].
    source_bytes: BTreeMap<(StatementKind, StationId), usize>,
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
        let Ok(testimony) = VerifiedTestimony::new(registry, verifier, cell, signature, &leaves)
        else {
            return false;
        };
        let id = TestimonyId::new(
            testimony.get_signature().station,
            &testimony.get_statement().root,
        );
        if !self.known_ids.insert(id) {
            return false;
        }
        self.known_order.push_back(id);
        if self.known_order.len() > MAX_KNOWN_IDS {
            (self.known_order.pop_front()).map(|oldest| self.known_ids.remove(&oldest));
        }
        self.charge_source(
            ranges,
            (StatementKind::Testimony, id.signer),
            testimony.get_size_bytes(),
        );
        let mut later_leaves = leaves.iter().skip(PREFETCH_DISTANCE);
        for leaf in TestimonyLeaf::list_all(&Arc::new(testimony)) {
            if let Some(sensor) = later_leaves.next().and_then(|leaf| get_leaf_sensor(leaf)) {
                self.prefetch_excerpts(sensor);
            }
            if let Some((sensor, added)) = PooledExcerpt::new(Evidence::Leaf(leaf)) {
                self.evict_excerpts(ranges, sensor, &added);
                self.insert_excerpt(ranges, sensor, added);
            }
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
        let mut key_proofs = KeyProofs::default();
        let create_entry = |mut excerpt: VerifiedExcerpt| {
            // Only testimony is written back, and the key proofs of a seal take 5 KB for each sensor.
            let key_proof = (excerpt.statement.kind == StatementKind::Testimony)
                .then(|| key_proofs.share_key_proof(&excerpt.signatures[0]));
            match key_proof {
                Some(_) => excerpt.remove_key_proofs(),
                None => {
                    excerpt.remove_proofs();
                    self.merge_signatures(registry, &mut excerpt);
                }
            }
            PooledExcerpt::new(Evidence::Excerpt(Box::new((excerpt, key_proof))))
        };
        let excerpts = Vec::from_iter(results.into_iter().flatten().filter_map(create_entry));
        let mut added_bytes = BTreeMap::new();
        for (sensor, added) in &excerpts {
            self.evict_excerpts(ranges, *sensor, added);
            *added_bytes.entry(added.source).or_default() += added.evidence.get_size_bytes();
        }
        for (source, size_bytes) in added_bytes {
            self.charge_source(ranges, source, size_bytes);
        }
        for (sensor, added) in excerpts {
            self.insert_excerpt(ranges, sensor, added);
        }
    }

    /// Adds the signatures of the pooled copies of its seal to `excerpt`, which may evict them. Each station
    /// stores only `q` or `q + 1` of a seal's signatures, so declarations can void every single copy.
    fn merge_signatures(&self, registry: &Registry, excerpt: &mut VerifiedExcerpt) {
        let held = (excerpt.get_sensor()).and_then(|sensor| self.excerpts.get(sensor));
        for pooled in held.into_iter().flatten() {
            if let Evidence::Excerpt(copy) = &pooled.evidence {
                excerpt.merge_signatures(registry, &copy.0);
            }
        }
    }

    /// Accounts for `added_bytes` that are about to be inserted. When the estimate exceeds the limit,
    /// the evidence of `source` is measured, and removed if it takes over half of the limit.
    fn charge_source(
        &mut self,
        ranges: &OpenRanges,
        source: (StatementKind, StationId),
        added_bytes: usize,
    ) {
        let max_bytes = SOURCE_BASE_BYTES + SOURCE_SENSOR_BYTES * ranges.0.count_numbers();
        let size_bytes = self.source_bytes.entry(source).or_default();
        if *size_bytes > max_bytes {
            let own = (self.excerpts.values().flatten()).filter(|pooled| pooled.source == source);
            *size_bytes = own.map(|pooled| pooled.evidence.get_size_bytes()).sum();
            if *size_bytes > max_bytes / 2 {
                *size_bytes = 0;
                (self.excerpts.values_mut())
                    .for_each(|excerpts| excerpts.retain(|pooled| pooled.source != source));
            }
        }
        *size_bytes += added_bytes;
    }

    /// Removes the oldest excerpts that exceed the limits of the sensor and signer of `added`.
    fn evict_excerpts(&mut self, ranges: &OpenRanges, sensor: SensorId, added: &PooledExcerpt) {
        let (Some(excerpts), source) = (self.excerpts.get_mut(sensor), added.source) else {
            return;
        };
        let (mut leaf_count, mut reading_count) = (0, 0);
        for pooled in (excerpts.iter()).filter(|pooled| pooled.source == source) {
            (leaf_count, reading_count) = (
                leaf_count + 1,
                reading_count + pooled.reading_count as usize,
            );
        }
        if leaf_count <= MAX_SIGNER_LEAVES && reading_count <= MAX_SIGNER_READINGS {
            return;
        }
        let range_count = ranges.get_sensor_ranges(sensor).len();
        excerpts.retain(|pooled| {
            let is_evicted = pooled.source == source
                && (leaf_count > range_count * MAX_SIGNER_LEAVES
                    || reading_count > range_count * MAX_SIGNER_READINGS);
            if is_evicted {
                (leaf_count, reading_count) = (
                    leaf_count - 1,
                    reading_count - pooled.reading_count as usize,
                );
            }
            !is_evicted
        });
    }

    fn insert_excerpt(&mut self, ranges: &mut OpenRanges, sensor: SensorId, added: PooledExcerpt) {
        // A fetched excerpt outside the ranges refutes a reading in one.
        let mut is_needed = false;
        for open in ranges.get_sensor_ranges_mut(sensor) {
            if added.is_overlapping(&open.get_evidence_range())
                || matches!(added.evidence, Evidence::Excerpt(_))
            {
                is_needed = true;
                open.is_changed |= open.undelivered_slots != 0 || open.lacks_evidence;
            }
        }
        if !is_needed {
            return;
        }
        let excerpts = self.excerpts.get_or_insert_with(sensor, Vec::new);
        if !excerpts.iter().any(|pooled| pooled.is_same(&added)) {
            if excerpts.len() == excerpts.capacity() {
                excerpts.reserve_exact(excerpts.len() / 8 + 4);
            }
            excerpts.push(added);
        }
    }

    fn list_overlapping(&self, range: SensorRange) -> impl Iterator<Item = &PooledExcerpt> {
        let excerpts = self.excerpts.get(range.sensor).into_iter().flatten();
        excerpts.filter(move |pooled| pooled.is_overlapping(&range))
    }

    pub fn list_excerpts(&self, range: SensorRange) -> SmallVec<[ExcerptRef<'_>; 32]> {
        (self
            .list_overlapping(range)
            .map(|pooled| pooled.evidence.as_excerpt_ref()))
        .collect()
    }

    /// Prefetches the list of the excerpts of `sensor`.
    pub fn prefetch_excerpts(&self, sensor: SensorId) {
        prefetch_slice(self.excerpts.get(sensor).map_or(&[], Vec::as_slice));
    }

    /// Prefetches the leaves of those excerpts, for which it reads the list.
    pub fn prefetch_leaves(&self, sensor: SensorId) {
        for pooled in self.excerpts.get(sensor).into_iter().flatten() {
            if let Evidence::Leaf(leaf) = &pooled.evidence {
                prefetch_slice(ExcerptRef::from(leaf).leaf);
            }
        }
    }

    /// Iterates over the testimony for `range`, with the proofs that a station needs to store it.
    pub fn list_write_back_excerpts(&self, range: SensorRange) -> impl Iterator<Item = Excerpt> {
        let testimony = (self.list_overlapping(range))
            .filter(|pooled| pooled.source.0 == StatementKind::Testimony);
        testimony.map(|pooled| {
            let (mut excerpt, key_proof) = match &pooled.evidence {
                Evidence::Leaf(leaf) => (
                    leaf.extract_excerpt().into_inner(),
                    Some(&leaf.get_testimony().get_signature().key_proof[..]),
                ),
                Evidence::Excerpt(excerpt) => (Excerpt::clone(&excerpt.0), excerpt.1.as_deref()),
            };
            excerpt.signatures[0]
                .key_proof
                .extend(key_proof.unwrap_or_default());
            excerpt
        })
    }

    /// Copies the last needed leaves out of their testimony, which a hole would otherwise keep whole.
    pub fn release_testimony(&mut self) {
        let mut key_proofs = KeyProofs::default();
        for pooled in self.excerpts.values_mut().flatten() {
            if let Evidence::Leaf(leaf) = &pooled.evidence
                && let testimony = leaf.get_testimony()
                && Arc::strong_count(testimony) * RELEASE_FRACTION
                    < testimony.get_statement().leaf_count as usize
            {
                let key_proof = key_proofs.share_key_proof(testimony.get_signature());
                pooled.evidence =
                    Evidence::Excerpt(Box::new((leaf.extract_excerpt(), Some(key_proof))));
            }
        }
    }

    /// Removes the testimony for `sensor`, so that only what the stations still hold is fetched again.
    pub fn remove_testimony(&mut self, sensor: SensorId) {
        if let Some(excerpts) = self.excerpts.get_mut(sensor) {
            excerpts.retain(|pooled| pooled.source.0 != StatementKind::Testimony);
        }
    }

    /// Removes the excerpts of `sensor` that overlap no open range.
    pub fn prune_sensor(&mut self, ranges: &OpenRanges, sensor: SensorId) {
        let ranges = ranges.get_sensor_ranges(sensor);
        if let Some(excerpts) = self.excerpts.get_mut(sensor) {
            excerpts.retain(|pooled| {
                ranges
                    .iter()
                    .any(|open| pooled.is_overlapping(&open.get_evidence_range()))
            });
            excerpts.shrink_to(excerpts.len() + 6);
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{CELL, SENSOR, TestCell, TestReading, encode_leaf};
    use pastnet_evidence::{MerkleTree, Statement, hash_leaf};

    use super::*;

    #[test]
    fn padded_testimony_of_one_signer_stays_within_its_limit() {
        let (cell, mut pool, mut ranges) =
            (TestCell::new(1), Pool::default(), OpenRanges::default());
        ranges.open_range(SensorRange::new(SENSOR, 0, u64::MAX), 0);
        let padding = [(0, 0)].into_iter().chain((1..60).map(|index| (1, index)));
        for (station, index) in padding {
            let leaves = vec![
                encode_leaf(SENSOR, &[TestReading::new(index)]),
                vec![0; 1 << 20],
            ];
            let tree =
                MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
            let statement = Statement::from_tree(StatementKind::Testimony, CELL, &tree);
            let signature =
                cell.signers[station].sign(&statement.digest(&cell.registry.fingerprint()));
            let (verifier, testimony) = (
                &mut SignatureVerifier::default(),
                WholeTestimony { signature, leaves },
            );
            assert!(pool.add_testimony((&cell.registry, CELL), verifier, &mut ranges, testimony));
        }
        let excerpts = pool.excerpts.get(SENSOR).unwrap();
        assert_eq!(excerpts[0].source.1, StationId(0));
        assert!((2..=34).contains(&excerpts.len()), "{}", excerpts.len());
    }
}
