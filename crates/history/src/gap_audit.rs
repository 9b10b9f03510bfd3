//! Finds the times for which an archive lacks valid evidence, while a gateway writes to it.
//!
//! A gateway stores a record before any checkpoint or seal that depends on it. A time is therefore reported only if
//! it is invalid under records that were read after its evidence was listed.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use pastnet_archive::CheckpointId;
use pastnet_evidence::{Registry, SignatureVerifier};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::{DAY_MS, intersect_ranges};
use rangemap::RangeSet;

use crate::evidence::{CellEvidence, list_signed_seals};
use crate::manifest::{IndexCache, Partition, find_day_ms};
use crate::partition::PartitionWriter;
use crate::store::{Store, block_on};
use crate::update::{find_origin_ms, get_present_ms};

/// For some sensors, the times that lack valid evidence.
pub type Gaps = BTreeMap<SensorId, RangeSet<u64>>;

/// Returns the times that any sensor of `gaps` lacks.
pub fn merge_gaps(gaps: &Gaps) -> RangeSet<u64> {
    RangeSet::from_iter(gaps.values().flat_map(RangeSet::iter).cloned())
}

pub struct GapAudit<'a> {
    pub store: &'a Store,
    pub registry: Registry,
    /// The archived registry's objects, as listed before `registry` was read.
    pub record_names: Vec<String>,
}

impl GapAudit<'_> {
    /// Returns those of the `suspected` gaps of `cell` that the archive still has, and the gaps of its archived time
    /// from `from_ms` on.
    pub fn list_gaps(&mut self, cell: CellId, suspected: &Gaps, from_ms: u64) -> Result<Gaps> {
        let checkpoints = self.list_checkpoints(cell, from_ms..u64::MAX)?;
        let ends_ms = (checkpoints.iter()).map(|id| id.get_range_ms().end.min(id.as_of_ms));
        let end_ms = (ends_ms.max().unwrap_or(0)).min(get_present_ms(from_ms) + DAY_MS);
        let origin_ms = find_origin_ms(self.store, &self.registry, cell)?.unwrap_or(end_ms);
        let start_ms = find_day_ms(origin_ms).start.max(from_ms);
        let mut gaps = self.check_range(cell, &checkpoints, start_ms..end_ms)?;
        for range_ms in merge_gaps(suspected) {
            let checkpoints = self.list_checkpoints(cell, range_ms.clone())?;
            for (sensor, found_ms) in self.check_range(cell, &checkpoints, range_ms)? {
                if let Some(suspected_ms) = suspected.get(&sensor) {
                    (gaps.entry(sensor).or_default()).extend(found_ms.intersection(suspected_ms));
                }
            }
        }
        Ok(gaps)
    }

    fn list_checkpoints(&self, cell: CellId, range_ms: Range<u64>) -> Result<Vec<CheckpointId>> {
        block_on(self.store.archive.list_usable_checkpoints(cell, range_ms))
    }

    fn check_range(
        &mut self,
        cell: CellId,
        checkpoints: &[CheckpointId],
        range_ms: Range<u64>,
    ) -> Result<Gaps> {
        let (store, mut gaps) = (self.store, Gaps::new());
        if range_ms.is_empty() {
            return Ok(gaps);
        }
        let seals = &list_signed_seals(&store.archive, cell, range_ms.clone())?;
        let record_names = block_on(store.archive.list_record_names())?;
        if record_names != self.record_names {
            block_on(store.archive.check_records(&mut self.registry))?;
            self.record_names = record_names;
        }
        let sensors = &Vec::from_iter(self.registry.list_cell_sensors(cell).map(|it| it.0));
        let writer = PartitionWriter {
            store,
            cache: &IndexCache::default(),
            evidence: CellEvidence {
                archive: &store.archive,
                registry: &self.registry,
                verifier: &SignatureVerifier::with_shared_cache(),
                cell,
                checkpoints,
                seals,
            },
            sensors,
        };
        for start_ms in (find_day_ms(range_ms.start).start..range_ms.end).step_by(DAY_MS as usize) {
            let day_ms = find_day_ms(start_ms);
            let selection = vec![(
                intersect_ranges(&day_ms, &range_ms),
                sensors.iter().copied().collect(),
            )];
            let (staged, _) = writer.stage_selection(&Partition::new(day_ms, false), &selection)?;
            for gap in staged.index.gaps {
                gaps.entry(gap.sensor).or_default().insert(gap.range_ms);
            }
            store.discard_staged();
        }
        Ok(gaps)
    }
}
