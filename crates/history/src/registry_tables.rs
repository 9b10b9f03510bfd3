//! The tables that follow from the registry alone.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use pastnet_evidence::{Hash, Record, Registry};
use pastnet_rows::list_descriptions;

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

/// Returns the rows of `sites` and of `site_attributes`. The latest device that has a value supplies it.
fn list_site_rows(registry: &Registry) -> [Vec<Row>; 2] {
    let descriptions = registry
        .list_sensors()
        .flat_map(|(id, _)| registry.list_sensor_versions(id));
    let (mut sites, mut attributes) = (Vec::new(), Vec::new());
    for site in BTreeSet::from_iter(descriptions.map(|(_, it)| it.site.as_str())) {
        let find_description = |id| {
            list_descriptions(registry, id)
                .map(|it| it.1)
                .filter(|it| it.site == site)
                .last()
        };
        let devices = Vec::from_iter(
            registry
                .list_site_sensors(site)
                .into_iter()
                .filter_map(find_description),
        );
        let point = devices.iter().rev().find_map(|it| it.coordinates);
        let name = devices.last().map(|it| it.name.as_str());
        sites.push(create_row![
            site,
            point.map(|it| it.latitude),
            point.map(|it| it.longitude),
            name
        ]);
        let values = BTreeMap::from_iter(devices.iter().flat_map(|it| &it.attributes));
        attributes.extend(
            (values.into_iter())
                .map(|(name, value)| create_row![site, name.as_str(), value.as_str()]),
        );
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
