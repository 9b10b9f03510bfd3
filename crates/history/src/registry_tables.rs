//! The tables that follow from the registry alone.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_evidence::{Hash, Record, Registry};
use pastnet_rows::{describe_sites, merge_attributes};

use crate::column::{Row, create_row};
use crate::file::{FileEntry, IndexedFile};
use crate::manifest::{Manifest, find_month_ms};
use crate::schema::Table;
use crate::series::{MAX_TIME_MS, SensorSegments};
use crate::store::{Store, hash_value};

/// Returns a hash of the records' ids.
pub fn hash_records(registry: &Registry) -> Hash {
    hash_value(&BTreeSet::from_iter(
        registry.list_records().map(Record::id),
    ))
}

/// Returns the rows of `sites` and of `site_attributes`.
fn list_site_rows(registry: &Registry) -> [Vec<Row>; 2] {
    let (mut sites, mut attributes) = (Vec::new(), Vec::new());
    let sensors = registry.list_sensors().map(|(id, _)| id);
    for (site, description) in describe_sites(registry, sensors, |_| true) {
        let (point, devices) = (description.coordinates, description.devices);
        sites.push(create_row![
            site,
            point.map(|it| it.latitude),
            point.map(|it| it.longitude),
            devices.last().map(|it| it.1.name.as_str())
        ]);
        for (name, value) in merge_attributes(devices.iter().map(|it| it.1)) {
            attributes.push(create_row![site, name, value]);
        }
    }
    [sites, attributes]
}

fn create_record_row(registry: &Registry, record: &Record) -> Result<Row> {
    let body = record.get_body();
    Ok(create_row![
        hex::encode(record.id()),
        record.get_issued_at_ms().min(MAX_TIME_MS),
        body.get_kind(),
        registry.get_signer_name(record.get_signer()),
        registry.is_record_in_force(record),
        body.get_reason(),
        serde_json::to_string(body)?,
    ])
}

/// Returns the rows of each file. There is one of `series` for each cell, and one of `records` for each month.
pub fn list_registry_rows(
    registry: &Registry,
    manifest: &Manifest,
) -> Result<Vec<(Table, Vec<Row>)>> {
    let [sites, attributes] = list_site_rows(registry);
    let mut files = vec![(Table::Sites, sites), (Table::SiteAttributes, attributes)];
    for cell in registry.list_cells() {
        let channel_count = manifest.cells.get(&cell).map_or(0, |it| it.channel_count);
        let list_rows = |(id, _)| {
            SensorSegments::new(registry, id, &(0..MAX_TIME_MS), channel_count).list_series_rows()
        };
        files.push((
            Table::Series,
            registry
                .list_cell_sensors(cell)
                .flat_map(list_rows)
                .collect(),
        ));
    }
    let mut records = Vec::from_iter(registry.list_records());
    records.sort_by_key(|record| (record.get_issued_at_ms(), record.id()));
    let get_month_ms = |record: &Record| find_month_ms(record.get_issued_at_ms().min(MAX_TIME_MS));
    for records in records.chunk_by(|a, b| get_month_ms(a) == get_month_ms(b)) {
        let rows = records
            .iter()
            .map(|record| create_record_row(registry, record));
        files.push((Table::Records, rows.collect::<Result<_>>()?));
    }
    files.retain(|(_, rows)| !rows.is_empty());
    Ok(files)
}

/// Stages their files, and an empty file for each table, since some readers refuse an empty list.
pub fn stage_registry_files(
    store: &Store,
    registry: &Registry,
    manifest: &Manifest,
) -> Result<Vec<FileEntry>> {
    let files = (list_registry_rows(registry, manifest)?.into_iter())
        .chain(Table::ALL.map(|table| (table, Vec::new())));
    (files.map(|(table, rows)| Ok(IndexedFile::stage_rows(store, table, "", &rows)?.entry)))
        .collect()
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{CELL, START_MS, TestCell, create_sensor};
    use pastnet_evidence::{
        Amendment, FieldValue, RecordBody, Sensor, SensorAmendment, SensorBatch,
    };
    use pastnet_protocol::SensorId;

    use super::*;

    #[test]
    fn the_device_that_arrived_last_describes_a_site() {
        let (mut cell, older) = (TestCell::new(1), SensorId::new(CELL, 8));
        let define_meter = |name: &str, installed_at_ms| Sensor {
            site: "ranch".to_owned(),
            installed_at_ms,
            attributes: [("serial".to_owned(), name.to_owned())].into(),
            ..create_sensor(name)
        };
        let meters = [
            define_meter("older", START_MS),
            define_meter("newer", START_MS + 1000),
        ];
        cell.add_root_record(RecordBody::Sensors(SensorBatch::new(older, meters)));
        for (site, from_ms, expected) in [("depot", 500, "newer"), ("ranch", 2000, "older")] {
            let amendment = cell.add_root_record(RecordBody::Amendment(Amendment {
                sensors: vec![SensorAmendment {
                    sensor: older,
                    changes: vec![FieldValue::Site(site.into())],
                }],
                corrected_from_ms: Some(START_MS + from_ms),
                reason: "moved".into(),
            }));
            cell.attest_record(&amendment, START_MS + 10_000 + from_ms);
            let names = list_site_rows(&cell.registry).map(|rows| {
                let row = rows.iter().find(|row| row[0].get_text() == Some("ranch"));
                row.unwrap().last().unwrap().get_text().unwrap().to_owned()
            });
            assert_eq!(names, [expected; 2]);
        }
    }
}
