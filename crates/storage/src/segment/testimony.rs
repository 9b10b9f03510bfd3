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
const MAX_COLLECTED_BYTES: usize = 256 << 20;
/// Bounds the work of a visit beyond that: an excerpt of each slot for each sealed reading, with its key proof.
const MAX_VISITED_BYTES_PER_READING: usize = MAX_SLOTS * 2048;

fn is_leaf_of(sensors: &BTreeSet<SensorId>, leaf: &[u8]) -> bool {
    get_leaf_sensor(leaf).is_some_and(|sensor| sensors.contains(&sensor))
}

impl SegmentReader<'_> {
    /// Nothing authenticates the testimony as a whole, so what does not decode counts as absent.
    fn read_bundle(&self) -> io::Result<EvidenceBundle> {
        Ok(EvidenceBundle::decode(&self.read_testimony_bytes()?).unwrap_or_default())
    }

    /// Returns up to 256 MiB of the kept testimony of `sensors`, unverified.
    pub fn read_testimony(&self, sensors: &BTreeSet<SensorId>) -> io::Result<Vec<Excerpt>> {
        let is_selected = |leaf: &[u8]| is_leaf_of(sensors, leaf);
        Ok((self.read_bundle()?).select_excerpts(MAX_COLLECTED_BYTES, is_selected))
    }

    /// Calls `visit` with the unverified excerpts of `sensors` in each kept testimony.
    pub fn visit_testimony(
        &self,
        sensors: &BTreeSet<SensorId>,
        visit: impl FnMut(Vec<Excerpt>),
    ) -> io::Result<()> {
        let max_bytes = (self.reading_count() as usize)
            .saturating_mul(MAX_VISITED_BYTES_PER_READING)
            .max(MAX_COLLECTED_BYTES);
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
