//! Reads stations and sensors from an operator's spreadsheets, reporting every bad row at once.

mod columns;
mod hosts;
mod values;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Write;
use std::hash::Hash;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pastnet_rows::{ROLLOVER_ATTRIBUTE, is_attribute, parse_modulus};
use pastnet_table::{Row, Table, abbreviate, fold_identifier, normalize_name};

pub use columns::{ColumnNames, Field, TableColumns, TableKind, find_recognized_column};
pub use hosts::{DEFAULT_PORT, derive_addresses, parse_address, parse_hosts};
use values::{
    Axis, find_lost_sign_range, parse_degrees, parse_identifier, parse_reliability,
    parse_sample_period, split_list, split_variables,
};

use crate::spec::{
    self, Attributes, Coordinates, SensorSpec, StationAddresses, StationSpec, Variable,
};

/// An error names at most this many bad rows.
pub const MAX_LISTED_ROWS: usize = 1000;
/// The most bytes of one row's attributes, names included. Every notary of its cell keeps them in memory.
const MAX_ATTRIBUTE_BYTES: usize = 4096;
/// Parts of the normalized names that a column of sample periods can have.
const PERIOD_WORDS: [&str; 10] = [
    "cadence",
    "lograte",
    "loggingrate",
    "interval",
    "freq",
    "period",
    "samplerate",
    "samplingrate",
    "scanrate",
    "timestep",
];
const AXES: [(Field, Axis); 2] = [
    (Field::Latitude, Axis::Latitude),
    (Field::Longitude, Axis::Longitude),
];

/// What the rows of a table are checked against.
#[derive(Default)]
pub struct Surroundings<'a> {
    /// The stations' names and positions. `None` if their table is invalid.
    pub stations: Option<HashMap<&'a str, Option<Coordinates>>>,
    /// The names of the sites that are already in the registry.
    pub sites: HashSet<&'a str>,
    /// The variables of the sensors that are already in the registry, by name.
    pub variables: HashMap<&'a str, &'a [Variable]>,
}

/// A table of stations or sensors whose columns have been identified.
pub struct ImportTable {
    path: PathBuf,
    table: Table,
    columns: BTreeMap<Field, usize>,
    /// The other columns that have a name, each with a distinct one.
    attribute_columns: Vec<(String, usize)>,
    /// True for the output of `pastnet list`, in which an empty position is an unknown one.
    is_listing: bool,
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
                .is_some_and(|row| table.separator == Some('\t') && row.is_rdb_format_row())
            {
                table.rows.remove(0);
            }
            table.check_encoding()?;
            ensure!(!table.rows.is_empty(), "the table has a header but no rows");
            let derived_columns = kind.find_derived_columns(&table.header);
            let is_listing = !derived_columns.is_empty();
            if is_listing {
                let rows = table.rows.iter_mut().chain([&mut table.header]);
                (rows.flat_map(|row| &mut row.cells)).for_each(remove_formula_guard);
            }
            let columns = columns::find_columns(&table, kind, names)?;
            let mut attribute_columns = Vec::new();
            let mut name_counts = HashMap::<&str, usize>::new();
            for column in 0..table.header.count_fields() {
                let name = table.header.get_cell(column);
                if !name.is_empty()
                    && !columns
                        .values()
                        .chain(&derived_columns)
                        .any(|used| *used == column)
                {
                    let name = match name_counts
                        .entry(name)
                        .and_modify(|count| *count += 1)
                        .or_insert(1)
                    {
                        1 => name.to_owned(),
                        count => format!("{name} ({count})"),
                    };
                    attribute_columns.push((name, column));
                }
            }
            Ok(Self {
                attribute_columns,
                is_listing,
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

    /// Leaves out the attribute columns called `name`, and returns whether there was one.
    pub fn ignore_column(&mut self, name: &str) -> bool {
        let is_match = |(attribute, _): &mut (String, usize)| {
            fold_identifier(attribute) == fold_identifier(name)
        };
        self.attribute_columns.extract_if(.., is_match).count() > 0
    }

    /// Returns an attribute that may be the sample period, if the table has no column for that.
    pub fn find_possible_period_column(&self) -> Option<&str> {
        let is_period = |(name, column): &&(String, usize)| {
            let normalized_name = normalize_name(name);
            let has_period_name = PERIOD_WORDS
                .iter()
                .any(|word| normalized_name.contains(word));
            let cells = self.table.rows.iter().map(|row| row.get_cell(*column));
            let mut cells = cells.filter(|cell| !cell.is_empty()).peekable();
            if has_period_name {
                return cells.any(|cell| {
                    cell.starts_with(char::is_numeric)
                        || ["hourly", "daily"].contains(&normalize_name(cell).as_str())
                });
            }
            // `5 m` is a length, and `3H` a label.
            let is_duration = |cell: &str| {
                cell.ends_with(['s', 'c', 'n', 'h', 'r']) && parse_sample_period(cell, "").is_ok()
            };
            cells.peek().is_some() && cells.all(is_duration)
        };
        let (name, _) = self.attribute_columns.iter().find(is_period)?;
        Some(name.as_str()).filter(|_| !self.columns.contains_key(&Field::SamplePeriod))
    }

    /// Returns which fields and attributes the table supplies.
    pub fn get_columns(&self) -> TableColumns {
        TableColumns {
            fields: self.columns.keys().copied().collect(),
            attribute_names: self
                .attribute_columns
                .iter()
                .map(|(name, _)| name.clone())
                .collect(),
        }
    }

    /// Describes which column supplies each field and which are attributes, so that an operator can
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
        let names = self.get_columns().attribute_names;
        if names.is_empty() {
            return description;
        }
        abbreviate(&format!(
            "{description}\n  kept as attributes (see --FIELD-column and --ignore-column): {names:?}"
        ))
    }

    /// Returns one station per row, or an error that lists every bad row.
    pub fn read_stations(&self, surroundings: &Surroundings<'_>) -> Result<Vec<StationSpec>> {
        let mut host_lines = HashMap::new();
        let mut radio_lines = HashMap::new();
        self.read_rows(surroundings, |row, name| {
            let host = row.parse_optional(Field::Host, parse_hosts);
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
            for address in host.iter().flat_map(|host| &host.backhaul) {
                row.check_unique(Field::Host, address.clone(), &mut host_lines);
            }
            if let Some(radio) = radio {
                row.check_unique(Field::RadioAddress, radio, &mut radio_lines);
            }
            StationSpec {
                name,
                region: row.parse_optional(Field::Region, parse_name),
                coordinates: row.parse_coordinates(),
                reliability: row.parse_optional(Field::Reliability, parse_reliability),
                attributes: row.parse_attributes(),
                addresses: host.map(|defaults| StationAddresses {
                    radio: radio.unwrap_or(defaults.radio),
                    metrics: metrics.unwrap_or(defaults.metrics),
                    ..defaults
                }),
            }
        })
    }

    /// Returns one sensor per row, or an error that lists every bad row. Empty optional cells take
    /// their values from `defaults`.
    pub fn read_sensors(
        &self,
        defaults: &SensorSpec,
        surroundings: &Surroundings<'_>,
    ) -> Result<Vec<SensorSpec>> {
        let parse_stations = |text: &str| {
            let check_station = |name: &str| match &surroundings.stations {
                Some(stations) if !stations.contains_key(name) => {
                    Err(format!("no station has the id {name:?}"))
                }
                _ => Ok(name.to_owned()),
            };
            let names = split_list(text);
            spec::check_audible_station_count(names.len())?;
            names.into_iter().map(check_station).collect()
        };
        let parse_period =
            |text: &str| parse_sample_period(text, self.get_column_name(Field::SamplePeriod));
        let mut site_spellings: HashMap<String, String> = (surroundings.sites.iter())
            .map(|site| (fold_identifier(site), (*site).to_owned()))
            .collect();
        let mut parse_site = |row: &mut RowReader<'_>, name: &String| {
            let (field, site) = match row.parse_optional(Field::Site, parse_identifier) {
                Some(site) => (Field::Site, site),
                None => (Field::Id, name.clone()),
            };
            let spelling = (site_spellings.entry(fold_identifier(&site))).or_insert(site.clone());
            if *spelling != site
                && !surroundings.sites.contains(site.as_str())
                && row.problems.is_empty()
            {
                row.report(field, format!("site {site:?} looks the same as site {spelling:?}; use one spelling, or another name"));
            }
            site
        };
        let get_default_variables = |name: &str| {
            let variables = surroundings.variables.get(name).copied();
            (variables.filter(|_| !self.columns.contains_key(&Field::Variables)))
                .unwrap_or(&defaults.variables)
        };
        self.read_rows(surroundings, |row, name| SensorSpec {
            site: parse_site(row, &name),
            coordinates: row.parse_coordinates(),
            variables: (row.parse_variables(get_default_variables(&name))).into(),
            name,
            sample_period_ms: row
                .parse_optional(Field::SamplePeriod, parse_period)
                .unwrap_or(defaults.sample_period_ms),
            audible_stations: row
                .parse_optional(Field::AudibleStations, parse_stations)
                .unwrap_or_default(),
            window_length: defaults.window_length,
            audible_station_count: defaults.audible_station_count,
            attributes: row.parse_attributes(),
        })
    }

    fn get_column_name(&self, field: Field) -> &str {
        self.table.header.get_cell(self.columns[&field])
    }

    /// Returns whether `row` names the identifier column, as the header of another table does.
    fn is_repeated_header(&self, row: &Row) -> bool {
        let name = normalize_name(self.get_column_name(Field::Id));
        row.cells == self.table.header.cells
            || !name.is_empty() && normalize_name(row.get_cell(self.columns[&Field::Id])) == name
    }

    fn read_rows<T>(
        &self,
        surroundings: &Surroundings<'_>,
        mut read_row: impl FnMut(&mut RowReader<'_>, String) -> T,
    ) -> Result<Vec<T>> {
        let mut items = Vec::with_capacity(self.table.rows.len());
        let mut id_lines = HashMap::new();
        let mut report = String::new();
        let mut bad_row_count = 0;
        let lost_sign_ranges = AXES.map(|(field, axis)| {
            let Some(&column) = self.columns.get(&field) else {
                return Vec::new();
            };
            let values = (self.table.rows.iter())
                .filter_map(|row| parse_degrees(row.get_cell(column), axis).ok());
            let stations = surroundings.stations.iter().flat_map(HashMap::values);
            let station_values = stations.flatten().map(|coordinates| match axis {
                Axis::Latitude => coordinates.latitude,
                Axis::Longitude => coordinates.longitude,
            });
            [values.collect::<Vec<_>>(), station_values.collect()]
                .iter()
                .filter_map(|values| find_lost_sign_range(values))
                .collect()
        });
        for row in &self.table.rows {
            let mut reader = RowReader {
                table: self,
                lost_sign_ranges: &lost_sign_ranges,
                row,
                problems: Vec::new(),
            };
            if let Err(error) = self.table.check_row_width(row) {
                reader.problems.push(error.to_string());
            } else if row.is_total_row() || self.is_repeated_header(row) {
                let problem = format!(
                    "line {}: {} is a total or a repeated header; remove the line",
                    row.line,
                    row.describe_cells()
                );
                reader.problems.push(problem);
            } else {
                let name = reader.parse(Field::Id, parse_identifier);
                if let Some(name) = &name {
                    reader.check_unique(Field::Id, fold_identifier(name), &mut id_lines);
                }
                items.push(read_row(&mut reader, name.unwrap_or_default()));
            }
            bad_row_count += usize::from(!reader.problems.is_empty());
            for problem in reader
                .problems
                .iter()
                .filter(|_| bad_row_count <= MAX_LISTED_ROWS)
            {
                write!(report, "\n  {}", abbreviate(problem))?;
            }
        }
        if bad_row_count > MAX_LISTED_ROWS {
            write!(report, "\n  Only the first {MAX_LISTED_ROWS} are listed.")?;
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

/// Parses the cells of one row and collects their problems.
struct RowReader<'a> {
    table: &'a ImportTable,
    /// For each of [`AXES`].
    lost_sign_ranges: &'a [Vec<RangeInclusive<f64>>; 2],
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
        let column_name = self.table.get_column_name(field);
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
                    "{:?} is a duplicate of line {first_line}, or looks the same",
                    self.get_text(field)
                ),
            );
        }
    }

    fn parse_attributes(&mut self) -> Attributes {
        let mut attributes = Attributes::new();
        let mut size_bytes = 0;
        for (name, column) in &self.table.attribute_columns {
            let value = self.row.get_cell(*column);
            if value.is_empty() {
                continue;
            }
            if is_attribute(name, ROLLOVER_ATTRIBUTE)
                && parse_modulus(value).is_none_or(|modulus| modulus.mantissa == 0)
            {
                self.problems.push(format!(
                    "line {}: {name:?} is {:?}; expected a positive number in plain digits, such as 1000000",
                    self.row.line,
                    abbreviate(value)
                ));
            }
            size_bytes += name.len() + value.len();
            if size_bytes > MAX_ATTRIBUTE_BYTES {
                self.problems.push(format!(
                    "line {}: the attributes exceed {MAX_ATTRIBUTE_BYTES} bytes; leave some out with --ignore-column, such as {name:?}",
                    self.row.line
                ));
                break;
            }
            attributes.insert(name.clone(), value.to_owned());
        }
        attributes
    }

    fn parse_coordinates(&mut self) -> Option<Coordinates> {
        if self.table.is_listing
            && AXES
                .iter()
                .all(|(field, _)| self.get_text(*field).is_empty())
        {
            return None;
        }
        let [latitude, longitude] = [0, 1].map(|axis_index| {
            let (field, axis) = AXES[axis_index];
            let (lost_sign_ranges, is_listing) = (&self.lost_sign_ranges[axis_index], self.table.is_listing);
            self.parse(field, |text| {
                let degrees = parse_degrees(text, axis)?;
                let has_sign = text.starts_with('+') || text.starts_with(char::is_alphabetic) || text.ends_with(char::is_alphabetic);
                if !has_sign && !is_listing && lost_sign_ranges.iter().any(|range| range.contains(&degrees)) {
                    return Err(format!("{text:?} seems to have lost its minus sign, which most rows or stations have; add it, or add N or E to confirm the value"));
                }
                Ok(degrees)
            })
        });
        let (latitude, longitude) = (latitude?, longitude?);
        if latitude == 0.0 && longitude == 0.0 {
            self.report(
                Field::Latitude,
                "the position 0, 0 stands for an unknown one; enter the real position".to_owned(),
            );
        }
        Some(Coordinates {
            latitude,
            longitude,
        })
    }

    fn parse_variables(&mut self, defaults: &[Variable]) -> Vec<Variable> {
        let lists = split_variables(self.get_text(Field::Variables), self.get_text(Field::Units));
        let Ok([names, units]) = lists.map_err(|message| self.report(Field::Variables, message))
        else {
            return Vec::new();
        };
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

/// Removes the apostrophe with which `pastnet list` keeps a spreadsheet from evaluating `cell`.
fn remove_formula_guard(cell: &mut String) {
    if (cell.strip_prefix('\'')).is_some_and(|text| text.starts_with(['=', '+', '-', '@'])) {
        cell.remove(0);
    }
}

fn parse_name(text: &str) -> Result<String, String> {
    spec::check_name(text).map(|()| text.to_owned())
}
