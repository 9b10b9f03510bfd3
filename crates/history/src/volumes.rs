//! Computes a site's daily volumes with the integrator of `pastnet total`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use pastnet_evidence::Registry;
use pastnet_protocol::SensorId;
use pastnet_rows::{SensorSeries, VolumeUnit, parse_rate};
use pastnet_totals::{
    ExtraMargins, SiteIntegrator, SiteTotals, Total, TotalKind, TotalsRequest, list_devices,
};

use crate::column::Row;
use crate::daily::{DailyVolume, Day};
use crate::manifest::{overlaps, unite_ranges};
use crate::readings::{Dependencies, LoadedReadings};

/// One variable of a site, on consecutive days on which one sensor is the newest device that has it.
#[derive(Clone)]
pub struct VolumeJob<'a> {
    pub sensor: SensorId,
    site: &'a str,
    variable: String,
    kind: TotalKind,
    days: &'a [Day],
}

/// The totals of a job, and the times whose totals can change.
struct Integration {
    totals: SiteTotals,
    /// They depend on a gap of a device in service, or on time that is not closed.
    unknown_ms: Vec<Range<u64>>,
    /// They depend on a reading that can still arrive, or be verified.
    open_ms: Vec<Range<u64>>,
}

/// Returns the jobs whose rows belong to `sensor`.
pub fn list_volume_jobs<'a>(
    registry: &'a Registry,
    sensor: SensorId,
    days: &'a [Day],
) -> Vec<VolumeJob<'a>> {
    let mut jobs = Vec::new();
    for site in BTreeSet::from_iter(
        registry
            .list_sensor_versions(sensor)
            .map(|(_, it)| it.site.as_str()),
    ) {
        // For each variable and whether it is a counter, the times at which each device has it.
        let mut variables = BTreeMap::<_, Vec<_>>::new();
        for (id, device) in list_devices(registry, site).unwrap_or_default() {
            for span in (SensorSeries::new(registry, id).list_spans().into_iter())
                .filter(|it| it.site == site)
            {
                let is_counter = span.variable.unit.parse::<VolumeUnit>().is_ok();
                if is_counter || parse_rate(&span.variable.unit).is_some() {
                    let range_ms =
                        span.range_ms.start.max(device.installed_at_ms)..span.range_ms.end;
                    (variables
                        .entry((span.variable.name.clone(), is_counter))
                        .or_default())
                    .push((range_ms, (device.installed_at_ms, id)));
                }
            }
        }
        for ((variable, is_counter), spans) in variables {
            let kind = if is_counter {
                TotalKind::Counter
            } else {
                TotalKind::Rate
            };
            let is_absent = |day: &Day| {
                let devices = spans.iter().filter(|it| overlaps(&it.0, &day.range_ms));
                (devices.map(|it| it.1).max()).is_none_or(|(_, newest)| newest != sensor)
            };
            let runs = days.split(is_absent).filter(|days| !days.is_empty());
            jobs.extend(runs.map(|days| VolumeJob {
                sensor,
                site,
                variable: variable.clone(),
                kind,
                days,
            }));
        }
    }
    jobs
}

impl VolumeJob<'_> {
    fn create_integrator<'r>(&self, registry: &'r Registry) -> Result<SiteIntegrator<'r>> {
        let ends_ms = self.days.iter().map(|day| day.range_ms.end);
        let request = TotalsRequest {
            variable: self.variable.clone(),
            kind: self.kind,
            unit: "m3".parse().map_err(anyhow::Error::msg)?,
            boundaries_ms: [self.days[0].range_ms.start]
                .into_iter()
                .chain(ends_ms)
                .collect(),
        };
        SiteIntegrator::new_checked(registry, self.site, &request)
    }

    /// Returns the timestamps of the readings that it needs, unless a counter is silent.
    pub fn find_needed_ms(&self, registry: &Registry) -> Option<Range<u64>> {
        let ranges = self.create_integrator(registry).ok()?.list_ranges();
        (ranges.iter().map(|it| it.from_ms..it.to_ms)).reduce(|a, b| unite_ranges(&a, &b))
    }

    /// The inner error tells why the total is refused.
    fn integrate(
        &self,
        loaded: &LoadedReadings<'_>,
        dependencies: &mut Dependencies,
    ) -> Result<Result<Integration>> {
        let (source, mut margins) = (loaded.source, ExtraMargins::default());
        loop {
            let mut integrator = match self.create_integrator(source.registry) {
                Ok(integrator) => integrator,
                Err(error) => return Ok(Err(error)),
            };
            let (mut last_closed_ms, mut unknown_ms, mut open_ms) = (0, Vec::new(), Vec::new());
            let (first_ms, last_ms) = (
                self.days[0].range_ms.start,
                self.days[self.days.len() - 1].range_ms.end,
            );
            for needed in integrator.list_ranges() {
                // A day depends on as much time around it as the whole request does.
                let (before_ms, after_ms) = (
                    first_ms.saturating_sub(needed.from_ms),
                    needed.to_ms.saturating_sub(last_ms),
                );
                let range = margins.widen_range(needed);
                let (sensor, range_ms) = (range.sensor, range.from_ms..range.to_ms);
                let readings = loaded.get_readings(sensor, &range_ms, dependencies)?;
                let closed_ms = source.get_closed_until_ms(sensor.cell());
                last_closed_ms = last_closed_ms.max(closed_ms);
                integrator.add_page(
                    range,
                    if closed_ms <= range.to_ms {
                        closed_ms
                    } else {
                        u64::MAX
                    },
                    &readings,
                )?;
                let installed_ms = source
                    .registry
                    .get_sensor(sensor)
                    .map_or(0, |it| it.installed_at_ms);
                let end_ms = source
                    .registry
                    .get_end_of_service_ms(sensor)
                    .unwrap_or(u64::MAX);
                let ranges_ms = source.list_unknown_ranges(sensor, &range_ms)?.into_iter();
                let ranges_ms = ranges_ms
                    .map(|it| it.start.max(installed_ms)..it.end.min(end_ms))
                    .filter(|it| !it.is_empty());
                let widen = |it: Range<u64>| {
                    it.start.saturating_sub(after_ms)..it.end.saturating_add(before_ms)
                };
                unknown_ms.extend(ranges_ms.map(widen));
                let ranges_ms = loaded.list_open_ranges(sensor, &range_ms, dependencies)?;
                open_ms.extend(ranges_ms.into_iter().map(widen));
            }
            match integrator.finish() {
                Ok(totals) if margins.grow(&totals, last_closed_ms) => {}
                result => {
                    return Ok(result.map(|totals| Integration {
                        totals,
                        unknown_ms,
                        open_ms,
                    }));
                }
            }
        }
    }

    /// Appends its rows to `rows`, and extends `dependencies` by what it reads.
    pub fn append_rows(
        &self,
        loaded: &LoadedReadings<'_>,
        dependencies: &mut Dependencies,
        rows: &mut Vec<Row>,
    ) -> Result<()> {
        let create_volume = |total| DailyVolume {
            sensor: self.sensor,
            site: self.site.to_owned(),
            variable: self.variable.clone(),
            kind: self.kind,
            is_closed: false,
            is_complete: false,
            total,
            continued_exception_count: 0,
            error: None,
        };
        match (self.integrate(loaded, dependencies)?, self.days) {
            (
                Ok(Integration {
                    mut totals,
                    unknown_ms,
                    open_ms,
                }),
                days,
            ) => {
                for (day, total) in days.iter().zip(std::mem::take(&mut totals.periods)) {
                    let (mut volume, start_ms) = (create_volume(total), day.range_ms.start);
                    volume.is_closed = day.is_whole
                        && !day.overlaps_any(&unknown_ms)
                        && !volume.total.is_provisional;
                    // The next reading of a silent counter, whenever it is taken, fills its silence.
                    let is_open = (totals.counter.dependency_ms.as_ref())
                        .is_some_and(|it| it.end == u64::MAX);
                    volume.is_closed &=
                        !is_open || volume.total.covered_ms == day.range_ms.end - start_ms;
                    volume.is_complete = volume.is_closed && !day.overlaps_any(&open_ms);
                    volume.continued_exception_count = totals.count_exceptions_at(start_ms);
                    rows.push(volume.into_row(day.date));
                }
            }
            (Err(error), [day]) => {
                let (from_ms, to_ms) = (day.range_ms.start, day.range_ms.end);
                let mut volume = create_volume(Total {
                    from_ms,
                    to_ms,
                    ..Total::default()
                });
                volume.error = Some(format!("{error:#}"));
                rows.push(volume.into_row(day.date));
            }
            // The cause can concern only some of the days.
            (Err(_), days) => {
                for days in days.chunks(1) {
                    Self {
                        days,
                        ..self.clone()
                    }
                    .append_rows(loaded, dependencies, rows)?;
                }
            }
        }
        Ok(())
    }
}
