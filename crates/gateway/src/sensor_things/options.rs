//! Resource paths and query options.

use super::filter::{Filter, PropertyPath};
use super::filter_parser::{parse_filter, split_string_literal};
use super::model::{Datastream, Kind, Relation, ValueType};
use crate::error::{ApiError, ApiResult};
use crate::key_cursor::decode_key_cursor;
use crate::limits;
use crate::parameters::Parameters;
use pastnet_replica::ReadingKey;

const DEFAULT_TOP: usize = 100;
/// A larger `$top` gives a page of this size and a next link.
pub const MAX_TOP: usize = 10_000;
const MAX_EXPAND_DEPTH: usize = 4;
const MAX_PATH_SEGMENTS: usize = 8;
const MAX_SORT_KEYS: usize = 4;

/// `Name` or `Name('id')`.
#[derive(Debug, PartialEq, Eq)]
pub struct Segment {
    pub name: String,
    pub id: Option<String>,
}

/// Parses a percent-decoded path into at least one segment.
pub fn parse_resource_path(path: &str) -> ApiResult<Vec<Segment>> {
    let parse_segment = |text: &str| {
        let Some((name, key)) = text.split_once('(') else {
            return Ok(Segment {
                name: text.into(),
                id: None,
            });
        };
        // Some clients send an id bare or in double quotes.
        let id = match split_string_literal(key) {
            Some((id, remainder)) => (remainder == ")").then_some(id),
            None => (key.strip_suffix(')')).map(|id| {
                id.strip_prefix('"')
                    .and_then(|id| id.strip_suffix('"'))
                    .unwrap_or(id)
                    .into()
            }),
        };
        let invalid = || {
            ApiError::invalid(format!(
                "the path segment is {text:?}; expected a name and an id, as in Things('site-1')"
            ))
        };
        Ok(Segment {
            name: name.into(),
            id: Some(id.ok_or_else(invalid)?),
        })
    };
    let parts = split_unnested(path, '/');
    if parts.len() > MAX_PATH_SEGMENTS {
        return Err(ApiError::limit_exceeded(format!(
            "the path has more than {MAX_PATH_SEGMENTS} segments"
        )));
    }
    parts.into_iter().map(parse_segment).collect()
}

/// Splits `text` at each `separator` that is outside parentheses and string literals.
fn split_unnested(text: &str, separator: char) -> Vec<&str> {
    let (mut depth, mut is_quoted) = (0, false);
    let is_boundary = move |character: char| {
        match character {
            '\'' => is_quoted = !is_quoted,
            '(' if !is_quoted => depth += 1,
            ')' if !is_quoted => depth -= 1,
            _ => {}
        }
        character == separator && depth == 0 && !is_quoted
    };
    text.split(is_boundary).map(str::trim).collect()
}

pub struct SortKey {
    pub path: PropertyPath,
    pub is_descending: bool,
}

/// The validated query options for entities of one kind.
pub struct Options {
    /// As the client gave them, for next links.
    pub parameters: Parameters,
    pub filter: Filter,
    pub sort_keys: Vec<SortKey>,
    pub top: usize,
    pub skip: usize,
    /// The last Observation of the previous page.
    pub skip_token: Option<(Datastream, ReadingKey)>,
    pub has_count: bool,
    /// Whether Observations are returned as arrays of values, grouped by datastream.
    pub is_data_array: bool,
    pub select: Option<Vec<String>>,
    pub expansions: Vec<(Relation, Options)>,
}

impl Options {
    pub fn parse(kind: Kind, is_collection: bool, parameters: Parameters) -> ApiResult<Self> {
        Self::parse_at_depth(kind, is_collection, parameters, 0)
    }

    fn parse_at_depth(
        kind: Kind,
        is_collection: bool,
        parameters: Parameters,
        depth: usize,
    ) -> ApiResult<Self> {
        if depth > MAX_EXPAND_DEPTH {
            return Err(ApiError::limit_exceeded(format!(
                "$expand is nested more than {MAX_EXPAND_DEPTH} levels deep"
            )));
        }
        let mut remaining = parameters.clone();
        let mut options = Self {
            parameters,
            filter: Filter::default(),
            sort_keys: Vec::new(),
            top: DEFAULT_TOP,
            skip: 0,
            skip_token: None,
            has_count: false,
            is_data_array: false,
            select: remaining
                .take_text("$select")?
                .map(|text| parse_select(kind, &text))
                .transpose()?,
            expansions: parse_expansions(kind, &remaining.take_all("$expand"), depth)?,
        };
        if is_collection {
            options.filter = remaining
                .take_text("$filter")?
                .map(|text| parse_filter(kind, &text))
                .transpose()?
                .unwrap_or_default();
            options.sort_keys = remaining
                .take_text("$orderby")?
                .map(|text| parse_sort_keys(kind, &text))
                .transpose()?
                .unwrap_or_default();
            options.top = remaining
                .take_parsed("$top", str::parse)?
                .unwrap_or(DEFAULT_TOP)
                .min(MAX_TOP);
            options.skip = remaining
                .take_parsed("$skip", str::parse::<u32>)?
                .unwrap_or(0) as usize;
            options.has_count = remaining
                .take_parsed("$count", |text| text.to_ascii_lowercase().parse())?
                .unwrap_or(false);
        }
        if !is_collection && depth > 0 {
            // QGIS sends these with every expansion. Any limit and order leave one entity as it is.
            remaining.take_parsed("$top", str::parse::<std::num::NonZeroUsize>)?;
            remaining
                .take_text("$orderby")?
                .map(|text| parse_sort_keys(kind, &text))
                .transpose()?;
        }
        if is_collection && kind == Kind::Observation {
            options.skip_token = remaining.take_parsed("$skiptoken", decode_key_cursor)?;
            if options.skip > limits::MAX_PAGE_SIZE {
                return Err(ApiError::limit_exceeded(format!(
                    "$skip exceeds {} Observations; follow @iot.nextLink",
                    limits::MAX_PAGE_SIZE
                )));
            }
            let time_keys = match &options.sort_keys[..] {
                [first, others @ ..] if first.path.is_datastream_id() => others,
                keys => keys,
            };
            if time_keys.len() > 1 || time_keys.iter().any(|key| !key.path.is_observation_time()) {
                return Err(ApiError::unsupported(
                    "$orderby on Observations supports only Datastream/id, and then phenomenonTime or resultTime",
                ));
            }
            let parse_format = |text: &str| {
                (text == "dataArray")
                    .then_some(())
                    .ok_or("expected dataArray")
            };
            options.is_data_array = depth == 0
                && remaining
                    .take_parsed("$resultFormat", parse_format)?
                    .is_some();
            if options.is_data_array && !options.expansions.is_empty() {
                return Err(ApiError::unsupported(
                    "$resultFormat=dataArray cannot be combined with $expand",
                ));
            }
        }
        remaining.reject_unknown().map(|()| options)
    }

    pub fn is_selected(&self, name: &str) -> bool {
        self.select
            .as_ref()
            .is_none_or(|names| names.iter().any(|selected| selected == name))
    }
}

fn parse_select(kind: Kind, text: &str) -> ApiResult<Vec<String>> {
    let parse_name = |name: &str| match name.trim().trim_start_matches("@iot.") {
        name if ["id", "selfLink"].contains(&name)
            || kind.list_properties().contains(&name)
            || (kind, name) == (Kind::Datastream, "phenomenonTime")
            || kind.find_relation(name).is_some() =>
        {
            Ok(name.into())
        }
        _ => Err(ApiError::unsupported(format!(
            "$select: {} have no property {name:?}",
            kind.get_set_name()
        ))),
    };
    text.split(',').map(parse_name).collect()
}

fn parse_sort_keys(kind: Kind, text: &str) -> ApiResult<Vec<SortKey>> {
    let parse_key = |key: &str| {
        let (path, is_descending) = match key.split_whitespace().collect::<Vec<_>>()[..] {
            [path] | [path, "asc"] => (PropertyPath::parse(kind, path)?, false),
            [path, "desc"] => (PropertyPath::parse(kind, path)?, true),
            _ => {
                return Err(ApiError::unsupported(format!(
                    "$orderby: expected a property and asc or desc, found {key:?}"
                )));
            }
        };
        if path.value_type == ValueType::Geometry {
            return Err(ApiError::unsupported(format!(
                "$orderby: {} has no order",
                path.property
            )));
        }
        Ok(SortKey {
            path,
            is_descending,
        })
    };
    if text.split(',').count() > MAX_SORT_KEYS {
        return Err(ApiError::limit_exceeded(format!(
            "$orderby has more than {MAX_SORT_KEYS} keys"
        )));
    }
    text.split(',').map(parse_key).collect()
}

/// Parses `A,B(options),C(options)/D`. `C/D` means `C($expand=D)`, and the items of one relation are merged.
fn parse_expansions(
    kind: Kind,
    texts: &[String],
    depth: usize,
) -> ApiResult<Vec<(Relation, Options)>> {
    let mut groups: Vec<(Relation, Parameters)> = Vec::new();
    for item in texts.iter().flat_map(|text| split_unnested(text, ',')) {
        let first = split_unnested(item, '/')[0];
        let (name, suffix) = first.split_at(first.find('(').unwrap_or(first.len()));
        let relation = (kind.find_relation(name)).ok_or_else(|| {
            ApiError::unsupported(format!(
                "$expand: {} have no relation {name:?}",
                kind.get_set_name()
            ))
        })?;
        let malformed = || {
            ApiError::invalid(format!(
                "$expand: expected Relation($option=value;…), found {item:?}"
            ))
        };
        let parse_option = |option: &str| {
            option
                .split_once('=')
                .map(|(name, value)| (name.into(), value.into()))
                .ok_or_else(malformed)
        };
        let mut nested: Vec<(String, String)> = match suffix.split_at_checked(1) {
            None => Vec::new(),
            Some((_, list)) => split_unnested(list.strip_suffix(')').ok_or_else(malformed)?, ';')
                .into_iter()
                .map(parse_option)
                .collect::<ApiResult<_>>()?,
        };
        nested.extend(
            (item[first.len()..].split_once('/')).map(|(_, path)| ("$expand".into(), path.into())),
        );
        match groups.iter_mut().find(|(known, _)| *known == relation) {
            Some((_, parameters)) => parameters.0.extend(nested),
            None => groups.push((relation, Parameters(nested))),
        }
    }
    let parse_group = |(relation, parameters): (Relation, Parameters)| {
        Ok((
            relation,
            Options::parse_at_depth(
                relation.target,
                relation.is_collection,
                parameters,
                depth + 1,
            )?,
        ))
    };
    groups.into_iter().map(parse_group).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_options(kind: Kind, name: &str, value: &str) -> ApiResult<Options> {
        Options::parse(kind, true, Parameters(vec![(name.into(), value.into())]))
    }

    #[test]
    fn ids_may_contain_path_syntax() {
        let segments = parse_resource_path("Things('a/b(''c')/Datastreams").unwrap();
        assert_eq!(
            segments,
            [
                Segment {
                    name: "Things".into(),
                    id: Some("a/b('c".into())
                },
                Segment {
                    name: "Datastreams".into(),
                    id: None
                }
            ]
        );
        for path in ["Things(007)", "Things(\"007\")"] {
            assert_eq!(
                parse_resource_path(path).unwrap()[0].id.as_deref(),
                Some("007")
            );
        }
        assert!(parse_resource_path("Things('a'b)").is_err());
    }

    #[test]
    fn expansions_of_one_relation_are_merged() {
        let text = "Locations,Datastreams($top=2;$filter=name eq 'a;b,c/d')/Observations($top=1),Datastreams/Sensor($top=9;$orderby=id)";
        let options = parse_options(Kind::Thing, "$expand", text).unwrap();
        let [_, (relation, datastreams)] = &options.expansions[..] else {
            panic!("expected two relations")
        };
        assert_eq!((relation.name, datastreams.top), ("Datastreams", 2));
        let nested: Vec<_> = datastreams
            .expansions
            .iter()
            .map(|(relation, options)| (relation.name, options.top))
            .collect();
        assert_eq!(nested, [("Observations", 1), ("Sensor", DEFAULT_TOP)]);
    }

    #[test]
    fn unsupported_options_are_errors() {
        for (name, value) in [
            ("$resultFormat", "CSV"),
            ("$orderby", "phenomenonTime,Datastream/id"),
            ("filter", "result eq 1"),
            ("$orderby", "result"),
            ("$select", "colour"),
            ("$top", "-1"),
            ("$expand", "Datastream($filter=name eq 'a')"),
            ("$expand", "Datastream/Thing/Datastreams/Thing/Datastreams"),
        ] {
            assert!(
                parse_options(Kind::Observation, name, value).is_err(),
                "{name}={value}"
            );
        }
    }
}
