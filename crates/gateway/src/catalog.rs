//! The registry's sensors, sites and variables, sorted by name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use pastnet_client::rows::{
    ChannelSpan, SensorSeries, SeriesFilter, intersect_ranges, list_channel_spans,
    list_descriptions,
};
use pastnet_evidence::{
    Attributes, Coordinates, Hash, RecordBody, Registry, Sensor, SeriesEffect, Variable,
};
use pastnet_protocol::SensorId;

pub struct Catalog {
    pub registry: Arc<Registry>,
    /// Ascending by name.
    pub sensors: Vec<SensorId>,
    /// The same sensors, ascending by id.
    pub sensors_by_id: Vec<SensorId>,
    /// The sensors with a declaration, in force or not, ascending by id.
    pub declared_sensors: Vec<SensorId>,
    /// The names in the definitions that do not apply, because they are void, contradicted or replaced.
    pub former_names: BTreeMap<SensorId, BTreeSet<String>>,
    /// Ascending by name.
    pub sites: Vec<Site>,
    /// The measured and the derived ones, ascending.
    pub variables: Vec<String>,
    /// Only of the sensors that have any.
    derived_spans: BTreeMap<SensorId, Vec<DerivedSpan>>,
}

/// One of [`SensorSeries::list_derived_spans`], with its ratings.
pub struct DerivedSpan {
    pub channel: usize,
    pub range_ms: Range<u64>,
    pub variable: Variable,
    /// Of the variable's name. Unlike the span's index, it does not change with other ratings.
    pub name_digest: [u8; 8],
    /// Each rating's id with a range in which it applies. The ranges ascend.
    ratings: Vec<(Range<u64>, Hash)>,
}

impl DerivedSpan {
    fn list_all(registry: &Registry, sensor: SensorId) -> Vec<Self> {
        // The evaluator then changes its adjustments only where a rating starts or ends.
        let mut entries = SensorSeries::new(registry, sensor).entries().to_vec();
        entries.retain(|item| matches!(item.entry.effect, SeriesEffect::Rating(_)));
        let series = SensorSeries::with_entries(registry, sensor, entries);
        let convert_span = |span| {
            let (mut evaluator, mut ratings) = (series.create_evaluator(&span), Vec::new());
            let mut from_ms = span.range_ms.start;
            while from_ms < span.range_ms.end {
                let adjustments = evaluator.get_adjustments(from_ms);
                let to_ms = adjustments.range_ms.end.min(span.range_ms.end);
                ratings.extend(adjustments.rating.map(|(id, _)| (from_ms..to_ms, id)));
                from_ms = to_ms;
            }
            let digest = blake3::hash(span.variable.name.as_bytes());
            Self {
                name_digest: std::array::from_fn(|index| digest.as_bytes()[index]),
                channel: span.channel,
                range_ms: span.range_ms,
                variable: span.variable.into_owned(),
                ratings,
            }
        };
        Vec::from_iter(series.list_derived_spans().into_iter().map(convert_span))
    }

    /// Returns the distinct ids of the ratings that apply in `range_ms`, in the order of their first use.
    pub fn list_rating_ids(&self, range_ms: &Range<u64>) -> Vec<String> {
        let mut seen_ids = BTreeSet::new();
        let ratings = self.ratings.iter().filter(|(rated_ms, id)| {
            !intersect_ranges(rated_ms, range_ms).is_empty() && seen_ids.insert(*id)
        });
        ratings.map(|(_, id)| hex::encode(id)).collect()
    }
}

pub struct Site {
    pub name: String,
    /// The devices that are or were at the site, in order of their arrival there.
    pub sensors: Vec<SensorId>,
    /// The latest that a device had while it was at the site.
    pub coordinates: Option<Coordinates>,
}

fn list_former_names(registry: &Registry) -> BTreeMap<SensorId, BTreeSet<String>> {
    let mut names = BTreeMap::<_, BTreeSet<_>>::new();
    for record in registry.list_records() {
        let RecordBody::Sensors(batch) = record.get_body() else {
            continue;
        };
        for (id, definition) in batch.list_ids().zip(&batch.sensors) {
            if let Some(definition) = definition
                && registry.get_original_sensor(id) != Some(definition)
            {
                names.entry(id).or_default().insert(definition.name.clone());
            }
        }
    }
    names
}

impl Catalog {
    pub fn build(registry: Arc<Registry>) -> Self {
        let mut sensors: Vec<(SensorId, &Sensor)> = registry.list_sensors().collect();
        let mut descriptions = Vec::from_iter(sensors.iter().flat_map(|&(id, _)| {
            list_descriptions(&registry, id).map(move |(range_ms, sensor)| {
                (range_ms.start.max(sensor.installed_at_ms), id, sensor)
            })
        }));
        descriptions.sort_by_key(|(from_ms, ..)| *from_ms);
        let mut sites = BTreeMap::new();
        let mut variables = BTreeSet::new();
        for (_, id, sensor) in descriptions {
            let create_site = || Site {
                name: sensor.site.clone(),
                sensors: Vec::new(),
                coordinates: None,
            };
            let site = sites.entry(&sensor.site).or_insert_with(create_site);
            if !site.sensors.contains(&id) {
                site.sensors.push(id);
            }
            site.coordinates = sensor.coordinates.or(site.coordinates);
            variables.extend(sensor.variables.iter().map(|variable| &variable.name));
        }
        let sensors_by_id = Vec::from_iter(sensors.iter().map(|(id, _)| *id));
        let derived_spans = BTreeMap::from_iter(
            (sensors_by_id.iter())
                .filter(|id| !registry.list_series_history(**id).is_empty())
                .map(|id| (*id, DerivedSpan::list_all(&registry, *id)))
                .filter(|(_, spans)| !spans.is_empty()),
        );
        variables.extend((derived_spans.values().flatten()).map(|span| &span.variable.name));
        let is_declared = |id: &SensorId| !registry.list_sensor_declarations(*id).is_empty();
        sensors.sort_by_key(|(_, sensor)| &sensor.name);
        Self {
            declared_sensors: sensors_by_id.iter().copied().filter(is_declared).collect(),
            sensors_by_id,
            former_names: list_former_names(&registry),
            sensors: sensors.into_iter().map(|(id, _)| id).collect(),
            sites: sites.into_values().collect(),
            variables: variables.into_iter().cloned().collect(),
            derived_spans,
            registry,
        }
    }

    pub fn list_derived_spans(&self, sensor: SensorId) -> &[DerivedSpan] {
        self.derived_spans.get(&sensor).map_or(&[], Vec::as_slice)
    }

    /// Returns the measured spans of `sensor`, followed by the derived ones.
    pub fn list_spans(&self, sensor: SensorId) -> Vec<ChannelSpan<'_>> {
        match self.list_derived_spans(sensor) {
            [] => list_channel_spans(&self.registry, sensor),
            _ => SensorSeries::new(&self.registry, sensor).list_spans(),
        }
    }

    /// Returns those of [`Self::list_spans`] that `filter` selects.
    pub fn select_spans(&self, filter: &SeriesFilter, sensor: SensorId) -> Vec<ChannelSpan<'_>> {
        let mut spans = self.list_spans(sensor);
        spans.retain(|span| filter.matches(sensor, span.site, &span.variable.name));
        spans
    }

    /// Returns the ids of the ratings of `span` in `range_ms`. A measured span has none.
    pub fn list_rating_ids(&self, span: &ChannelSpan<'_>, range_ms: &Range<u64>) -> Vec<String> {
        (self.list_derived_spans(span.sensor).iter())
            .find(|derived| derived.range_ms == span.range_ms && derived.variable == *span.variable)
            .map_or(Vec::new(), |derived| derived.list_rating_ids(range_ms))
    }

    /// Returns the definition of `sensor`, which must come from this catalog.
    pub fn get_sensor(&self, sensor: SensorId) -> &Sensor {
        self.registry
            .get_sensor(sensor)
            .expect("the catalog lists only defined sensors")
    }

    /// Returns, for each attribute name, the value that the latest device had when it was last at `site`.
    pub fn collect_attributes(&self, site: &Site) -> Attributes {
        let descriptions = site.sensors.iter().filter_map(|id| {
            let descriptions = list_descriptions(&self.registry, *id);
            descriptions
                .filter(|(_, sensor)| sensor.site == site.name)
                .last()
        });
        descriptions
            .flat_map(|(_, sensor)| sensor.attributes.clone())
            .collect()
    }

    /// Returns the index in `sites`.
    pub fn find_site(&self, name: &str) -> Option<usize> {
        self.sites
            .binary_search_by(|site| site.name.as_str().cmp(name))
            .ok()
    }

    /// Returns the index in `variables`.
    pub fn find_variable(&self, name: &str) -> Option<usize> {
        self.variables
            .binary_search_by(|variable| variable.as_str().cmp(name))
            .ok()
    }
}
