//! Which logged records are about given sensors.

use std::collections::BTreeSet;

use pastnet_protocol::SensorId;

use crate::{NumberSet, RecordEntry};

/// The kinds that change no row, verdict or total.
const IRRELEVANT_KINDS: [&str; 7] = [
    "address_change",
    "closed_indices",
    "lease",
    "reader",
    "rekeys",
    "time_zone",
    "value_secrets",
];

/// Returns the ascending indices of the `records` that can affect a row of `sensors`:
///
/// - those that name one of the sensors;
/// - the series records and links that name a home of one of the sensors' links;
/// - those that name no sensor and no record, and either no cell or a cell of the sensors or homes.
///   These include every station's declarations, because the log does not list a cell's members;
/// - the withdrawals, activations and attestations of all of those, unless they are of another cell.
pub fn select_records(records: &[RecordEntry], sensors: &[SensorId]) -> Vec<usize> {
    let sensors = BTreeSet::from_iter(sensors.iter().map(|id| id.0));
    let names_sensor = |record: &RecordEntry| {
        (record.sensors.list_runs()).any(|run| sensors.range(run).next().is_some())
    };
    let links = records.iter().filter(|record| names_sensor(record));
    let homes = NumberSet::from_ranges(links.flat_map(|link| link.homes.list_runs()));
    let to_cell = |number: u32| u32::from(SensorId(number).cell().0);
    let runs = (homes.list_runs()).chain(sensors.iter().map(|&number| number..=number));
    let cells = NumberSet::from_ranges(runs.map(|run| to_cell(*run.start())..=to_cell(*run.end())));
    let is_in_cells =
        |record: &RecordEntry| record.cell.is_none_or(|cell| cells.contains(cell.0.into()));

    let is_about_sensors = |record: &RecordEntry| {
        if IRRELEVANT_KINDS.contains(&record.kind.as_str()) {
            false
        } else if record.sensors.is_empty() {
            record.references.is_empty() && record.kind != "attestation" && is_in_cells(record)
        } else {
            names_sensor(record)
                || (record.is_series() || record.kind == "site_link")
                    && record.sensors.list_runs().any(|run| homes.overlaps(run))
        }
    };
    let mut is_selected = Vec::from_iter(records.iter().map(is_about_sensors));
    // The longest chain is the attestation of a withdrawal of a declaration.
    for _ in 0..2 {
        let selected = records.iter().zip(&is_selected).filter(|pair| *pair.1);
        let ids = BTreeSet::from_iter(selected.map(|(record, _)| record.id));
        for (record, is_selected) in records.iter().zip(&mut is_selected) {
            *is_selected |=
                is_in_cells(record) && record.references.iter().any(|id| ids.contains(id));
        }
    }
    Vec::from_iter((0..records.len()).filter(|&index| is_selected[index]))
}
