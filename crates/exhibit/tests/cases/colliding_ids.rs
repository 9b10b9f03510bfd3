//! Exhibits whose registries define a station's id or a sensor's number twice.

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::{SensorId, StationId};

use super::CaseWriter;
use super::builder::*;
use super::cell_records::read_header;

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    add_station_cases(cases);
    add_sensor_cases(cases);
    add_cell_cases(cases);
}

/// A later record gives the cell other members.
fn add_cell_cases(cases: &mut CaseWriter<'_>) {
    for (name, expected) in [
        ("second-definition-of-confirmed-cell", (0, "72 verified")),
        ("omitted-confirmation-of-cell", (1, "")),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            history.cell.confirm_definitions(&[]);
            let stations = (2..9).map(StationId).collect();
            (history.cell).add_root_record(RecordBody::Cells(vec![Cell { id: CELL, stations }]));
            history.write(directory);
            if name == "omitted-confirmation-of-cell" {
                edit_lines(directory, "registry.txt", |lines| {
                    lines.retain(|line| !line.contains(r#""confirmation":"#))
                });
            }
            None
        });
    }
}

/// Station 0 signs every seal and summary. A later record gives its id to a station with other keys.
fn add_station_cases(cases: &mut CaseWriter<'_>) {
    for (name, keeps_definition, expected) in [
        ("reused-station-id", true, (0, "72 verified")),
        ("displaced-station", false, (1, "signature of station 0")),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            let cell = &mut history.cell;
            let member = cell.registry.get_station(StationId(0)).unwrap().clone();
            let relay = Station {
                signing_root: [9; 32],
                ..member.clone()
            };
            let members = Cell {
                id: CELL,
                stations: (0..7).map(StationId).collect(),
            };
            let sign_record = |issued_at_ms, body| {
                let fingerprint = cell.registry.fingerprint();
                (cell.root_key.sign_record(&fingerprint, issued_at_ms, body)).unwrap()
            };
            let definition = sign_record(END_MS, RecordBody::Stations(vec![member]));
            let slots = sign_record(END_MS, RecordBody::Cells(vec![members]));
            let collision = sign_record(END_MS + 1, RecordBody::Stations(vec![relay.clone()]));
            // Here the other station is the one that was issued with the slot.
            let holder = sign_record(END_MS + 2, RecordBody::Stations(vec![relay]));
            let later_slots = sign_record(END_MS + 2, slots.get_body().clone());
            let mut added = vec![collision];
            match keeps_definition {
                true => drop(cell.registry.insert_all(vec![definition, slots]).unwrap()),
                false => added.extend([holder, later_slots]),
            }
            history.write(directory);
            let text = String::from_utf8(encode_records(&added)).unwrap();
            edit_lines(directory, "registry.txt", |lines| {
                lines.extend(text.lines().map(str::to_owned))
            });
            let root = history.cell.registry.fingerprint();
            if pastnet_verify::write_derived_files(directory, root).is_ok() {
                pastnet_verify::write_manifest(directory, &read_header(directory)).unwrap();
            }
            None
        });
    }
}

/// An operator has defined one number as "weir", which the cell has attested, and later as "spring".
fn add_sensor_cases(cases: &mut CaseWriter<'_>) {
    let sensor = SensorId::new(CELL, 8);
    let expected = (0, "3 verified");
    cases.add_case("reused-sensor-number", expected, |directory, history| {
        let mut cell = history.cell;
        let [weir, _] = ["weir", "spring"].map(|name| {
            let batch = SensorBatch::new(sensor, [create_sensor(name)]);
            cell.add_operator_record(RecordBody::Sensors(batch))
        });
        cell.attest_record(&weir, END_MS);
        let range = SensorRange {
            sensor,
            from_ms: START_MS,
            to_ms: START_MS + 3 * SAMPLE_PERIOD_MS,
        };
        let page = create_sensor_page(&cell, range, END_MS, &create_readings(0..3), &[]);
        write_exhibit(directory, &cell, vec![page]);
        let readings = std::fs::read_to_string(directory.join("readings.csv")).unwrap();
        assert!(readings.contains("weir") && !readings.contains("spring"));
        None
    });
}
