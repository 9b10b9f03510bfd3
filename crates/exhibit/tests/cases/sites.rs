//! Exhibits of a site with two devices, and its totals.

use std::ops::Range;
use std::path::Path;

use jiff::tz::TimeZone;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Curve, FieldValue, RecordBody, Sensor, SensorBatch, SeriesEffect, Site, SiteList, Variable,
    decode_records, encode_records,
};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_verify::format::EvidencePage;
use pastnet_verify::totals::{Interval, TotalsRequest};
use pastnet_verify::{Findings, Header, UtcOffsets};
use serde_json::json;

use super::CaseWriter;
use super::builder::*;
use super::forged_series::create_series_body;
use super::gauge::{create_points, create_rating, parse_decimal};

pub const HOUR_MS: u64 = 3_600_000;
pub const NEW_SENSOR: SensorId = SENSOR;
pub const OLD_SENSOR: SensorId = SensorId(SENSOR.0 - 1);

/// Hourly discharge at the site `weir`. Hours count from [`START_MS`], which is 01:00 in Denver,
/// so its days start at hours 23 and 47. The totals run from hour 0.5 to hour 71.
///
/// - `old` reads 2 m3/s at hours 0 to 31, with no reading at 10 to 12 and a missing value at 20.
///   On the first day, the gap from 10.5 to 13 and the hour 20 leave 19 of 22.5 hours.
/// - `new` reads 1000 l/s from hour 28 on, and is compromised from hour 59. It counts instead of
///   `old` until hour 32.5, and its reading of hour 58 holds until 59.
pub struct Season {
    pub cell: TestCell,
    pub header: Header,
    pub pages: Vec<EvidencePage>,
}

impl Season {
    pub fn new(History { mut cell, .. }: History) -> Self {
        let define_device = |name: &str, unit: &str, installed_hour: u64, predecessor| Sensor {
            site: "weir".to_owned(),
            variables: [Variable {
                name: "discharge".to_owned(),
                unit: unit.to_owned(),
            }]
            .into(),
            sample_period_ms: HOUR_MS,
            installed_at_ms: START_MS + installed_hour * HOUR_MS,
            predecessor,
            ..create_sensor(name)
        };
        let devices = [
            define_device("old", "m3/s", 0, None),
            define_device("new", "L/s", 28, Some(OLD_SENSOR)),
        ];
        cell.add_root_record(RecordBody::Sensors(SensorBatch::new(OLD_SENSOR, devices)));
        let site = Site {
            devices: vec![OLD_SENSOR, NEW_SENSOR],
            name: "weir".to_owned(),
        };
        cell.add_operator_record(RecordBody::Sites(SiteList {
            cell: CELL,
            sites: vec![site],
        }));
        cell.declare_sensor(START_MS + 59 * HOUR_MS);

        let create_reading = |hour: u32, value| {
            TestReading::at_time(hour, START_MS + u64::from(hour) * HOUR_MS).with_values(&[value])
        };
        let old_readings = ((0..10).chain(13..32))
            .map(|hour| create_reading(hour, (hour != 20).then_some(Decimal::new(200, 2))));
        let new_readings = (28..72).map(|hour| create_reading(hour, Some(Decimal::new(1000, 0))));
        let create_page = |sensor, readings: Vec<TestReading>| {
            let range = SensorRange {
                sensor,
                from_ms: START_MS - HOUR_MS,
                to_ms: END_MS,
            };
            create_sensor_page(&cell, range, END_MS, &readings, &[])
        };
        let pages = vec![
            create_page(NEW_SENSOR, new_readings.collect()),
            create_page(OLD_SENSOR, old_readings.collect()),
        ];

        let zone = TimeZone::posix("MST7MDT,M3.2.0,M11.1.0").unwrap();
        let range_ms = START_MS + HOUR_MS / 2..START_MS + 71 * HOUR_MS;
        let totals = TotalsRequest::new(
            "discharge".to_owned(),
            "m3".parse().unwrap(),
            range_ms.clone(),
            Some(Interval::DAY),
            &zone,
        );
        let header = Header {
            sites: vec!["weir".to_owned()],
            time_zone: UtcOffsets::new(&zone, range_ms),
            totals: Some(totals.unwrap()),
            ..Header::default()
        };
        Self {
            cell,
            header,
            pages,
        }
    }

    pub fn write(self, directory: &Path) -> anyhow::Result<Findings> {
        try_write_exhibit(directory, &self.cell, self.header, self.pages)
    }
}

fn edit_header(directory: &Path, edit: impl FnOnce(&mut Header)) {
    edit_lines(directory, "exhibit.json", |lines| {
        let mut header = serde_json::from_str(&lines.concat()).unwrap();
        edit(&mut header);
        *lines = vec![serde_json::to_string(&header).unwrap()];
    });
}

/// A series record: its sensors, its variable, its range in hours, and its effect.
type SiteRecord = (&'static [SensorId], &'static str, Range<u64>, SeriesEffect);

/// Writes the exhibit of a season whose devices measure a stage, with `records`. Returns its cell.
fn write_rated_season(directory: &Path, history: History, records: &[SiteRecord]) -> TestCell {
    let mut season = Season::new(history);
    let cell = &mut season.cell;
    for sensor in [OLD_SENSOR, NEW_SENSOR] {
        for value in [
            FieldValue::Variable(0, "stage".to_owned()),
            FieldValue::Unit(0, "ft".to_owned()),
        ] {
            amend_sensor(cell, sensor, Some(0), value);
        }
    }
    for (sensors, variable, hours, effect) in records {
        let [from_ms, to_ms] = [hours.start, hours.end].map(|hour| START_MS + hour * HOUR_MS);
        let entry = json!({"site": "weir", "variable": variable, "from_ms": from_ms,
            "to_ms": to_ms, "effect": effect, "reason": ""});
        let record = cell.add_operator_record(create_series_body(sensors, entry));
        cell.attest_record(&record, END_MS);
    }
    season.header.record_pages = create_records_file(cell, &[OLD_SENSOR, NEW_SENSOR]).pages;
    let cell = season.cell.clone();
    season.write(directory).unwrap();
    cell
}

/// Both devices have one rating. `new` is in service from hour 28, and `old` until then.
fn add_adjustment_cases(cases: &mut CaseWriter<'_>) {
    use SeriesEffect::{Exclude, Flag, Offset, Shift};
    const OLD: &[SensorId] = &[OLD_SENSOR];
    const NEW: &[SensorId] = &[NEW_SENSOR];
    const BOTH: &[SensorId] = &[OLD_SENSOR, NEW_SENSOR];
    const UNEQUAL: (u8, &str) = (3, "have different ratings, shifts or annotations");
    const EQUAL: (u8, &str) = (0, "Totals of");
    let create_effect = |discharge| {
        let points = create_points(&[("0", "0"), ("2000", discharge)]);
        SeriesEffect::Rating(create_rating(Curve::Linear { points }))
    };
    let rating: SiteRecord = (BOTH, "stage", 0..72, create_effect("2000"));
    let [zero, one, scaled_one, two] = ["0", "1", "1.0", "2"].map(parse_decimal);
    #[rustfmt::skip]
    let variants: [(_, _, &[SiteRecord]); 13] = [
        ("missing-shift", UNEQUAL, &[(OLD, "stage", 20..29, Shift(one))]),
        ("missing-offset", UNEQUAL, &[(OLD, "discharge", 40..41, Offset(one))]),
        ("missing-stage-offset", UNEQUAL, &[(OLD, "stage", 40..41, Offset(one))]),
        ("missing-exclusion", UNEQUAL, &[(OLD, "stage", 40..41, Exclude)]),
        ("missing-rating", UNEQUAL, &[(OLD, "stage", 40..72, create_effect("4000"))]),
        ("additional-shift", UNEQUAL, &[(NEW, "stage", 40..41, Shift(one))]),
        ("shift-before-installation", EQUAL, &[(OLD, "stage", 20..28, Shift(one))]),
        ("shift-after-period", EQUAL, &[(OLD, "stage", 71..72, Shift(one))]),
        ("zero-shift", EQUAL, &[(OLD, "stage", 40..41, Shift(zero))]),
        ("missing-flag", EQUAL, &[(OLD, "stage", 40..41, Flag("ice".to_owned()))]),
        ("shift-during-exclusion", EQUAL, &[(OLD, "stage", 40..41, Shift(one)), (BOTH, "stage", 40..41, Exclude)]),
        ("copied-rating", EQUAL, &[(OLD, "stage", 40..72, create_effect("4000")), (NEW, "stage", 40..72, create_effect("4000"))]),
        ("reordered-offsets", EQUAL, &[(OLD, "stage", 40..41, Offset(one)), (BOTH, "stage", 40..41, Offset(two)), (NEW, "stage", 40..41, Offset(scaled_one))]),
    ];
    for (name, expected, records) in variants {
        let records = [std::slice::from_ref(&rating), records].concat();
        cases.add_case(&format!("site-{name}"), expected, |directory, history| {
            write_rated_season(directory, history, &records);
            None
        });
    }
    // The shift of `new` is withdrawn, before or after `old` has got its own.
    for (name, stored_ms, expected) in [
        ("site-missed-withdrawal", END_MS, EQUAL),
        ("site-shift-added-again", END_MS + 2, UNEQUAL),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            let mut store_record = |sensors, effect, at_ms| {
                let entry = json!({"site": "weir", "variable": "stage", "from_ms": START_MS,
                    "to_ms": null, "effect": effect, "reason": ""});
                let record = history
                    .cell
                    .add_operator_record(create_series_body(sensors, entry));
                history.cell.attest_record(&record, at_ms);
                hex::encode(record.id())
            };
            store_record(OLD, json!({"shift": "1"}), stored_ms);
            let copy_id = store_record(NEW, json!({"shift": "1"}), END_MS);
            store_record(NEW, json!({"withdrawal": copy_id}), END_MS + 1);
            let cell = write_rated_season(directory, history, std::slice::from_ref(&rating));
            convert_to_version_4(directory, cell.registry.fingerprint());
            Some(create_records_file(&cell, BOTH).encode())
        });
    }
    let name = "site-missing-shift-version-4";
    cases.add_case(name, UNEQUAL, |directory, history| {
        let records = [rating, (OLD, "stage", 20..72, Shift(one))];
        let cell = write_rated_season(directory, history, &records);
        convert_to_version_4(directory, cell.registry.fingerprint());
        Some(create_records_file(&cell, BOTH).encode())
    });
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    add_adjustment_cases(cases);
    cases.add_case(
        "device-voided-since",
        (3, "\"new\""),
        |directory, history| {
            let season = Season::new(history);
            let mut cell = season.cell.clone();
            season.write(directory).unwrap();
            cell.add_root_record(RecordBody::Sensors(SensorBatch {
                first_sensor: NEW_SENSOR,
                key_epoch: 0,
                sensors: vec![None],
            }));
            Some(create_records_file(&cell, &[OLD_SENSOR, NEW_SENSOR]).encode())
        },
    );
    let mut add_case = |name, expected, change: &dyn Fn(&mut Season), tamper: &dyn Fn(&Path)| {
        let case = cases.add_case(name, expected, |directory, history| {
            let mut season = Season::new(history);
            change(&mut season);
            season.write(directory).unwrap();
            tamper(directory);
            None
        });
        case.site = Some("weir");
    };
    add_case("totals", (0, "284400.000000 m3"), &|_| {}, &|_| {});
    // `old` has 28.5 hours of 2 m3/s. From hour 28, `new` measures its stage without the rating.
    add_case(
        "parallel-meter-without-rating",
        (0, "205200.000000 m3 (coverage 0.340426)"),
        &|season| {
            let cell = &mut season.cell;
            let second_meter = Sensor {
                predecessor: None,
                ..cell.registry.get_sensor(NEW_SENSOR).unwrap().clone()
            };
            redefine_sensor(cell, second_meter);
            for sensor in [OLD_SENSOR, NEW_SENSOR] {
                for value in [
                    FieldValue::Attribute("parallel meter".to_owned(), "yes".to_owned()),
                    FieldValue::Variable(0, "stage".to_owned()),
                    FieldValue::Unit(0, "ft".to_owned()),
                ] {
                    amend_sensor(cell, sensor, Some(0), value);
                }
            }
            let points = create_points(&[("0", "0"), ("10", "10")]);
            let entry = json!({"site": "weir", "variable": "stage", "from_ms": 0, "to_ms": null,
                "effect": SeriesEffect::Rating(create_rating(Curve::Linear { points })), "reason": ""});
            let record = cell.add_operator_record(create_series_body(&[OLD_SENSOR], entry));
            cell.attest_record(&record, END_MS);
            season.header.record_pages = create_records_file(cell, &[OLD_SENSOR, NEW_SENSOR]).pages;
        },
        &|_| {},
    );
    add_case(
        "totals-in-acre-feet-after-amendment",
        (0, "acre-ft"),
        &|season| {
            let unit = FieldValue::Unit(0, "cfs".to_owned());
            amend_sensor(
                &mut season.cell,
                OLD_SENSOR,
                Some(START_MS + 5 * HOUR_MS),
                unit,
            );
            let site = FieldValue::Site("flume".to_owned());
            amend_sensor(
                &mut season.cell,
                NEW_SENSOR,
                Some(START_MS + 50 * HOUR_MS),
                site,
            );
            season.header.record_pages =
                create_records_file(&season.cell, &[OLD_SENSOR, NEW_SENSOR]).pages;
            season.header.totals.as_mut().unwrap().unit = "af".parse().unwrap();
        },
        &|_| {},
    );
    add_case(
        "device-left-out",
        (1, "leaves out device"),
        &|season| {
            season.header = Header::default();
            season.pages.truncate(1);
        },
        &|_| {},
    );

    let cancel_device = |season: &mut Season| {
        let first_sensor = SensorId::new(CELL, 100);
        let site = Site {
            devices: vec![OLD_SENSOR, NEW_SENSOR, first_sensor],
            name: "weir".to_owned(),
        };
        let (sites, sensors) = (vec![site], vec![None]);
        (season.cell).add_operator_record(RecordBody::Sites(SiteList { cell: CELL, sites }));
        season
            .cell
            .add_root_record(RecordBody::Sensors(SensorBatch {
                first_sensor,
                key_epoch: 1,
                sensors,
            }));
    };
    // The exhibit lacks the void definition. With one, as in `voided-meter`, it is accepted.
    add_case(
        "cancelled-device",
        (3, "284400.000000 m3"),
        &cancel_device,
        &|_| {},
    );
    // A withheld entry may define a device.
    add_case(
        "withheld-cancellation",
        (1, "leaves out device"),
        &cancel_device,
        &|directory| {
            edit_lines(directory, "registry.txt", |lines| {
                let line = lines
                    .iter_mut()
                    .find(|line| line.contains(r#""value":null}"#))
                    .unwrap();
                let records = decode_records(format!("{line}\n").as_bytes()).unwrap();
                let withheld = encode_records([&records[0].withhold_entries(|_| true).unwrap()]);
                *line = String::from_utf8(withheld).unwrap().trim_end().to_owned();
            })
        },
    );

    let mut add_tampered =
        |name, error, tamper: &dyn Fn(&Path)| add_case(name, (1, error), &|_| {}, tamper);
    add_tampered("changed-total", "totals.csv line 3", &|directory| {
        replace_text(directory, "totals.csv", "104400.000000", "104400.000001")
    });
    add_tampered("changed-total-unit", "totals.csv line 2", &|directory| {
        replace_text(directory, "totals.csv", ",m3,", ",l,");
        replace_text(directory, "exhibit.json", "\"m3\"", "\"l\"");
    });
    add_tampered("changed-rate-unit", "signature is invalid", &|directory| {
        replace_text(directory, "registry.txt", "L/s", "L/min");
        replace_text(directory, "readings.csv", "L/s", "L/min");
    });
    add_tampered("dropped-device", "leaves out device", &|directory| {
        edit_header(directory, |header| header.ranges.truncate(1));
        edit_pages(directory, |pages| pages.truncate(1));
        edit_lines(directory, "readings.csv", |lines| {
            lines.retain(|line| !line.contains(",old,"))
        });
    });
    add_tampered(
        "device-range-narrower-than-totals",
        "the totals need the evidence",
        &|directory| {
            edit_header(directory, |header| {
                header.ranges[1].to_ms = START_MS + 40 * HOUR_MS
            });
            edit_pages(directory, |pages| {
                pages[1].range.to_ms = START_MS + 40 * HOUR_MS
            });
        },
    );
    add_tampered("older-device-first", "not in order", &|directory| {
        edit_header(directory, |header| header.ranges.reverse());
        edit_pages(directory, |pages| pages.reverse());
        edit_lines(directory, "readings.csv", |lines| {
            lines[1..].sort_by_key(|line| line.contains(",new,"))
        });
    });

    // Every row stays verified, and the last value of `new` holds for half an hour less.
    let expected = "changes from 284400.000000 m3 (coverage 0.780142) to 282600.000000 m3";
    cases.add_case(
        "total-changed-since",
        (3, expected),
        |directory, history| {
            let season = Season::new(history);
            let mut cell = season.cell.clone();
            season.write(directory).unwrap();
            cell.declare_sensor(START_MS + 58 * HOUR_MS + HOUR_MS / 2);
            Some(create_records_file(&cell, &[OLD_SENSOR, NEW_SENSOR]).encode())
        },
    );
}
