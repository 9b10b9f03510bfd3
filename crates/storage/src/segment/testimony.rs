//! Checks the testimony of an overdue seal. The root does not cover it, so any holder can omit or replace it.

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::{
    Registry, SignatureVerifier, SlotId, SlotSet, Statement, StatementKind, VerifiedExcerpt,
    compute_quorum_time_s, get_leaf_sensor, list_leaf_entries, verify_excerpts,
};

use super::SegmentReader;

/// The sensors whose excerpts are in memory together.
const SENSORS_PER_PASS: usize = 32;

impl SegmentReader<'_> {
    /// Counts the readings for which the kept testimony is not a certificate with the sealed time or an
    /// earlier one.
    pub fn count_unproven_readings(&self, registry: &Registry) -> io::Result<usize> {
        let (mut verifier, mut unproven_count) = (SignatureVerifier::default(), 0);
        for leaves in self.read_all_leaves()?.chunks(SENSORS_PER_PASS) {
            let sensors = leaves.iter().filter_map(|leaf| get_leaf_sensor(leaf));
            let excerpts = self.read_testimony(&sensors.collect())?;
            let excerpts = verify_excerpts(registry, &mut verifier, excerpts);
            unproven_count += count_unproven_entries(registry, leaves, excerpts.iter().flatten());
        }
        Ok(unproven_count)
    }
}

/// What the testimony says of one sealed reading.
#[derive(Default)]
struct Support {
    sealed_s: u32,
    stated_times: Vec<(SlotId, u32)>,
    /// The slots that prove `sealed_s` or an earlier time within the bounds of their key periods.
    early_slots: SlotSet,
}

fn count_unproven_entries<'a>(
    registry: &Registry,
    leaves: &'a [Vec<u8>],
    testimony: impl Iterator<Item = &'a VerifiedExcerpt>,
) -> usize {
    let list_entries = |leaf: &'a [u8]| {
        list_leaf_entries(leaf)
            .map(move |(reading, time_s)| ((get_leaf_sensor(leaf), reading), time_s))
    };
    let entries = leaves.iter().flat_map(|leaf| list_entries(leaf));
    let mut readings = BTreeMap::from_iter(entries.map(|(key, sealed_s)| {
        let support = Support {
            sealed_s,
            ..Support::default()
        };
        (key, support)
    }));
    for excerpt in testimony.filter(|excerpt| excerpt.statement.kind == StatementKind::Testimony) {
        let Statement { cell, root, .. } = excerpt.statement;
        let scopes = (excerpt.signatures.iter())
            .filter_map(|signature| registry.get_testimony_scope(cell, signature, &root));
        for scope in scopes {
            for (key, stated_s) in list_entries(&excerpt.leaf) {
                if let Some(support) = readings.get_mut(&key)
                    && scope.timestamps.contains(&key.1.timestamp_ms)
                {
                    support.stated_times.push((scope.slot, stated_s));
                    if stated_s.max(scope.earliest_s) <= support.sealed_s {
                        support.early_slots.insert(scope.slot);
                    }
                }
            }
        }
    }
    let quorum = registry.parameters().quorum;
    let is_unproven = |support: &&Support| {
        let quorum_s = compute_quorum_time_s(quorum, support.stated_times.iter().copied());
        quorum_s == u32::MAX
            || (quorum_s > support.sealed_s && support.early_slots.len() <= quorum.k.into())
    };
    readings.values().filter(is_unproven).count()
}
