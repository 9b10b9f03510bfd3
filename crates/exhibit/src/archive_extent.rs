//! Until when an archive has the readings and the records of some sensors.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_archive::{Archive, SensorReader};
use pastnet_evidence::{Hash, Registry, SignatureVerifier};
use pastnet_protocol::SensorId;
use pastnet_verify::format::EvidencePage;
use pastnet_verify::{evaluate_page, list_devices};

/// The earliest limits over some sensors.
pub struct ArchiveExtent {
    /// The end of the last checkpoint.
    pub end_ms: u64,
    /// The time as of which the last checkpoint attests the sensors' records, or 0 if it does not.
    pub as_of_ms: u64,
    /// A record that the last checkpoint lists and the registry lacks, such as a declaration that
    /// the earlier checkpoints predate.
    pub missing_record: Option<Hash>,
    /// The valid pages of the last checkpoint, without their excerpts.
    pub record_pages: Vec<EvidencePage>,
}

/// Reads the last checkpoint of each of `sensors` and of the devices and homes of `sites`. An invalid one is
/// no error, because earlier times remain provable.
pub async fn find_archive_extent(
    archive: &Archive,
    registry: &Registry,
    sites: &[String],
    sensors: &[SensorId],
) -> Result<ArchiveExtent> {
    let mut sensors = BTreeSet::from_iter(sensors.iter().copied());
    for site in sites {
        for (id, _) in list_devices(registry, site)? {
            sensors.extend(registry.list_remote_homes(id).into_iter().chain([id]));
        }
    }
    let (sensors, mut verifier) = (
        Vec::from_iter(sensors),
        SignatureVerifier::with_shared_cache(),
    );
    let mut extent = ArchiveExtent {
        end_ms: u64::MAX,
        as_of_ms: u64::MAX,
        missing_record: None,
        record_pages: Vec::new(),
    };
    for sensors in sensors.chunk_by(|first, second| first.cell() == second.cell()) {
        let cell = sensors[0].cell();
        let Some(last) = archive.find_last_checkpoint(cell).await? else {
            extent.as_of_ms = 0;
            continue;
        };
        let range_ms = last.last_ms..last.last_ms.saturating_add(1);
        extent.end_ms = extent.end_ms.min(range_ms.end).min(last.as_of_ms);
        let is_installed = |id: &SensorId| {
            (registry.get_sensor(*id)).is_some_and(|sensor| sensor.installed_at_ms < range_ms.end)
        };
        for sensors in sensors.chunks(SensorReader::MAX_SENSOR_COUNT) {
            let mut reader = SensorReader::open(archive, cell, sensors, range_ms.clone()).await?;
            // A later sensor needs no page, but only a page confirms its definition.
            let mut missing_sensors =
                BTreeSet::from_iter(sensors.iter().copied().filter(is_installed));
            while let Ok(Some(evidence)) = reader.read_next().await {
                missing_sensors.remove(&evidence.range.sensor);
                let mut record_ids = evidence
                    .summaries
                    .iter()
                    .flat_map(|summary| &summary.record_ids);
                let missing_record = record_ids.find(|id| !registry.holds_or_supersedes(id));
                extent.missing_record = extent.missing_record.or(missing_record.copied());
                let page = EvidencePage {
                    range: evidence.range,
                    summaries: evidence.summaries.clone(),
                    excerpts: Vec::new(),
                };
                let evaluation = evaluate_page(registry, &mut verifier, convert_evidence(evidence));
                extent
                    .record_pages
                    .extend(evaluation.is_ok().then_some(page));
                extent.as_of_ms =
                    (evaluation.map_or(0, |(_, as_of_ms)| as_of_ms)).min(extent.as_of_ms);
            }
            if !missing_sensors.is_empty() {
                extent.as_of_ms = 0;
            }
        }
    }
    Ok(extent)
}

/// Returns `evidence` as a page without timestamp tokens.
pub(crate) fn convert_evidence(evidence: pastnet_archive::SensorEvidence) -> EvidencePage {
    EvidencePage {
        range: evidence.range,
        summaries: evidence.summaries,
        excerpts: evidence.excerpts.into_iter().map(Into::into).collect(),
    }
}
