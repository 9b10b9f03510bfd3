//! Exhibits whose rows depend on a declaration or an attestation that the cell made.

use std::path::Path;

use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::CellId;

use super::CaseWriter;
use super::builder::*;

/// The start of the third day.
const AT_MS: u64 = START_MS + 2 * DAY_MS;

fn append_records(directory: &Path, records: &[&Record]) {
    let text = String::from_utf8(encode_records(records.iter().copied())).unwrap();
    edit_lines(directory, "registry.txt", |lines| {
        lines.extend(text.lines().map(str::to_owned))
    });
}

/// Returns the cell of the history with the keys of [`AT_MS`].
fn create_earlier_cell() -> TestCell {
    let mut cell = TestCell::new(1);
    cell.evolve_keys(AT_MS);
    cell
}

fn add_service_end(cell: &mut TestCell) -> Record {
    cell.add_operator_record(RecordBody::EndOfService(EndOfService {
        device: Device::Sensor(SENSOR),
        at_ms: START_MS,
        reason: "removed".to_owned(),
    }))
}

/// Retires the keys that station 6 has had since before [`AT_MS`].
fn replace_station(cell: &mut TestCell, listed: &[&Record]) {
    let change = SlotChange {
        last_proven_period: get_key_period(AT_MS),
        listed_records: listed.iter().map(|record| record.id()).collect(),
        ..cell.create_change(6, 7, END_MS, &[])
    };
    cell.add_root_record(RecordBody::Replacement(Replacement {
        cell: CELL,
        change,
        reason: "flooded".to_owned(),
    }));
}

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    add_attestation_cases(cases);
    add_two_round_cases(cases);
    add_declaration_cases(cases);
    add_raised_limit_cases(cases);
    add_revocation_cases(cases);
}

/// Whether a declaration by a revoked key stays in force.
fn add_revocation_cases(cases: &mut CaseWriter<'_>) {
    for (name, expected) in [
        ("retained-by-a-list", (0, "24 tainted")),
        ("omitted-record-list", (1, "lists")),
        ("exempt-cell", (0, "24 tainted")),
        ("other-exempt-cell", (0, "72 verified")),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            let records = vec![history.cell.declare_sensor(AT_MS).id()];
            let list = history
                .cell
                .add_root_record(RecordBody::RecordList(RecordList { records }));
            let mut revocation = Revocation {
                key: history.cell.operator_key.get_public_key(),
                ..Revocation::default()
            };
            match name {
                "exempt-cell" => revocation.exempt_cells.push(CELL),
                "other-exempt-cell" => revocation.exempt_cells.push(CellId(CELL.0 + 1)),
                _ => revocation.record_list_ids.push(list.id()),
            }
            history
                .cell
                .add_root_record(RecordBody::Revocation(revocation));
            history.write(directory);
            if name == "omitted-record-list" {
                edit_lines(directory, "registry.txt", |lines| {
                    lines.retain(|line| !line.contains(r#""record_list":"#))
                });
            }
            None
        });
    }
    // A withdrawal is dated in the future, and the cell declares the sensor again.
    cases.add_case(
        "declared-after-future-withdrawal",
        (0, "48 verified, 23 tainted, 1 unverifiable"),
        |directory, mut history| {
            let mut earlier = create_earlier_cell();
            let first = earlier.add_fork_declaration(0..3, 0, AT_MS - 2000);
            let body = earlier
                .clone()
                .withdraw_declaration(&first)
                .get_body()
                .clone();
            let fingerprint = earlier.registry.fingerprint();
            let withdrawal =
                (earlier
                    .operator_key
                    .sign_record(&fingerprint, AT_MS + 9 * DAY_MS, body))
                .unwrap();
            let attestation = earlier.sign_attestation(0..5, &withdrawal, AT_MS);
            let second = earlier.add_fork_declaration(0..3, AT_MS, AT_MS + 1000);
            let records = vec![first, withdrawal, attestation, second];
            history.cell.registry.insert_all(records).unwrap();
            history.write(directory);
            None
        },
    );
    // A retired key completes the declaration, and a revoked one withdraws it.
    cases.add_case(
        "void-withdrawal-of-forgery",
        (0, "72 verified"),
        |directory, mut history| {
            history.cell.migrate_registry(&[]);
            let record = history.declare_fork(create_earlier_cell(), 4..7, AT_MS);
            history.cell.withdraw_declaration(&record);
            replace_station(&mut history.cell, &[]);
            history.cell.revoke_operator(&[]);
            history.write(directory);
            None
        },
    );
}

/// The second day's readings arrive at its end, 1 s after a raise of the limit of one minute.
fn add_raised_limit_cases(cases: &mut CaseWriter<'_>) {
    let write_exhibit = |directory: &Path, mut history: History| {
        for (max_delay_ms, keeps_overdue, stored_ms) in
            [(60_000, false, START_MS), (7 * DAY_MS, true, AT_MS - 2000)]
        {
            let record = (history.cell).add_root_record(RecordBody::DeliveryLimit(DeliveryLimit {
                max_delay_ms,
                keeps_overdue,
            }));
            let activation = create_activation(&record, stored_ms);
            history.cell.add_root_record(activation);
        }
        let readings = (create_day_readings(1).into_iter())
            .map(|reading| reading.with_received_s((AT_MS / 1000) as u32 - 1));
        history.seals[1] = vec![create_earlier_cell().sign_seal(0..5, &Vec::from_iter(readings))];
        history.write(directory);
    };
    cases.add_case("raised-limit", (0, "48 verified"), |directory, history| {
        write_exhibit(directory, history);
        None
    });
    // The second day's last reading is due at 23:01, and is sealed as received before and after the raise.
    for (version, expected) in [(5, "71 verified"), (6, "72 verified")] {
        let name = format!("timely-seal-version-{version}");
        cases.add_case(&name, (0, expected), |directory, mut history| {
            let root = history.cell.registry.fingerprint();
            for (max_delay_ms, stored_ms) in [(60_000, START_MS), (7 * DAY_MS, AT_MS - 2000)] {
                let limit = RecordBody::DeliveryLimit(DeliveryLimit::new(max_delay_ms));
                let activation = create_activation(&history.cell.add_root_record(limit), stored_ms);
                history.cell.add_root_record(activation);
            }
            history.seals[1] = Vec::from_iter([3, 1].map(|earlier_s| {
                let mut readings = create_day_readings(1);
                let last = readings.pop().unwrap();
                readings.push(last.with_received_s((AT_MS / 1000) as u32 - earlier_s));
                create_earlier_cell().sign_seal(0..5, &readings)
            }));
            history.write(directory);
            if version == 5 {
                replace_text(
                    directory,
                    "exhibit.json",
                    r#""version": 7"#,
                    r#""version": 5"#,
                );
                rederive_exhibit(directory, root).unwrap();
            }
            None
        });
    }
    // The rules of version 2 would verify the overdue readings, and those that a migration excludes.
    for (name, is_raised) in [("raised-version-2", true), ("migrated-version-2", false)] {
        cases.add_case(name, (1, "predates"), |directory, mut history| {
            let root = history.cell.registry.fingerprint();
            if is_raised {
                write_exhibit(directory, history);
            } else {
                history.cell.migrate_registry(&[]);
                history.write(directory);
            }
            replace_text(
                directory,
                "exhibit.json",
                r#""version": 7"#,
                r#""version": 2"#,
            );
            if pastnet_verify::write_derived_files(directory, root).is_ok() {
                pastnet_verify::write_manifest(directory, &read_header(directory)).unwrap();
            }
            None
        });
    }
}

fn add_attestation_cases(cases: &mut CaseWriter<'_>) {
    let expected = (1, "rests on an operator key alone");
    cases.add_case(
        "unattested-activation",
        expected,
        |directory, mut history| {
            history.write(directory);
            let end = add_service_end(&mut history.cell);
            let activation = history
                .cell
                .add_operator_record(create_activation(&end, END_MS));
            append_records(directory, &[&end, &activation]);
            None
        },
    );
    for (name, is_listed, text) in [
        ("unlisted-activation", false, "72 verified"),
        ("listed-activation", true, "48 verified"),
    ] {
        cases.add_case(name, (0, text), |directory, mut history| {
            let end = add_service_end(&mut history.cell);
            let activation = history
                .cell
                .add_operator_record(create_activation(&end, AT_MS));
            history
                .cell
                .migrate_registry(&[&activation][..usize::from(is_listed)]);
            history.write(directory);
            None
        });
    }
    let expected = (1, "lacks valid signatures of enough");
    cases.add_case("short-attestation", expected, |directory, mut history| {
        let end = add_service_end(&mut history.cell);
        history.write(directory);
        append_records(
            directory,
            &[&history.cell.sign_attestation(0..4, &end, END_MS)],
        );
        None
    });
    cases.add_case(
        "backdated-attestation",
        expected,
        |directory, mut history| {
            let end = add_service_end(&mut history.cell);
            history.write(directory);
            append_records(
                directory,
                &[&history.cell.sign_attestation(0..7, &end, END_MS - 1)],
            );
            None
        },
    );
    for (name, is_listed, text) in [
        ("attestation-by-retired-key", false, "72 verified"),
        ("listed-attestation", true, "48 verified"),
    ] {
        cases.add_case(name, (0, text), |directory, mut history| {
            let end = add_service_end(&mut history.cell);
            let attestation = create_earlier_cell().sign_attestation(2..7, &end, AT_MS);
            history
                .cell
                .registry
                .insert_all(vec![attestation.clone()])
                .unwrap();
            replace_station(&mut history.cell, &[&attestation][..usize::from(is_listed)]);
            history.write(directory);
            if !is_listed {
                append_records(directory, &[&attestation]);
                let root = history.cell.registry.fingerprint();
                pastnet_verify::write_derived_files(directory, root).unwrap();
                pastnet_verify::write_manifest(directory, &read_header(directory)).unwrap();
            }
            None
        });
    }
}

fn add_two_round_cases(cases: &mut CaseWriter<'_>) {
    let invalid = (1, "lacks valid signatures of enough");
    for (name, expected, first_stations, second_stations, at_ms) in [
        ("two-rounds", (0, "49 verified"), 0..5, 0..3, AT_MS + 5000),
        ("short-first-round", invalid, 0..4, 0..7, AT_MS + 5000),
        ("short-second-round", invalid, 0..7, 0..2, AT_MS + 5000),
        ("second-round-before-first", invalid, 0..5, 0..3, AT_MS),
        (
            "first-round-by-retired-key",
            (0, "72 verified"),
            2..7,
            0..3,
            AT_MS + 5000,
        ),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            let (earlier, end) = (create_earlier_cell(), add_service_end(&mut history.cell));
            let proposal = earlier.sign_proposal(first_stations.clone(), &end, AT_MS + 5000);
            let attestation = earlier.sign_second_round(second_stations.clone(), proposal, at_ms);
            if name == "two-rounds" {
                history.cell.registry.insert_all(vec![attestation]).unwrap();
                history.write(directory);
                return None;
            }
            replace_station(&mut history.cell, &[]);
            history.write(directory);
            append_records(directory, &[&attestation]);
            let root = history.cell.registry.fingerprint();
            if pastnet_verify::write_derived_files(directory, root).is_ok() {
                pastnet_verify::write_manifest(directory, &read_header(directory)).unwrap();
            }
            None
        });
    }
    // The signer's clock is a day ahead. Its limit and its unit apply until the next records, 5 s later, or with version 3 never.
    for (name, is_of_version_3, text) in [
        ("future-dates", false, "1 unverifiable (late)"),
        ("future-dates-of-version-3", true, "72 verified"),
    ] {
        cases.add_case(name, (0, text), |directory, mut history| {
            let (earlier, fingerprint) = (TestCell::new(1), history.cell.registry.fingerprint());
            for (issued_at_ms, stored_ms, max_delay_ms, unit) in [
                (START_MS + DAY_MS, START_MS, 1, "in"),
                (START_MS, START_MS + 5000, 7 * DAY_MS, "ft"),
            ] {
                let amendment = RecordBody::Amendment(Amendment {
                    sensors: vec![SensorAmendment {
                        sensor: SENSOR,
                        changes: vec![FieldValue::Unit(0, unit.to_owned())],
                    }],
                    corrected_from_ms: None,
                    reason: "relabelled".to_owned(),
                });
                for body in [
                    amendment,
                    RecordBody::DeliveryLimit(DeliveryLimit::new(max_delay_ms)),
                ] {
                    let record = (earlier
                        .root_key
                        .sign_record(&fingerprint, issued_at_ms, body))
                    .unwrap();
                    let attestation = match is_of_version_3 && unit == "in" {
                        true => earlier.sign_attestation(0..5, &record, stored_ms),
                        false => earlier.sign_both_rounds(&record, stored_ms),
                    };
                    history
                        .cell
                        .registry
                        .insert_all(vec![record, attestation])
                        .unwrap();
                }
            }
            history.write(directory);
            None
        });
    }
}

pub(super) fn read_header(directory: &Path) -> pastnet_verify::Header {
    serde_json::from_slice(&std::fs::read(directory.join("exhibit.json")).unwrap()).unwrap()
}

fn add_declaration_cases(cases: &mut CaseWriter<'_>) {
    let declare_sensor = |history: &mut History, stations| {
        history.cell.migrate_registry(&[]);
        history.declare_fork(create_earlier_cell(), stations, AT_MS)
    };
    cases.add_case(
        "listed-declaration",
        (0, "24 tainted"),
        |directory, mut history| {
            let record = declare_sensor(&mut history, 4..7);
            replace_station(&mut history.cell, &[&record]);
            history.write(directory);
            None
        },
    );
    // The maker swaps the cell's declaration for a copy that a retired key completes.
    let expected = (1, "which is omitted");
    cases.add_case(
        "void-copy-of-declaration",
        expected,
        |directory, mut history| {
            declare_sensor(&mut history, 0..3);
            replace_station(&mut history.cell, &[]);
            history.write(directory);
            edit_lines(directory, "registry.txt", |lines| {
                lines.retain(|line| !line.contains("cell_declaration"))
            });
            append_records(
                directory,
                &[&create_earlier_cell().add_fork_declaration(4..7, 0, AT_MS)],
            );
            None
        },
    );
}
