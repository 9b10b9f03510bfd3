//! What revocations have removed from a site: its voided devices with their volumes, and its voided
//! ratings, annotations and amendments.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Record, RecordBody, Registry, SeriesEffect, SignatureVerifier};
use pastnet_protocol::SensorId;
use pastnet_rows::succession::Succession;
use pastnet_totals::{Rules, SiteIntegrator, SiteTotals, TotalsRequest};
use serde::Serialize;

use crate::format::EvidencePage;
use crate::page_check::{evaluate_page, has_trusted_summaries};
use crate::records_file::list_as_of_times;
use crate::series_records::get_effect_name;
use crate::{CERTIFICATION_DELAY_MS, Findings, Header};

/// A stolen key can add any number of devices. Those beyond this count are named without a volume.
const MAX_MEASURED_DEVICE_COUNT: usize = 256;
const NOT_STATED: &str = "not stated";

/// A device whose definition is void. No row and no total has its readings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct VoidedDevice {
    pub site: String,
    pub id: SensorId,
    /// Its name and the id of its void definition, if the records show that.
    pub name: Option<String>,
    pub record_id: Option<String>,
    /// What it alone would total, such as `12.000000 m3 (coverage 1.000000)`, `none` if no time is covered, or `not stated`.
    pub volume: String,
}

impl fmt::Display for VoidedDevice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            site, id, volume, ..
        } = self;
        let name =
            (self.name.as_ref()).map_or("without a definition".to_owned(), |it| format!("{it:?}"));
        write!(
            formatter,
            "device {} {name} of site {site:?}, volume {volume}",
            id.0
        )
    }
}

/// A rating, an annotation, the withdrawal of one or an amendment, whose key was revoked.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct VoidedRecord {
    pub site: String,
    pub id: String,
    pub kind: &'static str,
    /// For an amendment, all variables of its device.
    pub variable: String,
    /// The name of an amendment's device.
    pub sensor: Option<String>,
}

impl fmt::Display for VoidedRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            site,
            id,
            kind,
            variable,
            sensor,
        } = self;
        let device = (sensor.as_ref()).map_or(String::new(), |it| format!(", for device {it:?}"));
        write!(
            formatter,
            "{kind} {id:.12} of {variable:?} at site {site:?}{device}"
        )
    }
}

/// Lists the void amendments of the devices of `site`, also of one that only such a record had moved there.
pub(crate) fn list_voided_amendments(registry: &Registry, site: &str) -> Vec<VoidedRecord> {
    let amendments = registry.list_void_site_amendments(site).into_iter();
    Vec::from_iter(amendments.map(|(_, sensor, record)| VoidedRecord {
        site: site.to_owned(),
        id: hex::encode(record.id()),
        kind: "amendment",
        variable: Vec::from_iter(sensor.variables.iter().map(|it| &*it.name)).join(", "),
        sensor: Some(sensor.name.clone()),
    }))
}

/// Lists the void amendments of `site`, and its void series records that concern a time in `range_ms`.
pub fn list_voided_records(
    registry: &Registry,
    site: &str,
    range_ms: &Range<u64>,
) -> BTreeSet<VoidedRecord> {
    let describe_record = |sensor, record: &Record| {
        let effect = &record.get_series_entry()?.effect;
        let subject = registry.get_series_target(match effect {
            SeriesEffect::Withdrawal(id) => registry.get_record(id)?,
            _ => record,
        })?;
        let is_at_site = (registry.list_sensor_versions(sensor))
            .any(|(_, it)| it.site == site && it.get_site_id() == subject.site_id);
        let concerned_ms = Succession::new(registry, sensor).get_concerned_range_ms(&subject);
        let is_in_range = concerned_ms.start < range_ms.end && range_ms.start < concerned_ms.end;
        (is_at_site && is_in_range).then(|| VoidedRecord {
            site: site.to_owned(),
            id: hex::encode(record.id()),
            kind: get_effect_name(effect),
            variable: subject.entry.variable.clone(),
            sensor: None,
        })
    };
    let mut records = BTreeSet::from_iter(list_voided_amendments(registry, site));
    for sensor in registry.list_site_sensors(site) {
        let history = registry.list_series_history(sensor).into_iter();
        let void = history.filter(|record| !registry.is_record_effective(record));
        records.extend(void.filter_map(|record| describe_record(sensor, record)));
    }
    records
}

/// Returns the range of each of the first `MAX_MEASURED_DEVICE_COUNT` voided devices of `sites` that their volumes need.
pub fn list_voided_ranges(
    registry: &Registry,
    sites: &[String],
    request: &TotalsRequest,
) -> BTreeMap<SensorId, Range<u64>> {
    let find_range = |(id, own_site): (SensorId, Option<&str>)| {
        let restored = registry.restore_void_device(id)?;
        let integrator = SiteIntegrator::new(&restored, own_site?, request).ok()?;
        integrator.list_ranges().first().copied()
    };
    let devices = sites
        .iter()
        .flat_map(|site| registry.list_void_site_devices(site));
    let mut ranges_ms = BTreeMap::new();
    for range in devices
        .take(MAX_MEASURED_DEVICE_COUNT)
        .filter_map(find_range)
    {
        let range_ms = ranges_ms
            .entry(range.sensor)
            .or_insert(range.from_ms..range.to_ms);
        *range_ms = range_ms.start.min(range.from_ms)..range_ms.end.max(range.to_ms);
    }
    ranges_ms
}

/// The evidence from which the volumes of voided devices follow.
#[derive(Clone, Copy)]
pub struct VoidedEvidence<'a> {
    pub request: &'a TotalsRequest,
    pub rules: Rules,
    pub pages: &'a [EvidencePage],
    /// The time until which the pages must be complete, less [`CERTIFICATION_DELAY_MS`].
    pub as_of_ms: u64,
}

impl VoidedEvidence<'_> {
    /// Returns the volume of `id` at the site that it calls `own_site`, or `None` if the pages do not prove it.
    fn compute_volume(
        &self,
        registry: &Registry,
        id: SensorId,
        own_site: Option<&str>,
    ) -> Result<Option<String>> {
        let pages = Vec::from_iter(self.pages.iter().filter(|page| page.range.sensor == id));
        let Some((first, last)) = pages.first().zip(pages.last()) else {
            return Ok(None);
        };
        let restored = (registry.restore_void_device(id)).context("it has no void definition")?;
        restored.check_disclosure(&[id])?;
        ensure!(
            (pages.windows(2)).all(|pair| pair[0].range.to_ms == pair[1].range.from_ms),
            "its pages do not adjoin"
        );
        let period_ms = self.request.get_range_ms();
        let installed_ms = restored.get_sensor(id).map_or(0, |it| it.installed_at_ms);
        let mut is_proven = first.range.from_ms <= period_ms.start.max(installed_ms)
            && period_ms.end <= last.range.to_ms;
        let mut integrator = own_site.and_then(|it| {
            SiteIntegrator::with_rules(&restored, it, self.request, self.rules).ok()
        });
        let mut verifier = SignatureVerifier::default();
        for page in pages {
            let (readings, as_of_ms) = evaluate_page(&restored, &mut verifier, page.clone())?;
            is_proven &= has_trusted_summaries(&restored, page.range, &page.summaries)
                && as_of_ms.saturating_add(CERTIFICATION_DELAY_MS)
                    >= page.range.to_ms.min(self.as_of_ms);
            if let Some(integrator) = &mut integrator {
                integrator.add_page(page.range, as_of_ms, &readings)?;
            }
        }
        let totals = integrator
            .filter(|_| is_proven)
            .map(SiteIntegrator::finish)
            .transpose()?;
        Ok(totals.map(|SiteTotals { whole, unit, .. }| {
            let prefix = if whole.exception_count > 0 || whole.can_hide_restart {
                "at least "
            } else {
                ""
            };
            let format_total =
                |total| format!("{prefix}{total} {unit} (coverage {})", whole.coverage);
            whole.total.as_ref().map_or("none".to_owned(), format_total)
        }))
    }
}

/// Lists the voided devices of `sites`, in their order and then by id. Fails if a page is invalid.
pub fn list_voided_devices(
    registry: &Registry,
    sites: &[String],
    evidence: Option<VoidedEvidence<'_>>,
) -> Result<Vec<VoidedDevice>> {
    let mut devices = Vec::new();
    for site in sites {
        for (id, own_site) in registry.list_void_site_devices(site) {
            let definition = registry.get_void_definition(id);
            let volume = evidence.map_or(Ok(None), |it| it.compute_volume(registry, id, own_site));
            let volume = volume
                .with_context(|| format!("the evidence of voided device {} is invalid", id.0))?;
            devices.push(VoidedDevice {
                site: site.clone(),
                id,
                name: definition.map(|(_, sensor)| sensor.name.clone()),
                record_id: definition.map(|(record, _)| hex::encode(record.id())),
                volume: volume.unwrap_or(NOT_STATED.to_owned()),
            });
        }
    }
    Ok(devices)
}

/// Returns the voided devices of the exhibit with `header`, which is complete as of `as_of_ms`.
pub(crate) fn check_voided_devices(
    registry: &Registry,
    header: &Header,
    as_of_ms: u64,
) -> Result<Vec<VoidedDevice>> {
    let pages = &header.voided_pages;
    let evidence = (header.totals.as_ref()).map(|request| VoidedEvidence {
        request,
        rules: crate::integrator::get_rules(header.version),
        pages,
        as_of_ms,
    });
    let devices = list_voided_devices(registry, &header.sites, evidence)?;
    let ids = BTreeSet::from_iter(devices.iter().map(|device| device.id));
    ensure!(
        (pages.iter()).all(|page| evidence.is_some() && ids.contains(&page.range.sensor)),
        "voided_pages has a page that is not of a voided device of a site with totals"
    );
    Ok(devices)
}

/// Describes what the exhibit with `header` leaves out about the voided devices and amendments of `findings`, as far
/// as no stolen key can keep a maker from including it.
pub(crate) fn list_voided_omissions(
    registry: &Registry,
    header: &Header,
    findings: &Findings,
) -> Vec<String> {
    let (devices, amendments) = (&findings.voided_devices, &findings.voided_amendments);
    if header.version < 6 {
        let items = (devices.iter().map(ToString::to_string))
            .chain(amendments.iter().map(ToString::to_string));
        return Vec::from_iter(
            items.map(|it| format!("the report does not name the voided {it}; use a new exhibit")),
        );
    }
    let is_volume_required = |device: &VoidedDevice| {
        let request = header.totals.as_ref()?;
        let (record, sensor) = registry.get_void_definition(device.id)?;
        let revoked_ms = (registry.get_revocation(record.get_signer())?).get_issued_at_ms();
        let own_site = (*registry
            .list_void_site_devices(&device.site)
            .get(&device.id)?)?;
        let (restored, period_ms) = (
            registry.restore_void_device(device.id)?,
            request.get_range_ms(),
        );
        Some(
            period_ms.start < revoked_ms
                && sensor.installed_at_ms < period_ms.end
                && !registry.list_tenures(device.id.cell()).is_empty()
                && SiteIntegrator::new(&restored, own_site, request).is_ok(),
        )
    };
    let record_times_ms =
        LazyCell::new(|| list_as_of_times(registry, &header.record_pages).unwrap_or_default());
    let is_proven_undefined = |id: SensorId| {
        let revocations = (registry.list_records())
            .filter(|it| matches!(it.get_body(), RecordBody::Revocation(_)));
        let revoked_ms = revocations.map(Record::get_issued_at_ms).max();
        !registry.has_withheld_definition(id)
            && record_times_ms
                .get(&id)
                .is_some_and(|as_of_ms| Some(*as_of_ms) >= revoked_ms)
    };
    let has_every_cell = LazyCell::new(|| {
        (registry.list_complete_confirmations().iter())
            .any(|record| (findings.listed_record_ids.iter()).any(|(_, id)| *id == record.id()))
    });
    let mut omissions = Vec::new();
    for (index, device) in devices.iter().enumerate() {
        let id = device.id.0;
        let may_have_definition = device.name.is_none()
            && index < MAX_MEASURED_DEVICE_COUNT
            && (registry.has_cell_definition(device.id) || !*has_every_cell)
            && !is_proven_undefined(device.id);
        if may_have_definition || registry.lacks_void_definition(device.id) {
            omissions.push(format!(
                "the definition of voided device {id} is withheld; use a new exhibit"
            ));
        } else if index < MAX_MEASURED_DEVICE_COUNT
            && device.volume == NOT_STATED
            && is_volume_required(device) == Some(true)
        {
            omissions.push(format!(
                "the evidence for the volume of voided device {id} is missing; use a new exhibit from the stations, or one of a shorter period"
            ));
        }
    }
    omissions
}
