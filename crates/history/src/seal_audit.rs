//! Finds the sealed readings that a partition lacks. It reads the seals themselves, and shares neither the writer's
//! choice of checkpoints nor its choice of seals.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_evidence::{
    evaluate_sensor, get_leaf_sensor, get_period_start_ms, list_leaf_entries, verify_excerpts,
};
use pastnet_protocol::SensorId;
use pastnet_storage::SegmentReader;
use rangemap::RangeSet;
use rayon::prelude::*;

use crate::evidence::CellEvidence;
use crate::fact_file::{plan_batches, read_facts};
use crate::manifest::{PartitionIndex, select_sensor_ranges};
use crate::partition::{BATCH_ROWS, PartitionWriter};
use crate::store::block_on;

/// A seal with readings that a partition neither has as certified facts nor states as a gap.
pub struct OmittedSeal {
    pub id: SegmentId,
    pub reading_count: usize,
    /// The start of the key period of its last signature.
    pub signed_ms: u64,
}

/// Returns the indices of each sensor's certified facts.
fn collect_certified_indices(
    writer: &PartitionWriter<'_>,
    index: &PartitionIndex,
    range_ms: &Range<u64>,
) -> Result<BTreeMap<SensorId, RangeSet<u64>>> {
    let collect_batch = |sensors| {
        let facts = read_facts(writer.store, index.list_fact_files(), sensors, range_ms)?;
        Ok(Vec::from_iter(facts.into_iter().map(
            |(sensor, mut facts)| {
                facts.retain(|it| it.received_s.is_some());
                let runs = facts.chunk_by(|a, b| a.index.checked_add(1) == Some(b.index));
                let runs = runs
                    .map(|run| u64::from(run[0].index)..u64::from(run[0].index) + run.len() as u64);
                (sensor, RangeSet::from_iter(runs))
            },
        )))
    };
    let batches = plan_batches(index.list_fact_files(), writer.sensors, BATCH_ROWS).into_par_iter();
    let batches = batches.map(collect_batch).collect::<Result<Vec<_>>>()?;
    Ok(batches.into_iter().flatten().collect())
}

/// Counts the readings of the seal `id` that `is_omitted` accepts by sensor, index and timestamp, and that the seal proves.
fn count_omitted_readings(
    evidence: &CellEvidence<'_>,
    (id, file): (SegmentId, &[u8]),
    is_omitted: impl Fn(SensorId, u32, u64) -> bool,
) -> std::io::Result<OmittedSeal> {
    let (mut reader, mut verifier) = (SegmentReader::from_bytes(file)?, evidence.verifier.clone());
    let mut reading_count = 0;
    for leaf in reader.read_all_leaves()? {
        let has_omitted = |sensor: &SensorId| {
            list_leaf_entries(&leaf).any(|(it, _)| is_omitted(*sensor, it.index, it.timestamp_ms))
        };
        let Some(sensor) = get_leaf_sensor(&leaf).filter(has_omitted) else {
            continue;
        };
        let excerpts = Vec::from_iter(reader.read_excerpt(sensor)?);
        let excerpts = verify_excerpts(evidence.registry, &mut verifier, excerpts);
        let (range, excerpts) = (
            SensorRange::new(sensor, 0, u64::MAX),
            Vec::from_iter(excerpts.iter().flatten()),
        );
        let readings = evaluate_sensor(evidence.registry, range, &[], &excerpts).readings;
        reading_count += (readings.iter())
            .filter(|it| it.is_certified() && is_omitted(sensor, it.index, it.timestamp_ms))
            .count();
    }
    let last_period = reader.signatures().iter().map(|it| it.period).max();
    Ok(OmittedSeal {
        id,
        reading_count,
        signed_ms: get_period_start_ms(last_period.unwrap_or(0)),
    })
}

/// Compares every seal of `writer` with the partition that has `index`, whose closed time is `range_ms`.
pub fn list_omitted_seals(
    writer: &PartitionWriter<'_>,
    index: &PartitionIndex,
    range_ms: &Range<u64>,
) -> Result<Vec<OmittedSeal>> {
    let (evidence, certified) = (
        &writer.evidence,
        collect_certified_indices(writer, index, range_ms)?,
    );
    let is_omitted = |sensor, reading_index: u32, timestamp_ms| {
        range_ms.contains(&timestamp_ms)
            && !(certified.get(&sensor)).is_some_and(|it| it.contains(&reading_index.into()))
            && writer.sensors.binary_search(&sensor).is_ok()
            && !(select_sensor_ranges(&index.gaps, sensor).iter())
                .any(|it| it.range_ms.contains(&timestamp_ms))
    };
    let check_seal = |id: SegmentId| {
        let file = block_on(evidence.archive.read_segment(evidence.cell, &id))?;
        // The audit of the objects reports a damaged seal.
        let omitted = count_omitted_readings(evidence, (id, &file), is_omitted).ok();
        Ok(omitted.filter(|it| it.reading_count > 0))
    };
    let seals = evidence.select_seals(range_ms).into_par_iter();
    seals
        .map(check_seal)
        .filter_map(Result::transpose)
        .collect()
}
