//! Reads the evidence of voided devices, from which exhibits and totals state their volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use pastnet_archive::{Archive, SensorReader};
use pastnet_client::{Client, Query};
use pastnet_evidence::Registry;
use pastnet_protocol::SensorId;
use pastnet_verify::format::EvidencePage;
use pastnet_verify::totals::{Rules, TotalsRequest};
use pastnet_verify::{
    Header, VoidedDevice, VoidedEvidence, VoidedRecord, list_voided_devices, list_voided_ranges,
    list_voided_records,
};
use serde::Serialize;

use crate::archive_extent::{convert_evidence, find_archive_extent};
use crate::records::{read_pages, read_record_pages};

/// The devices whose evidence exceeds this size together are named without a volume.
const MAX_EVIDENCE_BYTES: usize = 128 << 20;
/// A verifier requires evidence for this many voided devices.
const MAX_UNDEFINED_DEVICE_COUNT: usize = 256;

/// Where evidence is read from.
#[derive(Clone, Copy)]
pub enum EvidenceSource<'a> {
    Stations(&'a Client),
    Archive(&'a Archive, &'a Registry),
}

impl EvidenceSource<'_> {
    fn use_registry<T>(&self, consume: impl FnOnce(&Registry) -> T) -> T {
        match self {
            Self::Stations(client) => consume(&client.get_registry()),
            Self::Archive(_, registry) => consume(registry),
        }
    }

    /// Returns the pages of `sensor`, and adds their size to `size_bytes`.
    async fn read_device(
        &self,
        sensor: SensorId,
        range_ms: Range<u64>,
        size_bytes: &mut usize,
    ) -> Result<Vec<EvidencePage>> {
        let mut total_bytes = *size_bytes;
        let mut is_within_limit = |page: &EvidencePage| {
            total_bytes += page.clone().into_line().len();
            total_bytes <= MAX_EVIDENCE_BYTES
        };
        let pages = match self {
            Self::Stations(client) => {
                let query = Query::new(vec![sensor], range_ms.start, range_ms.end);
                read_pages(client, query, is_within_limit).await?
            }
            Self::Archive(archive, _) => {
                let mut reader =
                    SensorReader::open(archive, sensor.cell(), &[sensor], range_ms).await?;
                let mut pages = Vec::new();
                while let Some(page) =
                    (reader.read_next().await?.map(convert_evidence)).filter(&mut is_within_limit)
                {
                    pages.push(page);
                }
                pages
            }
        };
        ensure!(
            total_bytes <= MAX_EVIDENCE_BYTES,
            "the evidence of voided devices exceeds {MAX_EVIDENCE_BYTES} bytes"
        );
        *size_bytes = total_bytes;
        Ok(pages)
    }

    /// Returns the pages of the voided devices of `sites`. A device whose pages cannot be read, or are
    /// invalid, has none: a thief's device must not prevent a total.
    async fn read_voided_pages(
        &self,
        sites: &[String],
        request: &TotalsRequest,
    ) -> Vec<EvidencePage> {
        let ranges_ms: BTreeMap<_, _> =
            self.use_registry(|it| list_voided_ranges(it, sites, request));
        let (mut all_pages, mut size_bytes) = (Vec::new(), 0);
        for (sensor, range_ms) in ranges_ms {
            let check_pages = |pages: Vec<EvidencePage>| {
                let evidence = VoidedEvidence {
                    rules: Rules::Current,
                    request,
                    pages: &pages,
                    as_of_ms: 0,
                };
                self.use_registry(|it| list_voided_devices(it, sites, Some(evidence)))?;
                Ok(pages)
            };
            match (self.read_device(sensor, range_ms, &mut size_bytes).await).and_then(check_pages)
            {
                Ok(pages) => all_pages.extend(pages),
                Err(error) => tracing::warn!(
                    "the volume of voided device {} is not stated: {error:#}",
                    sensor.0
                ),
            }
        }
        all_pages
    }

    /// Returns [`Header::voided_pages`].
    pub(crate) async fn read_exhibit_pages(&self, header: &Header) -> Vec<EvidencePage> {
        match &header.totals {
            Some(request) => self.read_voided_pages(&header.sites, request).await,
            None => Vec::new(),
        }
    }

    /// Returns the record pages that prove that the sensors which only a void list of `sites` names have
    /// no definition. A thief chooses those sensors, so a page that cannot be read is left out.
    pub(crate) async fn read_undefined_pages(&self, sites: &[String]) -> Vec<EvidencePage> {
        let sensors = self.use_registry(|registry| {
            let devices =
                (sites.iter()).flat_map(|site| registry.list_void_site_devices(site).into_keys());
            let undefined = (devices.take(MAX_UNDEFINED_DEVICE_COUNT)).filter(|id| {
                registry.get_void_definition(*id).is_none() && registry.has_cell_definition(*id)
            });
            Vec::from_iter(BTreeSet::from_iter(undefined))
        });
        let mut pages = Vec::new();
        for sensors in sensors.chunk_by(|first, second| first.cell() == second.cell()) {
            let result = match self {
                Self::Stations(client) => read_record_pages(client, sensors.to_vec()).await,
                Self::Archive(archive, registry) => {
                    (find_archive_extent(archive, registry, &[], sensors).await)
                        .map(|extent| extent.record_pages)
                }
            };
            match result {
                Ok(cell_pages) => pages.extend(cell_pages),
                Err(error) => tracing::warn!(
                    "cannot read the records of device {}: {error:#}",
                    sensors[0].0
                ),
            }
        }
        pages
    }

    /// Returns what revocations have removed from the totals of `sites`.
    pub async fn list_voided(&self, sites: &[String], request: &TotalsRequest) -> Result<Voided> {
        let pages = &self.read_voided_pages(sites, request).await;
        let evidence = VoidedEvidence {
            rules: Rules::Current,
            request,
            pages,
            as_of_ms: 0,
        };
        self.use_registry(|registry| {
            let list_records =
                |site: &String| list_voided_records(registry, site, &request.get_range_ms());
            Ok(Voided {
                devices: list_voided_devices(registry, sites, Some(evidence))?,
                records: sites.iter().flat_map(list_records).collect(),
            })
        })
    }
}

/// The voided devices, series records and amendments of some sites.
#[derive(Clone, Debug, Serialize)]
pub struct Voided {
    pub devices: Vec<VoidedDevice>,
    pub records: Vec<VoidedRecord>,
}
