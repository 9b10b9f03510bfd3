//! Renders `report.html` from exhibit version 6 on, which `docs/spec/report-format.md` specifies to the byte.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use pastnet_evidence::{
    CounterEffect, Curve, Record, Registry, SeriesEffect, SeriesTarget, get_period_start_ms,
};
use pastnet_protocol::Decimal;
use pastnet_totals::{SiteTotals, TotalKind};

use crate::findings::Incompleteness;
use crate::series_records::{RecordFilter, get_effect_name};
use crate::{Findings, Header, InactiveCause, SensorFindings};

pub(crate) const TEMPLATE: &str = include_str!("summary.template");

type Row = BTreeMap<&'static str, String>;

/// Builds a [`Row`] from `name = value` pairs.
macro_rules! create_row {
    ($($name:ident = $value:expr),* $(,)?) => {
        Row::from([$((stringify!($name), $value.to_string())),*])
    };
}

/// The values and the lists that the template names.
struct Facts {
    values: Row,
    lists: BTreeMap<&'static str, Vec<Row>>,
}

fn escape_html(text: &str) -> String {
    let entities = [
        ('&', "&amp;"),
        ('<', "&lt;"),
        ('>', "&gt;"),
        ('"', "&quot;"),
    ];
    (entities.iter()).fold(text.to_owned(), |text, (from, to)| text.replace(*from, to))
}

impl Facts {
    fn is_present(&self, name: &str) -> bool {
        self.lists.get(name).is_some_and(|rows| !rows.is_empty())
            || self.values.get(name).is_some_and(|value| !value.is_empty())
    }

    fn render_template(&self, template: &str) -> Option<String> {
        let (mut output, one_row) = (String::new(), [Row::new()]);
        for line in template.split_inclusive('\n') {
            let (selector, text) = line.split_once('|')?;
            let rows = match selector.split_at_checked(1) {
                None => &one_row[..],
                Some(("?", name)) => &one_row[..usize::from(self.is_present(name))],
                Some(("!", name)) => &one_row[..usize::from(!self.is_present(name))],
                Some(_) => self.lists.get(selector)?,
            };
            for row in rows {
                let mut parts = text.split("{{");
                output += parts.next()?;
                for part in parts {
                    let (name, rest) = part.split_once("}}")?;
                    output += &escape_html(row.get(name).or(self.values.get(name))?);
                    output += rest;
                }
            }
        }
        Some(output)
    }
}

/// Returns the number of the period's rows of `sensors` by reason, which is empty for a verified row.
fn count_period_rows(sensors: &[SensorFindings]) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::from([("", 0)]);
    let site_counts = sensors
        .iter()
        .flat_map(|it| it.period_rows.counts_by_site.values());
    for (reason, count) in site_counts
        .flat_map(|it| &it.by_reason)
        .filter(|(_, count)| **count > 0)
    {
        *counts.entry(*reason).or_default() += count;
    }
    counts
}

fn describe_totals(totals: &SiteTotals) -> Row {
    let whole = &totals.whole;
    let format_number = |number: &Option<String>| number.clone().unwrap_or("none".to_owned());
    let is_least = whole.total.is_some()
        && (whole.covered_ms < whole.to_ms - whole.from_ms || whole.can_hide_restart);
    create_row! {
        qualifier = "provisionally ".repeat(whole.is_provisional.into()) + &"at least ".repeat(is_least.into()),
        stated_total = whole.total.as_deref().unwrap_or("an unknown volume"),
        stated_max = whole.total_max.as_deref().unwrap_or("unlimited"),
        total_min = format_number(&whole.total_min),
        assumptions = Some(&*whole.assumptions).filter(|it| !it.is_empty()).unwrap_or("none"),
        site = totals.site,
        variable = totals.variable,
        unit = totals.unit,
        total = format_number(&whole.total),
        total_max = format_number(&whole.total_max),
        exception_count = whole.exception_count,
        estimated = format_number(&whole.estimated),
        total_without_annotations = format_number(&whole.total_without_annotations),
        peak_flow = format_number(&whole.peak_flow),
        coverage = whole.coverage,
    }
}

/// Lists the estimates of `totals` by id.
fn list_estimates(totals: &SiteTotals) -> impl Iterator<Item = Row> {
    let estimates = totals.counter.estimates.iter();
    (BTreeMap::from_iter(estimates.map(|it| (&it.record_id, &it.author))).into_iter())
        .map(|(id, author)| create_row!(site = totals.site, id = id[..12], author = author))
}

fn describe_curve(curve: &Curve) -> String {
    let (kind, points) = match curve {
        Curve::Linear { points } => ("linear", points),
        Curve::Logarithmic { points, .. } => ("logarithmic", points),
        Curve::Power {
            coefficient,
            exponent,
            offset,
            max_stage,
        } => {
            return format!(
                "{coefficient} * (stage - {offset}) ^ {exponent}, up to stage {max_stage}"
            );
        }
    };
    // A valid table has two points or more.
    let [first, last] = [points[0], points[points.len() - 1]]
        .map(|(stage, flow)| format!("{flow} at stage {stage}"));
    format!(
        "a {kind} table of {} points, from {first} to {last}",
        points.len()
    )
}

/// Returns the numbers or the text that the record `target` states.
fn describe_value(target: &SeriesTarget<'_>) -> String {
    let format_value =
        |value: Option<Decimal>| value.map_or("unknown".to_owned(), |it| it.to_string());
    match &target.entry.effect {
        SeriesEffect::Rating(rating) => format!(
            "{} in {} from a stage in {}: {}",
            rating.variable,
            rating.unit,
            rating.stage_unit,
            describe_curve(&rating.curve)
        ),
        SeriesEffect::Shift(value) | SeriesEffect::Offset(value) => {
            (target.unit).map_or(value.to_string(), |unit| format!("{value} {unit}"))
        }
        SeriesEffect::Flag(text) => text.clone(),
        SeriesEffect::MeterChange { last, first } => {
            format!("{} to {}", format_value(*last), format_value(*first))
        }
        SeriesEffect::Counter(CounterEffect::MaxFlow(it) | CounterEffect::Estimate(it)) => {
            format!("{} {}", it.value, it.unit)
        }
        SeriesEffect::Counter(CounterEffect::ResetSchedule(schedule)) => schedule.to_string(),
        _ => String::new(),
    }
}

/// Lists, by id, the series records that concern a range of the exhibit, without effective withdrawals.
fn list_series_records(registry: &Registry, header: &Header, findings: &Findings) -> Vec<Row> {
    let statuses = findings.record_statuses.iter();
    let causes =
        BTreeMap::from_iter(statuses.filter_map(|it| Some((&it.id, it.inactive_cause.as_ref()?))));
    // The earliest end of a record is the last to be inserted.
    let ended = (findings.ended_records.iter().rev()).filter(|_| header.version > 6);
    let ends = BTreeMap::from_iter(ended.map(|it| (&it.id, it)));
    let describe_record = |filter: &RecordFilter<'_>, record: &Record| {
        let entry = record.get_series_entry()?;
        let target = registry.get_series_target(match entry.effect {
            SeriesEffect::Withdrawal(_) if registry.is_record_effective(record) => return None,
            SeriesEffect::Withdrawal(id) => registry.get_record(&id)?,
            _ => record,
        })?;
        let subject = target.entry;
        filter.get_concerned_range_ms(&target)?;
        let id = hex::encode(record.id());
        let row = create_row! {
            id = id[..12],
            kind = get_effect_name(&entry.effect),
            site = subject.site,
            variable = subject.variable,
            value = describe_value(&target),
            reason = entry.reason,
            from = format_time(header, subject.from_ms),
            until = (subject.to_ms).map_or("no end".to_owned(), |it| format_time(header, it)),
            state = match (causes.get(&id), ends.get(&id)) {
                (Some(InactiveCause::Revoked { .. }), _) => "void".to_owned(),
                (Some(_), _) => "withdrawn or without effect".to_owned(),
                (None, Some(end)) => format!("ended at {} by record {:.12}", format_time(header, end.end_ms), end.successor_id),
                (None, None) => "in force".to_owned(),
            },
        };
        Some((id, row))
    };
    let mut rows = BTreeMap::new();
    for sensor in &findings.sensors {
        let records = registry.list_series_history(sensor.id).into_iter();
        let filter = RecordFilter::new(registry, sensor, header.version);
        rows.extend(records.filter_map(|record| describe_record(&filter, record)));
    }
    rows.into_values().collect()
}

fn collect_lists(
    registry: &Registry,
    header: &Header,
    findings: &Findings,
) -> BTreeMap<&'static str, Vec<Row>> {
    let format_time = |time_ms| format_time(header, time_ms);
    let list_sensors = |describe: &dyn Fn(&SensorFindings) -> Option<Row>| {
        Vec::from_iter(findings.sensors.iter().filter_map(|sensor| {
            let mut row = describe(sensor)?;
            row.insert("sensor", sensor.sensor.clone());
            Some(row)
        }))
    };
    let describe_device = |sensor: &SensorFindings| {
        let counts = count_period_rows(std::slice::from_ref(sensor));
        Some(create_row! {
            sites = sensor.range_sites.join(", "),
            from = format_time(sensor.from_ms),
            until = match sensor.complete_until_ms > sensor.from_ms {
                true => format_time(sensor.complete_until_ms),
                false => "no time".to_owned(),
            },
            verified = counts[""],
            unverified = counts.values().sum::<u64>() - counts[""],
        })
    };
    let describe_amendments = |sensor: &SensorFindings| {
        let is_applied = |record: &&Record| {
            registry.is_record_effective(record)
                && registry
                    .get_stored_time_ms(record, sensor.id.cell())
                    .is_some()
        };
        let count = registry
            .list_amendments(sensor.id)
            .iter()
            .filter(is_applied)
            .count();
        (count > 0).then(|| create_row!(count = count))
    };
    let members = (findings.sensors.iter().map(|sensor| sensor.id.cell())).flat_map(|cell| {
        registry
            .list_tenures(cell)
            .iter()
            .map(move |it| (cell, it.station))
    });
    let stations = BTreeSet::from_iter(members)
        .into_iter()
        .filter_map(|(cell, station)| {
            let from = format_time(get_period_start_ms(registry.get_capture_period(station)?));
            Some(create_row!(cell = cell.0, station = station.0, from = from))
        });
    let voided_devices = findings.voided_devices.iter().map(|device| {
        let mut row = create_row!(site = device.site, id = device.id.0, volume = device.volume);
        if let Some((name, record_id)) = device.name.as_ref().zip(device.record_id.as_ref()) {
            row.extend(create_row!(name = name, record_id = record_id[..12]));
        }
        row
    });
    let (voided_devices, unknown_devices) =
        voided_devices.partition(|row| row.contains_key("name"));
    let absences = findings.sensors.iter().flat_map(|sensor| {
        (sensor.absences_ms.iter()).map(|it| {
            create_row!(
                sensor = sensor.sensor,
                from = format_time(it.start),
                until = format_time(it.end)
            )
        })
    });
    let reasons = count_period_rows(&findings.sensors).into_iter().skip(1);
    let records = list_series_records(registry, header, findings);
    let is_exclusion = |row: &&Row| row["kind"] == "exclusion" && row["state"] == "in force";
    let recoveries = findings
        .incompleteness
        .iter()
        .filter_map(|cause| match cause {
            Incompleteness::Recovery { cell, at_ms } => {
                Some(create_row!(cell = cell.0, date = format_time(*at_ms)))
            }
            Incompleteness::UntrustedSummaries { .. } => None,
        });
    BTreeMap::from([
        (
            "exclusions",
            records.iter().filter(is_exclusion).cloned().collect(),
        ),
        ("recoveries", recoveries.collect()),
        (
            "omitted_corrections",
            Vec::from_iter(
                (header.omitted_corrections.iter()).map(|id| create_row!(id = id[..12])),
            ),
        ),
        (
            "sites",
            Vec::from_iter(header.sites.iter().map(|site| create_row!(site = site))),
        ),
        (
            "totals",
            findings.totals.iter().map(describe_totals).collect(),
        ),
        (
            "provisional_totals",
            (findings.totals.iter().filter(|it| it.whole.is_provisional))
                .map(describe_totals)
                .collect(),
        ),
        (
            "estimates",
            findings.totals.iter().flat_map(list_estimates).collect(),
        ),
        ("devices", list_sensors(&describe_device)),
        ("absences", absences.collect()),
        (
            "attributes",
            Vec::from_iter(
                (findings.disclosed_attributes.iter())
                    .map(|(sensor, text)| create_row!(sensor = sensor, text = text)),
            ),
        ),
        (
            "compromises",
            list_sensors(&|it| Some(create_row!(from = format_time(it.compromise_time_ms?)))),
        ),
        (
            "off_schedule",
            list_sensors(&|it| Some(create_row!(count = it.off_schedule.as_ref()?.row_count))),
        ),
        ("amended", list_sensors(&describe_amendments)),
        ("stations", stations.collect()),
        (
            "reasons",
            Vec::from_iter(
                reasons.map(|(reason, count)| create_row!(reason = reason, count = count)),
            ),
        ),
        ("voided_devices", voided_devices),
        ("unknown_devices", unknown_devices),
        (
            "voided_amendments",
            Vec::from_iter(findings.voided_amendments.iter().map(|record| {
                let sensor = record.sensor.as_deref().unwrap_or_default();
                create_row!(site = record.site, id = record.id[..12], sensor = sensor)
            })),
        ),
        (
            "voided_records",
            Vec::from_iter(records.iter().filter(|row| row["state"] == "void").cloned()),
        ),
        ("records", records),
    ])
}

fn format_time(header: &Header, time_ms: u64) -> String {
    match time_ms {
        0 => "the beginning".to_owned(),
        _ => header.time_zone.format_time(time_ms),
    }
}

/// Returns the report of the exhibit with `findings`.
pub(crate) fn render_summary(
    template: &str,
    registry: &Registry,
    header: &Header,
    findings: &Findings,
) -> Result<String> {
    let (counts, parameters) = (count_period_rows(&findings.sensors), registry.parameters());
    let period_ms = (header.totals.as_ref()).map_or(0..0, |totals| totals.get_range_ms());
    let kind = header.totals.as_ref().map(|totals| totals.kind);
    let format_flag = |is_set: bool| if is_set { "yes" } else { "" };
    let values = create_row! {
        exhibit_id = findings.exhibit_id,
        fingerprint = findings.root_fingerprint,
        case_reference = header.case_reference,
        preparer = header.preparer,
        fingerprint_source = header.fingerprint_source,
        verifier_source = header.verifier_source,
        n = parameters.quorum.slot_count(),
        q = parameters.quorum.size(),
        k = parameters.quorum.k,
        retention_h = parameters.witness_retention_ms.div_ceil(3_600_000),
        as_of = format_time(header, findings.as_of_ms),
        declarations_as_of = format_time(header, findings.declarations_as_of_ms),
        period_from = format_time(header, period_ms.start),
        period_to = format_time(header, period_ms.end),
        verified = counts[""],
        row_count = counts.values().sum::<u64>(),
        all_verified = findings.anchors.verified_row_count,
        timestamped = findings.anchors.claimed_row_count,
        is_rate = format_flag(kind == Some(TotalKind::Rate)),
        is_counter = format_flag(kind == Some(TotalKind::Counter)),
        unproven = format_flag(!findings.incompleteness.is_empty()),
        voided = format_flag(!findings.voided_devices.is_empty()),
    };
    let lists = collect_lists(registry, header, findings);
    (Facts { values, lists }.render_template(template))
        .context("the report's template names an unknown fact")
}
