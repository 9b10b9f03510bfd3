//! Closes the indices of a lost cell's archived readings, so that its new members know them before any restore.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use pastnet_archive::Archive;
use pastnet_deployment::ChangeBuilder;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{
    ClosedIndices, DamagedSeal, IndexSpan, Registry, SignatureVerifier, SlotSet, StatementKind,
    verify_excerpts,
};
use pastnet_protocol::CellId;
use pastnet_storage::SegmentReader;

use crate::Session;
use crate::restore::list_certified_checkpoints;

/// Two days of hourly seals. A sensor without a reading in these waits for the restore of its last one.
const MAX_READ_SEALS: usize = 48;

/// Returns the spans of the intact leaves of the file `bytes`, and which others it lacks, if it has the
/// header of the valid seal `id` of `cell`.
fn list_sealed_spans(
    registry: &Registry,
    (cell, id): (CellId, &SegmentId),
    bytes: &[u8],
) -> Option<(Vec<IndexSpan>, DamagedSeal)> {
    let reader = SegmentReader::from_bytes(bytes).ok()?;
    let (statement, mut verifier) = (reader.statement(), SignatureVerifier::default());
    let digest = statement.digest(&registry.fingerprint());
    let mut signatures = reader.signatures().to_vec();
    signatures.retain(|signature| verifier.verify(registry, &digest, signature).is_ok());
    let is_valid = (statement.cell, reader.id()) == (cell, *id)
        && registry.count_signer_slots(&statement, &signatures)
            >= registry.parameters().quorum.size();
    let (leaves, lost_sensors) = is_valid.then(|| reader.read_intact_leaves().ok())??;
    let spans = (leaves.iter()).flat_map(|leaf| IndexSpan::list_leaf_spans(&leaf.bytes));
    let seal = DamagedSeal {
        root: id.root,
        last_ms: id.last_ms,
        lost_sensors,
    };
    Some((spans.collect(), seal))
}

/// Returns the names of the sensors of `cell` that `seal` may hide, and that have no later closed index.
fn list_hidden_sensors(registry: &Registry, cell: CellId, seal: &DamagedSeal) -> Vec<String> {
    let spans = (registry.list_closed_indices(cell)).flat_map(|closed| &closed.spans);
    let later_spans = spans.filter(|span| span.last_ms > seal.last_ms);
    let later_sensors = BTreeSet::from_iter(later_spans.map(|span| span.sensor));
    (registry.list_cell_sensors(cell))
        .filter(|(id, _)| seal.may_hide_sensor(*id) && !later_sensors.contains(id))
        .map(|(_, sensor)| sensor.name.clone())
        .collect()
}

fn is_damage_recorded(registry: &Registry, cell: CellId, seal: &DamagedSeal) -> bool {
    (registry.list_closed_indices(cell)).any(|it| it.damaged_seal.as_ref() == Some(seal))
}

impl Session {
    /// Ends the wait of a recovered `cell` for the seal `id`, which cannot be restored, with the indices of its
    /// intact leaves. Returns a message about the sensors that still wait. Needs the root key if the cell waits.
    pub(crate) fn close_damaged_seal(
        &self,
        archive: &Archive,
        (cell, id): (CellId, &SegmentId),
    ) -> Result<Option<String>> {
        let registry = self.get_registry();
        let is_awaited = |closed: &ClosedIndices| id.last_ms <= closed.unread_until_ms;
        if !id.is_signed || !registry.list_closed_indices(cell).any(is_awaited) {
            return Ok(None);
        }
        let bytes = self.runtime.block_on(archive.read_segment(cell, id))?;
        let (spans, seal) = list_sealed_spans(&registry, (cell, id), &bytes)
            .context("its header is damaged, or its signatures are invalid")?;
        let names = list_hidden_sensors(&registry, cell, &seal);
        if !is_damage_recorded(&registry, cell, &seal) {
            let mut builder = self.start_change(self.deployment.load_root_key()?)?;
            builder.close_damaged_seal(cell, seal, spans)?;
            self.commit_change(builder.finish())?;
            self.publish_changes()?;
        }
        Ok((!names.is_empty()).then(|| {
            format!(
                "it may have readings of {}, which get no new proofs unless they have a later sealed reading",
                names.join(", ")
            )
        }))
    }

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
        let (mut damaged_seals, mut damaged_until_ms) = (Vec::new(), 0);
        while read_count < MAX_READ_SEALS
            && let Some(id) = ids.pop()
        {
            let bytes = (self.runtime.block_on(archive.read_segment(cell, &id)))
                .context("cannot read an archived seal")?;
            // A seal that cannot be read completely counts as unread, so the members wait for its indices.
            match list_sealed_spans(registry, (cell, &id), &bytes) {
                Some((sealed, seal)) if seal.lost_sensors.is_empty() => {
                    spans.extend(sealed);
                    (spans, read_count) = (IndexSpan::merge_spans(spans, 0), read_count + 1);
                }
                intact_part => {
                    damaged_until_ms = id.last_ms.max(damaged_until_ms);
                    damaged_seals.extend(intact_part);
                }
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
        let unread_until_ms = ids.last().map_or(0, |id| id.last_ms).max(damaged_until_ms);
        builder.close_indices((cell, None), &spans, unread_until_ms)?;
        for (spans, seal) in damaged_seals {
            if !is_damage_recorded(builder.get_registry(), cell, &seal) {
                builder.close_damaged_seal(cell, seal, spans)?;
            }
        }
        Ok(())
    }
}
