//! Reads and checks the testimony of an overdue seal. The root does not cover it, so any holder can omit or replace it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use pastnet_evidence::read::EvidenceBundle;
use pastnet_evidence::{
    Excerpt, Registry, SignatureVerifier, SlotId, SlotSet, Statement, StatementKind,
    VerifiedExcerpt, compute_quorum_time_s, get_leaf_sensor, list_leaf_entries, verify_excerpts,
};
use pastnet_protocol::{MAX_SLOTS, ReadingRef, SensorId};

use super::SegmentReader;

/// The memory of the excerpts that are returned together. An hour of one sensor at 10 s takes about 4 MB.
const MAX_COLLECTED_BYTES: usize = 1 << 30;
/// Bounds the work of a read: an excerpt of each slot for each sealed reading, with its key proof.
const MAX_BYTES_PER_READING: usize = MAX_SLOTS * 2048;
const MIN_ALLOWED_BYTES: usize = 256 << 20;

fn compute_max_bytes(reading_count: usize) -> usize {
    (reading_count.saturating_mul(MAX_BYTES_PER_READING)).max(MIN_ALLOWED_BYTES)
}

fn is_leaf_of(sensors: &BTreeSet<SensorId>, leaf: &[u8]) -> bool {
    get_leaf_sensor(leaf).is_some_and(|sensor| sensors.contains(&sensor))
}

impl SegmentReader<'_> {
    /// Nothing authenticates the testimony as a whole, so what does not decode counts as absent.
    fn read_bundle(&self) -> io::Result<EvidenceBundle> {
        Ok(EvidenceBundle::decode(&self.read_testimony_bytes()?).unwrap_or_default())
    }

    /// Returns the kept testimony of `sensors`, unverified. It ends at the most that their readings can need,
    /// or at 1 GiB.
    pub fn read_testimony(&self, sensors: &BTreeSet<SensorId>) -> io::Result<Vec<Excerpt>> {
        let (bundle, mut reading_count) = (self.read_bundle()?, 0);
        for sensor in sensors.iter().filter(|_| !bundle.is_empty()) {
            reading_count +=
                (self.read_leaf(*sensor)?).map_or(0, |leaf| leaf.list_entries().count());
        }
        let max_bytes = compute_max_bytes(reading_count).min(MAX_COLLECTED_BYTES);
        Ok(bundle.select_excerpts(max_bytes, |leaf| is_leaf_of(sensors, leaf)))
    }

    /// Calls `visit` with the unverified excerpts of `sensors` in each kept testimony.
    pub fn visit_testimony(
        &self,
        sensors: &BTreeSet<SensorId>,
        visit: impl FnMut(Vec<Excerpt>),
    ) -> io::Result<()> {
        let max_bytes = compute_max_bytes(self.reading_count() as usize);
        (self.read_bundle()?).visit_excerpts(max_bytes, |leaf| is_leaf_of(sensors, leaf), visit);
        Ok(())
    }

    /// Counts the readings for which the kept testimony is not a certificate with the sealed time or an
    /// earlier one.
    pub fn count_unproven_readings(&self, registry: &Registry) -> io::Result<usize> {
        let (leaves, mut verifier) = (self.read_all_leaves()?, SignatureVerifier::default());
        let mut supports = Supports::from_iter(leaves.iter().filter_map(|leaf| {
            let supports = list_leaf_entries(leaf).map(Support::new).collect();
            Some((get_leaf_sensor(leaf)?, supports))
        }));
        self.visit_testimony(&supports.keys().copied().collect(), |excerpts| {
            for excerpt in verify_excerpts(registry, &mut verifier, excerpts)
                .iter()
                .flatten()
            {
                add_excerpt(registry, &mut supports, excerpt);
            }
        })?;
        let quorum = registry.parameters().quorum;
        let is_unproven = |support: &&Support<'_>| {
            let quorum_s = compute_quorum_time_s(quorum, (0..).map(SlotId).zip(support.stated_s));
            quorum_s == u32::MAX
                || (quorum_s > support.sealed_s && support.early_slots.len() <= quorum.k.into())
        };
        Ok(supports.values().flatten().filter(is_unproven).count())
    }
}

/// The readings of each sensor's sealed leaf, ascending.
type Supports<'a> = BTreeMap<SensorId, Vec<Support<'a>>>;

/// What the testimony says of one sealed reading.
struct Support<'a> {
    reading: ReadingRef<'a>,
    sealed_s: u32,
    /// By slot, the earliest stated time, or `u32::MAX`.
    stated_s: [u32; MAX_SLOTS],
    /// The slots that prove `sealed_s` or an earlier time within the bounds of their key periods.
    early_slots: SlotSet,
}

impl<'a> Support<'a> {
    fn new((reading, sealed_s): (ReadingRef<'a>, u32)) -> Self {
        Self {
            reading,
            sealed_s,
            stated_s: [u32::MAX; MAX_SLOTS],
            early_slots: SlotSet::EMPTY,
        }
    }
}

fn add_excerpt(registry: &Registry, supports: &mut Supports<'_>, excerpt: &VerifiedExcerpt) {
    let Statement {
        kind, cell, root, ..
    } = excerpt.statement;
    let supports = (excerpt.get_sensor()).and_then(|sensor| supports.get_mut(&sensor));
    let Some(supports) = supports.filter(|_| kind == StatementKind::Testimony) else {
        return;
    };
    let leaf = (&root, Some(excerpt.leaf_index));
    let scopes = (excerpt.signatures.iter())
        .filter_map(|signature| registry.get_testimony_scope(cell, signature, leaf));
    for scope in scopes {
        for (reading, stated_s) in list_leaf_entries(&excerpt.leaf) {
            if let Ok(index) = supports.binary_search_by(|support| support.reading.cmp(&reading))
                && scope.timestamps.contains(&reading.timestamp_ms)
            {
                let support = &mut supports[index];
                support.stated_s[scope.slot] = stated_s.min(support.stated_s[scope.slot]);
                if stated_s.max(scope.earliest_s) <= support.sealed_s {
                    support.early_slots.insert(scope.slot);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::{MerkleTree, Signature, encode_leaf_entries, hash_leaf};
    use pastnet_protocol::{CellId, ClockError, Payload, StationId};

    use super::*;
    use crate::Segment;

    #[test]
    fn an_hour_of_testimony_of_128_sensors_is_read_whole() {
        let sensors = BTreeSet::from_iter((0..128).map(|number| SensorId::new(CellId(0), number)));
        let payload = Payload::encode(ClockError::from_ms(0), 0, &[None]).unwrap();
        let encode_leaves = |indices: std::ops::Range<u32>| {
            let create_entry = |index: u32| {
                let (timestamp_ms, payload) = (u64::from(index) * 10_000, &payload[..]);
                (
                    ReadingRef {
                        index,
                        timestamp_ms,
                        payload,
                    },
                    index * 10,
                )
            };
            Vec::from_iter(
                (sensors.iter())
                    .map(|it| encode_leaf_entries(*it, indices.clone().map(create_entry))),
            )
        };
        let mut bundle = EvidenceBundle::default();
        for index in 0..360 {
            let leaves = encode_leaves(index..index + 1);
            let tree =
                MerkleTree::from_leaf_hashes(leaves.iter().map(|it| hash_leaf(it)).collect());
            for station in (0..7).map(StationId) {
                let signature = Signature {
                    station,
                    period: 0,
                    key_proof: vec![0; 700],
                    bytes: [0; 64],
                };
                let create_excerpt = |(leaf_index, leaf): (u32, &Vec<u8>)| Excerpt {
                    statement: Statement::from_tree(StatementKind::Testimony, CellId(0), &tree),
                    signatures: vec![signature.clone()],
                    leaf_index,
                    leaf: leaf.clone(),
                    proof: tree.prove(leaf_index as usize),
                };
                bundle.add_excerpts((0..).zip(&leaves).map(create_excerpt).collect());
            }
        }
        let mut segment = Segment::build(CellId(0), &encode_leaves(0..360)).unwrap();
        segment.set_testimony(bundle.encode()).unwrap();
        let bytes = segment.to_bytes();
        let excerpts = SegmentReader::from_bytes(&bytes)
            .unwrap()
            .read_testimony(&sensors)
            .unwrap();
        assert_eq!(excerpts.len(), 128 * 360 * 7);
    }
}
