//! Exhibits of a site from which a revocation has removed a meter, an annotation or a move.

use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Amendment, Cell, FieldValue, RecordBody, Revocation, Sensor, SensorAmendment, SensorBatch,
    SeriesEffect, Site, SiteList, encode_records,
};
use pastnet_protocol::{CellId, SensorId, StationId};
use pastnet_verify::format::EvidencePage;
use pastnet_verify::{Findings, Header};

use super::CaseWriter;
use super::builder::*;
use super::gauge::Gauge;
use super::sites::HOUR_MS;

const VOIDED_SENSOR: SensorId = SensorId(SENSOR.0 + 100);
const STATED: &str = r#""pump-b" of site "weir", volume 518400.000000 m3 (coverage 1.000000)"#;
const NOT_STATED: &str = "the evidence for the volume of voided device";

/// Adds a list of both devices under the operator key, and revokes that key.
fn add_list_and_revocation(cell: &mut TestCell, device: SensorId, is_list_retained: bool) {
    let sites = vec![Site {
        devices: vec![SENSOR, device],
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
        kept_void_records: None,
    }));
}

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
    add_list_and_revocation(cell, VOIDED_SENSOR, is_list_retained);
    if is_list_retained {
        let sensors = vec![None];
        cell.add_root_record(RecordBody::Sensors(SensorBatch { sensors, ..batch }));
    }
    gauge
}

/// Returns a gauge to whose site a second meter had been moved until the operator key was revoked.
fn create_gauge_with_voided_move(history: History) -> Gauge {
    let mut gauge = Gauge::new(
        history.cell,
        "discharge",
        "m3/s",
        vec!["1".parse().ok(); 72],
    );
    let cell = &mut gauge.cell;
    let definition = Sensor {
        name: "pump-b".to_owned(),
        site: "canal".to_owned(),
        ..cell.registry.get_sensor(SENSOR).unwrap().clone()
    };
    cell.add_root_record(RecordBody::Sensors(SensorBatch::new(
        VOIDED_SENSOR,
        vec![definition],
    )));
    let amendment = cell.add_operator_record(RecordBody::Amendment(Amendment {
        sensors: vec![SensorAmendment {
            sensor: VOIDED_SENSOR,
            changes: vec![FieldValue::Site("weir".to_owned())],
        }],
        corrected_from_ms: None,
        reason: "moved".to_owned(),
    }));
    cell.activate_record(&amendment, START_MS);
    add_list_and_revocation(cell, VOIDED_SENSOR, false);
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

/// Writes an exhibit that has neither the pages nor the definition of its voided meter.
fn write_without_void_definition(
    directory: &Path,
    history: History,
    is_list_retained: bool,
) -> Findings {
    let gauge = create_gauge(history, is_list_retained);
    write_gauge(directory, &gauge, Vec::new());
    edit_lines(directory, "registry.txt", |lines| {
        lines.retain(|line| !line.contains("pump-b"))
    });
    rederive_exhibit(directory, gauge.cell.registry.fingerprint()).unwrap()
}

/// Writes an exhibit whose void list names `device`, which has no definition. `as_of_ms` is that of its record page.
fn write_with_undefined_device(
    directory: &Path,
    history: History,
    device: SensorId,
    as_of_ms: Option<u64>,
) -> Findings {
    let mut gauge = Gauge::new(
        history.cell,
        "discharge",
        "m3/s",
        vec!["1".parse().ok(); 72],
    );
    add_list_and_revocation(&mut gauge.cell, device, false);
    let range = SensorRange {
        sensor: device,
        from_ms: u64::MAX - 1,
        to_ms: u64::MAX,
    };
    let header = Header {
        sites: vec!["weir".to_owned()],
        record_pages: Vec::from_iter(
            as_of_ms.map(|it| create_sensor_page(&gauge.cell, range, it, &[], &[])),
        ),
        ..Header::default()
    };
    try_write_exhibit(directory, &gauge.cell, header, vec![gauge.create_page()]).unwrap()
}

/// The void list names a device of another cell, which the exhibit does not define.
fn add_unknown_cell_cases(cases: &mut CaseWriter<'_>) {
    const WITHHELD: (u8, &str) = (3, "is withheld; use a new exhibit");
    let id = CellId(CELL.0 + 1);
    for (name, expected) in [
        ("void-device-of-no-cell", (0, "without a definition")),
        ("void-device-of-omitted-cell", (1, "registry")),
        ("void-device-without-confirmation", WITHHELD),
        ("void-device-with-unlisted-confirmation", WITHHELD),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            let mut confirmed = history.cell.clone();
            let confirmation = confirmed.confirm_definitions(&[]);
            if expected != WITHHELD {
                history.cell = confirmed;
            }
            if name == "void-device-of-omitted-cell" {
                let stations = (2..9).map(StationId).collect();
                (history.cell).add_root_record(RecordBody::Cells(vec![Cell { id, stations }]));
            }
            let root = history.cell.registry.fingerprint();
            write_with_undefined_device(directory, history, SensorId::new(id, 0), None);
            if name == "void-device-of-omitted-cell" {
                let header = format!(r#""cells":[{{"id":{}}}]"#, id.0);
                edit_lines(directory, "registry.txt", |lines| {
                    lines.retain(|line| !line.contains(&header))
                });
            } else if name == "void-device-with-unlisted-confirmation" {
                let text = String::from_utf8(encode_records([&confirmation])).unwrap();
                edit_lines(directory, "registry.txt", |lines| {
                    lines.push(text.trim_end().to_owned())
                });
                rederive_exhibit(directory, root).unwrap();
            }
            None
        });
    }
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
        let exit_code = if expected == STATED { 0 } else { 3 };
        cases.add_case(name, (exit_code, expected), |directory, history| {
            let gauge = create_gauge(history, is_list_retained);
            let page =
                page.map(|(first_hour, as_of_ms)| create_voided_page(&gauge, first_hour, as_of_ms));
            write_gauge(directory, &gauge, Vec::from_iter(page));
            None
        });
    }
    let expected = r#"of "discharge" at site "weir", for device "pump-b""#;
    cases.add_case("voided-move", (0, expected), |directory, history| {
        let gauge = create_gauge_with_voided_move(history);
        write_gauge(directory, &gauge, Vec::new());
        let report = std::fs::read_to_string(directory.join("report.html")).unwrap();
        assert!(report.contains("for the device <q>pump-b</q> has no effect"));
        let details = pastnet_verify::render_details(directory, gauge.cell.registry.fingerprint());
        assert!(
            details
                .unwrap()
                .contains("for the device <q>pump-b</q>. If it had moved")
        );
        None
    });
    let expected = "the report does not name the voided amendment";
    cases.add_case(
        "voided-move-in-version-4",
        (3, expected),
        |directory, history| {
            let gauge = create_gauge_with_voided_move(history);
            write_gauge(directory, &gauge, Vec::new());
            convert_to_version_4(directory, gauge.cell.registry.fingerprint());
            None
        },
    );
    let expected = "is withheld; use a new exhibit";
    cases.add_case(
        "voided-meter-without-definition",
        (3, expected),
        |directory, history| {
            write_without_void_definition(directory, history, true);
            None
        },
    );
    cases.add_case(
        "voided-meter-and-list-without-definition",
        (3, expected),
        |directory, history| {
            write_without_void_definition(directory, history, false);
            None
        },
    );
    for (name, as_of_ms, expected) in [
        (
            "undefined-device-with-page",
            Some(END_MS),
            (0, "without a definition"),
        ),
        ("undefined-device-without-page", None, (3, expected)),
    ] {
        cases.add_case(name, expected, |directory, history| {
            write_with_undefined_device(directory, history, VOIDED_SENSOR, as_of_ms);
            None
        });
    }
    add_unknown_cell_cases(cases);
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

/// A maker who omits the definition of the device's cell obtains this exhibit.
#[test]
fn exhibit_without_the_cell_of_a_device_in_a_void_list_is_not_accepted() {
    let (directory, device) = (
        tempfile::tempdir().unwrap(),
        SensorId::new(CellId(CELL.0 + 1), 0),
    );
    let findings = write_with_undefined_device(directory.path(), History::new(1), device, None);
    assert!(!findings.is_conclusive(), "the exhibit is accepted");
}

#[test]
fn exhibit_without_the_definition_of_a_device_in_a_void_list_is_not_accepted() {
    let directory = tempfile::tempdir().unwrap();
    let findings = write_without_void_definition(directory.path(), History::new(1), false);
    assert_eq!(findings.voided_devices[0].name, None);
    assert!(!findings.is_conclusive(), "the exhibit is accepted");
}
