//! Exhibits of a site whose device was at another site on the second day.

use std::path::Path;

use pastnet_evidence::FieldValue;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_verify::totals::TotalKind;
use pastnet_verify::{Findings, Header};

use super::CaseWriter;
use super::builder::*;
use super::gauge::Gauge;
use super::sites::HOUR_MS;

const LEFT_MS: u64 = START_MS + DAY_MS;
const RETURNED_MS: u64 = START_MS + 2 * DAY_MS;

fn move_gauge(gauge: &mut Gauge, from_ms: u64, site: &str) {
    let site = FieldValue::Site(site.to_owned());
    amend_sensor(&mut gauge.cell, SENSOR, Some(from_ms), site);
}

/// A rate of 1 m3/s, or a register that gains 1 m3 an hour.
fn create_gauge(history: History, kind: TotalKind) -> Gauge {
    let (unit, step) = if kind == TotalKind::Rate {
        ("m3/s", 0)
    } else {
        ("m3", 1)
    };
    let values = (0..72).map(|hour| (1 + step * hour).to_string().parse().ok());
    let mut gauge = Gauge::new(history.cell, "discharge", unit, values.collect());
    gauge.totals.kind = kind;
    move_gauge(&mut gauge, LEFT_MS, "ditch");
    move_gauge(&mut gauge, RETURNED_MS, "weir");
    gauge
}

/// Writes the exhibit whose first page ends at [`LEFT_MS`], and whose second one starts at `resumed_ms`.
fn write_gauge(directory: &Path, gauge: &Gauge, resumed_ms: u64) -> Findings {
    let create_page = |(from_ms, to_ms): (u64, u64)| {
        let readings = (0..).zip(&gauge.values).map(|(index, value)| {
            TestReading::at_time(index, START_MS + u64::from(index) * HOUR_MS)
                .with_values(&[*value])
        });
        let readings = readings.filter(|it| (from_ms..to_ms).contains(&it.timestamp_ms));
        let range = SensorRange::new(SENSOR, from_ms, to_ms);
        create_sensor_page(&gauge.cell, range, END_MS, &Vec::from_iter(readings), &[])
    };
    let header = Header {
        sites: vec!["weir".to_owned()],
        totals: Some(gauge.totals.clone()),
        ..Header::default()
    };
    let pages = [(START_MS, LEFT_MS), (resumed_ms, gauge.to_ms)].map(create_page);
    try_write_exhibit(directory, &gauge.cell, header, pages.into()).unwrap()
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    for (name, kind, total) in [
        ("absence-of-a-rate", TotalKind::Rate, "172800.000000 m3"),
        ("absence-of-a-counter", TotalKind::Counter, "46.000000 m3"),
    ] {
        cases.add_case(name, (0, total), |directory, history| {
            let (gauge, whole) = (create_gauge(history, kind), tempfile::tempdir().unwrap());
            let findings = write_gauge(directory, &gauge, RETURNED_MS);
            assert_eq!(
                (findings.count_rows(), findings.sensors[0].gap_count),
                (48, 0)
            );
            let read_file =
                |directory: &Path, name| std::fs::read_to_string(directory.join(name)).unwrap();
            let whole = whole.path().join("exhibit");
            write_gauge(&whole, &gauge, LEFT_MS);
            assert_eq!(
                read_file(directory, "totals.csv"),
                read_file(&whole, "totals.csv")
            );
            assert!(read_file(directory, "report.html").contains("does not include the time from"));
            let details =
                pastnet_verify::render_details(directory, gauge.cell.registry.fingerprint());
            assert!(details.unwrap().contains("It leaves out the time from"));
            None
        });
    }
    let mut add_case = |name, expected, site, edit: &dyn Fn(&Path, Gauge) -> Option<Vec<u8>>| {
        let case = cases.add_case(name, expected, |directory, history| {
            let gauge = create_gauge(history, TotalKind::Rate);
            write_gauge(directory, &gauge, RETURNED_MS);
            edit(directory, gauge)
        });
        case.site = site;
    };
    add_case(
        "absence-at-a-required-site",
        (1, "it leaves out sensor"),
        Some("ditch"),
        &|_, _| None,
    );
    add_case(
        "absence-is-unstated",
        (1, "evidence is missing"),
        None,
        &|directory, _| {
            replace_text(directory, "exhibit.json", "absences", "unknown");
            None
        },
    );
    add_case(
        "absence-hides-a-stay",
        (1, "not between two stays"),
        None,
        &|directory, mut gauge| {
            move_gauge(&mut gauge, RETURNED_MS - HOUR_MS, "weir");
            let records = pastnet_evidence::encode_records(gauge.cell.registry.list_records());
            std::fs::write(directory.join("registry.txt"), records).unwrap();
            rewrite_manifest(directory);
            None
        },
    );
    add_case(
        "absence-is-corrected-later",
        (3, "gauge"),
        None,
        &|_, mut gauge| {
            move_gauge(&mut gauge, LEFT_MS + HOUR_MS, "canal");
            move_gauge(&mut gauge, RETURNED_MS, "weir");
            Some(create_records_file(&gauge.cell, &[SENSOR]).encode())
        },
    );
}
