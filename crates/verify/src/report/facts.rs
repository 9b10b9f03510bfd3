//! The data that a report template can use. None of it may depend on a verifier's options.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pastnet_evidence::{
    Attributes, CompromiseCause, Coordinates, Device, FieldValue, Record, RecordBody, Registry,
    SlotId, Variable,
};
use pastnet_protocol::{CellId, Decimal, SensorId};
use pastnet_rows::{ChannelSpan, intersect_ranges, list_descriptions};
use serde::Serialize;

use super::period_facts::{
    DescriptionFacts, SitePeriodFacts, collect_span_ranges, describe_site_period,
    list_period_descriptions,
};
use super::series_facts::{SeriesRecordFacts, list_series_records};
use super::{Extent, Plot, Plots};
use crate::findings::Incompleteness;
use crate::legacy::totals::CounterExplanation;
use crate::totals::ranges::collect_ranges;
use crate::totals::{Explanation, SiteTotals, format_sum, format_unannotated_sum};
use crate::{Findings, Header, RecordStatus, SensorFindings, Stretch, VoidedDevice, VoidedRecord};

/// The coordinates of a figure's marks run from 0 to this.
const FIGURE_SIZE: u64 = 1000;
/// The width of the columns in which verified values, and other values, are merged into one mark.
const VERIFIED_COLUMN_WIDTH: u64 = 2;
const UNVERIFIED_COLUMN_WIDTH: u64 = 12;

#[derive(Serialize)]
pub(super) struct Facts<'a> {
    pub header: &'a Header,
    exhibit_id: &'a str,
    root_fingerprint: String,
    as_of_ms: u64,
    declarations_as_of_ms: u64,
    key_periods_ms: Option<(u64, u64)>,
    incompleteness: &'a BTreeSet<Incompleteness>,
    verified_reading_count: u64,
    timestamped_reading_count: u64,
    timestamped_row_count: u64,
    slot_count: usize,
    quorum_size: usize,
    max_captured_count: u8,
    witness_retention_ms: u64,
    delivery_limit_ms: Option<u64>,
    /// From the first time at which a sensor is both installed and covered, to the last at which
    /// one is complete.
    from_ms: u64,
    to_ms: u64,
    /// The range of the totals if there are any, and otherwise `from_ms..to_ms`.
    period_ms: Range<u64>,
    /// `period_ms`, or the extent of the ranges if no sensor is both installed and complete in them.
    stated_period_ms: Range<u64>,
    /// The rows in the period that are not verified.
    period_stretches: Vec<&'a Stretch>,
    /// By site, and then from the oldest to the newest.
    pub sensors: Vec<SensorFacts<'a>>,
    stretches: Vec<&'a Stretch>,
    pub sites: Vec<SiteFacts<'a>>,
    total_sum: Option<String>,
    unannotated_total_sum: Option<String>,
    derived_row_count: u64,
    series_records: Vec<SeriesRecordFacts<'a>>,
    record_statuses: &'a BTreeSet<RecordStatus>,
    stations: Vec<StationFacts<'a>>,
    /// The records, other than series records, that no signed list names.
    unlisted_other_records: &'a BTreeSet<String>,
    /// The last start of a range that begins after both the period and its sensor's installation.
    late_start_ms: Option<u64>,
    voided_devices: &'a [VoidedDevice],
    voided_amendments: &'a [VoidedRecord],
}

#[derive(Serialize)]
pub(super) struct SiteFacts<'a> {
    pub name: &'a str,
    sensor_ids: Vec<SensorId>,
    omitted_device_count: usize,
    stretches: Vec<&'a Stretch>,
    pub totals: Option<&'a SiteTotals>,
    explanation: Option<ExplanationFacts<'a>>,
    /// The number of rows that have this site, by reason, which is empty for a verified row.
    row_counts: BTreeMap<&'static str, u64>,
    /// The parts of the period in which a device at this site has a gap.
    gap_count: usize,
    pub missing_ms: u64,
    pub period: SitePeriodFacts,
}

#[derive(Serialize)]
struct ExplanationFacts<'a> {
    #[serde(flatten)]
    current: &'a Explanation,
    #[serde(flatten)]
    legacy: Option<&'a CounterExplanation>,
}

#[derive(Serialize)]
pub(super) struct SensorFacts<'a> {
    #[serde(flatten)]
    pub findings: &'a SensorFindings,
    sample_period_ms: u64,
    /// The present ones. `descriptions` has those of the period.
    pub coordinates: Option<Coordinates>,
    pub attributes: &'a Attributes,
    pub descriptions: Vec<DescriptionFacts<'a>>,
    /// Whether it measures the variable of a site's totals there, at some time of its range.
    pub is_totalled: bool,
    figures: Vec<Figure<'a>>,
    amendments: Vec<AmendmentFacts<'a>>,
    records: Vec<RecordFacts<'a>>,
}

#[derive(Serialize)]
struct StationFacts<'a> {
    cell: CellId,
    slot: SlotId,
    id: u16,
    since_ms: u64,
    until_ms: Option<u64>,
    records: Vec<RecordFacts<'a>>,
}

/// One field that an amendment changed.
#[derive(Serialize)]
struct AmendmentFacts<'a> {
    record: RecordFacts<'a>,
    from_ms: u64,
    old_value: &'a FieldValue,
    new_value: &'a FieldValue,
}

/// A declaration, an end of service, a withdrawal, an amendment or a series record.
#[derive(Serialize)]
pub(super) struct RecordFacts<'a> {
    id: String,
    kind: &'static str,
    issued_at_ms: u64,
    signer: Option<&'a str>,
    signer_key: String,
    is_effective: bool,
    at_ms: Option<u64>,
    withdrawn_id: Option<String>,
    reason: &'a str,
    is_in_force: bool,
    /// For a declaration that the cell made: its cause, and the date of the readings that show it.
    finding: Option<(CompromiseCause, u64)>,
}

/// The certified values of one variable.
#[derive(Serialize)]
struct Figure<'a> {
    site: &'a str,
    variable: Variable,
    /// Rounded to about seven digits.
    minimum: String,
    maximum: String,
    exact_minimum: String,
    exact_maximum: String,
    /// By verdict: the x, the top and the bottom of each column that has values.
    marks: BTreeMap<&'static str, Vec<[u64; 3]>>,
}

fn create_figure<'a>(
    (span, plot): &(ChannelSpan<'a>, Plot),
    range_ms: &Range<u64>,
) -> Option<Figure<'a>> {
    let total = plot
        .list_buckets()
        .map(|(_, extent)| extent)
        .reduce(Extent::merge)?;
    let mut columns: BTreeMap<(&'static str, u64), Extent<Decimal>> = BTreeMap::new();
    for (verdict, extent) in plot.list_buckets() {
        let offset_ms = extent.first_ms.clamp(range_ms.start, range_ms.end) - range_ms.start;
        let x = (u128::from(offset_ms) * u128::from(FIGURE_SIZE)
            / u128::from(range_ms.end - range_ms.start)) as u64;
        let width = match verdict.reason() {
            None => VERIFIED_COLUMN_WIDTH,
            Some(_) => UNVERIFIED_COLUMN_WIDTH,
        };
        let key = (verdict.name(), (x - x % width + width / 2).min(FIGURE_SIZE));
        (columns.entry(key))
            .and_modify(|column| *column = column.merge(extent))
            .or_insert(extent);
    }
    let get_y = |value: f64| match total.maximum - total.minimum {
        0.0 => FIGURE_SIZE / 2,
        span => ((total.maximum - value) / span * FIGURE_SIZE as f64).round() as u64,
    };
    let mut marks: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for ((name, x), extent) in columns {
        marks
            .entry(name)
            .or_default()
            .push([x, get_y(extent.maximum), get_y(extent.minimum)]);
    }
    Some(Figure {
        site: span.site,
        variable: span.variable.clone().into_owned(),
        minimum: (total.minimum as f32).to_string(),
        maximum: (total.maximum as f32).to_string(),
        exact_minimum: total.points[0].to_string(),
        exact_maximum: total.points[1].to_string(),
        marks,
    })
}

/// Returns the greatest of the delivery limits that the verdicts of the exhibit's cells now use.
fn find_delivery_limit_ms(registry: &Registry, header: &Header) -> Option<u64> {
    if header.version > 5 {
        let cells = BTreeSet::from_iter(header.ranges.iter().map(|range| range.sensor.cell()));
        let limits = cells
            .into_iter()
            .filter_map(|cell| registry.list_attested_limits(cell).next_back());
        return limits.map(|(limit, _)| limit.max_delay_ms).max();
    }
    // The reports of earlier versions contain the limit that was issued last.
    let (_, limit) = registry.list_delivery_limits().rfind(|(record, _)| {
        let mut cells = registry.list_cells().into_iter();
        cells.any(|cell| registry.get_stored_time_ms(record, cell).is_some())
    })?;
    Some(limit.max_delay_ms)
}

pub(super) fn describe_record<'a>(registry: &'a Registry, record: &'a Record) -> RecordFacts<'a> {
    let (at_ms, withdrawn_id, reason) = match record.get_body() {
        RecordBody::Declaration(body) => (Some(body.at_ms), None, body.reason.as_str()),
        RecordBody::EndOfService(body) => (Some(body.at_ms), None, body.reason.as_str()),
        RecordBody::Withdrawal(body) => (
            None,
            Some(hex::encode(body.declaration)),
            body.reason.as_str(),
        ),
        RecordBody::Amendment(body) => (None, None, body.reason.as_str()),
        _ => (None, None, ""),
    };
    let reason = match record.get_body().get_reason() == Some("") && record.has_withheld_entries() {
        true => "(withheld)",
        false => reason,
    };
    RecordFacts {
        id: hex::encode(record.id()),
        kind: record.get_body().get_kind(),
        issued_at_ms: record.get_issued_at_ms(),
        signer: registry.get_signer_name(record.get_signer()),
        signer_key: hex::encode(record.get_signer()),
        is_effective: registry.is_record_effective(record),
        at_ms,
        withdrawn_id,
        reason,
        is_in_force: registry.is_record_in_force(record),
        finding: (record.get_compromise_proof())
            .and_then(|proof| Some((proof.claim.cause, proof.get_median_finding()?.dated_ms))),
    }
}

/// Lists the declarations and ends of service of `device` with their withdrawals, in order of issue.
fn list_records(registry: &Registry, device: Device) -> Vec<RecordFacts<'_>> {
    let declarations = match device {
        Device::Sensor(sensor) => registry.list_sensor_declarations(sensor),
        Device::Station(station) => registry.list_station_declarations(station),
    };
    let records = declarations
        .iter()
        .chain(registry.list_service_end_records(device));
    let withdrawals = records
        .clone()
        .flat_map(|record| registry.list_withdrawals(&record.id()));
    let mut facts: Vec<_> = records
        .chain(withdrawals)
        .map(|record| describe_record(registry, record))
        .collect();
    facts.sort_by_key(|record| (record.issued_at_ms, record.id.clone()));
    facts
}

fn list_amendments(registry: &Registry, sensor: SensorId) -> Vec<AmendmentFacts<'_>> {
    let amendments = registry
        .list_sensor_changes(sensor)
        .iter()
        .map(|change| AmendmentFacts {
            record: describe_record(registry, &change.record),
            from_ms: change.from_ms,
            old_value: &change.old_value,
            new_value: &change.new_value,
        });
    amendments.collect()
}

/// Lists the sites of `header`, and those at which `sensors` are in their ranges. Before version 3
/// the latter are the present sites of the sensors that are at none of the former.
fn list_sites<'a>(
    registry: &'a Registry,
    header: &'a Header,
    findings: &'a Findings,
    sensors: &[&'a SensorFindings],
    period_ms: &Range<u64>,
) -> Vec<SiteFacts<'a>> {
    let listed_ids: BTreeSet<SensorId> = (header.sites.iter())
        .flat_map(|site| registry.list_site_devices(site))
        .collect();
    let mut names = BTreeSet::from_iter(&header.sites);
    for sensor in sensors {
        if header.version < 3 {
            names.extend(Some(&sensor.site).filter(|_| !listed_ids.contains(&sensor.id)));
            continue;
        }
        let descriptions = list_descriptions(registry, sensor.id);
        names.extend(descriptions.filter_map(|(range_ms, description)| {
            (range_ms.start < sensor.to_ms && sensor.from_ms < range_ms.end)
                .then_some(&description.site)
        }));
    }
    let end_ms = sensors.iter().map(|sensor| sensor.to_ms).max();
    let describe_site = |name: &'a String| {
        let device_ids = registry.list_site_devices(name);
        let included = sensors
            .iter()
            .filter(|sensor| device_ids.contains(&sensor.id));
        let sensor_ids: Vec<SensorId> = included.clone().map(|sensor| sensor.id).collect();
        let is_omitted = |id: &&SensorId| {
            !sensor_ids.contains(id)
                && registry
                    .get_sensor(**id)
                    .map(|sensor| sensor.installed_at_ms)
                    < end_ms
        };
        let (mut row_counts, mut gaps_ms) = (BTreeMap::new(), Vec::new());
        for sensor in included.clone() {
            for ((_, reason), count) in
                (sensor.site_row_counts.iter()).filter(|((site, _), _)| site == name)
            {
                *row_counts.entry(*reason).or_default() += count;
            }
            for (range_ms, _) in list_descriptions(registry, sensor.id)
                .filter(|(_, description)| description.site == *name)
            {
                let range_ms = intersect_ranges(&range_ms, period_ms);
                gaps_ms.extend(
                    (sensor.missing_ms.iter()).map(|gap_ms| intersect_ranges(gap_ms, &range_ms)),
                );
            }
        }
        let gaps_ms = collect_ranges(gaps_ms);
        let totals = findings.totals.iter().find(|totals| totals.site == *name);
        let devices = Vec::from_iter(included.clone().copied());
        SiteFacts {
            period: describe_site_period(registry, (name, totals), &devices, &gaps_ms, period_ms),
            name,
            row_counts,
            gap_count: gaps_ms.len(),
            missing_ms: gaps_ms.iter().map(|gap_ms| gap_ms.end - gap_ms.start).sum(),
            omitted_device_count: device_ids.iter().filter(is_omitted).count(),
            sensor_ids,
            stretches: included.flat_map(|sensor| &sensor.stretches).collect(),
            totals,
            explanation: totals.map(|totals| ExplanationFacts {
                current: &totals.explanation,
                legacy: findings.legacy_explanations.get(name),
            }),
        }
    };
    names.into_iter().map(describe_site).collect()
}

pub(super) fn collect_facts<'a>(
    registry: &'a Registry,
    header: &'a Header,
    findings: &'a Findings,
    plots: &Plots<'a>,
) -> Facts<'a> {
    let mut sensors: Vec<&SensorFindings> = findings.sensors.iter().collect();
    sensors.sort_by_key(|sensor| (&sensor.site, sensor.installed_at_ms, sensor.id));
    let starts_ms = sensors
        .iter()
        .map(|sensor| sensor.from_ms.max(sensor.installed_at_ms));
    let to_ms = sensors
        .iter()
        .map(|sensor| sensor.complete_until_ms)
        .max()
        .unwrap_or(0)
        .max(1);
    let start_ms = starts_ms.min().unwrap_or(0);
    let range_ms = start_ms.min(to_ms - 1)..to_ms;
    let period_ms =
        (header.totals.as_ref()).map_or(range_ms.clone(), |totals| totals.get_range_ms());
    let stated_period_ms = (sensors.iter().map(|sensor| sensor.from_ms..sensor.to_ms))
        .reduce(|first, second| first.start.min(second.start)..first.end.max(second.end))
        .filter(|_| header.totals.is_none() && start_ms >= to_ms)
        .unwrap_or(period_ms.clone());
    let is_totalled = |sensor: &SensorFindings| {
        findings.totals.iter().any(|totals| {
            collect_span_ranges(registry, sensor, &totals.site, Some(totals))
                .overlaps(&(sensor.from_ms..sensor.to_ms))
        })
    };
    let describe_sensor = |&findings: &&'a SensorFindings| {
        let definition = registry.get_sensor(findings.id)?;
        Some(SensorFacts {
            findings,
            sample_period_ms: definition.sample_period_ms,
            coordinates: definition.coordinates,
            attributes: &definition.attributes,
            descriptions: list_period_descriptions(registry, findings, &stated_period_ms),
            is_totalled: is_totalled(findings),
            figures: (plots.list_spans(findings.id).iter())
                .filter_map(|plot| create_figure(plot, &range_ms))
                .collect(),
            amendments: list_amendments(registry, findings.id),
            records: list_records(registry, Device::Sensor(findings.id)),
        })
    };
    let cells: BTreeSet<CellId> = sensors.iter().map(|sensor| sensor.id.cell()).collect();
    let stations = cells.into_iter().flat_map(|cell| {
        registry
            .list_tenures(cell)
            .iter()
            .map(move |tenure| StationFacts {
                cell,
                slot: tenure.slot,
                id: tenure.station.0,
                since_ms: tenure.since_ms,
                until_ms: tenure.until_ms,
                records: list_records(registry, Device::Station(tenure.station)),
            })
    });
    let parameters = registry.parameters();
    Facts {
        header,
        exhibit_id: &findings.exhibit_id,
        root_fingerprint: findings.root_fingerprint.to_string(),
        as_of_ms: findings.as_of_ms,
        declarations_as_of_ms: findings.declarations_as_of_ms,
        key_periods_ms: findings.key_periods_ms,
        incompleteness: &findings.incompleteness,
        verified_reading_count: findings.anchors.verified_reading_count,
        timestamped_reading_count: findings.anchors.claimed_reading_count,
        timestamped_row_count: findings.anchors.claimed_row_count,
        slot_count: parameters.quorum.slot_count(),
        quorum_size: parameters.quorum.size(),
        max_captured_count: parameters.quorum.k,
        witness_retention_ms: parameters.witness_retention_ms,
        delivery_limit_ms: find_delivery_limit_ms(registry, header),
        from_ms: range_ms.start,
        to_ms: range_ms.end,
        stretches: sensors
            .iter()
            .flat_map(|sensor| &sensor.stretches)
            .collect(),
        sites: list_sites(registry, header, findings, &sensors, &stated_period_ms),
        period_stretches: (sensors.iter())
            .flat_map(|sensor| &sensor.period_rows.stretches)
            .collect(),
        period_ms,
        sensors: sensors.iter().filter_map(describe_sensor).collect(),
        stated_period_ms,
        total_sum: format_sum(&findings.totals),
        unannotated_total_sum: format_unannotated_sum(&findings.totals),
        derived_row_count: findings.derived_row_count,
        series_records: list_series_records(registry, &sensors, header.version),
        record_statuses: &findings.record_statuses,
        stations: stations.collect(),
        unlisted_other_records: &findings.unlisted_records,
        voided_devices: &findings.voided_devices,
        voided_amendments: &findings.voided_amendments,
        late_start_ms: findings.find_late_sensor().map(|sensor| sensor.from_ms),
    }
}
