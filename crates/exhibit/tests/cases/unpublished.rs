//! Exhibits with a record that their summaries do not name, or without a device's or a reading's evidence.

use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Declaration, Device, EndOfService, FieldValue, RecordBody, Sensor, SensorBatch, Subject,
};
use pastnet_protocol::SensorId;
use pastnet_verify::Header;
use pastnet_verify::format::EvidencePage;

use super::CaseWriter;
use super::builder::*;

const SITE: &str = "site of sensor-5";
const UNCONFIRMED: &str = "Unconfirmed record";
const OTHER_SENSOR: SensorId = SensorId(SENSOR.0 + 100);

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    add_record_cases(cases);
    add_device_cases(cases);
    add_splice_cases(cases);
    cases.add_case(
        "records-of-other-sensors",
        (4, "for the whole exhibit"),
        |directory, mut history| {
            history.write(directory);
            let declaration =
                (history.cell.declare_stations(6..7, END_MS + DAY_MS, None)).remove(0);
            let mut file = create_records_file(&history.cell, &[SENSOR]);
            file.records
                .retain(|record| record.id() != declaration.id());
            file.records
                .push(declaration.withhold_entries(|_| true).unwrap());
            Some(file.encode())
        },
    );
}

/// The page of hour 8 lacks that hour's reading. Its summaries were signed at once, or days later.
fn add_splice_cases(cases: &mut CaseWriter<'_>) {
    let time_ms = START_MS + 8 * pastnet_evidence::KEY_PERIOD_MS;
    for (name, expected, as_of_ms) in [
        (
            "spliced-early-summaries",
            (3, "lacks the reading before index 9"),
            time_ms + 1,
        ),
        ("lost-reading", (0, "23 verified"), END_MS),
    ] {
        cases.add_case(name, expected, |directory, History { cell, .. }| {
            let readings = create_day_readings(0);
            let pages = [
                (START_MS, time_ms, END_MS, &readings[..8]),
                (time_ms, time_ms + 1, as_of_ms, &[]),
                (time_ms + 1, END_MS, END_MS, &readings[9..]),
            ]
            .map(|(from_ms, to_ms, as_of_ms, sealed)| {
                let range = SensorRange {
                    sensor: SENSOR,
                    from_ms,
                    to_ms,
                };
                create_sensor_page(&cell, range, as_of_ms, sealed, &[])
            });
            write_exhibit(directory, &cell, pages.into());
            None
        });
    }
}

fn add_record_cases(cases: &mut CaseWriter<'_>) {
    type AddRecord = fn(&mut TestCell);
    let changes: [(&str, AddRecord); 6] = [
        ("withdrawal", |cell| {
            let declaration = cell.registry.list_sensor_declarations(SENSOR)[0].clone();
            cell.withdraw_declaration(&declaration);
        }),
        ("declaration", |cell| drop(cell.declare_sensor(START_MS))),
        ("station-declaration", |cell| {
            let station = pastnet_protocol::StationId(0);
            cell.add_operator_record(RecordBody::Declaration(Declaration {
                subject: Subject::Station {
                    station,
                    last_proven_period: None,
                },
                at_ms: START_MS,
                reason: "opened".to_owned(),
            }));
        }),
        ("revocation", |cell| drop(cell.revoke_operator(&[]))),
        ("amendment", |cell| {
            amend_sensor(cell, SENSOR, Some(0), FieldValue::Unit(0, "ft".to_owned()))
        }),
        ("end-of-service", |cell| {
            cell.add_operator_record(RecordBody::EndOfService(EndOfService {
                device: Device::Sensor(SENSOR),
                at_ms: START_MS,
                reason: "removed".to_owned(),
            }));
        }),
    ];
    for (kind, change) in changes {
        for (variant, expected) in [
            ("alone", (3, UNCONFIRMED)),
            ("version-4", (3, UNCONFIRMED)),
            ("with-unaware-records", (3, UNCONFIRMED)),
            ("with-records", (0, "Newer records as of")),
            ("with-record-page", (0, "Exhibit id")),
        ] {
            cases.add_case(
                &format!("unlisted-{kind}-{variant}"),
                expected,
                |directory, mut history| {
                    history.cell.declare_sensor(START_MS + DAY_MS);
                    let (pages, unaware) = (
                        history.list_pages(),
                        create_records_file(&history.cell, &[SENSOR]),
                    );
                    change(&mut history.cell);
                    let (aware, mut header) = (
                        create_records_file(&history.cell, &[SENSOR]),
                        Header::default(),
                    );
                    if variant == "with-record-page" {
                        header.record_pages = aware.pages.clone();
                    }
                    let findings =
                        try_write_exhibit(directory, &history.cell, header, pages).unwrap();
                    match variant {
                        "version-4" => convert_to_version_4(directory, findings.root_fingerprint),
                        "with-unaware-records" => return Some(unaware.encode()),
                        "with-records" => return Some(aware.encode()),
                        _ => {}
                    }
                    None
                },
            );
        }
    }
    cases.add_case(
        "unlisted-withdrawal-that-clears-an-earlier-fork",
        (3, "Unconfirmed record     withdrawal"),
        |directory, mut history| {
            let mut earlier_cell = TestCell::new(1);
            earlier_cell.evolve_keys(START_MS + DAY_MS);
            history.declare_fork(earlier_cell, 0..5, START_MS + DAY_MS);
            let pages = history.list_pages();
            history.cell.evolve_keys(END_MS + DAY_MS);
            let later = history.cell.add_fork_declaration(0..5, 0, END_MS + DAY_MS);
            history.cell.withdraw_declaration(&later);
            write_exhibit(directory, &history.cell, pages);
            None
        },
    );
    cases.add_case(
        "unlisted-later-declaration",
        (0, "72 verified"),
        |directory, mut history| {
            let pages = history.list_pages();
            history.cell.declare_sensor(END_MS + DAY_MS);
            write_exhibit(directory, &history.cell, pages);
            None
        },
    );
    cases.add_case(
        "short-record-page",
        (1, "too few summaries"),
        |directory, history| {
            let mut record_pages = create_records_file(&history.cell, &[SENSOR]).pages;
            write_site_exhibit(directory, &history, record_pages.clone(), Vec::new());
            record_pages[0].summaries.truncate(4);
            let header = Header {
                record_pages,
                ..pastnet_verify::read_header(directory).unwrap()
            };
            edit_lines(directory, "exhibit.json", |lines| {
                *lines = vec![serde_json::to_string(&header).unwrap()]
            });
            None
        },
    );
}

fn define_other_sensor(cell: &mut TestCell, site: &str, installed_at_ms: u64) {
    let sensor = Sensor {
        site: site.to_owned(),
        installed_at_ms,
        ..create_sensor("other")
    };
    cell.add_operator_record(RecordBody::Sensors(SensorBatch::new(
        OTHER_SENSOR,
        vec![sensor],
    )));
}

fn write_site_exhibit(
    directory: &Path,
    history: &History,
    record_pages: Vec<EvidencePage>,
    other_pages: Vec<EvidencePage>,
) {
    let header = Header {
        sites: vec![SITE.to_owned()],
        record_pages,
        ..Header::default()
    };
    let pages = [history.list_pages(), other_pages].concat();
    try_write_exhibit(directory, &history.cell, header, pages).unwrap();
}

fn add_device_cases(cases: &mut CaseWriter<'_>) {
    for (name, expected, confirmed) in [
        (
            "private-definition",
            (3, "Unconfirmed record     sensor_range"),
            &[][..],
        ),
        (
            "confirmed-later-device",
            (0, "72 verified"),
            &[OTHER_SENSOR],
        ),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            define_other_sensor(&mut history.cell, SITE, END_MS + DAY_MS);
            let record_pages = create_records_file(&history.cell, confirmed).pages;
            write_site_exhibit(directory, &history, record_pages, Vec::new());
            None
        });
    }
    for (name, expected, from_ms) in [
        (
            "device-corrected-into-site",
            (3, "it leaves out device \"other\""),
            0,
        ),
        ("device-moved-into-site-later", (0, "72 verified"), END_MS),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            define_other_sensor(&mut history.cell, "mistyped", START_MS);
            write_site_exhibit(directory, &history, Vec::new(), Vec::new());
            amend_sensor(
                &mut history.cell,
                OTHER_SENSOR,
                Some(from_ms),
                FieldValue::Site(SITE.to_owned()),
            );
            Some(create_records_file(&history.cell, &[SENSOR, OTHER_SENSOR]).encode())
        });
    }
    for (name, expected, is_version_4) in [
        ("late-range", (0, "72 verified"), false),
        (
            "late-range-version-4",
            (3, "the evidence of sensor \"other\" starts only at"),
            true,
        ),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            define_other_sensor(&mut history.cell, SITE, START_MS);
            let range = SensorRange {
                sensor: OTHER_SENSOR,
                from_ms: END_MS - DAY_MS,
                to_ms: END_MS,
            };
            let page = create_sensor_page(&history.cell, range, END_MS, &[], &[]);
            write_site_exhibit(directory, &history, Vec::new(), vec![page]);
            if is_version_4 {
                convert_to_version_4(directory, history.cell.registry.fingerprint());
            }
            None
        });
    }
}
