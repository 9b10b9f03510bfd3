//! Exhibits of a site to which an operator key has added a silent meter with the installation time 0.

use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{Record, RecordBody, Recovery, Sensor, SensorBatch};
use pastnet_protocol::{SensorId, StationId};
use pastnet_verify::Header;

use super::CaseWriter;
use super::builder::*;
use super::gauge::Gauge;

const SILENT_SENSOR: SensorId = SensorId(SENSOR.0 + 100);
/// The start of the third day.
const ATTESTED_MS: u64 = START_MS + 2 * DAY_MS;

/// Defines a silent parallel meter.
fn add_silent_meter(cell: &mut TestCell, id: SensorId, predecessor: Option<SensorId>) -> Record {
    let definition = Sensor {
        name: format!("silent-{}", id.0),
        installed_at_ms: 0,
        predecessor,
        attributes: [("parallel meter".to_owned(), "yes".to_owned())].into(),
        ..cell.registry.get_sensor(SENSOR).unwrap().clone()
    };
    cell.add_operator_record(RecordBody::Sensors(SensorBatch::new(id, [definition])))
}

fn attest_definition(cell: &mut TestCell, record: &Record, has_two_rounds: bool) {
    let mut earlier = TestCell::new(1);
    earlier.evolve_keys(ATTESTED_MS);
    let attestation = match has_two_rounds {
        true => earlier.sign_both_rounds(record, ATTESTED_MS),
        false => earlier.sign_attestation(0..5, record, ATTESTED_MS),
    };
    cell.registry.insert_all(vec![attestation]).unwrap();
}

/// Replaces the last member, before the periods.
fn add_recovery(cell: &mut TestCell) {
    cell.add_root_record(RecordBody::Recovery(Recovery {
        cell: CELL,
        at_ms: 0,
        survivors: (0..6).map(StationId).collect(),
        changes: vec![cell.create_change(6, 7, START_MS, &[])],
        reason: "fire".to_owned(),
    }));
}

/// Confirms what `migrate` does, and asserts that this changes no start of service.
fn migrate_registry(cell: &mut TestCell) {
    let start_ms = cell.registry.get_service_start_ms(SILENT_SENSOR);
    let ids = cell.registry.list_definitions_to_confirm(CELL).into_iter();
    let records = Vec::from_iter(ids.map(|id| cell.registry.get_record(&id).unwrap().clone()));
    cell.confirm_definitions(&Vec::from_iter(&records));
    assert_eq!(cell.registry.get_service_start_ms(SILENT_SENSOR), start_ms);
}

/// Writes the exhibit, and returns for each day whether it is covered.
fn write_site(directory: &Path, gauge: &Gauge) -> Vec<bool> {
    let mut pages = vec![gauge.create_page()];
    let silent = gauge.cell.registry.list_site_sensors("weir").into_iter();
    for sensor in silent.filter(|id| *id != SENSOR).rev() {
        let range = SensorRange::new(sensor, START_MS - DAY_MS, END_MS);
        pages.push(create_sensor_page(&gauge.cell, range, END_MS, &[], &[]));
    }
    let header = Header {
        sites: vec!["weir".to_owned()],
        totals: Some(gauge.totals.clone()),
        ..Header::default()
    };
    let findings = try_write_exhibit(directory, &gauge.cell, header, pages).unwrap();
    Vec::from_iter((findings.totals[0].periods.iter()).map(|day| day.covered_ms == DAY_MS))
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    const FROM_ATTESTATION: [bool; 3] = [true, true, false];
    const FROM_INSTALLATION: [bool; 3] = [false; 3];
    // Each step is `migrate`, `add` of the meter, `attest`, `attest-0.5`, `recover` or `replace` of the meter.
    for (steps, expected) in [
        ("migrate_add", [true; 3]),
        ("migrate_add_attest", FROM_ATTESTATION),
        ("migrate_add_attest_migrate", FROM_ATTESTATION),
        ("add_attest", FROM_INSTALLATION),
        ("add_attest_migrate", FROM_INSTALLATION),
        ("add_migrate_attest", FROM_INSTALLATION),
        ("add_attest-0.5_migrate", FROM_INSTALLATION),
        ("add_migrate_replace", FROM_INSTALLATION),
        ("migrate_recover_add_attest", FROM_INSTALLATION),
        ("migrate_recover_add_attest_migrate", FROM_INSTALLATION),
        ("migrate_recover_migrate_add_attest", FROM_ATTESTATION),
    ] {
        let name = format!("silent-meter-{steps}");
        cases.add_case(&name, (0, "259200.000000 m3"), |directory, history| {
            let values = vec!["1".parse().ok(); 72];
            let mut gauge = Gauge::new(history.cell, "discharge", "m3/s", values);
            let (cell, mut definition) = (&mut gauge.cell, None);
            for step in steps.split('_') {
                match step {
                    "migrate" => migrate_registry(cell),
                    "add" => definition = Some(add_silent_meter(cell, SILENT_SENSOR, None)),
                    "recover" => add_recovery(cell),
                    "replace" => {
                        add_silent_meter(cell, SensorId(SILENT_SENSOR.0 + 1), Some(SILENT_SENSOR));
                    }
                    _ => attest_definition(cell, definition.as_ref().unwrap(), step == "attest"),
                }
            }
            assert_eq!(write_site(directory, &gauge), expected, "{steps}");
            None
        });
    }
}
