//! Computes facts from the archive's checkpoints and seals, with every signature checked.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_archive::{Archive, CheckpointId, SensorEvidence, SensorReader};
use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_evidence::{
    Hash, Reading, Registry, SignatureVerifier, StatementKind, Verdict, VerdictContext,
    VerifiedExcerpt, evaluate_sensor, evaluate_sensor_with_facts, hash_leaf, verify_excerpts,
};
use pastnet_protocol::{CellId, SensorId};
use pastnet_rows::format_timestamp;
use pastnet_verify::SummaryCache;
use rangemap::RangeSet;

use crate::fact::{Fact, FactRange, group_labels};
use crate::fact_file::SensorFacts;
use crate::manifest::{overlaps, widen_to_days};
use crate::store::block_on;

/// The evidence of one cell.
#[derive(Clone, Copy)]
pub struct CellEvidence<'a> {
    pub archive: &'a Archive,
    pub registry: &'a Registry,
    pub verifier: &'a SignatureVerifier,
    pub cell: CellId,
    /// The checkpoints to use, ascending.
    pub checkpoints: &'a [CheckpointId],
    /// The signed seals to use, besides those that the checkpoints list.
    pub seals: &'a [SegmentId],
}

/// Lists the signed seals. A gateway stores a seal before each checkpoint that lists it, so list those first.
pub fn list_signed_seals(
    archive: &Archive,
    cell: CellId,
    range_ms: Range<u64>,
) -> Result<Vec<SegmentId>> {
    let mut seals = block_on(archive.list_segments(cell, range_ms))?;
    seals.retain(|id| id.is_signed);
    Ok(seals)
}

/// What the evidence says about some sensors in one range.
#[derive(Default)]
pub struct Findings {
    pub facts: SensorFacts,
    pub gaps: Vec<FactRange>,
    pub untrusted: Vec<FactRange>,
    pub last_key_period: u32,
}

#[derive(Default)]
struct SensorFindings {
    /// Each with whether it is untrusted.
    facts: Vec<(Fact, bool)>,
    covered_ms: RangeSet<u64>,
    last_key_period: u32,
}

impl CellEvidence<'_> {
    pub fn select_checkpoints(&self, range_ms: &Range<u64>) -> Vec<CheckpointId> {
        let ids = self.checkpoints.iter().copied();
        Vec::from_iter(ids.filter(|id| overlaps(&id.get_range_ms(), range_ms)))
    }

    pub fn select_seals(&self, range_ms: &Range<u64>) -> Vec<SegmentId> {
        let ids = self.seals.iter().copied();
        Vec::from_iter(ids.filter(|id| id.first_ms < range_ms.end && range_ms.start <= id.last_ms))
    }

    /// Evaluates `sensors`, which ascend. A time without valid evidence becomes a gap.
    pub fn evaluate_range(&self, sensors: &[SensorId], range_ms: &Range<u64>) -> Findings {
        let mut found = BTreeMap::new();
        if self.read_pages(sensors, range_ms, &mut found).is_err() {
            // A damaged object ends a reader, so each checkpoint's time gets one of its own.
            found.clear();
            let ends_ms = (self.select_checkpoints(range_ms).into_iter())
                .flat_map(|id| [id.first_ms, id.get_range_ms().end])
                .filter(|time_ms| range_ms.contains(time_ms));
            let mut start_ms = range_ms.start;
            for end_ms in BTreeSet::from_iter(ends_ms.chain([range_ms.end])) {
                let part_ms = std::mem::replace(&mut start_ms, end_ms)..end_ms;
                if let Err(error) = self.read_pages(sensors, &part_ms, &mut found) {
                    self.report_gap(&part_ms, &error);
                }
            }
        }
        let mut findings = Findings::default();
        for &sensor in sensors {
            let mut found = found.remove(&sensor).unwrap_or_default();
            let installed_ms =
                (self.registry.get_sensor(sensor)).map_or(0, |it| it.installed_at_ms);
            let expected_ms = installed_ms.clamp(range_ms.start, range_ms.end)..range_ms.end;
            let gaps_ms = found.covered_ms.gaps(&expected_ms);
            (findings.gaps).extend(gaps_ms.map(|range_ms| FactRange {
                sensor,
                variant: 0,
                range_ms,
            }));
            findings.last_key_period = findings.last_key_period.max(found.last_key_period);
            // The sort is stable, and an evaluation ascends by index and payload.
            (found.facts).sort_by_key(|(fact, _)| (fact.timestamp_ms, fact.details.is_some()));
            for tied in (found.facts).chunk_by_mut(|a, b| a.0.timestamp_ms == b.0.timestamp_ms) {
                (0..)
                    .zip(tied)
                    .for_each(|(variant, (fact, _))| fact.variant = variant);
            }
            let labels = (found.facts.iter())
                .map(|(fact, is_untrusted)| (fact.get_key(), is_untrusted.then_some(())));
            (findings.untrusted).extend(group_labels(sensor, labels).into_iter().map(|it| it.0));
            if !found.facts.is_empty() {
                (findings.facts).insert(sensor, found.facts.into_iter().map(|it| it.0).collect());
            }
        }
        findings
    }

    fn report_gap(&self, range_ms: &Range<u64>, error: &anyhow::Error) {
        let [from, to] = [range_ms.start, range_ms.end].map(format_timestamp);
        tracing::warn!(
            cell = self.cell.0,
            "the history table has a gap from {from} to {to}: {error:#}"
        );
    }

    /// Fails if an object cannot be read. An invalid page only leaves its range uncovered.
    fn read_pages(
        &self,
        sensors: &[SensorId],
        range_ms: &Range<u64>,
        found: &mut BTreeMap<SensorId, SensorFindings>,
    ) -> Result<()> {
        let (ids, mut verifier) = (self.select_checkpoints(range_ms), self.verifier.clone());
        if ids.is_empty() {
            return Ok(());
        }
        let open =
            SensorReader::open_checkpoints(self.archive, self.cell, sensors, range_ms.clone(), ids);
        let (mut reader, mut is_reported, mut cache) =
            (block_on(open)?, false, SummaryCache::default());
        let days_ms = widen_to_days(range_ms);
        let roots = HashSet::from_iter(self.select_seals(&days_ms).iter().map(|id| id.root));
        while let Some(mut page) = block_on(reader.read_next_without_record_ids())? {
            let range = page.range;
            retain_known_seals(&mut page, &roots, &days_ms);
            match evaluate_page(self.registry, (&mut verifier, &mut cache), page) {
                Ok((readings, last_key_period)) => {
                    let context = VerdictContext::new(self.registry, range.sensor, 0);
                    let found = found.entry(range.sensor).or_default();
                    (found.facts).extend(
                        readings
                            .into_iter()
                            .map(|it| Fact::from_reading(it, &context)),
                    );
                    found.covered_ms.insert(range.from_ms..range.to_ms);
                    found.last_key_period = found.last_key_period.max(last_key_period);
                }
                Err(error) if !std::mem::replace(&mut is_reported, true) => {
                    self.report_gap(&(range.from_ms..range.to_ms), &error)
                }
                Err(_) => {}
            }
        }
        Ok(())
    }
}

/// Keeps the seals of `page` that a summary lists, and those of `roots` with a leaf in `days_ms`. The as-of times of
/// two checkpoints do not tell which was taken later, so the one that the reader has chosen can precede a seal.
/// Any other seal has arrived during this update, and the next one adds it.
fn retain_known_seals(page: &mut SensorEvidence, roots: &HashSet<Hash>, days_ms: &Range<u64>) {
    let listed = HashSet::<_>::from_iter(page.summaries.iter().flat_map(|it| &it.listing.sealed));
    // The checkpoint's testimony comes first, and each seal is followed by the testimony that it keeps.
    let mut is_known = true;
    page.excerpts.retain(|excerpt| {
        if excerpt.statement.kind == StatementKind::Seal {
            is_known = roots.contains(&excerpt.statement.root)
                && SensorRange::from_leaf(&excerpt.leaf)
                    .is_some_and(|it| overlaps(&(it.from_ms..it.to_ms), days_ms))
                || listed.contains(&hash_leaf(&excerpt.leaf));
        }
        is_known
    });
}

/// Returns the readings of `page`, with their facts unless they are settled, and the last key period of their proofs.
fn evaluate_page(
    registry: &Registry,
    (verifier, cache): (&mut SignatureVerifier, &mut SummaryCache),
    mut page: SensorEvidence,
) -> Result<(Vec<Reading>, u32)> {
    let summaries = (&mut page.summaries[..], &page.shared_record_ids[..]);
    let listings = cache.check_summaries((registry, verifier), page.range, summaries)?;
    let excerpts = verify_excerpts(registry, verifier, page.excerpts).into_iter();
    let excerpts: Vec<VerifiedExcerpt> = excerpts
        .collect::<Result<_, _>>()
        .context("an excerpt is invalid")?;
    let is_seal = |excerpt: &&VerifiedExcerpt| excerpt.statement.kind == StatementKind::Seal;
    let excerpts = Vec::from_iter(&excerpts);
    // Facts cost an allocation for each reading, and a verified reading that has only seals is settled.
    let evaluation = (excerpts.iter().all(is_seal))
        .then(|| evaluate_sensor(registry, page.range, &listings, &excerpts))
        .filter(|it| {
            it.readings
                .iter()
                .all(|reading| reading.verdict == Verdict::Verified)
        })
        .unwrap_or_else(|| {
            let excerpts = Vec::from_iter(excerpts.iter().map(|excerpt| (*excerpt).into()));
            evaluate_sensor_with_facts(registry, page.range, &listings, &excerpts)
        });
    ensure!(
        evaluation.has_quorum && evaluation.undelivered_slots.is_empty(),
        "the checkpoint lacks a quorum's summaries, or a seal or certificate that they list"
    );
    ensure!(
        evaluation.as_of_ms >= page.range.to_ms,
        "the checkpoint's as-of time precedes its end"
    );
    let periods = excerpts
        .iter()
        .flat_map(|it| &it.signatures)
        .map(|it| it.period);
    Ok((evaluation.readings, periods.max().unwrap_or(0)))
}
