//! Recognizes the columns of `pastnet list` that show state, in a table that keeps only some of them.
//!
//! An operator's own table can have such a name, as `state` for `Nebraska`, so the values decide.

use anyhow::{Result, ensure};
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::import::{TableColumns, TableKind};
use pastnet_deployment::{Inventory, list_station_cells};
use pastnet_evidence::{Attributes, Registry};

const STATES: [&str; 3] = ["in_service", "declared", "retired"];

/// A row of the table.
struct Row<'a> {
    name: &'a str,
    attributes: &'a mut Attributes,
    /// `None` if the registry lacks the device.
    device: Option<ListedDevice<'a>>,
}

struct ListedDevice<'a> {
    signed_attributes: &'a Attributes,
    /// What `pastnet list` shows, by column name, except for `state`.
    values: Vec<(&'static str, String)>,
}

/// Removes from `inventory` each attribute column that repeats `pastnet list` for all existing devices.
/// Fails if a column of cells differs from it, since a table cannot move a device to another cell.
pub(crate) fn remove_listed_columns(registry: &Registry, inventory: &mut Inventory) -> Result<()> {
    let sensors = inventory.sensors.iter_mut().map(|spec| Row {
        device: describe_sensor(registry, &spec.name),
        name: &spec.name,
        attributes: &mut spec.attributes,
    });
    remove_columns(
        TableKind::Sensors,
        sensors.collect(),
        &mut inventory.sensor_columns,
    )?;
    let stations = inventory.stations.iter_mut().map(|spec| Row {
        device: describe_station(registry, &spec.name),
        name: &spec.name,
        attributes: &mut spec.attributes,
    });
    remove_columns(
        TableKind::Stations,
        stations.collect(),
        &mut inventory.station_columns,
    )
}

fn describe_sensor<'a>(registry: &'a Registry, name: &str) -> Option<ListedDevice<'a>> {
    let id = registry.find_sensor(name)?;
    let sensor = registry.get_sensor(id)?;
    let retired_at = registry.get_end_of_service_ms(id).map(format_timestamp);
    Some(ListedDevice {
        signed_attributes: &sensor.attributes,
        values: vec![
            ("cell", id.cell().0.to_string()),
            ("installed_at", format_timestamp(sensor.installed_at_ms)),
            ("retired_at", retired_at.unwrap_or_default()),
        ],
    })
}

fn describe_station<'a>(registry: &'a Registry, name: &str) -> Option<ListedDevice<'a>> {
    let station = registry.get_station(registry.find_station(name)?)?;
    let cells = list_station_cells(registry, station.id).into_iter();
    Some(ListedDevice {
        signed_attributes: &station.attributes,
        values: vec![(
            "cells",
            Vec::from_iter(cells.map(|cell| cell.0.to_string())).join(";"),
        )],
    })
}

fn remove_columns(kind: TableKind, mut rows: Vec<Row>, columns: &mut TableColumns) -> Result<()> {
    for &column in kind.list_derived_columns() {
        let list_existing = || (rows.iter()).filter_map(|row| Some((row, row.device.as_ref()?)));
        if !columns.attribute_names.iter().any(|name| name == column)
            || list_existing().next().is_none()
            || list_existing().any(|(_, device)| device.signed_attributes.contains_key(column))
        {
            continue;
        }
        let is_different = |(row, device): &(&Row, &ListedDevice)| {
            row.attributes
                .get(column)
                .is_some_and(|value| match column {
                    "state" => !STATES.contains(&value.as_str()),
                    _ => !device.values.contains(&(column, value.clone())),
                })
        };
        let different_name = list_existing().find(is_different).map(|(row, _)| row.name);
        if let Some(name) = different_name {
            ensure!(
                !matches!(column, "cell" | "cells"),
                "the column {column:?} of {name:?} differs from `pastnet list`, and a table cannot \
                 change it; remove the column, or rename it if it is an attribute of your own"
            );
        } else if list_existing().any(|(row, _)| row.attributes.contains_key(column)) {
            tracing::info!("the column {column:?} is that of `pastnet list`, and changes nothing");
            columns.attribute_names.retain(|name| name != column);
            rows.iter_mut()
                .for_each(|row| drop(row.attributes.remove(column)));
        }
    }
    Ok(())
}
