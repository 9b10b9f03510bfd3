//! What the registry says about the devices that measure one variable at one site.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
pub use pastnet_evidence::{PARALLEL_ATTRIBUTE, is_totals_attribute};
use pastnet_evidence::{Registry, Sensor, SeriesEffect, Variable};
use pastnet_protocol::SensorId;
use pastnet_rows::{
    ChannelEvaluator, ChannelSpan, DAY_MS, ROLLOVER_ATTRIBUTE, SensorSeries, SeriesFilter,
    has_flag, has_same_register, intersect_ranges, is_attribute, list_descriptions, parse_modulus,
    parse_rate,
};
use rangemap::{RangeMap, RangeSet};

use super::counter::{CounterFacts, MARGIN_MS};
use super::counter_records::{apply_counter_entries, list_counter_entries};
use super::exceptions::Estimate;
use super::{Rules, TotalKind, TotalsRequest, VolumeUnit, get_max_hold_ms};
use crate::ranges::{collect_ranges, subtract_ranges};

/// Returns the devices of `site`, from the oldest to the newest.
pub fn list_devices<'a>(registry: &'a Registry, site: &str) -> Result<Vec<(SensorId, &'a Sensor)>> {
    let define_device = |id: SensorId| {
        let sensor = registry.get_sensor(id);
        Ok((
            id,
            sensor.with_context(|| {
                format!("the exhibit leaves out device {} of site {site:?}", id.0)
            })?,
        ))
    };
    let ids = registry.list_site_devices(site);
    let mut devices = ids
        .into_iter()
        .map(define_device)
        .collect::<Result<Vec<_>>>()?;
    ensure!(!devices.is_empty(), "the records have no site {site:?}");
    devices.sort_by_key(|(id, sensor)| (sensor.installed_at_ms, *id));
    Ok(devices)
}

fn find_parallel_ms(registry: &Registry, id: SensorId) -> RangeSet<u64> {
    collect_ranges(
        list_descriptions(registry, id).filter_map(|(range_ms, description)| {
            has_flag(description, PARALLEL_ATTRIBUTE).then_some(range_ms)
        }),
    )
}

/// Returns `id` and the devices that it replaces, from the newest. `site_devices` are oldest first.
fn list_replacements(id: SensorId, site_devices: &[(SensorId, &Sensor)]) -> Vec<SensorId> {
    // One pass from the newest device follows only older predecessors, so it ends on a cycle too.
    let (mut ids, mut next) = (Vec::new(), Some(id));
    for (id, device) in site_devices.iter().rev() {
        if next == Some(*id) {
            ids.push(*id);
            next = device.predecessor;
        }
    }
    ids
}

/// Returns the first device of the chain of replacements of `id`.
fn find_meter(id: SensorId, site_devices: &[(SensorId, &Sensor)]) -> SensorId {
    list_replacements(id, site_devices).pop().unwrap_or(id)
}

/// Returns the devices that `id` replaces, from the newest, each with whether `id` reads its register.
fn list_predecessors(
    registry: &Registry,
    id: SensorId,
    site_devices: &[(SensorId, &Sensor)],
) -> Vec<(SensorId, bool)> {
    let mut is_same = true;
    Vec::from_iter(list_replacements(id, site_devices).windows(2).map(|pair| {
        is_same &= has_same_register(registry, pair[0]);
        (pair[1], is_same)
    }))
}

/// Readings until the stored time stay verified, so a backdated `at_ms` costs one hold.
fn list_stored_ends_ms(registry: &Registry, id: SensorId) -> impl Iterator<Item = u64> {
    registry
        .list_service_ends(id)
        .filter_map(move |(record, end)| {
            Some(
                registry
                    .get_stored_time_ms(record, id.cell())?
                    .max(end.at_ms),
            )
        })
}

/// Returns the time from the start of a device's service to its end or its replacement.
fn find_service_ms(
    registry: &Registry,
    id: SensorId,
    site_devices: &[(SensorId, &Sensor)],
) -> Range<u64> {
    let successor = (site_devices.iter()).find(|(_, device)| device.predecessor == Some(id));
    let end_ms = (list_stored_ends_ms(registry, id).min())
        .or(successor.map(|(id, _)| registry.get_service_start_ms(*id)));
    registry.get_service_start_ms(id)..end_ms.unwrap_or(u64::MAX)
}

/// When and from which channel a device has the variable at the site, and in which unit.
pub struct ValueSpan {
    pub range_ms: Range<u64>,
    pub channel: usize,
    pub variable: Variable,
    /// The measured variable that a rating derives it from.
    pub stage: Option<Variable>,
    /// In nanolitres per day for a rate, and in nanolitres for a counter.
    pub unit_size: u128,
}

/// Where a device's values stop counting.
#[derive(Default)]
pub(super) struct Limits {
    /// The times across which no rate holds, ascending.
    pub hold_limits_ms: Vec<u64>,
    pub excluded_ms: RangeSet<u64>,
    pub counter: CounterFacts,
}

/// One for each span of a device. `None` if the device has no series records.
type Evaluators<'a> = Vec<Option<ChannelEvaluator<'a>>>;

/// A parallel device that measures the stage of another device's rating, and lacks that rating.
pub(super) struct UnratedDevice {
    pub name: String,
    pub meter: SensorId,
    pub unrated_ms: RangeSet<u64>,
}

pub(super) struct Device {
    pub id: SensorId,
    pub name: String,
    /// The first device of its chain of replacements. Devices that share it are one meter.
    pub meter: SensorId,
    pub max_hold_ms: u64,
    /// The timestamps of the readings that the totals depend on.
    pub needed_ms: Range<u64>,
    /// `needed_ms`, and for a counter the later readings on which its totals usually depend.
    pub used_ms: Range<u64>,
    /// The extent of `service_ms`, but from the device's installation and until its compromise.
    pub usable_ms: Range<u64>,
    /// The device that it replaces.
    pub continued_id: Option<SensorId>,
    pub installed_at_ms: u64,
    pub estimates: Vec<Estimate>,
    /// Those that overlap `needed_ms`, disjoint and ascending. There is at least one.
    pub spans: Vec<ValueSpan>,
    pub limits: Limits,
    pub annotated_limits: Limits,
    /// Whether an annotation other than a flag concerns the variable or its stage.
    pub has_annotations: bool,
    /// The times at which a rating, a shift, an exclusion or an offset of those starts or ends.
    pub record_times_ms: Vec<u64>,
    /// When it is expected to have a value.
    pub service_ms: RangeSet<u64>,
    /// When it has [`PARALLEL_ATTRIBUTE`].
    pub parallel_ms: RangeSet<u64>,
    /// A value of [`ROLLOVER_ATTRIBUTE`] in `needed_ms` that is no modulus.
    pub invalid_modulus: Option<String>,
    /// The site's devices that lack its ratings. Their flow is missing from the total.
    pub unrated_devices: Vec<UnratedDevice>,
}

/// Returns those of `spans` that overlap `needed_ms`, each with the size of its unit. Where two
/// channels have the variable, the first one is used.
fn select_spans<'a>(
    spans: Vec<ChannelSpan<'a>>,
    (sensor, service_end_ms): (&Sensor, u64),
    needed_ms: &Range<u64>,
    request: &TotalsRequest,
) -> Result<Vec<(ChannelSpan<'a>, u128)>> {
    let mut selected = RangeMap::new();
    let window_ms = get_max_hold_ms(sensor).saturating_add(DAY_MS);
    let checked_from_ms = request.get_range_ms().start.saturating_sub(window_ms);
    for (index, span) in spans.iter().enumerate().rev() {
        let unit = &span.variable.unit;
        let volume_size = unit
            .parse()
            .ok()
            .map(|unit: VolumeUnit| unit.nanolitres.into());
        let (size, expectation) = match request.kind {
            TotalKind::Counter => (
                volume_size,
                "a counter needs a volume, such as m3, l, gal or acre-ft",
            ),
            TotalKind::Rate if volume_size.is_some() => (
                None,
                "it is a cumulative volume, so the kind of the total must be `counter`",
            ),
            TotalKind::Rate => (
                parse_rate(unit),
                "a total needs a volume per time, such as m3/s, l/s, ft3/s or gal/min",
            ),
        };
        match size {
            _ if intersect_ranges(&span.range_ms, needed_ms).is_empty() => {}
            Some(size) => selected.insert(span.range_ms.clone(), (index, size)),
            None if sensor.installed_at_ms >= needed_ms.end => {}
            None if span.range_ms.end.min(service_end_ms) <= checked_from_ms => {}
            None => bail!(
                "sensor {:?} measures {:?} in {unit:?}; {expectation}",
                sensor.name,
                request.variable
            ),
        }
    }
    let create_part = |(range_ms, (index, size)): (Range<u64>, (usize, u128))| {
        (
            ChannelSpan {
                range_ms,
                ..spans[index].clone()
            },
            size,
        )
    };
    Ok(selected.into_iter().map(create_part).collect())
}

impl Device {
    /// Returns the devices that `request` depends on at `site`, newest first. Fails if there is none,
    /// or if a unit that applies to a needed reading is not of the request's kind.
    pub fn list_all<'a>(
        registry: &'a Registry,
        site: &str,
        (request, rules): (&TotalsRequest, Rules),
        get_series: &dyn Fn(SensorId) -> SensorSeries<'a>,
    ) -> Result<Vec<(Self, Evaluators<'a>)>> {
        let (filter, range_ms) = (
            SeriesFilter::new(site, &request.variable),
            request.get_range_ms(),
        );
        let site_devices = list_devices(registry, site)?;
        let mut devices: Vec<(Self, _)> = Vec::new();
        for &(id, sensor) in site_devices.iter().rev() {
            let (series, max_hold_ms) = (get_series(id), get_max_hold_ms(sensor));
            let (before_ms, after_ms) = match request.kind {
                TotalKind::Rate => (max_hold_ms, 0),
                TotalKind::Counter => (MARGIN_MS, MARGIN_MS),
            };
            let needed_ms = range_ms.start.saturating_sub(before_ms)..range_ms.end;
            let service_end_ms = find_service_ms(registry, id, &site_devices).end;
            let spans = select_spans(
                filter.select_spans(&series),
                (sensor, service_end_ms),
                &needed_ms,
                request,
            )?;
            if spans.is_empty() {
                continue;
            }
            let evaluators = Vec::from_iter(spans.iter().map(|(span, _)| {
                (!series.entries().is_empty()).then(|| series.create_evaluator(span))
            }));
            let spans = spans.into_iter().map(|(span, unit_size)| ValueSpan {
                range_ms: span.range_ms,
                channel: span.channel,
                variable: span.variable.into_owned(),
                stage: span.stage.cloned(),
                unit_size,
            });
            let mut device = Self {
                id,
                name: sensor.name.clone(),
                meter: site_devices[0].0,
                max_hold_ms,
                used_ms: needed_ms.start..needed_ms.end.saturating_add(after_ms),
                needed_ms,
                usable_ms: 0..0,
                continued_id: sensor.predecessor,
                installed_at_ms: sensor.installed_at_ms,
                estimates: Vec::new(),
                spans: spans.collect(),
                limits: Limits::default(),
                annotated_limits: Limits::default(),
                has_annotations: false,
                record_times_ms: Vec::new(),
                service_ms: RangeSet::new(),
                parallel_ms: RangeSet::new(),
                invalid_modulus: None,
                unrated_devices: Vec::new(),
            };
            let replacements = list_replacements(id, &site_devices);
            device.limits.counter.register_index = (replacements.windows(2))
                .filter(|pair| !has_same_register(registry, pair[0]))
                .count();
            device.limits.counter.rules = rules;
            device.limits.counter.hold_ms = max_hold_ms;
            device.limits.counter.unit_sizes =
                device.spans.iter().map(|span| span.unit_size).collect();
            device.apply_service_records(registry, sensor, &site_devices);
            device.apply_series_records(site, &series, &evaluators);
            if request.kind == TotalKind::Counter {
                let predecessors = match rules {
                    Rules::Version6 => Vec::new(),
                    Rules::Current => list_predecessors(registry, id, &site_devices),
                };
                let entries =
                    list_counter_entries(registry, (site, &request.variable), id, &predecessors);
                device.has_annotations |= (entries.iter()).any(|it| {
                    !predecessors.is_empty()
                        && matches!(
                            it.entry.effect,
                            SeriesEffect::MeterChange { .. } | SeriesEffect::Counter(_)
                        )
                });
                device.estimates = apply_counter_entries(
                    registry,
                    &entries,
                    &mut device.annotated_limits.counter,
                )?;
            }
            device.find_unrated_devices(registry, site, &site_devices, get_series);
            devices.push((device, evaluators));
        }
        ensure!(
            !devices.is_empty(),
            "no sensor of site {site:?} measures the variable {:?} in this range, and no rating derives it",
            request.variable
        );
        Ok(devices)
    }

    #[inline]
    pub fn get_limits(&self, is_annotated: bool) -> &Limits {
        if is_annotated {
            &self.annotated_limits
        } else {
            &self.limits
        }
    }

    /// Returns the older one of `devices` whose readings the one at `index` continues. A replacement
    /// from before its readings that are used does not matter. Of two that continue one, the older does.
    pub fn find_continued(devices: &[Self], index: usize) -> Option<usize> {
        let device = &devices[index];
        let id =
            (device.continued_id).filter(|_| device.installed_at_ms >= device.used_ms.start)?;
        (index + 1..devices.len())
            .take_while(|older| devices[*older].continued_id != Some(id))
            .find(|older| devices[*older].id == id)
    }

    /// Iterates over `index` and the loggers that continue its readings, from the oldest.
    pub fn list_continuations(devices: &[Self], index: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(index), |older| {
            (0..*older).find(|newer| Self::find_continued(devices, *newer) == Some(*older))
        })
    }

    /// Returns the index of the span that has `timestamp_ms`.
    #[inline]
    pub fn find_span(&self, timestamp_ms: u64) -> Option<usize> {
        let index = (self.spans).partition_point(|span| span.range_ms.end <= timestamp_ms);
        (self.spans.get(index)?.range_ms.start <= timestamp_ms).then_some(index)
    }

    /// Sets `annotated_limits` from `limits`, and the other fields that depend on series records.
    fn apply_series_records(
        &mut self,
        site: &str,
        series: &SensorSeries<'_>,
        evaluators: &Evaluators<'_>,
    ) {
        for item in series.entries() {
            let (entry, range_ms) = (item.entry, item.get_range_ms());
            let is_of_span = |span: &ValueSpan| {
                (span.stage.iter().chain([&span.variable]))
                    .any(|variable| variable.name == entry.variable)
            };
            match entry.effect {
                _ if entry.site != site || !self.spans.iter().any(is_of_span) => {}
                SeriesEffect::MeterChange { .. } | SeriesEffect::Counter(_)
                    if entry.variable == self.spans[0].variable.name =>
                {
                    self.has_annotations = true
                }
                SeriesEffect::Exclude | SeriesEffect::Offset(_) => {
                    self.record_times_ms.extend([range_ms.start, range_ms.end]);
                    self.has_annotations = true;
                }
                SeriesEffect::Rating(_) | SeriesEffect::Shift(_) => {
                    self.record_times_ms.extend([range_ms.start, range_ms.end]);
                }
                _ => {}
            }
        }
        let excluded_ms = collect_ranges(self.spans.iter().zip(evaluators).flat_map(
            |(span, evaluator)| {
                (evaluator
                    .iter()
                    .flat_map(ChannelEvaluator::list_excluded_ranges))
                .map(|range_ms| intersect_ranges(&range_ms, &span.range_ms))
            },
        ));
        let mut hold_limits_ms = self.limits.hold_limits_ms.clone();
        hold_limits_ms.extend(excluded_ms.iter().map(|range_ms| range_ms.start));
        hold_limits_ms.sort_unstable();
        self.annotated_limits = Limits {
            hold_limits_ms,
            excluded_ms,
            counter: self.limits.counter.clone(),
        };
    }

    /// Sets `unrated_devices`.
    fn find_unrated_devices<'a>(
        &mut self,
        registry: &Registry,
        site: &str,
        site_devices: &[(SensorId, &Sensor)],
        get_series: &dyn Fn(SensorId) -> SensorSeries<'a>,
    ) {
        for &(id, sensor) in site_devices {
            let parallel_ms = find_parallel_ms(registry, id);
            if parallel_ms.is_empty() {
                continue;
            }
            let (series, mut unrated_ms) = (get_series(id), RangeSet::new());
            let find_channel_ms = |variable: &Variable| {
                let spans = SeriesFilter::new(site, &variable.name).select_spans(&series);
                collect_ranges(spans.into_iter().map(|span| span.range_ms))
            };
            let service_ms = find_service_ms(registry, id, site_devices);
            for span in &self.spans {
                let stage_ms = span.stage.as_ref().map(find_channel_ms).unwrap_or_default();
                let shared_ms = collect_ranges([intersect_ranges(&span.range_ms, &service_ms)]);
                let lacking_ms = subtract_ranges(&stage_ms, &find_channel_ms(&span.variable));
                unrated_ms.extend(&(&lacking_ms & &shared_ms) & &parallel_ms);
            }
            if !unrated_ms.is_empty() {
                self.unrated_devices.push(UnratedDevice {
                    name: sensor.name.clone(),
                    meter: find_meter(id, site_devices),
                    unrated_ms,
                });
            }
        }
    }

    /// Sets the fields that depend on the time of service. `site_devices` are oldest first.
    fn apply_service_records(
        &mut self,
        registry: &Registry,
        sensor: &Sensor,
        site_devices: &[(SensorId, &Sensor)],
    ) {
        self.meter = find_meter(self.id, site_devices);
        let present_ms = collect_ranges(self.spans.iter().map(|span| span.range_ms.clone()));
        let hold_limits_ms = &mut self.limits.hold_limits_ms;
        hold_limits_ms.extend(present_ms.iter().map(|range_ms| range_ms.end));
        hold_limits_ms.extend(registry.get_compromise_time_ms(self.id));
        hold_limits_ms.extend(
            registry
                .list_service_ends(self.id)
                .map(|(_, end)| end.at_ms),
        );
        hold_limits_ms.extend(list_stored_ends_ms(registry, self.id));
        hold_limits_ms.sort_unstable();

        let service_ms = find_service_ms(registry, self.id, site_devices);
        let installed_ms =
            &present_ms & &collect_ranges(Some(sensor.installed_at_ms..service_ms.end));
        self.service_ms = &present_ms & &collect_ranges([service_ms]);
        if let Some((first_ms, last_ms)) = installed_ms.first().zip(installed_ms.last()) {
            self.usable_ms = first_ms.start
                ..last_ms
                    .end
                    .min(registry.get_compromise_time_ms(self.id).unwrap_or(u64::MAX));
        }
        self.parallel_ms = find_parallel_ms(registry, self.id);
        let moduli = list_descriptions(registry, self.id).map(|(range_ms, description)| {
            let attribute = (description.attributes.iter())
                .find(|(name, text)| is_attribute(name, ROLLOVER_ATTRIBUTE) && !text.is_empty());
            let modulus = attribute.and_then(|(_, text)| parse_modulus(text));
            if let (Some((_, text)), None) = (attribute, modulus)
                && !intersect_ranges(&range_ms, &self.needed_ms).is_empty()
            {
                self.invalid_modulus = Some(text.clone());
            }
            (range_ms.start, modulus)
        });
        self.limits.counter.moduli = moduli.collect();
    }
}
