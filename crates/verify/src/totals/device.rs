//! What the registry says about the devices that measure one variable at one site.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use pastnet_evidence::{Registry, Sensor};
use pastnet_protocol::SensorId;
use pastnet_rows::{SeriesFilter, intersect_ranges, list_descriptions};
use rangemap::RangeSet;

use super::units::parse_rate;
use super::{TotalsRequest, TotalsRules, get_max_hold_ms};
use crate::list_devices;

/// The attribute whose value `yes` or `true` states that a device's flow adds to that of the site's
/// other devices.
pub const PARALLEL_ATTRIBUTE: &str = "parallel meter";

pub(crate) fn is_parallel_attribute(name: &str) -> bool {
    (name.replace('_', " ")).eq_ignore_ascii_case(PARALLEL_ATTRIBUTE)
}

fn is_parallel(sensor: &Sensor) -> bool {
    sensor.attributes.iter().any(|(name, value)| {
        is_parallel_attribute(name) && ["yes", "true"].contains(&&*value.to_ascii_lowercase())
    })
}

/// Inserts those of `ranges_ms` that are not empty.
pub(crate) fn collect_ranges(ranges_ms: impl IntoIterator<Item = Range<u64>>) -> RangeSet<u64> {
    (ranges_ms
        .into_iter()
        .filter(|range_ms| !range_ms.is_empty()))
    .collect()
}

/// When and on which channel a device reports the variable at the site, and in which unit.
pub(super) struct RateSpan {
    pub range_ms: Range<u64>,
    pub channel: usize,
    pub nanolitres_per_day: u128,
}

pub(super) struct Device {
    pub id: SensorId,
    pub name: String,
    /// The first device of its chain of replacements. Devices that share it are one meter.
    pub meter: SensorId,
    pub max_hold_ms: u64,
    /// The timestamps of the readings that the totals depend on.
    pub needed_ms: Range<u64>,
    /// Those that overlap `needed_ms`.
    pub spans: Vec<RateSpan>,
    /// The times across which no value holds.
    pub hold_limits_ms: Vec<u64>,
    /// When it is expected to have a value.
    pub service_ms: RangeSet<u64>,
    /// When it has [`PARALLEL_ATTRIBUTE`].
    pub parallel_ms: RangeSet<u64>,
}

impl Device {
    /// Returns the devices that `request` depends on at `site`, newest first. Fails if there is none,
    /// or if a unit that applies to a needed reading is no rate.
    pub fn list_all(
        registry: &Registry,
        site: &str,
        request: &TotalsRequest,
        rules: TotalsRules,
    ) -> Result<Vec<Self>> {
        let (series, range_ms) = (
            SeriesFilter::new(site, &request.variable),
            request.get_range_ms(),
        );
        let site_devices = list_devices(registry, site)?;
        let mut devices = Vec::new();
        for &(id, sensor) in site_devices.iter().rev() {
            let max_hold_ms = get_max_hold_ms(sensor);
            let needed_ms = range_ms.start.saturating_sub(max_hold_ms)..range_ms.end;
            let mut spans = Vec::new();
            for span in series.list_spans(registry, id) {
                match parse_rate(&span.variable.unit) {
                    _ if intersect_ranges(&span.range_ms, &needed_ms).is_empty() => {}
                    Some(nanolitres_per_day) => spans.push(RateSpan {
                        range_ms: span.range_ms,
                        channel: span.channel,
                        nanolitres_per_day,
                    }),
                    None if sensor.installed_at_ms >= range_ms.end => {}
                    None => bail!(
                        "sensor {:?} measures {:?} in {:?}; a total needs a volume per time, such as \
                         m3/s, l/s, ft3/s or gal/min",
                        sensor.name,
                        request.variable,
                        span.variable.unit
                    ),
                }
            }
            if spans.is_empty() {
                continue;
            }
            let mut device = Self {
                id,
                name: sensor.name.clone(),
                meter: site_devices[0].0,
                max_hold_ms,
                needed_ms,
                spans,
                hold_limits_ms: Vec::new(),
                service_ms: RangeSet::new(),
                parallel_ms: RangeSet::new(),
            };
            if rules == TotalsRules::Current {
                device.apply_service_records(registry, sensor, &site_devices);
            }
            devices.push(device);
        }
        ensure!(
            !devices.is_empty(),
            "no sensor of site {site:?} measures the variable {:?} in this range",
            request.variable
        );
        Ok(devices)
    }

    /// Sets the fields that [`TotalsRules::Version2`] lacks. `site_devices` are oldest first.
    fn apply_service_records(
        &mut self,
        registry: &Registry,
        sensor: &Sensor,
        site_devices: &[(SensorId, &Sensor)],
    ) {
        // One pass from the newest device follows only older predecessors, so it ends on a cycle too.
        let mut next = Some(self.id);
        for (id, device) in site_devices.iter().rev() {
            if next == Some(*id) {
                (self.meter, next) = (*id, device.predecessor);
            }
        }

        let present_ms = collect_ranges(self.spans.iter().map(|span| span.range_ms.clone()));
        self.hold_limits_ms = present_ms.iter().map(|range_ms| range_ms.end).collect();
        (self.hold_limits_ms).extend(registry.get_compromise_time_ms(self.id));
        let mut stored_ends_ms = Vec::new();
        for (record, end) in registry.list_service_ends(self.id) {
            // Readings until the stored time stay verified, so a backdated `at_ms` costs one hold.
            let stored_ms = registry.get_stored_time_ms(record, self.id.cell());
            stored_ends_ms.extend(stored_ms.map(|stored_ms| stored_ms.max(end.at_ms)));
            self.hold_limits_ms.push(end.at_ms);
        }
        self.hold_limits_ms.extend(&stored_ends_ms);

        let successor =
            (site_devices.iter()).find(|(_, device)| device.predecessor == Some(self.id));
        let end_ms = (stored_ends_ms.into_iter().min())
            .or(successor.map(|(_, successor)| successor.installed_at_ms));
        let installed_ms = sensor.installed_at_ms..end_ms.unwrap_or(u64::MAX);
        self.service_ms = collect_ranges(
            (present_ms.iter()).map(|range_ms| intersect_ranges(range_ms, &installed_ms)),
        );
        self.parallel_ms = collect_ranges(
            list_descriptions(registry, self.id)
                .filter_map(|(range_ms, description)| is_parallel(description).then_some(range_ms)),
        );
    }
}
