//! Reads a stage-discharge rating: a USGS RDB file, or a table with a stage and a discharge column.

use std::path::Path;
use std::str::FromStr;

use pastnet_evidence::{Curve, Rating};
use pastnet_protocol::Decimal;
use pastnet_rows::get_unit_sizes;
use pastnet_rows::normalize_rate_unit;

use crate::logger::DecimalSeparator;
use crate::series_file::{SeriesFileError, parse_decimal, remove_footer};
use crate::usgs_rating::UsgsHeader;
use crate::{Row, Table, TableError, normalize_name};

/// The variable that a rating file derives.
const DERIVED_VARIABLE: &str = "discharge";
/// Normalized column names, without a unit.
const STAGE_NAMES: [&str; 9] = [
    "stage",
    "indep",
    "gageheight",
    "gaugeheight",
    "waterlevel",
    "level",
    "head",
    "gh",
    "h",
];
/// The words of a remark that names a datum or the US gallon, and so cannot scale a unit.
const NEUTRAL_WORDS: &str =
    "above ahd amsl asl datum gage gauge local msl navd navd88 ngvd ngvd29 us 29 88 1929 1988";
const DISCHARGE_NAMES: [&str; 6] = ["discharge", "dep", "flow", "streamflow", "flowrate", "q"];
/// The units of stage with their normalized spellings, and the rates whose slash a column name such
/// as `flow_m3s` omits. [`normalize_rate_unit`] knows the other spellings of rates.
const UNIT_SPELLINGS: [(&str, &[&str]); 9] = [
    ("ft", &["ft", "feet", "foot"]),
    ("in", &["in", "inch", "inches"]),
    ("m", &["m", "metres", "meters"]),
    ("cm", &["cm"]),
    ("mm", &["mm"]),
    ("ft3/s", &["ft3s", "ft3sec"]),
    ("m3/s", &["m3s", "m3sec"]),
    ("l/s", &["ls"]),
    ("gal/min", &["galmin"]),
];

/// How a rating gives the discharge between two of its points.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interpolation {
    Linear,
    Logarithmic,
}

impl FromStr for Interpolation {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.to_ascii_lowercase().as_str() {
            "linear" => Ok(Self::Linear),
            "logarithmic" => Ok(Self::Logarithmic),
            _ => Err(format!(
                "interpolation is {text:?}; expected linear or logarithmic"
            )),
        }
    }
}

/// What the user states about a rating file. An option that contradicts the file is an error.
#[derive(Clone, Debug, Default)]
pub struct RatingOptions {
    /// The unit of discharge. It is required unless the file states one.
    pub unit: Option<String>,
    /// Whether a rating without a unit of discharge gets an empty one, instead of being an error.
    pub is_unit_optional: bool,
    pub stage_unit: Option<String>,
    /// Applies to a plain table, unless it or `stage_unit` states the unit of its stages.
    pub default_stage_unit: String,
    /// The default is a USGS file's own, and linear for a table.
    pub interpolation: Option<Interpolation>,
    /// The offset of a logarithmic interpolation. The default is a USGS file's own, or 0.
    pub offset: Option<Decimal>,
    pub decimal_separator: DecimalSeparator,
}

/// Returns the valid rating in the file at `path`, which derives `discharge`.
pub fn read_rating(path: &Path, options: &RatingOptions) -> Result<Rating, SeriesFileError> {
    let mut table = Table::read(path, |row| {
        let has_column = |names: &[&str]| !list_columns(row, names).is_empty();
        has_column(&STAGE_NAMES) && (has_column(&DISCHARGE_NAMES) || row.contains_name("CORRINDEP"))
    })?;
    table.check_encoding()?;
    if table.header.contains_name("CORRINDEP") {
        return Err(SeriesFileError::File(
            "this USGS file lists stage corrections, not discharges; use the base or exsa file"
                .into(),
        ));
    }
    let mut columns = [
        find_column(&table.header, &STAGE_NAMES)?,
        find_column(&table.header, &DISCHARGE_NAMES)?,
    ];
    for column in &columns {
        let name = table.header.get_cell(column.index);
        if let (Some(unit), Some(remark)) = (&column.unit, split_unit(name).1)
            && *unit != normalize_unit(remark)
            && !is_neutral_remark(remark)
        {
            return Err(SeriesFileError::new(
                &table.header,
                format!(
                    "column {name:?} states both {unit:?} and {remark:?}; give its numbers in one \
                     unit, and name only that"
                ),
            ));
        }
    }
    remove_unit_row(&mut table, &mut columns);
    remove_footer(&mut table, |cell| {
        cell.starts_with(|first: char| first.is_numeric() || "-+.".contains(first))
    });
    let points = parse_points(&table, &columns, options.decimal_separator)?;
    let usgs = (table.header.contains_name("INDEP"))
        .then(|| UsgsHeader::parse(&table))
        .transpose()?;
    let [stage_unit, unit] = [(0, "RATING_INDEP"), (1, "RATING_DEP")].map(|(index, group)| {
        let parameter = (usgs.as_ref()).and_then(|usgs| usgs.get_value(group, "PARAMETER"));
        let unit = parameter.and_then(|parameter| {
            split_unit(parameter)
                .1
                .or(split_at_in(parameter).map(|parts| parts.1))
        });
        unit.map(normalize_unit).or(columns[index].unit.take())
    });
    let file_name = path.file_name().unwrap_or_default().to_string_lossy();
    let rating = Rating {
        variable: DERIVED_VARIABLE.to_owned(),
        unit: select_unit(unit, options)?,
        stage_unit: select_stage_unit(stage_unit, usgs.is_some(), options)?,
        source: (usgs.as_ref().and_then(UsgsHeader::describe_source))
            .unwrap_or(file_name.into_owned()),
        curve: create_curve(points, usgs.as_ref(), options)?,
    };
    rating
        .validate()
        .map_err(|error| SeriesFileError::File(error.to_string()))?;
    Ok(rating)
}

struct Column {
    index: usize,
    unit: Option<String>,
}

/// Returns the columns of `header` that have one of `names`, with or without a unit.
fn list_columns(header: &Row, names: &[&str]) -> Vec<Column> {
    let match_cell = |(index, cell): (usize, &String)| {
        let (name, unit) = split_unit(cell);
        let name = normalize_name(&name.replace('³', "3"));
        let unit = match names.contains(&name.as_str()) {
            true => unit.map(normalize_unit),
            false => {
                let mut suffixes = names.iter().filter_map(|known| name.strip_prefix(known));
                Some(suffixes.find_map(find_unit)?)
            }
        };
        Some(Column { index, unit })
    };
    header
        .cells
        .iter()
        .enumerate()
        .filter_map(match_cell)
        .collect()
}

fn find_column(header: &Row, names: &[&str]) -> Result<Column, TableError> {
    let mut columns = list_columns(header, names);
    match columns.len() {
        1 => Ok(columns.remove(0)),
        _ => Err(TableError::AmbiguousColumn {
            name: names[0].to_owned(),
            numbers: columns.iter().map(|column| column.index + 1).collect(),
        }),
    }
}

/// Splits `Stage (ft)`, `Stage [ft]`, `Stage, ft`, `Stage, in feet` or `Stage in feet` into the name
/// and the unit.
fn split_unit(text: &str) -> (&str, Option<&str>) {
    // `Flow in channel` states no unit.
    let is_unit = |(name, unit): &(&str, &str)| name.ends_with(',') || find_unit(unit).is_some();
    let parts = (text.split_once(['(', '['])).or(split_at_in(text).filter(is_unit));
    match parts.or(text.split_once(',')) {
        Some((name, unit)) => {
            let unit = unit.trim().trim_end_matches([')', ']']).trim();
            let unit = unit.strip_prefix("in ").unwrap_or(unit);
            (name, Some(unit).filter(|unit| !unit.is_empty()))
        }
        None => (text, None),
    }
}

fn is_neutral_remark(remark: &str) -> bool {
    (remark.split_whitespace().map(normalize_name))
        .all(|word| NEUTRAL_WORDS.split(' ').any(|neutral| neutral == word))
}

/// Splits `text` at the last word `in`, in any letter case.
fn split_at_in(text: &str) -> Option<(&str, &str)> {
    let index = text.to_ascii_lowercase().rfind(" in ")?;
    Some((&text[..index], &text[index + " in ".len()..]))
}

/// Returns the usual spelling of `unit`, if it is a known unit of stage or discharge.
fn find_unit(unit: &str) -> Option<String> {
    let spelling = normalize_name(&unit.replace('³', "3"));
    let mut units = UNIT_SPELLINGS.iter();
    normalize_rate_unit(unit).or_else(|| {
        let (unit, _) = units.find(|(_, spellings)| spellings.contains(&spelling.as_str()))?;
        Some((*unit).to_owned())
    })
}

/// Returns the usual spelling of `unit`, or `unit` itself if it has none.
fn normalize_unit(unit: &str) -> String {
    find_unit(unit).unwrap_or_else(|| unit.to_owned())
}

/// Removes an RDB format row, or a row of units, from below the header.
fn remove_unit_row(table: &mut Table, columns: &mut [Column; 2]) {
    let Some(row) = table.rows.first() else {
        return;
    };
    let units = columns.each_ref().map(|column| {
        normalize_unit(
            row.get_cell(column.index)
                .trim_matches(['(', ')', '[', ']']),
        )
    });
    let is_unit_row = (columns.iter().zip(&units))
        .all(|(column, unit)| column.unit.as_ref().is_none_or(|stated| stated == unit))
        && find_unit(&units[0]).is_some()
        && units[1].starts_with(char::is_alphabetic);
    if is_unit_row {
        for (column, unit) in columns.iter_mut().zip(units) {
            column.unit = Some(unit);
        }
    }
    if is_unit_row || row.is_rdb_format_row() {
        table.rows.remove(0);
    }
}

/// Returns the points in ascending order of stage. Both columns must be monotonic, which detects
/// most typing errors and a number that the end of the file cuts short.
fn parse_points(
    table: &Table,
    columns: &[Column; 2],
    separator: DecimalSeparator,
) -> Result<Vec<(Decimal, Decimal)>, SeriesFileError> {
    let mut points: Vec<(Decimal, Decimal)> = Vec::new();
    let (mut stage_order, mut discharge_order) = (None, None);
    for row in &table.rows {
        table.check_row_width(row)?;
        let [stage, discharge] = [("stage", &columns[0]), ("discharge", &columns[1])]
            .map(|(name, column)| parse_decimal(row, column.index, name, separator));
        let (stage, discharge) = (
            remove_trailing_zeros(stage?),
            remove_trailing_zeros(discharge?),
        );
        if let Some(&(previous_stage, previous_discharge)) = points.last() {
            let order = stage.compare(previous_stage);
            if order.is_eq() || *stage_order.get_or_insert(order) != order {
                return Err(SeriesFileError::new(
                    row,
                    format!(
                        "stage {stage} follows {previous_stage}; the stages must be distinct and sorted"
                    ),
                ));
            }
            let order = discharge.compare(previous_discharge);
            if order.is_ne() && *discharge_order.get_or_insert(order) != order {
                return Err(SeriesFileError::new(
                    row,
                    format!(
                        "discharge {discharge} follows {previous_discharge}, against the order of the rows above"
                    ),
                ));
            }
        }
        points.push((stage, discharge));
    }
    if stage_order.is_some_and(|order| order.is_lt()) {
        points.reverse();
    }
    Ok(points)
}

/// Returns `value` with its smallest scale, so that equal numbers are identical.
pub fn remove_trailing_zeros(mut value: Decimal) -> Decimal {
    while value.scale > 0 && value.mantissa % 10 == 0 {
        value = Decimal::new(value.mantissa / 10, value.scale - 1);
    }
    value
}

fn select_unit(stated: Option<String>, options: &RatingOptions) -> Result<String, SeriesFileError> {
    match (stated, options.unit.as_deref()) {
        (Some(stated), Some(option)) if stated != normalize_unit(option) => {
            Err(SeriesFileError::File(format!(
                "the unit is given as {option:?}, but the file states {stated:?}"
            )))
        }
        (_, Some(option)) => Ok(option.to_owned()),
        (Some(stated), None) if find_unit(&stated).is_none() => {
            Err(SeriesFileError::File(format!(
                "{stated:?} is no known unit of discharge; correct the header, or confirm it with --unit"
            )))
        }
        (Some(stated), None) => Ok(stated),
        (None, None) if options.is_unit_optional => Ok(String::new()),
        (None, None) => Err(SeriesFileError::MissingUnit),
    }
}

/// A USGS rating was not made for the site's probe, so the default does not apply to it.
fn select_stage_unit(
    stated: Option<String>,
    is_usgs: bool,
    options: &RatingOptions,
) -> Result<String, SeriesFileError> {
    let is_same_unit = |stated: &str, option: &str| {
        get_unit_sizes(stated, option).is_some_and(|(first, second)| first == second)
    };
    match (stated, options.stage_unit.as_deref()) {
        (Some(stated), Some(option)) if !is_same_unit(&stated, option) => {
            Err(SeriesFileError::File(format!(
                "--stage-unit is {option:?}, but the file states {stated:?}"
            )))
        }
        (Some(stated), _) => Ok(stated),
        (None, Some(option)) => Ok(option.to_owned()),
        (None, None) if is_usgs => Err(SeriesFileError::File(
            "RATING_INDEP PARAMETER states no unit of stage in brackets or after \"in\"; pass --stage-unit".into(),
        )),
        (None, None) => Ok(options.default_stage_unit.clone()),
    }
}

fn create_curve(
    points: Vec<(Decimal, Decimal)>,
    usgs: Option<&UsgsHeader>,
    options: &RatingOptions,
) -> Result<Curve, SeriesFileError> {
    let create_error = |message: &str| Err(SeriesFileError::File(message.to_owned()));
    let stated = usgs
        .map(UsgsHeader::parse_interpolation)
        .transpose()?
        .flatten();
    let interpolation = match (stated, options.interpolation) {
        (Some(stated), Some(option)) if stated != option => {
            return create_error(
                &format!(
                    "the interpolation is given as {option:?}, but the file states {stated:?}"
                )
                .to_lowercase(),
            );
        }
        (None, None) if usgs.is_some() => {
            return create_error(
                "the USGS file has no RATING EXPANSION line; use it with its comment lines",
            );
        }
        (stated, option) => stated.or(option).unwrap_or(Interpolation::Linear),
    };
    let mut offsets = usgs.map_or(Ok(Vec::new()), |usgs| usgs.list_offsets(&points))?;
    match (interpolation, options.offset) {
        (Interpolation::Linear, None) => Ok(Curve::Linear { points }),
        (Interpolation::Linear, Some(_)) => {
            create_error("an offset is given, but the interpolation is linear")
        }
        (_, Some(_)) if !offsets.is_empty() => {
            create_error("an offset is given, but the file states its own")
        }
        (Interpolation::Logarithmic, offset) => {
            offsets.extend(points.first().map(|point| point.0).zip(offset));
            Ok(Curve::Logarithmic { points, offsets })
        }
    }
}
