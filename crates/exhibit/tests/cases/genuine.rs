//! Exhibits whose rows match their evidence.

use std::path::Path;

use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Device, EndOfService, FieldValue, Inheritance, KEY_PERIOD_MS, Parameters, RecordBody, Recovery,
    Replacement, RootFingerprint, RootList, Sensor, SensorBatch, SlotChange, UNCERTIFIED, Variable,
    WITNESS_MISMATCH, encode_records, get_key_period,
};
use pastnet_protocol::{ClockError, Decimal, Payload};

use super::CaseWriter;
use super::builder::*;

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    add_conclusive_cases(cases);
    add_newer_record_cases(cases);
    add_stale_record_cases(cases);
}

fn add_conclusive_cases(cases: &mut CaseWriter<'_>) {
    let mut add_case = |name, text, build: &dyn Fn(&Path, History)| {
        cases.add_case(name, (0, text), |directory, history| {
            build(directory, history);
            None
        });
    };
    add_case("sealed", "72 verified, 0 tainted", &|directory, history| {
        drop(history.write(directory))
    });
    add_case("downloaded.zip", "72 verified", &|path, history| {
        history.write(path);
        replace_with_zip(path);
    });
    add_case("unpacked", "72 verified", &|directory, history| {
        drop(history.write(&directory.join("exhibit")))
    });
    add_case(
        "outage",
        "2027-01-16T07:00:00.000Z to 2027-01-17T08:00:00.000Z",
        &|directory, mut history| {
            history.seals[1].clear();
            history.write(directory);
        },
    );
    add_case("no-readings", "0 verified", &|directory, mut history| {
        history.seals.iter_mut().for_each(Vec::clear);
        history.write(directory);
    });
    add_case(
        "declared",
        "24 verified, 48 tainted",
        &|directory, mut history| {
            history.cell.declare_sensor(START_MS + DAY_MS);
            history.write(directory);
        },
    );
    add_case(
        "declared-by-cell",
        "1 verified, 71 tainted",
        &|directory, mut history| {
            history.declare_fork(TestCell::new(1), 0..3, START_MS + 60_000);
            history.write(directory);
        },
    );
    add_case(
        "withdrawn-from-cell",
        "72 verified",
        &|directory, mut history| {
            let declaration = history.declare_fork(TestCell::new(1), 0..3, START_MS + 60_000);
            history.declare_fork(TestCell::new(1), 2..5, START_MS + 65_000);
            history.cell.withdraw_declaration(&declaration);
            history.write(directory);
        },
    );
    add_case("withdrawn", "72 verified", &|directory, mut history| {
        let declaration = history.cell.declare_sensor(START_MS + DAY_MS);
        history.cell.withdraw_declaration(&declaration);
        history.write(directory);
    });
    add_case(
        "withdrawn-by-revoked-operator",
        "24 verified, 48 tainted",
        &|directory, mut history| {
            let declaration = history.cell.declare_sensor(START_MS + DAY_MS);
            history.cell.declare_sensor(START_MS);
            history.cell.withdraw_declaration(&declaration);
            history.cell.revoke_operator(&[&declaration]);
            history.write(directory);
        },
    );
    add_case(
        "relabelled-by-operator",
        "\"sensor-5\"",
        &|directory, mut history| {
            let batch = SensorBatch::new(SENSOR, vec![create_sensor("other")]);
            history.cell.add_operator_record(RecordBody::Sensors(batch));
            history.write(directory);
        },
    );
    add_case(
        "two-stations-declared",
        "72 verified",
        &|directory, mut history| {
            history.cell.declare_stations(0..2, START_MS, None);
            history.write(directory);
        },
    );
    add_case(
        "replaced-station",
        "72 verified",
        &|directory, mut history| {
            history.cell.replace_station(6, 7, END_MS, &[]);
            history.seals[2] = vec![
                history
                    .cell
                    .sign_seal([0, 1, 2, 3, 7], &create_day_readings(2)),
            ];
            history.write(directory);
        },
    );
    add_case(
        "narrower-than-summaries",
        "2 verified",
        &|directory, history| {
            let mut page = history.list_pages().remove(1);
            page.range.from_ms += 3_600_000;
            page.range.to_ms = page.range.from_ms + 7_200_000;
            write_exhibit(directory, &history.cell, vec![page]);
        },
    );
    add_case(
        "summaries-older-than-range",
        "but complete only until 2027-01-16T08:00:00.000Z",
        &|directory, history| {
            write_exhibit(
                directory,
                &history.cell,
                history.list_pages_with_early_summaries(),
            );
        },
    );
    add_case(
        "expired",
        "0 verified, 0 tainted, 72 unverifiable",
        &|directory, mut history| {
            history
                .cell
                .evolve_keys(END_MS + Parameters::default().witness_retention_ms);
            history.sign_again();
            history.write(directory);
        },
    );
    add_case(
        "every-verdict",
        "5 verified, 1 tainted, 3 unverifiable, 4 pending",
        &write_every_verdict,
    );
    add_case(
        "unknown-clock",
        "3 verified, 0 tainted, 2 unverifiable, 1 pending",
        &|directory, history| _ = write_unknown_clock(directory, history),
    );
    add_case(
        "unknown-clock-received-before-its-timestamp",
        "1 verified, 0 tainted, 1 unverifiable",
        &write_premature_receipts,
    );
    add_case(
        "unknown-clock-version-4",
        "0 verified, 0 tainted, 6 unverifiable",
        &|directory, history| {
            convert_to_version_4(directory, write_unknown_clock(directory, history))
        },
    );
    add_case(
        "inherited-secrets",
        "3 verified, 0 tainted, 2 unverifiable",
        &write_inherited_secrets,
    );
    add_case(
        "late-testimony",
        "1 verified, 0 tainted, 1 unverifiable",
        &|directory, history| _ = write_late_testimony(directory, history, 4, false),
    );
    add_case(
        "late-testimony-version-4",
        "1 verified, 0 tainted, 1 unverifiable",
        &|directory, history| {
            convert_to_version_4(
                directory,
                write_late_testimony(directory, history, 7, false),
            )
        },
    );
    add_case(
        "late-testimony-of-a-quorum",
        "2 verified",
        &|directory, history| _ = write_late_testimony(directory, history, 5, true),
    );
    add_case("channels-and-formulas", "8 verified", &write_channels);
}

fn write_every_verdict(directory: &Path, History { mut cell, .. }: History) {
    let reading = TestReading::new;
    let unknown_clock = Payload::encode(ClockError::UNKNOWN, 0, &[None])
        .unwrap()
        .to_vec();
    let sealed = [
        reading(0),
        reading(1),
        TestReading {
            payload: unknown_clock,
            ..reading(2)
        },
    ];
    let certified = [
        reading(3),
        reading(4),
        reading(9).with_received_s(reading(12).received_s),
        reading(12),
    ];
    let uncertified = [
        reading(1).with_values(&[None]).with_received_s(UNCERTIFIED),
        reading(5).with_received_s(UNCERTIFIED),
        reading(6).with_received_s(WITNESS_MISMATCH),
        reading(7).with_received_s(UNCERTIFIED),
        reading(10).with_received_s(UNCERTIFIED),
    ];
    let mut excerpts = vec![cell.sign_seal(2..7, &sealed)];
    let listing = create_listing(&[&certified[..], &uncertified].concat(), &excerpts);
    excerpts.extend(cell.sign_testimony(0..7, &certified));
    excerpts.extend(cell.sign_testimony(0..5, &[reading(7)]));
    cell.evolve_keys(END_MS + DAY_MS);
    excerpts.push(cell.sign_seal(2..7, &[reading(8)]));
    cell.declare_stations(4..7, END_MS + DAY_MS, None);
    cell.declare_sensor(reading(11).timestamp_ms);
    let page = create_page(&cell, 0..u64::MAX, END_MS + DAY_MS, &listing, excerpts);
    write_exhibit(directory, &cell, vec![page]);
}

/// The intervals are below the least clock error, above it, the widest that verifies and 1 s wider. The
/// next ends after an end of service, and the last reading has no certificate.
fn write_unknown_clock(directory: &Path, History { mut cell, .. }: History) -> RootFingerprint {
    let payload = Payload::encode(ClockError::UNKNOWN, 0, &[None]).unwrap();
    let create_reading = |(index, delay_s): (u32, u32)| {
        let timestamp_ms = START_MS + u64::from(index) * 400_000;
        TestReading {
            index,
            timestamp_ms,
            payload: payload.to_vec(),
            received_s: (timestamp_ms / 1000) as u32 + delay_s,
        }
    };
    let sealed = [(0, 1), (1, 100), (2, 2089), (3, 2090), (9, 300)].map(create_reading);
    let at_ms = sealed[4].timestamp_ms + 200_000;
    let end = cell.add_operator_record(RecordBody::EndOfService(EndOfService {
        device: Device::Sensor(SENSOR),
        at_ms,
        reason: "replaced".to_owned(),
    }));
    cell.activate_record(&end, at_ms);
    let excerpts = vec![cell.sign_seal(0..5, &sealed)];
    let uncertified = create_reading((10, 0)).with_received_s(UNCERTIFIED);
    let listing = create_listing(&[uncertified], &excerpts);
    let page = create_page(&cell, 0..u64::MAX, END_MS, &listing, excerpts);
    write_exhibit(directory, &cell, vec![page]);
    cell.registry.fingerprint()
}

/// The receipts are 1 s and 2 s before the timestamps. Release 0.6 raised any earlier receipt to the latter.
fn write_premature_receipts(directory: &Path, History { cell, .. }: History) {
    let payload = Payload::encode(ClockError::UNKNOWN, 0, &[None]).unwrap();
    let sealed = [1, 2].map(|lead_s| {
        let timestamp_ms = START_MS + u64::from(lead_s) * 10_000;
        TestReading {
            index: lead_s - 1,
            timestamp_ms,
            payload: payload.to_vec(),
            received_s: (timestamp_ms / 1000) as u32 - lead_s,
        }
    });
    let excerpts = vec![cell.sign_seal(0..5, &sealed)];
    let listing = create_listing(&[], &excerpts);
    let page = create_page(&cell, 0..u64::MAX, END_MS, &listing, excerpts);
    write_exhibit(directory, &cell, vec![page]);
}

/// Stations 7 and 8 have inherited the secrets of the declared 5 and 6, and station 0 is declared too.
fn write_inherited_secrets(directory: &Path, History { mut cell, .. }: History) {
    let get_timestamp_ms = |index| TestReading::new(index).timestamp_ms;
    for slot in [5, 6] {
        let change = SlotChange {
            inheritance: Some(Inheritance {
                from_ms: get_timestamp_ms(10),
                until_ms: get_timestamp_ms(30),
                delay_ms: 60_000,
            }),
            ..cell.create_change(slot, u16::from(slot) + 2, get_timestamp_ms(20), &[])
        };
        cell.add_root_record(RecordBody::Replacement(Replacement {
            cell: CELL,
            change,
            reason: "burned".to_owned(),
        }));
    }
    cell.declare_stations(0..1, START_MS, None);
    cell.declare_stations(5..7, START_MS, None);
    let create_reading = |(index, delay_s): (u32, u32)| {
        TestReading::new(index).with_received_s((get_timestamp_ms(index) / 1000) as u32 + delay_s)
    };
    let sealed = [(15, 1), (24, 59), (25, 60), (30, 60)].map(create_reading);
    let certified = [(12, 60)].map(create_reading);
    let mut excerpts = vec![cell.sign_seal([0, 1, 2, 7, 8], &sealed)];
    let listing = create_listing(&certified, &excerpts);
    excerpts.extend(cell.sign_testimony([1, 2, 3, 7, 8], &certified));
    let page = create_page(&cell, 0..u64::MAX, END_MS, &listing, excerpts);
    write_exhibit(directory, &cell, vec![page]);
}

/// Testimony of the period of [`END_MS`] proves a receipt one hour before it, and an earlier one only
/// if `early_count`, the number of slots that state it, is a quorum.
fn write_late_testimony(
    directory: &Path,
    History { mut cell, .. }: History,
    early_count: u16,
    is_listed_early: bool,
) -> RootFingerprint {
    cell.migrate_registry(&[]);
    let earliest_ms = END_MS - KEY_PERIOD_MS;
    let readings = [TestReading::new(0), TestReading::new(1)];
    let mut excerpts = vec![cell.sign_seal(0..5, &readings[..1])];
    let [raised, late] = [earliest_ms, END_MS]
        .map(|time_ms| [readings[1].clone().with_received_s((time_ms / 1000) as u32)]);
    let listed = if is_listed_early {
        &readings[1..]
    } else {
        &raised
    };
    let listing = create_listing(listed, &excerpts);
    excerpts.extend(cell.sign_testimony(0..early_count, &readings[1..]));
    excerpts.extend(cell.sign_testimony(early_count..7, &late));
    cell.declare_sensor(earliest_ms);
    let page = create_page(&cell, 0..u64::MAX, END_MS, &listing, excerpts);
    write_exhibit(directory, &cell, vec![page]).root_fingerprint
}

fn write_channels(directory: &Path, History { mut cell, .. }: History) {
    let variables = [("=1+1", "°C"), ("say \"a,b\"", "-"), ("<script>", "")];
    let sensor = Sensor {
        site: "@river\nbank".to_owned(),
        variables: variables
            .map(|(name, unit)| Variable {
                name: name.to_owned(),
                unit: unit.to_owned(),
            })
            .into(),
        ..create_sensor("-007")
    };
    redefine_sensor(&mut cell, sensor);
    let decimal = |mantissa, scale| Some(Decimal::new(mantissa, scale));
    let readings = [
        TestReading::new(0).with_values(&[
            decimal(-5, 2),
            None,
            decimal(i64::MIN, 38),
            decimal(150, 2),
        ]),
        TestReading::new(1).with_values(&[decimal(0, 0)]),
        TestReading::new(2).with_values(&[decimal(i64::MAX, 11)]),
        TestReading::new(3).with_values(&[decimal(0, 12)]),
        TestReading::new(4).with_values(&[None]),
        TestReading::new(5).with_values(&[]),
    ];
    let seals = vec![cell.sign_seal(0..5, &readings)];
    let page = create_page(
        &cell,
        START_MS..END_MS,
        END_MS,
        &create_listing(&[], &seals),
        seals,
    );
    write_exhibit(directory, &cell, vec![page]);
}

fn add_newer_record_cases(cases: &mut CaseWriter<'_>) {
    let mut add_case = |name, expected, change: &dyn Fn(&mut History)| {
        cases.add_case(name, expected, |directory, mut history| {
            history.write(directory);
            change(&mut history);
            Some(create_records_file(&history.cell, &[SENSOR]).encode())
        });
    };
    add_case(
        "no-newer-record",
        (0, "Newer records as of    2027-01-18T08:00:00.000Z"),
        &|_| {},
    );
    add_case(
        "unit-corrected-since",
        (
            3,
            r#"changes the unit 1 of sensor "sensor-5" from "m" to "ft""#,
        ),
        &|history| {
            amend_sensor(
                &mut history.cell,
                SENSOR,
                Some(START_MS + DAY_MS),
                FieldValue::Unit(0, "ft".to_owned()),
            )
        },
    );
    add_case("unit-amended-after-range", (0, "72 verified"), &|history| {
        amend_sensor(
            &mut history.cell,
            SENSOR,
            None,
            FieldValue::Unit(0, "ft".to_owned()),
        )
    });
    add_case("tainted-since", (3, "48 rows"), &|history| {
        drop(history.cell.declare_sensor(START_MS + DAY_MS))
    });
    add_case("declared-after-range", (0, "72 verified"), &|history| {
        drop(history.cell.declare_sensor(END_MS))
    });
    add_case("replaced-since", (0, "72 verified"), &|history| {
        drop(history.cell.replace_station(0, 7, END_MS, &[]))
    });
    add_case("all-captured-afterwards", (0, "72 verified"), &|history| {
        history.cell.declare_stations(0..7, END_MS + DAY_MS, None);
    });
    add_case(
        "captured-with-stale-keys",
        (3, "notaries_compromised"),
        &|history| {
            history
                .cell
                .declare_stations(0..3, END_MS + DAY_MS, Some(get_key_period(END_MS - 1)));
        },
    );

    cases.add_case(
        "re-signed-by-declared-stations",
        (3, "72 rows"),
        |directory, mut history| {
            history.sign_again();
            history.write(directory);
            history.cell.declare_stations(0..7, END_MS, None);
            Some(create_records_file(&history.cell, &[SENSOR]).encode())
        },
    );
    cases.add_case(
        "emptied-by-declared-stations",
        (3, "Completeness unproven"),
        |directory, mut history| {
            history.seals.iter_mut().for_each(Vec::clear);
            history.write(directory);
            history.cell.declare_stations(0..7, END_MS, None);
            Some(create_records_file(&history.cell, &[SENSOR]).encode())
        },
    );
    cases.add_case(
        "emptied-by-retired-stations",
        (3, "Completeness unproven"),
        |directory, mut history| {
            history.seals.iter_mut().for_each(Vec::clear);
            history.write(directory);
            history.cell.replace_station(0, 7, END_MS, &[]);
            history.cell.replace_station(1, 8, END_MS, &[]);
            history.cell.declare_stations(2..3, END_MS, None);
            Some(create_records_file(&history.cell, &[SENSOR]).encode())
        },
    );
    cases.add_case(
        "re-signed-by-retired-station",
        (3, "unsupported"),
        |directory, mut history| {
            history.seals[2] = vec![history.cell.sign_seal(0..5, &create_day_readings(2))];
            history.write(directory);
            history.cell.replace_station(0, 7, END_MS + DAY_MS, &[]);
            Some(create_records_file(&history.cell, &[SENSOR]).encode())
        },
    );
    for (name, survivor) in [
        ("kept-by-a-root-list", Some(pastnet_protocol::StationId(0))),
        ("kept-by-a-plain-root-list", None),
    ] {
        cases.add_case(name, (0, "72 verified"), |directory, mut history| {
            history.seals[2] = vec![history.cell.sign_seal(0..5, &create_day_readings(2))];
            history.write(directory);
            let roots = (history.seals.iter().flatten())
                .map(|seal| seal.statement.root)
                .collect();
            let list = RecordBody::RootList(RootList {
                cell: CELL,
                roots,
                survivor,
            });
            let mut change = history.cell.create_change(0, 7, END_MS + DAY_MS, &[]);
            change.root_list_ids = vec![history.cell.add_root_record(list).id()];
            let reason = "flooded".to_owned();
            (history.cell).add_root_record(RecordBody::Replacement(Replacement {
                cell: CELL,
                change,
                reason,
            }));
            Some(create_records_file(&history.cell, &[SENSOR]).encode())
        });
    }
    cases.add_case(
        "recovered-cell",
        (3, "lost its quorum"),
        |directory, mut history| {
            let changes = vec![
                history.cell.create_change(5, 7, END_MS, &[]),
                history.cell.create_change(6, 8, END_MS, &[]),
            ];
            let recovery = Recovery {
                cell: CELL,
                at_ms: END_MS,
                survivors: Vec::new(),
                changes,
                reason: "fire".to_owned(),
            };
            history.cell.add_root_record(RecordBody::Recovery(recovery));
            history.write(directory);
            None
        },
    );
}

/// Files of records that cannot show that no later declaration exists.
fn add_stale_record_cases(cases: &mut CaseWriter<'_>) {
    let mut add_case = |name, expected, create_file: &dyn Fn(TestCell) -> Vec<u8>| {
        cases.add_case(name, expected, |directory, history| {
            history.write(directory);
            Some(create_file(history.cell))
        });
    };
    add_case("plain-records", (3, "no signed as-of time"), &|cell| {
        encode_records(cell.registry.list_records())
    });
    add_case("plain-records-that-taint", (3, "48 rows"), &|mut cell| {
        cell.declare_sensor(START_MS + DAY_MS);
        encode_records(cell.registry.list_records())
    });
    add_case("empty-records", (4, "holds no record"), &|_| Vec::new());
    add_case(
        "records-of-another-sensor",
        (3, "no signed as-of time"),
        &|cell| create_records_file(&cell, &[pastnet_protocol::SensorId(SENSOR.0 + 1)]).encode(),
    );
    add_case(
        "records-older-than-exhibit",
        (3, "before the exhibit"),
        &|cell| {
            let mut file = create_records_file(&cell, &[SENSOR]);
            file.pages = vec![create_page(
                &cell,
                0..1,
                END_MS - 1,
                &create_listing(&[], &[]),
                Vec::new(),
            )];
            file.encode()
        },
    );
    add_case(
        "records-with-four-summaries",
        (1, "too few summaries"),
        &|cell| {
            let mut file = create_records_file(&cell, &[SENSOR]);
            file.pages[0].summaries.truncate(4);
            file.encode()
        },
    );
    add_case(
        "records-without-their-declaration",
        (1, "which is omitted"),
        &|mut cell| {
            let declaration = cell.declare_sensor(START_MS);
            let mut file = create_records_file(&cell, &[SENSOR]);
            file.records.retain(|record| *record != declaration);
            file.encode()
        },
    );
}
