//! Reads stations and sensors from an operator's spreadsheets, reporting every bad row at once.

mod columns;
mod values;

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::hash::Hash;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pastnet_table::{Row, Table};

pub use columns::{ColumnNames, Field, TableKind};
use values::{Axis, parse_degrees, parse_identifier, split_list};
pub use values::{DEFAULT_PORT, parse_address};

use crate::spec::{self, Coordinates, SensorSpec, StationAddresses, StationSpec, Variable};
use crate::time::parse_duration_ms;

/// A table of stations or sensors whose columns have been identified.
pub struct ImportTable {
    path: PathBuf,
    table: Table,
    columns: BTreeMap<Field, usize>,
}

impl ImportTable {
    /// Reads the file at `path` and identifies its columns.
    pub fn read(path: &Path, kind: TableKind, names: &ColumnNames) -> Result<Self> {
        let read_table = || -> Result<Self> {
            let mut table = Table::read(path, |row| kind.is_header(row, names)).map_err(
                |error| match error {
                    pastnet_table::TableError::HeaderNotFound { .. } => {
                        anyhow::anyhow!("{error}; name the identifier column with --id-column")
                    }
                    _ => error.into(),
                },
            )?;
            if table
                .rows
                .first()
                .is_some_and(|row| table.separator == '\t' && row.is_rdb_format_row())
            {
                table.rows.remove(0);
            }
            ensure!(!table.rows.is_empty(), "the table has a header but no rows");
            let columns = columns::find_columns(&table, kind, names)?;
            Ok(Self {
                path: path.to_owned(),
                table,
                columns,
            })
        };
        read_table().with_context(|| path.display().to_string())
    }

    /// Returns whether the column called `name` supplies `field`.
    pub fn uses_column(&self, field: Field, name: &str) -> bool {
        self.columns.contains_key(&field) && self.table.header.contains_name(name)
    }

    /// Describes which column supplies each field and which are ignored, so that an operator can
    /// spot a wrong or missing match.
    pub fn describe_columns(&self) -> String {
        let describe = |(field, column): (&Field, &usize)| {
            format!(
                "{} from {:?}",
                field.get_name(),
                self.table.header.get_cell(*column)
            )
        };
        let descriptions: Vec<String> = self.columns.iter().map(describe).collect();
        let description = format!("{}: {}", self.path.display(), descriptions.join(", "));
        let header = &self.table.header;
        let ignored_names: Vec<&str> = (0..header.count_fields())
            .filter(|column| !self.columns.values().any(|used| used == column))
            .map(|column| header.get_cell(column))
            .filter(|name| !name.is_empty())
            .collect();
        if ignored_names.is_empty() {
            return description;
        }
        format!("{description}\n  ignored columns (see --FIELD-column): {ignored_names:?}")
    }

    /// Returns one station per row, or an error that lists every bad row.
    pub fn read_stations(&self) -> Result<Vec<StationSpec>> {
        let mut host_lines = HashMap::new();
        let mut radio_lines = HashMap::new();
        self.read_rows(|row, name| {
            let host = row.parse_optional(Field::Host, parse_address);
            let radio = row.parse_optional(Field::RadioAddress, parse_address);
            let metrics = row.parse_optional(Field::MetricsAddress, parse_address);
            if self.columns.contains_key(&Field::Host) && row.get_text(Field::Host).is_empty() {
                row.report(Field::Host, "the host is empty".to_owned());
            } else if row.get_text(Field::Host).is_empty() && (radio.is_some() || metrics.is_some())
            {
                let field = if radio.is_some() {
                    Field::RadioAddress
                } else {
                    Field::MetricsAddress
                };
                row.report(field, "this address needs a host column".to_owned());
            }
            if let Some(host) = host {
                row.check_unique(Field::Host, host, &mut host_lines);
            }
            if let Some(radio) = radio {
                row.check_unique(Field::RadioAddress, radio, &mut radio_lines);
            }
            StationSpec {
                name,
                region: row.parse_optional(Field::Region, parse_name),
                coordinates: row.parse_coordinates(),
                addresses: host.map(|host| {
                    let defaults = derive_addresses(host);
                    StationAddresses {
                        radio: radio.unwrap_or(defaults.radio),
                        metrics: metrics.unwrap_or(defaults.metrics),
                        ..defaults
                    }
                }),
            }
        })
    }

    /// Returns one sensor per row, or an error that lists every bad row. Empty optional cells take
    /// their values from `defaults`. `is_station` tells whether an audible station exists.
    pub fn read_sensors(
        &self,
        defaults: &SensorSpec,
        is_station: impl Fn(&str) -> bool,
    ) -> Result<Vec<SensorSpec>> {
        let parse_stations = |text: &str| {
            let check_station = |name: &str| match is_station(name) {
                true => Ok(name.to_owned()),
                false => Err(format!("no station has the id {name:?}")),
            };
            let names = split_list(text);
            spec::check_audible_station_count(names.len())?;
            names.into_iter().map(check_station).collect()
        };
        let parse_period = |text: &str| {
            let period_ms =
                parse_duration_ms(text).map_err(|error| format!("{text:?}: {error}"))?;
            spec::check_sample_period(period_ms).map(|()| period_ms)
        };
        self.read_rows(|row, name| SensorSpec {
            site: row
                .parse_optional(Field::Site, parse_identifier)
                .unwrap_or_else(|| name.clone()),
            name,
            coordinates: row.parse_coordinates(),
            variables: row.parse_variables(&defaults.variables).into(),
            sample_period_ms: row
                .parse_optional(Field::SamplePeriod, parse_period)
                .unwrap_or(defaults.sample_period_ms),
            audible_stations: row
                .parse_optional(Field::AudibleStations, parse_stations)
                .unwrap_or_default(),
            window_length: defaults.window_length,
            audible_station_count: defaults.audible_station_count,
        })
    }

    fn read_rows<T>(
        &self,
        mut read_row: impl FnMut(&mut RowReader<'_>, String) -> T,
    ) -> Result<Vec<T>> {
        let mut items = Vec::with_capacity(self.table.rows.len());
        let mut id_lines = HashMap::new();
        let mut report = String::new();
        let mut bad_row_count = 0;
        for row in &self.table.rows {
            let mut reader = RowReader {
                table: self,
                row,
                problems: Vec::new(),
            };
            if let Err(error) = self.table.check_row_width(row) {
                reader.problems.push(error.to_string());
            } else {
                let name = reader.parse(Field::Id, parse_identifier);
                if let Some(name) = &name {
                    reader.check_unique(Field::Id, name.to_lowercase(), &mut id_lines);
                }
                items.push(read_row(&mut reader, name.unwrap_or_default()));
            }
            bad_row_count += usize::from(!reader.problems.is_empty());
            for problem in reader.problems {
                write!(report, "\n  {problem}")?;
            }
        }
        if bad_row_count > 0 {
            let noun = if bad_row_count == 1 { "row" } else { "rows" };
            bail!(
                "{} has {bad_row_count} bad {noun}:{report}",
                self.path.display()
            );
        }
        Ok(items)
    }
}

/// Returns the addresses of a station on `host`: radio and backhaul on the host's port, and the
/// unauthenticated metrics on the next port of the host's loopback interface.
pub fn derive_addresses(host: SocketAddr) -> StationAddresses {
    let metrics_ip = if host.ip().is_loopback() {
        host.ip()
    } else {
        Ipv4Addr::LOCALHOST.into()
    };
    let metrics_port = host.port().checked_add(1).unwrap_or(host.port() - 1);
    StationAddresses {
        radio: host,
        backhaul: host,
        metrics: SocketAddr::new(metrics_ip, metrics_port),
    }
}

/// Parses the cells of one row and collects their problems.
struct RowReader<'a> {
    table: &'a ImportTable,
    row: &'a Row,
    problems: Vec<String>,
}

impl<'a> RowReader<'a> {
    fn get_text(&self, field: Field) -> &'a str {
        self.table
            .columns
            .get(&field)
            .map_or("", |column| self.row.get_cell(*column))
    }

    fn report(&mut self, field: Field, message: String) {
        let column_name = self.table.table.header.get_cell(self.table.columns[&field]);
        self.problems.push(format!(
            "line {}, column {column_name:?}: {message}",
            self.row.line
        ));
    }

    /// Returns `None` if the table has no such column, or after reporting a parse error.
    fn parse<T>(
        &mut self,
        field: Field,
        parse_text: impl Fn(&str) -> Result<T, String>,
    ) -> Option<T> {
        self.table.columns.get(&field)?;
        parse_text(self.get_text(field))
            .map_err(|message| self.report(field, message))
            .ok()
    }

    /// Like `parse`, and returns `None` for an empty cell.
    fn parse_optional<T>(
        &mut self,
        field: Field,
        parse_text: impl Fn(&str) -> Result<T, String>,
    ) -> Option<T> {
        if self.get_text(field).is_empty() {
            return None;
        }
        self.parse(field, parse_text)
    }

    fn check_unique<T: Hash + Eq>(
        &mut self,
        field: Field,
        key: T,
        first_lines: &mut HashMap<T, usize>,
    ) {
        let first_line = *first_lines.entry(key).or_insert(self.row.line);
        if first_line != self.row.line {
            self.report(
                field,
                format!(
                    "{:?} is a duplicate of line {first_line}",
                    self.get_text(field)
                ),
            );
        }
    }

    fn parse_coordinates(&mut self) -> Option<Coordinates> {
        let latitude = self.parse(Field::Latitude, |text| parse_degrees(text, Axis::Latitude));
        let longitude = self.parse(Field::Longitude, |text| {
            parse_degrees(text, Axis::Longitude)
        });
        Some(Coordinates {
            latitude: latitude?,
            longitude: longitude?,
        })
    }

    fn parse_variables(&mut self, defaults: &[Variable]) -> Vec<Variable> {
        let names = split_list(self.get_text(Field::Variables));
        let mut variables = match names.is_empty() {
            true => defaults.to_vec(),
            false => names
                .iter()
                .map(|name| Variable {
                    name: (*name).to_owned(),
                    unit: String::new(),
                })
                .collect(),
        };
        if !names.is_empty()
            && let Err(message) = spec::check_variables(&variables)
        {
            self.report(Field::Variables, message);
            return variables;
        }
        let units = split_list(self.get_text(Field::Units));
        if units.is_empty() {
            return variables;
        }
        for (variable, unit) in variables.iter_mut().zip(&units) {
            variable.unit = (*unit).to_owned();
        }
        if units.len() != variables.len() {
            self.report(
                Field::Units,
                format!(
                    "there are {} units for {} variables",
                    units.len(),
                    variables.len()
                ),
            );
        } else if let Err(message) = spec::check_variables(&variables) {
            self.report(Field::Units, message);
        }
        variables
    }
}

fn parse_name(text: &str) -> Result<String, String> {
    spec::check_name(text).map(|()| text.to_owned())
}
