//! What a user asks for, and which evidence that needs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use pastnet_client::Client;
use pastnet_evidence::Registry;
use pastnet_evidence::read::SensorRange;
use pastnet_protocol::SensorId;
use pastnet_verify::totals::{
    Interval, SiteIntegrator, SiteTotals, TotalKind, TotalsRequest, VolumeUnit, cover_dependencies,
};
use pastnet_verify::{Header, UtcOffsets, list_devices};

use crate::records::select_records;

/// A report prints times in its zone until this long after it is made, and later ones in UTC.
const ZONE_MARGIN_MS: u64 = 86_400_000;
/// A record's later times are printed in UTC, which bounds the zone's list of offsets.
const MAX_ZONE_EXTENSION_MS: u64 = 3653 * 86_400_000;

/// Lists the times that the series records and declarations of `sensor` state.
fn list_stated_times_ms(registry: &Registry, sensor: SensorId) -> impl Iterator<Item = u64> {
    (registry.list_series_history(sensor).into_iter())
        .filter_map(|record| record.get_series_entry())
        .flat_map(|entry| entry.to_ms.into_iter().chain([entry.from_ms]))
        .chain(registry.get_compromise_time_ms(sensor))
}

/// Returns the milliseconds of `range` in which its sensor can have readings, as a measure of progress.
pub(crate) fn measure_range(registry: &Registry, range: SensorRange) -> u64 {
    let installed_ms =
        (registry.get_sensor(range.sensor)).map_or(0, |sensor| sensor.installed_at_ms);
    (range.to_ms.min(get_wall_time_ms())).saturating_sub(range.from_ms.max(installed_ms))
}

pub(crate) fn get_wall_time_ms() -> u64 {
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
        let request = self.create_request(range_ms, zone)?;
        for site in sites {
            SiteIntegrator::new_checked(registry, site, &request)?;
        }
        Ok(request)
    }

    /// Divides `range_ms` into the periods.
    pub fn create_request(&self, range_ms: Range<u64>, zone: &TimeZone) -> Result<TotalsRequest> {
        ensure!(!range_ms.is_empty(), "the time range is empty");
        let mut request = TotalsRequest::new(
            self.variable.clone(),
            self.unit,
            range_ms,
            self.interval,
            zone,
        )?;
        request.kind = self.kind;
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
    /// Whether to include what the proof needs and cannot withhold: definitions from before salted
    /// records, which describe all sensors of a cell and all stations, and any [`crate::ForeignContent`].
    pub may_disclose: bool,
}

/// What to read for an [`ExhibitRequest`].
pub(crate) struct Plan {
    pub header: Header,
    pub range_ms: Range<u64>,
    pub may_disclose: bool,
    /// In the order of the pages. Each group ascends.
    pub sensor_groups: Vec<Vec<SensorId>>,
    /// For each device that only a site selects, its installation and its times at the sites of `header`.
    site_stays_ms: BTreeMap<SensorId, (u64, Vec<Range<u64>>)>,
}

/// Returns the parts of `stays_ms`, which ascend, that an exhibit of `range_ms` has. A verifier accepts an
/// absence only between two pages, so an end that lies in one moves to the nearest millisecond of the stay beyond it.
fn select_stays(stays_ms: &[Range<u64>], mut range_ms: Range<u64>) -> Vec<Range<u64>> {
    for pair in stays_ms.windows(2) {
        let absence_ms = pair[0].end..pair[1].start;
        if absence_ms.contains(&range_ms.start) {
            range_ms.start = absence_ms.start - 1;
        }
        if absence_ms.contains(&(range_ms.end - 1)) {
            range_ms.end = absence_ms.end + 1;
        }
    }
    let parts_ms =
        (stays_ms.iter()).map(|it| range_ms.start.max(it.start)..range_ms.end.min(it.end));
    parts_ms.filter(|it| !it.is_empty()).collect()
}

/// Returns the first millisecond of `stays_ms` in `extent_ms` at which a device is installed, if there is one.
fn find_first_presence_ms(
    stays_ms: &[Range<u64>],
    installed_at_ms: u64,
    extent_ms: &Range<u64>,
) -> Option<Range<u64>> {
    let stay_ms =
        (stays_ms.iter()).find(|it| extent_ms.start < it.end && it.start < extent_ms.end)?;
    let time_ms = (installed_at_ms.min(stay_ms.end - 1)).max(stay_ms.start.max(extent_ms.start));
    (installed_at_ms < extent_ms.end).then(|| time_ms..time_ms + 1)
}

impl Plan {
    /// Returns the ranges that are read of each device of the sites. An absence can extend the exhibit beyond
    /// `range_ms`, and a verifier requires every device of that time, so each of those gets one millisecond.
    fn select_device_ranges_ms(&self) -> BTreeMap<SensorId, Vec<Range<u64>>> {
        let select_ranges =
            |(_, stays_ms): &(u64, Vec<_>)| select_stays(stays_ms, self.range_ms.clone());
        let extent_ms = (self.site_stays_ms.values().flat_map(select_ranges))
            .fold(self.range_ms.clone(), |all_ms, it| {
                all_ms.start.min(it.start)..all_ms.end.max(it.end)
            });
        BTreeMap::from_iter(self.site_stays_ms.iter().map(
            |(id, device @ (installed_at_ms, stays_ms))| {
                let mut ranges_ms = select_ranges(device);
                if let Some(first_ms) =
                    find_first_presence_ms(stays_ms, *installed_at_ms, &extent_ms)
                {
                    match &mut ranges_ms[..] {
                        [] => ranges_ms.push(first_ms),
                        [range_ms] => range_ms.end = range_ms.end.max(first_ms.end),
                        _ => {}
                    }
                }
                (*id, ranges_ms)
            },
        ))
    }

    /// Splits the groups by the ranges that are read of their sensors, and leaves out those without one.
    /// The ranges of a sensor that has several follow each other.
    pub fn list_reads(&self) -> Vec<(&[SensorId], Range<u64>)> {
        let device_ranges_ms = self.select_device_ranges_ms();
        let list_ranges_ms = |sensor: &SensorId| match device_ranges_ms.get(sensor) {
            Some(ranges_ms) => ranges_ms.clone(),
            None => vec![self.range_ms.clone()],
        };
        let runs = self.sensor_groups.iter().flat_map(|sensors| {
            sensors.chunk_by(|left, right| {
                let ranges_ms = list_ranges_ms(left);
                ranges_ms.len() < 2 && ranges_ms == list_ranges_ms(right)
            })
        });
        Vec::from_iter(runs.flat_map(|sensors| {
            (list_ranges_ms(&sensors[0]).into_iter()).map(move |range_ms| (sensors, range_ms))
        }))
    }

    /// Returns the request of a counter's totals, which decide how far around them the evidence must reach.
    pub fn get_counter_request(&self) -> Option<&TotalsRequest> {
        (self.header.totals.as_ref()).filter(|totals| totals.kind == TotalKind::Counter)
    }

    /// Extends the range to the readings on which `totals` depend.
    pub fn cover_totals(&mut self, totals: &[SiteTotals]) {
        self.range_ms = cover_dependencies(self.range_ms.clone(), totals, get_wall_time_ms());
    }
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
            let mut successions = Vec::new();
            for site in &header.sites {
                let needed_ranges = SiteIntegrator::new(registry, site, &totals)?.list_ranges();
                successions.extend(
                    (needed_ranges.windows(2)).map(|pair| (pair[0].sensor, pair[1].sensor)),
                );
                for needed in needed_ranges {
                    range_ms.start = range_ms.start.min(needed.from_ms);
                    range_ms.end = range_ms.end.max(needed.to_ms);
                }
            }
            // A verifier integrates while it streams, so it needs each site's newest device first.
            // A moved device is in several sites, which all order their devices alike.
            successions.sort_by_key(|(newer, _)| {
                Reverse((
                    registry
                        .get_sensor(*newer)
                        .map(|sensor| sensor.installed_at_ms),
                    *newer,
                ))
            });
            for (newer, older) in successions {
                let group_index = group_indices[&older].max(group_indices[&newer] + 1);
                group_indices.insert(older, group_index);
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
        let devices = sensors.iter().filter(|id| !self.sensors.contains(id));
        let site_stays_ms = BTreeMap::from_iter(devices.map(|id| {
            let installed_at_ms = registry.get_sensor(*id).map_or(0, |it| it.installed_at_ms);
            (
                *id,
                (installed_at_ms, header.list_site_ranges_ms(registry, *id)),
            )
        }));
        let mut groups: BTreeMap<usize, Vec<SensorId>> = BTreeMap::new();
        for (sensor, group_index) in group_indices {
            groups.entry(group_index).or_default().push(sensor);
        }
        Ok(Plan {
            header,
            range_ms,
            may_disclose: self.may_disclose,
            site_stays_ms,
            sensor_groups: groups.into_values().collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::*;
    use pastnet_evidence::{
        Amendment, FieldValue, RecordBody, Sensor, SensorAmendment, SensorBatch, Variable,
    };

    use super::*;

    #[test]
    fn moved_device_follows_the_newer_devices_of_all_its_sites() {
        let mut cell = TestCell::new(1);
        let ids = [100, 101, 102].map(|number| SensorId::new(CELL, number));
        let variable = Variable {
            name: "flow".to_owned(),
            unit: "m3/s".to_owned(),
        };
        let devices = (0..)
            .zip(["lower", "upper", "upper"])
            .map(|(index, site)| Sensor {
                site: site.to_owned(),
                variables: [variable.clone()].into(),
                installed_at_ms: START_MS + index,
                ..create_sensor(&format!("device-{index}"))
            });
        cell.add_root_record(RecordBody::Sensors(SensorBatch::new(
            ids[0],
            Vec::from_iter(devices),
        )));
        let amendment = cell.add_root_record(RecordBody::Amendment(Amendment {
            sensors: vec![SensorAmendment {
                sensor: ids[1],
                changes: vec![FieldValue::Site("lower".to_owned())],
            }],
            corrected_from_ms: Some(START_MS + 1000),
            reason: "moved".to_owned(),
        }));
        cell.activate_record(&amendment, START_MS + 1000);
        for sites in [["upper", "lower"], ["lower", "upper"]] {
            let request = ExhibitRequest {
                sensors: Vec::new(),
                range_ms: START_MS..START_MS + 2000,
                time_zone: TimeZone::UTC,
                totals: Some(TotalsOptions {
                    variable: variable.name.clone(),
                    kind: TotalKind::Rate,
                    unit: VolumeUnit::default(),
                    interval: None,
                }),
                header: Header {
                    sites: sites.map(str::to_owned).into(),
                    ..Header::default()
                },
                may_disclose: false,
            };
            let groups = request.plan(&cell.registry).unwrap().sensor_groups;
            assert_eq!(groups, [[ids[2]], [ids[1]], [ids[0]]]);
        }
    }

    /// Returns the ranges that the exhibit of `weir` reads of a device that has `sites`, each for 1,000 ms.
    fn list_read_ranges_ms(sites: &[&str]) -> Vec<Range<u64>> {
        let mut cell = TestCell::new(1);
        for (site, index) in sites.iter().zip(0..) {
            let changes = vec![FieldValue::Site((*site).to_owned())];
            let amendment = cell.add_root_record(RecordBody::Amendment(Amendment {
                sensors: vec![SensorAmendment {
                    sensor: SENSOR,
                    changes,
                }],
                corrected_from_ms: Some(START_MS + 1000 * index),
                reason: "moved".to_owned(),
            }));
            cell.activate_record(&amendment, START_MS);
        }
        let request = ExhibitRequest {
            sensors: Vec::new(),
            range_ms: START_MS..START_MS + 3000,
            time_zone: TimeZone::UTC,
            totals: None,
            header: Header {
                sites: vec!["weir".to_owned()],
                ..Header::default()
            },
            may_disclose: false,
        };
        let plan = request.plan(&cell.registry).unwrap();
        Vec::from_iter(
            plan.list_reads()
                .into_iter()
                .map(|(_, it)| it.start - START_MS..it.end - START_MS),
        )
    }

    #[test]
    fn exhibit_of_a_site_reads_only_the_stay_of_a_device() {
        assert_eq!(
            list_read_ranges_ms(&["ditch", "weir", "dam"]),
            [Range {
                start: 1000,
                end: 2000
            }]
        );
    }

    #[test]
    fn exhibit_of_a_site_omits_the_absence_of_a_device() {
        assert_eq!(
            list_read_ranges_ms(&["weir", "ditch", "weir"]),
            [0..1000, 2000..3000]
        );
    }

    #[test]
    fn devices_that_arrive_before_the_end_of_an_absence_are_read() {
        let ids = [0, 1, 2, 3].map(|number| SensorId::new(CELL, number));
        let devices = [
            (0, vec![0..10, 40..u64::MAX]),
            (0, vec![20..30, 60..70]),
            (25, Vec::from_iter(Some(0..u64::MAX))),
            (0, vec![50..60, 70..80]),
        ];
        let plan = Plan {
            header: Header::default(),
            range_ms: 5..15,
            may_disclose: false,
            sensor_groups: vec![ids.into()],
            site_stays_ms: ids.into_iter().zip(devices).collect(),
        };
        assert_eq!(
            Vec::from_iter(
                plan.list_reads()
                    .into_iter()
                    .map(|(ids, it)| (ids[0].number(), it))
            ),
            [(0, 5..10), (0, 40..41), (1, 20..21), (2, 5..26)]
        );
    }

    #[test]
    fn range_that_ends_in_an_absence_reaches_the_stay_beyond_it() {
        let stays_ms = [0..10, 20..30, 40..50];
        assert_eq!(select_stays(&stays_ms, 10..40), [9..10, 20..30, 40..41]);
        assert_eq!(select_stays(&stays_ms, 12..15), [9..10, 20..21]);
        assert_eq!(select_stays(&stays_ms, 9..30), [9..10, 20..30]);
        assert!(select_stays(&stays_ms, 50..60).is_empty());
    }
}
