//! An overdue seal keeps the testimony that it replaces. See [`Segment::is_overdue`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use pastnet_evidence::read::{EvidenceBundle, SensorRange};
use pastnet_evidence::{Excerpt, Exposure, Signature, list_leaf_entries};
use pastnet_storage::Segment;

use super::visit_certificates;
use crate::context::SlotIo;
use crate::seal::compare_leaves;

/// Bounds what a peer can attach to a seal: several times the size of sparse testimony.
const MAX_BYTES_PER_READING: usize = 4096;

/// Returns false if the copy `segment` has more testimony than its readings can need.
pub fn has_bounded_testimony(segment: &Segment) -> bool {
    segment.testimony().len() <= MAX_BYTES_PER_READING * segment.reading_count() as usize
}

/// Returns the seal `segment` with the testimony that it should have, unless it has that already.
/// Call this before the seal prunes the ledger.
pub fn attach_testimony(io: &SlotIo<'_>, segment: &Segment) -> Option<Segment> {
    let mut testimony = Vec::new();
    if segment.is_overdue(io.context.parameters()) {
        let ranges =
            Vec::from_iter((segment.list_leaves()).flat_map(|leaf| SensorRange::from_leaf(&leaf)));
        let mut bundle = EvidenceBundle::default();
        visit_certificates(io, &ranges, |excerpts| bundle.add_excerpts(excerpts));
        if !bundle.is_empty() {
            testimony = bundle.encode();
        }
        // The root does not cover a copy's testimony, which therefore only replaces missing certificates.
        if segment.testimony().len() >= 2 * testimony.len()
            && has_bounded_testimony(segment)
            && !compare_leaves(io.store.ledger(), segment)?.1.is_empty()
        {
            return None;
        }
    }
    let mut attached = (testimony != segment.testimony()).then(|| segment.clone())?;
    if let Err(error) = attached.set_testimony(testimony) {
        tracing::warn!(%error, "an overdue seal cannot keep its testimony");
    }
    Some(attached)
}

/// Calls `visit` with `seals`, and then with each testimony that is kept for those with at most `k` undeclared
/// signatures.
pub fn visit_seals(
    io: &SlotIo<'_>,
    seals: Vec<Excerpt>,
    mut visit: impl FnMut(Vec<Excerpt>),
) -> io::Result<()> {
    let (context, segments) = (io.context, io.store.segments());
    let (registry, mut untrusted) = (context.registry, BTreeMap::new());
    let exposures = registry.list_exposures(context.membership.cell);
    for seal in &seals {
        let (cell, root) = (seal.statement.cell, seal.statement.root);
        let is_trusted = |signature: &&Signature| {
            let is_exposed = |exposure: &Exposure| {
                exposure.has_key(signature.station, signature.period)
                    && list_leaf_entries(&seal.leaf)
                        .any(|(it, time_s)| exposure.has_reading(it.timestamp_ms, time_s))
            };
            !registry.is_signature_declared(signature)
                && !exposures.iter().any(is_exposed)
                && registry.get_signer_tenure(cell, signature, &root).is_some()
        };
        if seal.signatures.iter().filter(is_trusted).count() <= context.quorum().k.into()
            && let Some(range) = SensorRange::from_leaf(&seal.leaf)
        {
            let (_, sensors) = untrusted.entry(root).or_insert((range, BTreeSet::new()));
            sensors.insert(range.sensor);
        }
    }
    visit(seals);
    for (root, (range, sensors)) in untrusted {
        let ids = segments.list(range.from_ms, range.to_ms, None, usize::MAX)?;
        if let Some(id) = ids.iter().find(|id| id.root == root) {
            segments.read_segment(id, |reader| reader.visit_testimony(&sensors, &mut visit))?;
        }
    }
    Ok(())
}
