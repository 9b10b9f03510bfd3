//! The parameters `attribute` and `bbox`. A row meets them if its device's description at the row's timestamp does.

use std::ops::Range;
use std::str::FromStr;

use pastnet_client::rows::intersect_ranges;
use pastnet_evidence::{Coordinates, Sensor};
use pastnet_protocol::SensorId;

use crate::catalog::{Catalog, find_attribute, is_same_name};

#[derive(Clone)]
pub struct Attribute {
    name: String,
    value: String,
}

impl FromStr for Attribute {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, value) = text.split_once(':').ok_or("expected NAME:VALUE")?;
        Ok(Self {
            name: name.into(),
            value: value.into(),
        })
    }
}

#[derive(Clone, Copy)]
pub struct BoundingBox([f64; 4]);

impl FromStr for BoundingBox {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Option<Vec<f64>> = text
            .split(',')
            .map(|number| number.trim().parse().ok())
            .collect();
        let is_valid = |[west, south, east, north]: &[f64; 4]| {
            [west, east]
                .iter()
                .all(|longitude| longitude.abs() <= 180.0)
                && -90.0 <= *south
                && south <= north
                && *north <= 90.0
        };
        (numbers.and_then(|numbers| numbers.try_into().ok()).filter(is_valid).map(Self))
            .ok_or("expected WEST,SOUTH,EAST,NORTH with longitudes within 180, latitudes within 90, and SOUTH at most NORTH")
    }
}

impl BoundingBox {
    /// As in GeoJSON, a box whose west is greater than its east crosses the antimeridian.
    fn contains(&self, point: Coordinates) -> bool {
        let ([west, south, east, north], longitude) = (self.0, point.longitude);
        let has_longitude = if west <= east {
            (west..=east).contains(&longitude)
        } else {
            west <= longitude || longitude <= east
        };
        has_longitude && (south..=north).contains(&point.latitude)
    }
}

pub struct Conditions {
    pub attributes: Vec<Attribute>,
    pub bbox: Option<BoundingBox>,
}

impl Conditions {
    pub fn is_empty(&self) -> bool {
        self.attributes.is_empty() && self.bbox.is_none()
    }

    pub fn matches(&self, description: &Sensor) -> bool {
        let has_value = |attribute: &Attribute| {
            find_attribute(description, &attribute.name).is_some_and(|it| *it.1 == attribute.value)
        };
        let has_any_value = |attribute: &Attribute| {
            (self.attributes.iter())
                .any(|other| is_same_name(&other.name, &attribute.name) && has_value(other))
        };
        self.attributes.iter().all(has_any_value)
            && (self.bbox)
                .is_none_or(|bbox| (description.coordinates).is_some_and(|it| bbox.contains(it)))
    }

    /// Returns whether a description of `sensor` in the catalog's scope matches at a timestamp in `range_ms`.
    pub fn matches_in_range(
        &self,
        catalog: &Catalog,
        sensor: SensorId,
        range_ms: &Range<u64>,
    ) -> bool {
        self.is_empty()
            || catalog.list_descriptions(sensor).any(|(own_ms, it)| {
                !intersect_ranges(&own_ms, range_ms).is_empty() && self.matches(it)
            })
    }

    /// Returns an attribute name that none of `sensors` has ever had.
    pub fn find_unknown_name(&self, catalog: &Catalog, sensors: &[SensorId]) -> Option<&String> {
        let mut names = self.attributes.iter().map(|attribute| &attribute.name);
        names.find(|name| {
            let mut descriptions = sensors.iter().flat_map(|id| catalog.list_descriptions(*id));
            !descriptions.any(|(_, it)| find_attribute(it, name).is_some())
        })
    }
}
