//! Exhibits of a site from which a revocation has removed a meter and an annotation.

use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{RecordBody, Revocation, Sensor, SensorBatch, SeriesEffect, Site, SiteList};
use pastnet_protocol::SensorId;
use pastnet_verify::Header;
use pastnet_verify::format::EvidencePage;

use super::CaseWriter;
use super::builder::*;
use super::gauge::Gauge;
use super::sites::HOUR_MS;

const VOIDED_SENSOR: SensorId = SensorId(SENSOR.0 + 100);
const STATED: &str = r#""pump-b" of site "weir", volume 518400.000000 m3 (coverage 1.000000)"#;
const NOT_STATED: &str = r#""pump-b" of site "weir", volume not stated"#;

/// Returns a gauge with 1 m3/s, whose site had a second meter and an exclusion until the operator key was revoked.
fn create_gauge(history: History, is_list_retained: bool) -> Gauge {
    let mut gauge = Gauge::new(
        history.cell,
        "discharge",
        "m3/s",
        vec!["1".parse().ok(); 72],
    );
    gauge.add_record(0.0..24.0, SeriesEffect::Exclude);
    let cell = &mut gauge.cell;
    let definition = Sensor {
        name: "pump-b".to_owned(),
        ..cell.registry.get_sensor(SENSOR).unwrap().clone()
    };
    let batch = SensorBatch::new(VOIDED_SENSOR, vec![definition]);
    cell.add_operator_record(RecordBody::Sensors(batch.clone()));
    let sites = vec![Site {
        devices: vec![SENSOR, VOIDED_SENSOR],
        name: "weir".to_owned(),
    }];
    let list = cell.add_operator_record(RecordBody::Sites(SiteList { cell: CELL, sites }));
    cell.add_root_record(RecordBody::Revocation(Revocation {
        key: *list.get_signer(),
        reason: "lost".to_owned(),
        retained_records: Vec::from_iter(is_list_retained.then(|| list.id())),
        record_list_ids: Vec::new(),
        exempt_cells: Vec::new(),
        exempt_stations: Vec::new(),
    }));
    if is_list_retained {
        let sensors = vec![None];
        cell.add_root_record(RecordBody::Sensors(SensorBatch { sensors, ..batch }));
    }
    gauge
}

/// Returns the page of the voided meter, which measures 2 m3/s, from the hour `first_hour` on.
fn create_voided_page(gauge: &Gauge, first_hour: u32, as_of_ms: u64) -> EvidencePage {
    let get_time_ms = |hour: u32| START_MS + u64::from(hour) * HOUR_MS;
    let readings = (first_hour..72)
        .map(|hour| TestReading::at_time(hour, get_time_ms(hour)).with_values(&["2".parse().ok()]));
    let range = SensorRange {
        sensor: VOIDED_SENSOR,
        from_ms: get_time_ms(first_hour),
        to_ms: END_MS,
    };
    create_sensor_page(&gauge.cell, range, as_of_ms, &Vec::from_iter(readings), &[])
}

fn write_gauge(directory: &Path, gauge: &Gauge, voided_pages: Vec<EvidencePage>) {
    let header = Header {
        sites: vec!["weir".to_owned()],
        totals: Some(gauge.totals.clone()),
        voided_pages,
        ..Header::default()
    };
    try_write_exhibit(directory, &gauge.cell, header, vec![gauge.create_page()]).unwrap();
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    for (name, expected, is_list_retained, page) in [
        ("voided-meter", STATED, true, Some((0, END_MS))),
        ("voided-meter-and-list", STATED, false, Some((0, END_MS))),
        ("voided-meter-without-pages", NOT_STATED, true, None),
        (
            "voided-meter-with-late-page",
            NOT_STATED,
            true,
            Some((24, END_MS)),
        ),
        (
            "voided-meter-with-early-summaries",
            NOT_STATED,
            true,
            Some((0, END_MS - HOUR_MS)),
        ),
    ] {
        cases.add_case(name, (0, expected), |directory, history| {
            let gauge = create_gauge(history, is_list_retained);
            let page =
                page.map(|(first_hour, as_of_ms)| create_voided_page(&gauge, first_hour, as_of_ms));
            write_gauge(directory, &gauge, Vec::from_iter(page));
            None
        });
    }
    let mut add_tampered = |name, expected, tamper: &dyn Fn(&Path)| {
        cases.add_case(name, (1, expected), |directory, history| {
            let gauge = create_gauge(history, true);
            write_gauge(
                directory,
                &gauge,
                vec![create_voided_page(&gauge, 0, END_MS)],
            );
            tamper(directory);
            None
        });
    };
    for (name, text) in [
        ("report-without-voided-meter", "Voided device"),
        ("report-without-voided-exclusion", "Voided exclusion"),
        ("report-without-total", "<b>Volume.</b>"),
    ] {
        add_tampered(name, "report.html does not match", &|directory| {
            edit_lines(directory, "report.html", |lines| {
                lines.retain(|line| !line.contains(text))
            })
        });
    }
    add_tampered(
        "voided-meter-without-its-seal",
        "evidence is missing",
        &|directory| {
            edit_lines(directory, "exhibit.json", |lines| {
                let mut header: Header = serde_json::from_str(&lines.concat()).unwrap();
                header.voided_pages[0].excerpts.clear();
                *lines = vec![serde_json::to_string(&header).unwrap()];
            })
        },
    );
}
