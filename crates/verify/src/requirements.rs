//! What an exhibit must cover: for its own claims, and for its recipient.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::Registry;
use pastnet_evidence::read::SensorRange;
use pastnet_protocol::SensorId;
use pastnet_rows::{format_timestamp, intersect_ranges, list_descriptions};

use crate::integrator::Integrator;
use crate::legacy::version1::describe_range;
use crate::totals::list_devices;
use crate::{Findings, SensorFindings};

/// Returns the part of `range` from the first to the last time at which its sensor has `site`.
pub(crate) fn cut_to_site(registry: &Registry, range: SensorRange, site: &str) -> SensorRange {
    let extent_ms = registry.get_site_extent_ms(range.sensor, &[site]);
    let Range { start, end } = intersect_ranges(&(range.from_ms..range.to_ms), &extent_ms);
    SensorRange {
        from_ms: start,
        to_ms: end,
        ..range
    }
}

/// Checks that `ranges` has every device of `site` that was installed before the end of `period_ms`. One
/// for which `may_be_elsewhere` returns true is needed only if it can have the site in that period.
pub(crate) fn check_site(
    registry: &Registry,
    ranges: &[SensorRange],
    site: &str,
    period_ms: Range<u64>,
    may_be_elsewhere: impl Fn(SensorId) -> bool,
) -> Result<()> {
    for (id, sensor) in list_devices(registry, site)? {
        let is_elsewhere = may_be_elsewhere(id)
            && intersect_ranges(&registry.get_site_extent_ms(id, &[site]), &period_ms).is_empty();
        ensure!(
            sensor.installed_at_ms >= period_ms.end
                || is_elsewhere
                || ranges.iter().any(|range| range.sensor == id),
            "it leaves out device {:?} of site {site:?}",
            sensor.name
        );
    }
    Ok(())
}

/// Describes the devices that are not among `sensors`, although `registry` has them at `site` at
/// a time for which those are complete.
pub(crate) fn list_omitted_devices(
    registry: &Registry,
    sensors: &[SensorFindings],
    site: &str,
) -> Vec<String> {
    let from_ms = sensors.iter().map(|sensor| sensor.from_ms).min();
    let to_ms = sensors.iter().map(|sensor| sensor.complete_until_ms).max();
    let describe_device = |id: SensorId| {
        let Some(sensor) = registry.get_sensor(id) else {
            return Some(format!(
                "the records do not define device {} of site {site:?}",
                id.0
            ));
        };
        let covered_ms = from_ms?.max(sensor.installed_at_ms)..to_ms?;
        let is_at_site = list_descriptions(registry, id).any(|(range_ms, description)| {
            description.site == site && !intersect_ranges(&range_ms, &covered_ms).is_empty()
        });
        is_at_site.then(|| {
            format!(
                "under the newer records, it leaves out device {:?} of site {site:?}",
                sensor.name
            )
        })
    };
    (registry.list_site_devices(site).into_iter())
        .filter(|id| sensors.iter().all(|sensor| sensor.id != *id))
        .filter_map(describe_device)
        .collect()
}

/// Describes each counter of `integrator` whose evidence in `ranges` ends within a window of the last period.
pub(crate) fn list_missing_margins(
    registry: &Registry,
    ranges: &[SensorRange],
    integrator: &Integrator<'_>,
    cut_range: impl Fn(SensorRange) -> SensorRange,
) -> Vec<String> {
    let describe_margin = |(needed, used): (SensorRange, SensorRange)| {
        let used = cut_range(used);
        let sensor = registry.get_sensor(used.sensor)?;
        let range = ranges.iter().find(|range| range.sensor == used.sensor)?;
        // An archive ends before the rest of a recent margin, and the report then says so.
        let window_ms = crate::totals::get_max_hold_ms(sensor).saturating_add(86_400_000);
        let required_ms = used.to_ms.min(needed.to_ms.saturating_add(window_ms));
        (sensor.installed_at_ms < needed.to_ms && range.to_ms < required_ms).then(|| {
            format!(
                "the total depends on the readings of counter {:?} until {}, and the evidence ends at {}; \
                 use an exhibit from the stations, or from an archive that reaches that time",
                sensor.name,
                format_timestamp(required_ms),
                format_timestamp(range.to_ms)
            )
        })
    };
    (integrator
        .list_needed_ranges()
        .into_iter()
        .zip(integrator.list_ranges()))
    .filter_map(describe_margin)
    .collect()
}

/// Checks that `ranges` has all of `needed` from the installation of its sensor on.
pub(crate) fn check_total_range(
    registry: &Registry,
    ranges: &[SensorRange],
    needed: SensorRange,
) -> Result<()> {
    let sensor = (registry.get_sensor(needed.sensor)).context("a device is undefined")?;
    let from_ms = needed.from_ms.max(sensor.installed_at_ms);
    ensure!(
        from_ms >= needed.to_ms
            || (ranges.iter()).any(|range| range.covers(&SensorRange { from_ms, ..needed })),
        "the totals need the evidence of sensor {:?} from {} to {}",
        sensor.name,
        format_timestamp(from_ms),
        format_timestamp(needed.to_ms)
    );
    Ok(())
}

/// What the recipient needs an exhibit to cover. Its maker chose what it does cover.
#[derive(Clone, Debug, Default)]
pub struct Requirements {
    pub sensors: Vec<String>,
    /// Sites of which no device may be left out.
    pub sites: Vec<String>,
    /// These two apply to `sensors` and `sites`, or to every sensor if both are empty.
    pub from_ms: Option<u64>,
    pub to_ms: Option<u64>,
    /// The time until which the declarations, and the readings that could fill a gap, must be known.
    pub as_of_ms: Option<u64>,
}

impl Requirements {
    fn is_required(&self, registry: &Registry, sensor: &SensorFindings) -> bool {
        (self.sensors.is_empty() && self.sites.is_empty())
            || self.sensors.contains(&sensor.sensor)
            || (self.sites.iter()).any(|site| registry.list_site_devices(site).contains(&sensor.id))
    }

    /// Describes a gap that readings could have filled after the exhibit's proven as-of time and
    /// before `as_of_ms`. Newer records say nothing about readings.
    pub(crate) fn describe_open_gap(
        &self,
        registry: &Registry,
        findings: &Findings,
    ) -> Option<String> {
        let proven_as_of_ms = findings.get_proven_as_of_ms();
        (self.as_of_ms).filter(|as_of_ms| *as_of_ms > proven_as_of_ms)?;
        let from_ms = self.from_ms.unwrap_or(0);
        let required_ms = from_ms..self.to_ms.unwrap_or(u64::MAX).max(from_ms + 1);
        let mut sensors =
            (findings.sensors.iter()).filter(|sensor| self.is_required(registry, sensor));
        sensors.find_map(|sensor| {
            let gap_ms = sensor.missing_ms.overlapping(&required_ms).next_back()?;
            let limits = registry.list_delivery_limits();
            // A limit that was stored later does not apply to every receipt since the as-of time.
            let is_enforced = registry.list_delivery_limits().any(|(record, _)| {
                (registry.get_stored_time_ms(record, sensor.id.cell()))
                    .is_some_and(|stored_ms| stored_ms <= proven_as_of_ms)
            });
            let max_delay_ms = (limits.map(|(_, limit)| limit.max_delay_ms).max())
                .filter(|_| is_enforced)
                .unwrap_or(u64::MAX);
            (gap_ms.end.saturating_add(max_delay_ms) > proven_as_of_ms).then(|| {
                format!(
                    "sensor {:?} has a gap from {} that delayed readings may have filled before --as-of, \
                     because the readings are known only as of {}; use a new exhibit from the stations",
                    sensor.sensor,
                    format_timestamp(gap_ms.start),
                    format_timestamp(proven_as_of_ms)
                )
            })
        })
    }

    /// Fails if `sensor` has a required site in an absence, or is itself required in `required_ms` then.
    fn check_absences(
        &self,
        registry: &Registry,
        sensor: &SensorFindings,
        required_ms: &Range<u64>,
    ) -> Result<()> {
        let site_ranges_ms = list_descriptions(registry, sensor.id)
            .filter_map(|(range_ms, it)| self.sites.contains(&it.site).then_some(range_ms));
        let own_range_ms = (self.sensors.contains(&sensor.sensor)).then(|| required_ms.clone());
        for range_ms in site_ranges_ms.chain(own_range_ms) {
            let mut absences_ms = sensor.absences_ms.iter();
            if let Some(absence_ms) =
                absences_ms.find(|it| !intersect_ranges(it, &range_ms).is_empty())
            {
                anyhow::bail!(
                    "it leaves out sensor {:?} from {} to {}",
                    sensor.sensor,
                    format_timestamp(absence_ms.start),
                    format_timestamp(absence_ms.end)
                );
            }
        }
        Ok(())
    }

    /// `registry` is the newest one that is known.
    pub(crate) fn check(
        &self,
        registry: &Registry,
        ranges: &[SensorRange],
        findings: &Findings,
    ) -> Result<()> {
        // One end alone still requires the millisecond next to it.
        let from_ms = (self.from_ms).or(self.to_ms.map(|to_ms| to_ms.saturating_sub(1)));
        let to_ms = (self.to_ms).or(self.from_ms.map(|from_ms| from_ms.saturating_add(1)));
        for name in &self.sensors {
            ensure!(
                findings.sensors.iter().any(|sensor| sensor.sensor == *name),
                "it does not include sensor {name:?}"
            );
        }
        for site in &self.sites {
            // A device that was installed after the exhibit ends need not be in it.
            let end_ms = findings
                .sensors
                .iter()
                .map(|sensor| sensor.complete_until_ms)
                .max();
            let start_ms = ranges
                .iter()
                .map(|range| range.from_ms)
                .chain(from_ms)
                .min();
            let period_ms = start_ms.unwrap_or(0)..to_ms.max(end_ms).unwrap_or(0);
            check_site(registry, ranges, site, period_ms, |id| {
                findings.moved_devices.contains_key(&id)
            })?;
            let device_ids: Vec<_> = list_devices(registry, site)?
                .iter()
                .map(|(id, _)| *id)
                .collect();
            ensure!(
                ranges
                    .iter()
                    .any(|range| device_ids.contains(&range.sensor)),
                "it does not include site {site:?}"
            );
        }
        let is_required = |sensor: &&SensorFindings| self.is_required(registry, sensor);
        for sensor in findings.sensors.iter().filter(is_required) {
            let mut required_ms = from_ms.unwrap_or(0)..to_ms.unwrap_or(0);
            self.check_absences(registry, sensor, &required_ms)?;
            if let Some(extent_ms) = findings.moved_devices.get(&sensor.id)
                && !self.sensors.contains(&sensor.sensor)
            {
                let extent_ms = if self.sites.is_empty() {
                    extent_ms.clone()
                } else {
                    registry.get_site_extent_ms(sensor.id, &self.sites)
                };
                required_ms = intersect_ranges(&required_ms, &extent_ms);
            }
            ensure!(
                required_ms.is_empty()
                    || sensor.from_ms <= required_ms.start.max(sensor.installed_at_ms)
                        && required_ms.end <= sensor.complete_until_ms,
                "the range of sensor {:?} is {}",
                sensor.sensor,
                describe_range(sensor)
            );
        }
        for totals in &findings.totals {
            let is_required = self.sites.contains(&totals.site)
                || self.sites.is_empty() && self.sensors.is_empty();
            ensure!(
                !is_required
                    || from_ms.is_none_or(|it| totals.whole.from_ms <= it)
                        && to_ms.is_none_or(|it| it <= totals.whole.to_ms),
                "the total of site {:?} is only of {} to {}",
                totals.site,
                format_timestamp(totals.whole.from_ms),
                format_timestamp(totals.whole.to_ms)
            );
        }
        let known_until_ms = findings.get_checked_until_ms();
        ensure!(
            self.as_of_ms
                .is_none_or(|as_of_ms| as_of_ms <= known_until_ms),
            "its declarations are known only as of {}; pass the current output of `pastnet records` to --records",
            format_timestamp(known_until_ms)
        );
        Ok(())
    }
}
