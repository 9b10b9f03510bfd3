//! The comment lines of a USGS rating file, such as `# //RATING OFFSET1=2.0E+00 OFFSET2=2.5E+00`.

use std::collections::BTreeMap;

use pastnet_protocol::Decimal;

use crate::Table;
use crate::rating::{Interpolation, remove_trailing_zeros};
use crate::series_file::SeriesFileError;

/// The groups whose values define the rating. Each of their keys has one value.
const GROUPS: [&str; 4] = ["STATION", "RATING", "RATING_INDEP", "RATING_DEP"];

pub(crate) struct UsgsHeader {
    /// By group and key.
    values: BTreeMap<(String, String), String>,
    /// Whether the rows are an expanded table whose discharges include the shift.
    is_expanded: bool,
}

impl UsgsHeader {
    pub(crate) fn parse(table: &Table) -> Result<Self, SeriesFileError> {
        let mut values = BTreeMap::new();
        for row in &table.preamble {
            let line = row.cells[..row.count_fields()].join(" ");
            let text = line.trim_start_matches(['#', '/', ' ']);
            let (group, mut rest) = text.split_once(' ').unwrap_or_default();
            while let Some((key, tail)) = rest.split_once('=').filter(|_| GROUPS.contains(&group)) {
                let (value, tail) = match tail.trim_start().strip_prefix('"') {
                    Some(quoted) => quoted.split_once('"').unwrap_or((quoted, "")),
                    None => (tail.trim_start().split_once(' ')).unwrap_or((tail, "")),
                };
                let (key, value) = (key.trim(), value.trim());
                let previous = values.insert((group.to_owned(), key.to_owned()), value.to_owned());
                if key != "REMARKS" && previous.is_some_and(|previous| previous != value) {
                    return Err(SeriesFileError::new(
                        row,
                        format!("{group} {key} has a second value"),
                    ));
                }
                rest = tail;
            }
        }
        let header = Self {
            values,
            is_expanded: table.header.contains_name("SHIFT"),
        };
        match header.get_value("RATING", "TYPE") {
            None | Some("STGQ") => Ok(header),
            Some(kind) => Err(SeriesFileError::File(format!(
                "RATING TYPE is {kind:?}; expected \"STGQ\", a stage-discharge rating"
            ))),
        }
    }

    pub(crate) fn get_value(&self, group: &str, key: &str) -> Option<&str> {
        (self.values.get(&(group.to_owned(), key.to_owned()))).map(String::as_str)
    }

    pub(crate) fn describe_source(&self) -> Option<String> {
        let mut source = format!(
            "USGS rating {} of station {}",
            self.get_value("RATING", "ID")?,
            self.get_value("STATION", "NUMBER")?
        );
        if let Some(name) = self.get_value("STATION", "NAME") {
            source += &format!(" ({name})");
        }
        if self.is_expanded {
            let time = self
                .get_value("RATING", "SHIFTED")
                .unwrap_or("its download");
            source += &format!(", with the shift of {time}");
        }
        Some(source)
    }

    pub(crate) fn parse_interpolation(&self) -> Result<Option<Interpolation>, SeriesFileError> {
        (self
            .get_value("RATING", "EXPANSION")
            .map(str::parse)
            .transpose())
        .map_err(|error| SeriesFileError::File(format!("RATING EXPANSION: {error}")))
    }

    /// Returns each offset with the stage from which it applies: `OFFSET1` from the first of `points`,
    /// and `OFFSET2` from `BREAKPOINT1`.
    pub(crate) fn list_offsets(
        &self,
        points: &[(Decimal, Decimal)],
    ) -> Result<Vec<(Decimal, Decimal)>, SeriesFileError> {
        let (mut offsets, breakpoints) = (
            self.list_numbers("OFFSET")?,
            self.list_numbers("BREAKPOINT")?,
        );
        if breakpoints.is_empty() {
            offsets.dedup();
        }
        if breakpoints.len() != offsets.len().saturating_sub(1) {
            return Err(SeriesFileError::File(format!(
                "the file has {} offsets and {} breakpoints; expected one breakpoint between each two offsets",
                offsets.len(),
                breakpoints.len()
            )));
        }
        let is_point = |stage: &Decimal| {
            points
                .binary_search_by(|point| point.0.compare(*stage))
                .is_ok()
        };
        // An offset applies to whole segments. Those of an expanded table are too short to matter.
        if let Some(stage) = breakpoints
            .iter()
            .find(|stage| !self.is_expanded && !is_point(stage))
        {
            return Err(SeriesFileError::File(format!(
                "breakpoint {stage} is not the stage of a point; use the expanded (exsa) file"
            )));
        }
        let first_stage = points.first().map(|point| point.0);
        let mut pairs = Vec::from_iter(first_stage.into_iter().chain(breakpoints).zip(offsets));
        // An offset that ends at or below the first point applies to no segment.
        if pairs
            .get(1)
            .is_some_and(|next| next.0.compare(pairs[0].0).is_le())
        {
            pairs.remove(0);
        }
        Ok(pairs)
    }

    /// Returns the values of `RATING {prefix}1`, `RATING {prefix}2` and so on.
    fn list_numbers(&self, prefix: &str) -> Result<Vec<Decimal>, SeriesFileError> {
        let keys = (self.values.keys())
            .filter(|(group, key)| group == "RATING" && key.starts_with(prefix));
        let parse_number = |number: usize| {
            let key = format!("{prefix}{number}");
            let text = self.get_value("RATING", &key).unwrap_or_default();
            (text.parse().map(remove_trailing_zeros)).map_err(|_| {
                SeriesFileError::File(format!("RATING {key} is {text:?}; expected a number"))
            })
        };
        (1..=keys.count()).map(parse_number).collect()
    }
}
