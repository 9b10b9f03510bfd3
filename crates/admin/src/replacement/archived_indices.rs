//! Closes the indices of a lost cell's archived readings, so that its new members know them before any restore.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use pastnet_archive::Archive;
use pastnet_deployment::ChangeBuilder;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{
    IndexSpan, Registry, SignatureVerifier, SlotSet, StatementKind, verify_excerpts,
};
use pastnet_protocol::CellId;
use pastnet_storage::Segment;

use crate::Session;
use crate::restore::list_certified_checkpoints;

/// Two days of hourly seals. A sensor without a reading in these waits for the restore of its last one.
const MAX_READ_SEALS: usize = 48;

/// Returns the spans of the file `bytes`, if it is the valid seal `id` of `cell`.
fn list_sealed_spans(
    registry: &Registry,
    (cell, id): (CellId, &SegmentId),
    bytes: &[u8],
) -> Option<Vec<IndexSpan>> {
    let (segment, leaves) = Segment::parse(bytes).ok()?;
    let (statement, mut verifier) = (segment.statement(), SignatureVerifier::default());
    let digest = statement.digest(&registry.fingerprint());
    let mut signatures = segment.signatures().to_vec();
    signatures.retain(|signature| verifier.verify(registry, &digest, signature).is_ok());
    let is_valid = (statement.cell, segment.id()) == (cell, *id)
        && registry.count_signer_slots(&statement, &signatures)
            >= registry.parameters().quorum.size();
    let spans = leaves.iter().flat_map(|it| IndexSpan::list_leaf_spans(it));
    is_valid.then(|| spans.collect())
}

impl Session {
    /// Adds to `builder`, which has a recovery of `cell`, what `archive` has certified before the latest one.
    pub(super) fn close_archived_indices(
        &self,
        builder: &mut ChangeBuilder,
        archive: &Archive,
        cell: CellId,
    ) -> Result<()> {
        let registry = builder.get_registry();
        let recovery_ms = (registry.list_recoveries(cell).map(|it| it.at_ms)).fold(0, u64::max);
        let seals = (self.runtime).block_on(archive.list_segments(cell, 0..u64::MAX))?;
        let mut ids = seals.clone();
        ids.retain(|id| id.is_signed && id.first_ms < recovery_ms);
        ids.sort_by_key(|id| id.last_ms);
        let (mut spans, mut read_count) = (Vec::new(), 0);
        while read_count < MAX_READ_SEALS
            && let Some(id) = ids.pop()
        {
            let bytes = (self.runtime.block_on(archive.read_segment(cell, &id)))
                .context("cannot read an archived seal")?;
            // No station accepts an invalid seal, and `restore` reports it.
            if let Some(sealed) = list_sealed_spans(registry, (cell, &id), &bytes) {
                spans.extend(sealed);
                (spans, read_count) = (IndexSpan::merge_spans(spans, 0), read_count + 1);
            }
        }
        let checkpoints = (self.runtime).block_on(archive.list_checkpoints(cell, 0..u64::MAX))?;
        let mut verifier = SignatureVerifier::default();
        for id in list_certified_checkpoints(registry, cell, &seals, &checkpoints) {
            let checkpoint = self.runtime.block_on(archive.read_checkpoint(cell, &id));
            let checkpoint = checkpoint.inspect_err(|error| tracing::warn!("skipping: {error:#}"));
            let testimony = checkpoint.unwrap_or_default().into_testimony();
            let excerpts = verify_excerpts(registry, &mut verifier, testimony);
            let mut slots = BTreeMap::<_, SlotSet>::new();
            for excerpt in excerpts.iter().flatten() {
                let statement = &excerpt.statement;
                if (statement.kind, statement.cell) == (StatementKind::Testimony, cell)
                    && let Some(sensor) = excerpt.get_sensor()
                    && let Some(tenure) =
                        registry.get_excerpt_tenure(excerpt, &excerpt.signatures[0])
                {
                    for (reading, _) in excerpt.list_readings() {
                        slots
                            .entry((sensor, reading))
                            .or_default()
                            .insert(tenure.slot);
                    }
                }
            }
            slots.retain(|(_, reading), slots| {
                slots.len() >= registry.parameters().quorum.size()
                    && reading.timestamp_ms < recovery_ms
            });
            spans.extend(
                slots
                    .into_keys()
                    .map(|it| IndexSpan::from_reading(it.0, it.1)),
            );
            spans = IndexSpan::merge_spans(spans, 0);
        }
        let unread_until_ms = ids.last().map_or(0, |id| id.last_ms);
        builder.close_indices((cell, None), &spans, unread_until_ms)
    }
}
