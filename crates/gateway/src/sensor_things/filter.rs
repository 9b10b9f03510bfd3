//! Typed `$filter` expressions and their evaluation.

use std::cmp::Ordering;
use std::ops::Range;

use pastnet_client::rows::convert_to_f64;
use serde_json::Value;

use super::model::{Entity, Kind, ValueType, check_compared_id};
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};

pub const NANOSECONDS_PER_MS: i128 = 1_000_000;
const MAX_RELATION_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, PartialOrd)]
pub enum Scalar {
    Null,
    Text(String),
    Number(f64),
    /// Unix nanoseconds.
    Time(i128),
    /// Longitude and latitude.
    Point(f64, f64),
}

impl Scalar {
    /// Returns the number that a text spells, and any other scalar unchanged.
    pub fn convert_to_number(self) -> Self {
        let number = match &self {
            Self::Text(text) => text.parse().ok().filter(|number: &f64| number.is_finite()),
            _ => None,
        };
        number.map_or(self, Self::Number)
    }
}

/// A property, reached through zero or more relations.
#[derive(Clone, Debug, PartialEq)]
pub struct PropertyPath {
    pub relations: Vec<Kind>,
    pub property: String,
    pub value_type: ValueType,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    /// The property compares to the scalar with one of these results. `None` is any result with one null side.
    Compare(&'static [Option<Ordering>], Scalar),
    StartsWith(String),
    EndsWith(String),
    Contains(String),
    /// The south-west and north-east corners, and whether the boundary counts as inside.
    InBox([f64; 2], [f64; 2], bool),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Filter {
    And(Vec<Filter>),
    Or(Vec<Filter>),
    Not(Box<Filter>),
    /// True if any entity that the path reaches meets the condition.
    Test(PropertyPath, Condition),
}

impl PropertyPath {
    /// Resolves `text`, such as `Thing/Locations/location`, from an entity of `kind`.
    pub fn parse(mut kind: Kind, text: &str) -> ApiResult<Self> {
        let (mut relations, mut remainder) = (Vec::new(), text);
        while let Some((relation, rest)) = remainder
            .split_once('/')
            .and_then(|(name, rest)| Some((kind.find_relation(name)?, rest)))
        {
            // These relations reach the whole deployment from each entity.
            if relation.target == Kind::Observation
                || kind == Kind::ObservedProperty
                || relations.len() == MAX_RELATION_COUNT
            {
                return Err(ApiError::unsupported(format!(
                    "the path {text:?} cannot continue through {}",
                    relation.name
                )));
            }
            (kind, remainder) = (relation.target, rest);
            relations.push(kind);
        }
        let property = if remainder == "@iot.id" {
            "id"
        } else {
            remainder
        };
        let value_type = (kind.get_value_type(property)).ok_or_else(|| {
            ApiError::unsupported(format!(
                "{} have no comparable property {property:?}",
                kind.get_set_name()
            ))
        })?;
        Ok(Self {
            relations,
            property: property.into(),
            value_type,
        })
    }

    pub fn is_observation_time(&self) -> bool {
        self.relations.is_empty()
            && ["phenomenonTime", "resultTime"].contains(&self.property.as_str())
    }

    pub fn is_datastream_id(&self) -> bool {
        self.relations == [Kind::Datastream] && self.property == "id"
    }

    /// Returns the property of each entity that the relations reach from `entity`.
    pub fn list_values(&self, catalog: &Catalog, entity: Entity<'_>) -> Vec<Scalar> {
        let follow = |entities: Vec<Entity<'_>>, kind: &Kind| {
            entities
                .iter()
                .flat_map(|entity| entity.list_related(catalog, *kind))
                .collect()
        };
        self.relations
            .iter()
            .fold(vec![entity], follow)
            .into_iter()
            .map(|entity| self.get_value(catalog, entity))
            .collect()
    }

    /// Like [`Self::list_values`], with each numeric attribute as a number.
    pub fn list_sort_values(&self, catalog: &Catalog, entity: Entity<'_>) -> Vec<Scalar> {
        let values = self.list_values(catalog, entity);
        match self.value_type {
            ValueType::Attribute => values.into_iter().map(Scalar::convert_to_number).collect(),
            _ => values,
        }
    }

    fn get_value(&self, catalog: &Catalog, entity: Entity<'_>) -> Scalar {
        let convert_time = |time_ms: u64| Scalar::Time(i128::from(time_ms) * NANOSECONDS_PER_MS);
        // These apply to millions of readings, so they bypass the JSON form.
        if let Entity::Observation(_, reading, row) = entity {
            match self.property.as_str() {
                "phenomenonTime" | "resultTime" => return convert_time(reading.timestamp_ms),
                "parameters/verdict" => return Scalar::Text(reading.verdict.name().into()),
                "parameters/received_at" => {
                    return reading.received_at_s.map_or(Scalar::Null, |seconds| {
                        convert_time(u64::from(seconds) * 1000)
                    });
                }
                "result" => {
                    return row
                        .value
                        .map(convert_to_f64)
                        .map_or(Scalar::Null, Scalar::Number);
                }
                _ => {}
            }
        }
        let value = match self.property.split_once('/') {
            Some((property, members)) => (members.split('/'))
                .fold(entity.get_property(catalog, property), |value, member| {
                    value[member].clone()
                }),
            None => entity.get_property(catalog, &self.property),
        };
        match value {
            Value::String(text) => Scalar::Text(text),
            Value::Number(number) => number.as_f64().map_or(Scalar::Null, Scalar::Number),
            geometry => serde_json::from_value(geometry["coordinates"].clone())
                .map_or(Scalar::Null, |(x, y)| Scalar::Point(x, y)),
        }
    }
}

impl Condition {
    fn accepts(&self, value: &Scalar) -> bool {
        match (self, value) {
            // An attribute that spells no number is neither less nor greater than one.
            (Self::Compare(orders, Scalar::Number(other)), Scalar::Text(_)) => {
                orders.contains(&match value.clone().convert_to_number() {
                    Scalar::Number(number) => number.partial_cmp(other),
                    _ => None,
                })
            }
            (Self::Compare(orders, other), _) => {
                let is_one_null = (*value == Scalar::Null) != (*other == Scalar::Null);
                orders.contains(&value.partial_cmp(other).filter(|_| !is_one_null))
            }
            (Self::StartsWith(part), Scalar::Text(text)) => text.starts_with(part),
            (Self::EndsWith(part), Scalar::Text(text)) => text.ends_with(part),
            (Self::Contains(part), Scalar::Text(text)) => text.contains(part),
            (Self::InBox(low, high, includes_boundary), Scalar::Point(x, y)) => {
                [*x, *y].into_iter().enumerate().all(|(axis, value)| {
                    (low[axis] < value && value < high[axis])
                        || (*includes_boundary && [low[axis], high[axis]].contains(&value))
                })
            }
            _ => false,
        }
    }
}

impl Default for Filter {
    fn default() -> Self {
        Self::And(Vec::new())
    }
}

impl Filter {
    pub fn matches(&self, catalog: &Catalog, entity: Entity<'_>) -> bool {
        match self {
            Self::And(terms) => terms.iter().all(|term| term.matches(catalog, entity)),
            Self::Or(terms) => terms.iter().any(|term| term.matches(catalog, entity)),
            Self::Not(term) => !term.matches(catalog, entity),
            Self::Test(path, condition) => path
                .list_values(catalog, entity)
                .iter()
                .any(|value| condition.accepts(value)),
        }
    }

    /// Applies [`check_compared_id`] to each id in this filter on entities of `kind`.
    pub fn check_ids(&self, catalog: &Catalog, kind: Kind) -> ApiResult<()> {
        match self {
            Self::And(terms) | Self::Or(terms) => terms
                .iter()
                .try_for_each(|term| term.check_ids(catalog, kind)),
            Self::Not(term) => term.check_ids(catalog, kind),
            Self::Test(path, Condition::Compare(_, Scalar::Text(id))) if path.property == "id" => {
                check_compared_id(catalog, *path.relations.last().unwrap_or(&kind), id)
            }
            Self::Test(..) => Ok(()),
        }
    }

    /// Splits a filter on Observations into the part that is equal for a whole datastream, and the rest.
    pub fn split_by_datastream(&self) -> (Self, Self) {
        let (related, own) = self
            .list_conjuncts()
            .into_iter()
            .cloned()
            .partition(Self::has_only_related_paths);
        (Self::And(related), Self::And(own))
    }

    /// Returns whether any term tests an Observation's verdict or reason.
    pub fn has_verdict_term(&self) -> bool {
        match self {
            Self::And(terms) | Self::Or(terms) => terms.iter().any(Self::has_verdict_term),
            Self::Not(term) => term.has_verdict_term(),
            Self::Test(path, _) => {
                ["parameters/verdict", "parameters/reason"].contains(&path.property.as_str())
            }
        }
    }

    fn list_conjuncts(&self) -> Vec<&Self> {
        match self {
            Self::And(terms) => terms.iter().flat_map(Self::list_conjuncts).collect(),
            _ => vec![self],
        }
    }

    fn has_only_related_paths(&self) -> bool {
        match self {
            Self::And(terms) | Self::Or(terms) => terms.iter().all(Self::has_only_related_paths),
            Self::Not(term) => term.has_only_related_paths(),
            Self::Test(path, _) => !path.relations.is_empty(),
        }
    }

    /// Returns a range that holds the timestamp of every matching Observation.
    pub fn compute_time_bounds_ms(&self) -> Range<u64> {
        let (mut from_ms, mut to_ms) = (0, u64::MAX);
        for term in self.list_conjuncts() {
            if let Self::Test(path, Condition::Compare(orders, Scalar::Time(time_ns))) = term
                && path.is_observation_time()
            {
                let time_ms = (time_ns / NANOSECONDS_PER_MS).clamp(0, i64::MAX.into()) as u64;
                if !orders.contains(&Some(Ordering::Less)) {
                    from_ms = from_ms.max(time_ms);
                }
                if !orders.contains(&Some(Ordering::Greater)) {
                    to_ms = to_ms.min(time_ms + 1);
                }
            }
        }
        from_ms..to_ms.max(from_ms)
    }
}
