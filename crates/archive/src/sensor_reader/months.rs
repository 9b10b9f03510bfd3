//! Completes the summaries of month checkpoints with the hashes of the archived leaves.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, anyhow, bail};
use pastnet_evidence::read::{
    ListedLeaf, SealedEntries, SealedSummary, SensorRange, find_day_range_ms,
};
use pastnet_evidence::{Excerpt, Registry, StatementKind, hash_leaf};
use pastnet_protocol::{CellId, SensorId};

use super::seals::{SealListing, SealSource};
use super::{SensorEvidence, SensorReader};
use crate::{Archive, CheckpointId, MonthPage};

/// The pages of a month checkpoint that a reader needs, or the error of reading them.
pub(super) type LoadedMonth = Result<Arc<Vec<MonthPage>>, String>;

/// What one month checkpoint has of one sensor.
pub(super) struct MonthProof {
    pub id: CheckpointId,
    pages: Arc<Vec<MonthPage>>,
    page_index: usize,
    entries: SealedEntries,
}

/// Iterates over the seals' leaves in `excerpts`, each with its lowest and highest timestamp.
fn list_leaves(excerpts: &[Excerpt]) -> impl Iterator<Item = ((u64, u64), &[u8])> {
    let seals = excerpts
        .iter()
        .filter(|it| it.statement.kind == StatementKind::Seal);
    seals.filter_map(|it| {
        let range = SensorRange::from_leaf(&it.leaf)?;
        Some(((range.from_ms, range.to_ms - 1), &it.leaf[..]))
    })
}

impl MonthProof {
    fn list_summaries(&self) -> impl Iterator<Item = &SealedSummary> {
        let summaries = self.pages[self.page_index].summaries.iter();
        summaries.filter(|summary| summary.body.find_entries(&self.entries).is_some())
    }

    /// Returns whether more than `k` summaries have keys that no declaration or retirement exposes. In a
    /// recovered cell, a retirement must void none, or a verifier cannot tell that they precede the recovery.
    pub fn is_trusted(&self, registry: &Registry) -> bool {
        let (cell, mut trusted_count, mut has_void_summary) =
            (self.entries.sensor.cell(), 0, false);
        for SealedSummary { body, signature } in self.list_summaries() {
            let tenure =
                registry.get_signer_tenure(cell, signature, &body.digest(&registry.fingerprint()));
            has_void_summary |= tenure.is_none();
            trusted_count +=
                usize::from(tenure.is_some() && !registry.is_signature_declared(signature));
        }
        trusted_count > registry.parameters().quorum.k.into()
            && !(has_void_summary && registry.list_recoveries(cell).next().is_some())
    }

    /// Returns the evidence of `part_ms`, the month or one of its days, if `excerpts` are what it lists.
    fn create_evidence(
        &self,
        part_ms: Range<u64>,
        excerpts: Vec<Excerpt>,
    ) -> Option<SensorEvidence> {
        let listed = list_leaves(&excerpts).filter(|((first_ms, last_ms), _)| {
            *first_ms < part_ms.end && *last_ms >= part_ms.start
        });
        let sealed = Vec::from_iter(listed.map(|(_, leaf)| hash_leaf(leaf)));
        let extract =
            |it: &SealedSummary| it.extract_excerpt(&self.entries, part_ms.clone(), &sealed);
        let summaries = Vec::from_iter(self.list_summaries().filter_map(extract));
        Some(SensorEvidence {
            range: summaries.first()?.range,
            summaries,
            excerpts,
            shared_record_ids: Vec::new(),
        })
    }
}

impl SensorReader {
    /// Returns `None` if the month checkpoint `id` does not cover `sensor`.
    pub(super) async fn load_month_proof(
        &mut self,
        id: CheckpointId,
        sensor: SensorId,
    ) -> Result<Option<MonthProof>> {
        if !self.loaded_months.contains_key(&id) {
            let pages = (self.archive.read_month_pages(self.cell, id, &self.sensors)).await;
            let describe = |error| format!("a month checkpoint is damaged: {error:#}");
            (self.loaded_months).insert(id, pages.map(Arc::new).map_err(describe));
        }
        let pages = (self.loaded_months[&id].as_ref()).map_err(|error| anyhow!("{error}"))?;
        Ok(pages.iter().enumerate().find_map(|(page_index, page)| {
            Some(MonthProof {
                id,
                entries: page.entries.iter().find(|it| it.sensor == sensor)?.clone(),
                pages: pages.clone(),
                page_index,
            })
        }))
    }

    /// Returns the evidence for the start of `range`: that of the whole month if `range` has all of it, and
    /// otherwise that of one day. Fails if the archived seals differ from the listed ones, as after a late reading.
    pub(super) async fn read_month_evidence(
        &mut self,
        proof: &MonthProof,
        range: SensorRange,
    ) -> Result<SensorEvidence> {
        let month_ms = proof.id.get_range_ms();
        let is_whole = range.from_ms <= month_ms.start && month_ms.end <= range.to_ms;
        let parts_ms = [
            is_whole.then(|| month_ms.clone()),
            find_day_range_ms(&month_ms, range.from_ms),
        ];
        let mut last_error = None;
        for part_ms in parts_ms.into_iter().flatten() {
            loop {
                match self
                    .seals
                    .read_excerpts(range.sensor, part_ms.clone())
                    .await
                {
                    Ok(excerpts) => {
                        if let Some(mut evidence) = proof.create_evidence(part_ms.clone(), excerpts)
                        {
                            evidence.range = SensorRange::new(
                                range.sensor,
                                range.from_ms,
                                range.to_ms.min(part_ms.end),
                            );
                            return Ok(evidence);
                        }
                    }
                    Err(error) => last_error = Some(error),
                }
                // A pack proves the leaves that it has, and not the absence of others.
                if !(self.seals).distrust_incomplete_packs(range.sensor, part_ms.clone()) {
                    break;
                }
            }
        }
        match last_error {
            Some(error) => Err(error),
            None => bail!(
                "the archived seals of sensor {} at {} ms are not those that its month checkpoint lists",
                range.sensor.0,
                range.from_ms
            ),
        }
    }
}

impl Archive {
    /// Returns the entries that a summary of `month_ms` has for each of `sensors`, if it lists the archived seals.
    pub async fn compute_month_entries(
        &self,
        cell: CellId,
        sensors: &[SensorId],
        month_ms: Range<u64>,
    ) -> Result<Vec<SealedEntries>> {
        let (listing, mut entries) = (
            Arc::new(SealListing::load(self, cell, month_ms.clone()).await?),
            Vec::new(),
        );
        for sensors in sensors.chunks(SensorReader::MAX_SENSOR_COUNT) {
            let selection = (cell, Arc::new(BTreeSet::from_iter(sensors.iter().copied())));
            let mut seals =
                SealSource::new(self.clone(), selection, listing.clone(), month_ms.clone());
            for &sensor in sensors {
                let excerpts = seals.read_excerpts(sensor, month_ms.clone()).await?;
                let leaves = list_leaves(&excerpts)
                    .filter_map(|(times_ms, leaf)| ListedLeaf::new(&month_ms, times_ms, leaf));
                entries.push(SealedEntries::new(
                    sensor,
                    &month_ms,
                    &Vec::from_iter(leaves),
                ));
            }
        }
        Ok(entries)
    }
}
