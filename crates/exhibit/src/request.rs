//! What a user asks for, and which evidence that needs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use pastnet_client::Client;
use pastnet_evidence::Registry;
use pastnet_protocol::SensorId;
use pastnet_verify::totals::{Interval, SiteIntegrator, TotalKind, TotalsRequest, VolumeUnit};
use pastnet_verify::{Header, UtcOffsets, list_devices};

use crate::records::select_records;

/// A report prints times in its zone until this long after it is made, and later ones in UTC.
const ZONE_MARGIN_MS: u64 = 86_400_000;
/// A record's later times are printed in UTC, which bounds the zone's list of offsets.
const MAX_ZONE_EXTENSION_MS: u64 = 3653 * 86_400_000;

/// Lists the times that the series records and declarations of `sensor` state.
fn list_stated_times_ms(registry: &Registry, sensor: SensorId) -> impl Iterator<Item = u64> {
    (registry.list_all_series_records(sensor).iter())
        .filter_map(|record| record.get_series_entry())
        .flat_map(|entry| entry.to_ms.into_iter().chain([entry.from_ms]))
        .chain(registry.get_compromise_time_ms(sensor))
}

fn get_wall_time_ms() -> u64 {
    Timestamp::now().as_millisecond().max(0) as u64
}

/// Returns the zone called `name`, else the deployment's, else UTC.
pub fn resolve_time_zone(registry: &Registry, name: Option<&str>) -> Result<TimeZone> {
    let Some(name) = name.or(registry.get_time_zone()) else {
        return Ok(TimeZone::UTC);
    };
    TimeZone::get(name).with_context(|| {
        format!("the time zone {name:?} is unknown; expected a name such as America/Denver")
    })
}

/// Calls [`Client::refresh_sites`], with an error message for totals and exhibits.
pub async fn refresh_sites(client: &Client, sites: &[String]) -> Result<Arc<Registry>> {
    (client.refresh_sites(sites).await)
        .context("cannot read the records of every device of the sites")
}

/// Which totals a user asks for.
#[derive(Clone, Debug)]
pub struct TotalsOptions {
    pub variable: String,
    pub kind: TotalKind,
    pub unit: VolumeUnit,
    pub interval: Option<Interval>,
}

impl TotalsOptions {
    /// Fixes the periods. An open `range_ms` starts at the first installation and ends now.
    pub fn resolve(
        &self,
        registry: &Registry,
        sites: &[String],
        mut range_ms: Range<u64>,
        zone: &TimeZone,
    ) -> Result<TotalsRequest> {
        ensure!(!sites.is_empty(), "totals need at least one site");
        if range_ms.start == 0 {
            range_ms.start = u64::MAX;
            for site in sites {
                range_ms.start = list_devices(registry, site)?[0]
                    .1
                    .installed_at_ms
                    .min(range_ms.start);
            }
        }
        if range_ms.end == u64::MAX {
            range_ms.end = get_wall_time_ms();
        }
        ensure!(!range_ms.is_empty(), "the time range is empty");
        let mut request = TotalsRequest::new(
            self.variable.clone(),
            self.unit,
            range_ms,
            self.interval,
            zone,
        )?;
        request.kind = self.kind;
        for site in sites {
            SiteIntegrator::new(registry, site, &request)?;
        }
        Ok(request)
    }
}

/// The exhibit that a user asks for.
#[derive(Clone, Debug)]
pub struct ExhibitRequest {
    /// Besides the devices of `header.sites`.
    pub sensors: Vec<SensorId>,
    pub range_ms: Range<u64>,
    pub time_zone: TimeZone,
    pub totals: Option<TotalsOptions>,
    /// The sites and the preparer's statements. The other fields are replaced.
    pub header: Header,
    /// Whether to include definitions from before salted records, which describe all sensors of a
    /// cell and all stations.
    pub may_disclose: bool,
}

/// What to read for an [`ExhibitRequest`].
pub(crate) struct Plan {
    pub header: Header,
    pub range_ms: Range<u64>,
    pub may_disclose: bool,
    /// In the order of the pages. Each group ascends.
    pub sensor_groups: Vec<Vec<SensorId>>,
}

impl ExhibitRequest {
    /// Fails if the request cannot give an exhibit, whatever the stations answer.
    pub fn validate(&self, registry: &Registry) -> Result<()> {
        self.plan(registry).map(drop)
    }

    pub(crate) fn plan(&self, registry: &Registry) -> Result<Plan> {
        let (mut header, mut range_ms) = (self.header.clone(), self.range_ms.clone());
        ensure!(!range_ms.is_empty(), "the time range is empty");
        let mut seen_sites = BTreeSet::new();
        header.sites.retain(|site| seen_sites.insert(site.clone()));
        let mut group_indices: BTreeMap<SensorId, usize> =
            self.sensors.iter().map(|sensor| (*sensor, 0)).collect();
        for site in &header.sites {
            group_indices.extend(
                list_devices(registry, site)?
                    .into_iter()
                    .map(|(id, _)| (id, 0)),
            );
        }
        if let Some(options) = &self.totals {
            let totals = options.resolve(registry, &header.sites, range_ms, &self.time_zone)?;
            range_ms = totals.get_range_ms();
            for site in &header.sites {
                // A verifier integrates while it streams, so it needs a site's newest device first.
                let needed_ranges = SiteIntegrator::new(registry, site, &totals)?.list_ranges();
                for (group_index, needed) in needed_ranges.into_iter().enumerate() {
                    group_indices.insert(needed.sensor, group_index);
                    range_ms.start = range_ms.start.min(needed.from_ms);
                    range_ms.end = range_ms.end.max(needed.to_ms);
                }
            }
            header.totals = Some(totals);
        }
        let definitions = group_indices
            .keys()
            .filter_map(|id| registry.get_sensor(*id));
        let stated_times_ms =
            (group_indices.keys()).flat_map(|id| list_stated_times_ms(registry, *id));
        let stated_times_ms = Vec::from_iter(stated_times_ms);
        let first_ms = (definitions.map(|sensor| sensor.installed_at_ms))
            .chain(
                (stated_times_ms.iter().copied().chain([range_ms.start]))
                    .filter(|time_ms| *time_ms > 0),
            )
            .min();
        let last_ms = (header.totals.as_ref())
            .map_or(0, |totals| totals.get_range_ms().end)
            .max(get_wall_time_ms());
        let last_ms = (stated_times_ms.into_iter())
            .filter(|time_ms| *time_ms <= last_ms + MAX_ZONE_EXTENSION_MS)
            .fold(last_ms, u64::max);
        let zone_range_ms = first_ms
            .unwrap_or(0)
            .saturating_sub(ZONE_MARGIN_MS)
            .min(last_ms)..last_ms + ZONE_MARGIN_MS;
        header.time_zone = UtcOffsets::new(&self.time_zone, zone_range_ms);
        header.validate()?;
        let sensors = Vec::from_iter(group_indices.keys().copied());
        select_records(registry, BTreeSet::new(), &sensors, self.may_disclose)?;
        let mut groups: BTreeMap<usize, Vec<SensorId>> = BTreeMap::new();
        for (sensor, group_index) in group_indices {
            groups.entry(group_index).or_default().push(sensor);
        }
        Ok(Plan {
            header,
            range_ms,
            may_disclose: self.may_disclose,
            sensor_groups: groups.into_values().collect(),
        })
    }
}
