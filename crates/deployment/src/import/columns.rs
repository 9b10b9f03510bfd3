//! Maps the fields of stations and sensors to the columns of an operator's table.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use pastnet_table::{Row, Table, normalize_name};

use super::values::split_time_unit;

/// A property of a station or sensor that a column can supply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    Id,
    Latitude,
    Longitude,
    Region,
    Host,
    RadioAddress,
    MetricsAddress,
    Reliability,
    Site,
    Variables,
    Units,
    SamplePeriod,
    AudibleStations,
}

/// Column names that the operator chose. They take precedence over the recognized names.
pub type ColumnNames = BTreeMap<Field, String>;

/// Which fields and attributes a table supplies.
#[derive(Clone, Debug, Default)]
pub struct TableColumns {
    pub(super) fields: Vec<Field>,
    pub attribute_names: Vec<String>,
}

impl TableColumns {
    /// Returns whether the table has a column for `field`.
    pub fn has_field(&self, field: Field) -> bool {
        self.fields.contains(&field)
    }
}

/// Whether a table lists stations or sensors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    Stations,
    Sensors,
}

impl Field {
    /// Returns the name that messages and the `--NAME-column` option use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Id => "id",
            Self::Latitude => "latitude",
            Self::Longitude => "longitude",
            Self::Region => "region",
            Self::Host => "host",
            Self::RadioAddress => "radio-address",
            Self::MetricsAddress => "metrics-address",
            Self::Reliability => "reliability",
            Self::Site => "site",
            Self::Variables => "variables",
            Self::Units => "units",
            Self::SamplePeriod => "sample-period",
            Self::AudibleStations => "audible-stations",
        }
    }

    /// Returns the recognized column names in groups of decreasing precedence. Two matches within
    /// one group are ambiguous.
    fn list_aliases(self, kind: TableKind) -> &'static [&'static [&'static str]] {
        const USGS_IDS: &[&str] = &[
            "site no",
            "monitoring location identifier",
            "monitoring location id",
        ];
        match (self, kind) {
            (Self::Id, TableKind::Stations) => {
                &[&["id", "station id"], &["station"], USGS_IDS, &["name"]]
            }
            (Self::Id, TableKind::Sensors) => &[
                &["id", "sensor id", "device id"],
                &["sensor"],
                USGS_IDS,
                &["name"],
            ],
            (Self::Latitude, _) => &[&["latitude", "lat", "latitude measure", "dec lat va"]],
            (Self::Longitude, _) => &[&[
                "longitude",
                "lon",
                "long",
                "lng",
                "longitude measure",
                "dec long va",
            ]],
            (Self::Region, _) => &[&["region"]],
            (Self::Host, _) => &[&["host", "ip", "ip address", "backhaul address"]],
            (Self::RadioAddress, _) => &[&["radio address"]],
            (Self::MetricsAddress, _) => &[&["metrics address"]],
            (Self::Reliability, _) => &[&["reliability"]],
            (Self::Site, _) => &[&["site id"], &["site"]],
            (Self::Variables, _) => &[&["variables", "variable"]],
            (Self::Units, _) => &[&["units", "unit"]],
            (Self::SamplePeriod, _) => &[
                &["sample period"],
                &[
                    "sampling period",
                    "sample interval",
                    "sampling interval",
                    "logging interval",
                ],
            ],
            (Self::AudibleStations, _) => &[&["audible stations"]],
        }
    }
}

impl TableKind {
    fn list_fields(self) -> &'static [Field] {
        use Field::*;
        match self {
            Self::Stations => &[
                Id,
                Latitude,
                Longitude,
                Region,
                Host,
                RadioAddress,
                MetricsAddress,
                Reliability,
            ],
            Self::Sensors => &[
                Id,
                Latitude,
                Longitude,
                Site,
                Variables,
                Units,
                SamplePeriod,
                AudibleStations,
            ],
        }
    }

    /// Returns the columns of `pastnet list` that show state, and that no import can set.
    pub fn list_derived_columns(self) -> &'static [&'static str] {
        match self {
            Self::Stations => &["cells", "state"],
            Self::Sensors => &["cell", "state", "installed_at", "retired_at"],
        }
    }

    /// Returns the indices of [`Self::list_derived_columns`] if `header` is that of `pastnet list`,
    /// and otherwise none: an operator's own table can have one or two of those names.
    pub fn find_derived_columns(self, header: &Row) -> Vec<usize> {
        let names = self.list_derived_columns();
        let find_column = |name: &&str| header.cells.iter().position(|cell| cell == name);
        let columns = Vec::from_iter(names.iter().filter_map(find_column));
        match columns.len() >= names.len().min(3) {
            true => columns,
            false => Vec::new(),
        }
    }

    /// Returns whether `row` names the identifier column or a coordinate column.
    pub fn is_header(self, row: &Row, names: &ColumnNames) -> bool {
        [Field::Id, Field::Latitude].into_iter().any(|field| {
            let aliases = field.list_aliases(self).iter().copied().flatten().copied();
            let chosen_name = names.get(&field).map(String::as_str);
            aliases
                .chain(chosen_name)
                .any(|name| row.contains_name(name))
        })
    }
}

/// Returns the column index of each field that `table` supplies.
pub fn find_columns(
    table: &Table,
    kind: TableKind,
    names: &ColumnNames,
) -> Result<BTreeMap<Field, usize>> {
    let mut columns = BTreeMap::new();
    for &field in kind.list_fields() {
        let chosen_name = names
            .get(&field)
            .filter(|name| table.header.contains_name(name));
        let column = match chosen_name {
            Some(name) => Some(table.find_column(name)?),
            None => find_recognized_column(table, kind, field)?,
        };
        columns.extend(column.map(|column| (field, column)));
    }
    let has_coordinate =
        columns.contains_key(&Field::Latitude) || columns.contains_key(&Field::Longitude);
    let required_count = if has_coordinate { 3 } else { 1 };
    for field in &[Field::Id, Field::Latitude, Field::Longitude][..required_count] {
        if !columns.contains_key(field) {
            let name = field.get_name();
            let chosen = names
                .get(field)
                .map(|name| format!(" named {name:?}"))
                .unwrap_or_default();
            bail!(
                "line {}: found no {name} column{chosen} among {}; name it with --{name}-column",
                table.header.line,
                table.header.describe_cells()
            );
        }
    }
    Ok(columns)
}

/// Returns the column with a recognized name for `field`.
pub fn find_recognized_column(
    table: &Table,
    kind: TableKind,
    field: Field,
) -> Result<Option<usize>> {
    for group in field.list_aliases(kind) {
        let mut matches: Vec<&str> = (group.iter().copied())
            .filter(|name| table.header.contains_name(name))
            .collect();
        if field == Field::SamplePeriod && matches.is_empty() {
            let has_unit = |name: &&str| {
                let stem = split_time_unit(name).map(|(stem, _)| normalize_name(stem));
                stem.is_some_and(|stem| group.iter().any(|alias| normalize_name(alias) == stem))
            };
            matches.extend(
                table
                    .header
                    .cells
                    .iter()
                    .map(String::as_str)
                    .filter(has_unit),
            );
        }
        match matches[..] {
            [] => {}
            [name] => return Ok(Some(table.find_column(name)?)),
            _ => bail!(
                "line {}: the columns {matches:?} could each be the {name}; choose one with --{name}-column",
                table.header.line,
                name = field.get_name()
            ),
        }
    }
    Ok(None)
}
