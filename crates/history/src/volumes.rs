//! Computes a site's daily volumes with the integrator of `pastnet total`.

use std::collections::BTreeSet;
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
use crate::readings::{ReadingSource, SensorReadings, select_readings, sort_ties};

/// One variable of a site, on consecutive days on which one sensor is the site's newest device.
#[derive(Clone)]
pub struct VolumeJob<'a> {
    pub sensor: SensorId,
    site: &'a str,
    variable: String,
    kind: TotalKind,
    days: &'a [Day],
}

/// Readings that several jobs share.
pub struct LoadedReadings<'a> {
    pub sensors: &'a [SensorId],
    pub range_ms: Range<u64>,
    pub readings: SensorReadings,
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
        let mut ids = registry.list_site_sensors(site);
        ids.sort_by_key(|id| (registry.get_sensor(*id).map(|it| it.installed_at_ms), *id));
        let count_days_before = |id: &SensorId| {
            let installed_ms = registry.get_sensor(*id).map_or(0, |it| it.installed_at_ms);
            days.partition_point(|day| day.range_ms.end <= installed_ms)
        };
        let successor = ids.iter().skip_while(|id| **id != sensor).nth(1);
        let days =
            &days[count_days_before(&sensor)..successor.map_or(days.len(), count_days_before)];
        // For each variable, whether it is a counter, and the times at which some device has it.
        let mut variables = std::collections::BTreeMap::<_, Vec<Range<u64>>>::new();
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
                    .push(range_ms);
                }
            }
        }
        for ((variable, is_counter), ranges_ms) in variables {
            let kind = if is_counter {
                TotalKind::Counter
            } else {
                TotalKind::Rate
            };
            let is_absent = |day: &Day| !ranges_ms.iter().any(|it| overlaps(it, &day.range_ms));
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

    /// Returns the totals and the times that depend on unknown readings of a device in service, or why the total is refused.
    /// Extends `dependency_ms` by what it reads.
    fn integrate(
        &self,
        (source, loaded): (&ReadingSource<'_>, &LoadedReadings<'_>),
        dependency_ms: &mut Range<u64>,
    ) -> Result<Result<(SiteTotals, Vec<Range<u64>>)>> {
        let mut margins = ExtraMargins::default();
        loop {
            let mut integrator = match self.create_integrator(source.registry) {
                Ok(integrator) => integrator,
                Err(error) => return Ok(Err(error)),
            };
            let (mut last_closed_ms, mut unknown_ms) = (0, Vec::new());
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
                *dependency_ms = unite_ranges(dependency_ms, &range_ms);
                let is_loaded = loaded.sensors.contains(&sensor)
                    && unite_ranges(&loaded.range_ms, &range_ms) == loaded.range_ms;
                let mut own = SensorReadings::new();
                if !is_loaded {
                    own = source.read_readings(&[sensor], &range_ms)?;
                    own.values_mut().for_each(|readings| sort_ties(readings));
                }
                let readings = if is_loaded { &loaded.readings } else { &own }.get(&sensor);
                let readings = select_readings(readings.map_or(&[], Vec::as_slice), &range_ms);
                let closed_ms = source.get_closed_until_ms(sensor.cell());
                last_closed_ms = last_closed_ms.max(closed_ms);
                integrator.add_page(
                    range,
                    if closed_ms <= range.to_ms {
                        closed_ms
                    } else {
                        u64::MAX
                    },
                    readings,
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
                unknown_ms.extend(
                    ranges_ms.map(|it| {
                        it.start.saturating_sub(after_ms)..it.end.saturating_add(before_ms)
                    }),
                );
            }
            match integrator.finish() {
                Ok(totals) if margins.grow(&totals, last_closed_ms) => {}
                result => return Ok(result.map(|totals| (totals, unknown_ms))),
            }
        }
    }

    /// Appends its rows to `rows`, and extends `dependency_ms` by what it reads.
    pub fn append_rows(
        &self,
        inputs: (&ReadingSource<'_>, &LoadedReadings<'_>),
        dependency_ms: &mut Range<u64>,
        rows: &mut Vec<Row>,
    ) -> Result<()> {
        let create_volume = |total| DailyVolume {
            sensor: self.sensor,
            site: self.site.to_owned(),
            variable: self.variable.clone(),
            kind: self.kind,
            is_complete: false,
            total,
            continued_exception_count: 0,
            error: None,
        };
        match (self.integrate(inputs, dependency_ms)?, self.days) {
            (Ok((mut totals, unknown_ms)), days) => {
                for (day, total) in days.iter().zip(std::mem::take(&mut totals.periods)) {
                    let (mut volume, start_ms) = (create_volume(total), day.range_ms.start);
                    volume.is_complete =
                        day.is_whole && !unknown_ms.iter().any(|it| overlaps(it, &day.range_ms));
                    // The next reading of a silent counter, whenever it is taken, fills its silence.
                    let is_open = (totals.counter.dependency_ms.as_ref())
                        .is_some_and(|it| it.end == u64::MAX);
                    volume.is_complete &=
                        !is_open || volume.total.covered_ms == day.range_ms.end - start_ms;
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
                    .append_rows(inputs, dependency_ms, rows)?;
                }
            }
        }
        Ok(())
    }
}
