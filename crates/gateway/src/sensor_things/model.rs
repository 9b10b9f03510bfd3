//! The mapping of the registry and readings to SensorThings entities.
//!
//! A site is a Thing, a Location and a FeatureOfInterest. A device is a Sensor, a variable name is an
//! ObservedProperty, the spans of a device's channel or derived variable with one site, variable and unit are a
//! Datastream, and one row is an Observation.

use std::collections::BTreeSet;
use std::ops::Range;

use pastnet_client::rows::{SensorSeries, format_timestamp, intersect_ranges};
use pastnet_evidence::{Reading, Sensor, Variable};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_replica::{ReadingKey, RowValues, SpanEvaluator};
use serde_json::{Value, json};

use crate::catalog::{Catalog, DerivedSpan};
use crate::error::ApiResult;

mod ids;

pub use ids::{check_compared_id, find_sensor, parse_observation_id, split_observation_id};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Thing,
    Location,
    HistoricalLocation,
    FeatureOfInterest,
    Sensor,
    ObservedProperty,
    Datastream,
    Observation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueType {
    Text,
    /// A column of the sensor table: text that can spell a number.
    Attribute,
    Number,
    Time,
    Geometry,
}

/// A navigation property.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relation {
    pub name: &'static str,
    pub target: Kind,
    pub is_collection: bool,
}

impl Kind {
    pub const ALL: [Self; 8] = [
        Self::Thing,
        Self::Location,
        Self::HistoricalLocation,
        Self::FeatureOfInterest,
        Self::Sensor,
        Self::ObservedProperty,
        Self::Datastream,
        Self::Observation,
    ];

    /// Returns the entity's name and the entity set's name.
    fn get_names(self) -> (&'static str, &'static str) {
        match self {
            Self::Thing => ("Thing", "Things"),
            Self::Location => ("Location", "Locations"),
            Self::HistoricalLocation => ("HistoricalLocation", "HistoricalLocations"),
            Self::FeatureOfInterest => ("FeatureOfInterest", "FeaturesOfInterest"),
            Self::Sensor => ("Sensor", "Sensors"),
            Self::ObservedProperty => ("ObservedProperty", "ObservedProperties"),
            Self::Datastream => ("Datastream", "Datastreams"),
            Self::Observation => ("Observation", "Observations"),
        }
    }

    pub fn get_set_name(self) -> &'static str {
        self.get_names().1
    }

    pub fn from_set_name(name: &str) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|kind| kind.get_set_name() == name)
    }

    pub fn list_relations(self) -> impl Iterator<Item = Relation> {
        let (single, collections): (&[Self], &[Self]) = match self {
            Self::Thing => (
                &[],
                &[Self::Location, Self::HistoricalLocation, Self::Datastream],
            ),
            Self::Location => (&[], &[Self::Thing, Self::HistoricalLocation]),
            Self::HistoricalLocation => (&[Self::Thing], &[Self::Location]),
            Self::FeatureOfInterest => (&[], &[Self::Observation]),
            Self::Sensor | Self::ObservedProperty => (&[], &[Self::Datastream]),
            Self::Datastream => (
                &[Self::Thing, Self::Sensor, Self::ObservedProperty],
                &[Self::Observation],
            ),
            Self::Observation => (&[Self::Datastream, Self::FeatureOfInterest], &[]),
        };
        let single = single.iter().map(|&target| Relation {
            name: target.get_names().0,
            target,
            is_collection: false,
        });
        single.chain(collections.iter().map(|&target| Relation {
            name: target.get_set_name(),
            target,
            is_collection: true,
        }))
    }

    pub fn find_relation(self, name: &str) -> Option<Relation> {
        self.list_relations().find(|relation| relation.name == name)
    }

    /// Returns the properties besides the id, in output order.
    pub fn list_properties(self) -> &'static [&'static str] {
        match self {
            Self::Thing => &["name", "description", "properties"],
            Self::Location => &[
                "name",
                "description",
                "encodingType",
                "location",
                "properties",
            ],
            Self::HistoricalLocation => &["time"],
            Self::FeatureOfInterest => &[
                "name",
                "description",
                "encodingType",
                "feature",
                "properties",
            ],
            Self::Sensor => &[
                "name",
                "description",
                "encodingType",
                "metadata",
                "properties",
            ],
            Self::ObservedProperty => &["name", "description", "definition", "properties"],
            Self::Datastream => &[
                "name",
                "description",
                "unitOfMeasurement",
                "observationType",
                "properties",
            ],
            Self::Observation => &[
                "phenomenonTime",
                "resultTime",
                "result",
                "resultQuality",
                "parameters",
            ],
        }
    }

    /// Returns the type of the property or nested member at `path`, if it can be compared.
    pub fn get_value_type(self, path: &str) -> Option<ValueType> {
        let property = path.split('/').next()?;
        if property != "id" && !self.list_properties().contains(&property) {
            return None;
        }
        match path {
            "time" | "phenomenonTime" | "resultTime" | "parameters/received_at" => {
                Some(ValueType::Time)
            }
            "result"
            | "resultQuality/corrected_value"
            | "parameters/claimed_value"
            | "parameters/index"
            | "parameters/clock_error_ms" => Some(ValueType::Number),
            "location" | "feature" => Some(ValueType::Geometry),
            "parameters/verdict" | "parameters/reason" | "location/type" | "feature/type" => {
                Some(ValueType::Text)
            }
            // A location may also be a GeoJSON feature, so clients test both members.
            "location/geometry/type" | "feature/geometry/type" => Some(ValueType::Text),
            "unitOfMeasurement/name" | "unitOfMeasurement/symbol" => Some(ValueType::Text),
            "resultQuality/qualifier" | "resultQuality/rating" => Some(ValueType::Text),
            "resultQuality" | "parameters" | "properties" | "unitOfMeasurement" => None,
            _ if property == "properties" => Some(ValueType::Attribute),
            _ => (path == property).then_some(ValueType::Text),
        }
    }
}

/// One span of a Datastream. As an [`Entity`], the latest span stands for all.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Datastream {
    pub sensor: SensorId,
    pub channel: usize,
    /// [`DerivedSpan::name_digest`] of a derived variable. `channel` is then that of the stage.
    derived_digest: Option<[u8; 8]>,
    /// An amendment of the site, the variable or the unit starts another span. These are its times.
    from_ms: u64,
    to_ms: u64,
}

/// Sites and variables are indices into the [`Catalog`].
#[derive(Clone, Copy, Debug)]
pub enum Entity<'a> {
    Thing(usize),
    Location(usize),
    FeatureOfInterest(usize),
    Sensor(SensorId),
    ObservedProperty(usize),
    Datastream(Datastream),
    Observation(Datastream, &'a Reading, &'a RowValues),
}

impl Datastream {
    /// Returns the part of `range_ms` that belongs to this datastream.
    pub fn narrow_range(self, range_ms: Range<u64>) -> Range<u64> {
        intersect_ranges(&range_ms, &(self.from_ms..self.to_ms))
    }

    /// Returns the evaluator of this datastream, which must come from `catalog`.
    pub fn create_evaluator(self, catalog: &Catalog) -> SpanEvaluator<'_> {
        let series = SensorSeries::new(&catalog.registry, self.sensor);
        let span = catalog.list_spans(self.sensor).into_iter().find(|span| {
            (span.channel, span.range_ms.start) == (self.channel, self.from_ms)
                && *span.variable == *self.get_variable(catalog)
        });
        SpanEvaluator::new(
            &series,
            span.expect("each datastream of a catalog is one of its spans"),
        )
    }

    fn get_derived_span(self, catalog: &Catalog) -> Option<&DerivedSpan> {
        let key = (self.derived_digest?, self.from_ms);
        (catalog.list_derived_spans(self.sensor).iter())
            .find(|span| (span.name_digest, span.range_ms.start) == key)
    }

    /// Returns whether the row that `earlier` had at `timestamp_ms` is now in this datastream.
    pub fn has_row_of(self, earlier: Self, timestamp_ms: u64) -> bool {
        let get_key = |datastream: Self| {
            (
                datastream.sensor,
                datastream.channel,
                datastream.derived_digest,
            )
        };
        get_key(self) == get_key(earlier) && (self.from_ms..self.to_ms).contains(&timestamp_ms)
    }

    /// Returns the name of the stage's variable, if this datastream is derived.
    fn get_stage_name(self, catalog: &Catalog) -> Option<&str> {
        (self.derived_digest).map(|_| {
            self.get_description(catalog).variables[self.channel]
                .name
                .as_str()
        })
    }

    /// Returns the device's last description in this datastream.
    fn get_description(self, catalog: &Catalog) -> &Sensor {
        (catalog.registry.get_sensor_at(self.sensor, self.to_ms - 1))
            .unwrap_or(catalog.get_sensor(self.sensor))
    }

    fn get_variable(self, catalog: &Catalog) -> &Variable {
        match self.get_derived_span(catalog) {
            Some(span) => &span.variable,
            None => &self.get_description(catalog).variables[self.channel],
        }
    }

    /// Returns the index in [`Catalog::sites`].
    pub fn get_site(self, catalog: &Catalog) -> Option<usize> {
        catalog.find_site(&self.get_description(catalog).site)
    }

    /// Returns the spans of the site that has the index `site`.
    pub fn list_at_site(catalog: &Catalog, site: usize) -> impl Iterator<Item = Self> {
        Self::list_all(catalog, &catalog.sites[site].sensors)
            .filter(move |datastream| datastream.get_site(catalog) == Some(site))
    }

    /// Returns the spans of this Datastream, ascending by time.
    pub fn list_spans(self, catalog: &Catalog) -> Vec<Self> {
        let (sensors, key) = ([self.sensor], self.get_key(catalog));
        let spans = Self::list_all(catalog, &sensors);
        Vec::from_iter(spans.filter(|span| span.get_key(catalog) == key))
    }

    fn get_latest_span(self, catalog: &Catalog) -> Self {
        match self.to_ms {
            u64::MAX => self,
            _ => self.list_spans(catalog).pop().unwrap_or(self),
        }
    }

    /// Returns the entity of the Datastream if this is its latest span.
    fn select_entity(self, catalog: &Catalog) -> Option<Entity<'static>> {
        (self.get_latest_span(catalog) == self).then_some(Entity::Datastream(self))
    }

    /// Returns the spans of `sensors`.
    pub fn list_all<'a>(
        catalog: &'a Catalog,
        sensors: &'a [SensorId],
    ) -> impl Iterator<Item = Self> + 'a {
        sensors.iter().flat_map(|&sensor| {
            let measured = (catalog.list_measured_spans(sensor).into_iter())
                .map(|span| (span.channel, span.range_ms, None));
            let derived = (catalog.list_derived_spans(sensor).iter())
                .map(|span| (span.channel, span.range_ms.clone(), Some(span.name_digest)));
            measured
                .chain(derived)
                .map(move |(channel, range_ms, derived_digest)| Self {
                    sensor,
                    channel,
                    from_ms: range_ms.start,
                    to_ms: range_ms.end,
                    derived_digest,
                })
        })
    }
}

impl Entity<'static> {
    /// Returns the entity set of `kind`. Observations are not in the catalog.
    pub fn list_all(catalog: &Catalog, kind: Kind) -> Vec<Self> {
        let sites = 0..catalog.sites.len();
        match kind {
            Kind::Thing => sites.map(Self::Thing).collect(),
            Kind::Location => sites
                .filter(|site| catalog.sites[*site].coordinates.is_some())
                .map(Self::Location)
                .collect(),
            Kind::FeatureOfInterest => sites.map(Self::FeatureOfInterest).collect(),
            Kind::Sensor => catalog.sensors.iter().copied().map(Self::Sensor).collect(),
            Kind::ObservedProperty => (0..catalog.variables.len())
                .map(Self::ObservedProperty)
                .collect(),
            Kind::Datastream => Datastream::list_all(catalog, &catalog.sensors)
                .filter_map(|span| span.select_entity(catalog))
                .collect(),
            Kind::HistoricalLocation | Kind::Observation => Vec::new(),
        }
    }

    pub fn find(catalog: &Catalog, kind: Kind, id: &str) -> ApiResult<Option<Self>> {
        Ok(match kind {
            Kind::Thing => catalog.find_site(id).map(Self::Thing),
            Kind::Location => catalog
                .find_site(id)
                .filter(|site| catalog.sites[*site].coordinates.is_some())
                .map(Self::Location),
            Kind::FeatureOfInterest => catalog.find_site(id).map(Self::FeatureOfInterest),
            Kind::Sensor => catalog.find_sensor(id).map(Self::Sensor),
            Kind::ObservedProperty => catalog.find_variable(id).map(Self::ObservedProperty),
            Kind::Datastream => Datastream::find(catalog, id)?.map(Self::Datastream),
            Kind::HistoricalLocation | Kind::Observation => None,
        })
    }
}

impl Entity<'_> {
    pub fn get_kind(self) -> Kind {
        match self {
            Self::Thing(_) => Kind::Thing,
            Self::Location(_) => Kind::Location,
            Self::FeatureOfInterest(_) => Kind::FeatureOfInterest,
            Self::Sensor(_) => Kind::Sensor,
            Self::ObservedProperty(_) => Kind::ObservedProperty,
            Self::Datastream(_) => Kind::Datastream,
            Self::Observation(..) => Kind::Observation,
        }
    }

    pub fn format_id(self, catalog: &Catalog) -> String {
        match self {
            Self::Thing(site) | Self::Location(site) | Self::FeatureOfInterest(site) => {
                catalog.sites[site].name.clone()
            }
            Self::Sensor(sensor) => catalog.get_sensor(sensor).name.clone(),
            Self::ObservedProperty(variable) => catalog.variables[variable].clone(),
            Self::Datastream(datastream) => datastream.format_id(catalog),
            Self::Observation(datastream, reading, _) => {
                let ReadingKey {
                    timestamp_ms,
                    index,
                    payload_digest,
                    digest_suffix,
                } = ReadingKey::new(reading);
                format!(
                    "{}:{timestamp_ms}-{index}-{payload_digest:08x}{}",
                    datastream.format_channel(catalog),
                    hex::encode(digest_suffix.unwrap_or_default())
                )
            }
        }
    }

    /// Returns the related entities of kind `target`, which is not [`Kind::Observation`].
    pub fn list_related(self, catalog: &Catalog, target: Kind) -> Vec<Entity<'static>> {
        match (self, target) {
            (Self::Thing(site), Kind::Location) => catalog.sites[site]
                .coordinates
                .iter()
                .map(|_| Entity::Location(site))
                .collect(),
            (Self::Location(site), Kind::Thing) => vec![Entity::Thing(site)],
            (Self::Thing(site), Kind::Datastream) => Datastream::list_at_site(catalog, site)
                .filter_map(|span| span.select_entity(catalog))
                .collect(),
            (Self::Sensor(sensor), Kind::Datastream) => Datastream::list_all(catalog, &[sensor])
                .filter_map(|span| span.select_entity(catalog))
                .collect(),
            (Self::ObservedProperty(variable), Kind::Datastream) => {
                Datastream::list_all(catalog, &catalog.sensors)
                    .filter(|datastream| {
                        datastream.get_variable(catalog).name == catalog.variables[variable]
                    })
                    .filter_map(|span| span.select_entity(catalog))
                    .collect()
            }
            (Self::Datastream(datastream), Kind::Thing) => datastream
                .get_site(catalog)
                .into_iter()
                .map(Entity::Thing)
                .collect(),
            (Self::Datastream(datastream), Kind::Sensor) => vec![Entity::Sensor(datastream.sensor)],
            (Self::Datastream(datastream), Kind::ObservedProperty) => catalog
                .find_variable(&datastream.get_variable(catalog).name)
                .into_iter()
                .map(Entity::ObservedProperty)
                .collect(),
            // The datastream stands for all its observations when a filter is applied before they are read.
            (
                Self::Observation(datastream, ..) | Self::Datastream(datastream),
                Kind::FeatureOfInterest,
            ) => datastream
                .get_site(catalog)
                .into_iter()
                .map(Entity::FeatureOfInterest)
                .collect(),
            (Self::Observation(span, ..) | Self::Datastream(span), Kind::Datastream) => {
                vec![Entity::Datastream(span.get_latest_span(catalog))]
            }
            _ => Vec::new(),
        }
    }

    /// Returns the value of `id` or of one of [`Kind::list_properties`].
    pub fn get_property(self, catalog: &Catalog, name: &str) -> Value {
        match (self, name) {
            (Self::Observation(_, reading, _), "phenomenonTime" | "resultTime") => {
                format_timestamp(reading.timestamp_ms).into()
            }
            (Self::Observation(.., row), "result") => convert_to_json(row.value),
            (Self::Observation(.., row), "resultQuality")
                if row.qualifier.is_some() || row.rating.is_some() =>
            {
                json!({
                    "qualifier": row.qualifier,
                    "corrected_value": convert_to_json(row.corrected_value),
                    "rating": row.rating.map(hex::encode),
                })
            }
            (Self::Observation(_, reading, row), "parameters") => json!({
                "claimed_value": convert_to_json(row.claimed_value),
                "verdict": reading.verdict.name(),
                "reason": reading.verdict.reason(),
                "index": reading.index,
                "received_at": reading.received_at_s.map(|seconds| format_timestamp(u64::from(seconds) * 1000)),
                "clock_error_ms": reading.get_clock_error_ms(),
            }),
            (Self::Datastream(datastream), "name" | "description") => {
                let sensor = datastream.get_description(catalog);
                let derivation = (datastream.get_stage_name(catalog))
                    .map(|stage| format!(", derived from {stage},"));
                format!(
                    "{}{} at {} ({})",
                    datastream.get_variable(catalog).name,
                    derivation.unwrap_or_default(),
                    sensor.site,
                    sensor.name
                )
                .into()
            }
            (Self::Datastream(datastream), "unitOfMeasurement") => {
                let unit = &datastream.get_variable(catalog).unit;
                json!({ "name": unit, "symbol": unit, "definition": "" })
            }
            (Self::Datastream(_), "observationType") => {
                "http://www.opengis.net/def/observationType/OGC-OM/2.0/OM_Measurement".into()
            }
            (Self::Location(site) | Self::FeatureOfInterest(site), "location" | "feature") => {
                match catalog.sites[site].coordinates {
                    Some(point) => {
                        json!({ "type": "Point", "coordinates": [point.longitude, point.latitude] })
                    }
                    None => json!({ "type": "Feature", "geometry": null, "properties": null }),
                }
            }
            (Self::Location(_) | Self::FeatureOfInterest(_), "encodingType") => {
                "application/geo+json".into()
            }
            (Self::Sensor(_), "encodingType") => "text/plain".into(),
            (Self::Sensor(sensor), "metadata") => format!(
                "One sample every {} ms",
                catalog.get_sensor(sensor).sample_period_ms
            )
            .into(),
            (Self::ObservedProperty(_), "definition") => format!(
                "urn:pastnet:variable:{}",
                encode_url_text(&self.format_id(catalog))
            )
            .into(),
            (
                Self::Thing(site) | Self::Location(site) | Self::FeatureOfInterest(site),
                "properties",
            ) => {
                json!(catalog.collect_attributes(&catalog.sites[site]))
            }
            (Self::Sensor(sensor), "properties") => json!(catalog.get_sensor(sensor).attributes),
            (Self::Datastream(datastream), "properties") => {
                let mut properties = json!(datastream.get_description(catalog).attributes);
                if datastream.derived_digest.is_some() {
                    let spans = datastream.list_spans(catalog);
                    let spans = spans.iter().filter_map(|it| it.get_derived_span(catalog));
                    let mut ids =
                        Vec::from_iter(spans.flat_map(|it| it.list_rating_ids(&it.range_ms)));
                    let mut seen_ids = BTreeSet::new();
                    ids.retain(|id| seen_ids.insert(id.clone()));
                    properties["derived_from"] = datastream.get_stage_name(catalog).into();
                    properties["rating"] = ids.join(";").into();
                }
                properties
            }
            (_, "properties") => json!({}),
            (_, "id" | "name" | "description") => self.format_id(catalog).into(),
            _ => Value::Null,
        }
    }
}

/// Parsing the decimal text gives the nearest float, and keeps an integer exact.
fn convert_to_json(value: Option<Decimal>) -> Value {
    (value.and_then(|value| value.to_string().parse().ok())).map_or(Value::Null, Value::Number)
}

/// Percent-encodes `text` for a URL path.
pub fn encode_url_text(text: &str) -> String {
    const ESCAPED: &percent_encoding::AsciiSet = &percent_encoding::NON_ALPHANUMERIC
        .remove(b'-')
        .remove(b'_')
        .remove(b'.')
        .remove(b':');
    percent_encoding::utf8_percent_encode(text, ESCAPED).to_string()
}
