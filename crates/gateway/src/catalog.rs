//! The sensors, sites and variables of a scope, sorted by name. Nothing outside the scope is in a list or
//! can be found.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use pastnet_client::get_station_name;
use pastnet_client::rows::{
    ChannelSpan, SensorSeries, SeriesFilter, describe_sites, intersect_ranges, list_channel_spans,
    list_descriptions, merge_attributes,
};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{
    Attributes, Coordinates, Hash, Reading, RecordBody, Registry, Sensor, SeriesEffect, Variable,
};
use pastnet_protocol::{CellId, SensorId, StationId};
use rangemap::RangeSet;

use crate::error::{ApiError, ApiResult};
use crate::scope::Scope;

pub struct Catalog {
    /// Of all sites. Look up only what the catalog has listed.
    pub registry: Arc<Registry>,
    scope: Arc<Scope>,
    /// The cells that have sensors of the scope, or have had them.
    pub cells: BTreeSet<CellId>,
    /// For a limited scope, the sensors that a record has ever put in it.
    assigned_sensors: BTreeSet<SensorId>,
    /// The catalogs of limited scopes for the same registry.
    limited_catalogs: Mutex<HashMap<Arc<Scope>, Arc<Catalog>>>,
    /// Ascending by name.
    pub sensors: Vec<SensorId>,
    /// The same sensors, ascending by id.
    pub sensors_by_id: Vec<SensorId>,
    /// The sensors with a declaration, in force or not, ascending by id.
    pub declared_sensors: Vec<SensorId>,
    /// The sensors with a link to a home, ascending by id.
    pub linked_sensors: Vec<SensorId>,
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
    fn list_all(registry: &Registry, scope: &Scope, sensor: SensorId) -> Vec<Self> {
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
        let spans = clip_spans(
            series.list_derived_spans(),
            &scope.list_hidden_ranges(registry, sensor),
        );
        Vec::from_iter(spans.into_iter().map(convert_span))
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
    /// The devices that are or were at the site, in order of their last arrival there.
    pub sensors: Vec<SensorId>,
    /// The latest that a device had while it was at the site.
    pub coordinates: Option<Coordinates>,
}

/// Returns whether two attribute names are equal apart from their case.
pub fn is_same_name(first: &str, second: &str) -> bool {
    let [first, second] = [first, second].map(|name| name.chars().flat_map(char::to_lowercase));
    first.eq(second)
}

/// Returns the name and the value of the attribute `name`, or else of one that differs from it in case.
pub fn find_attribute<'a>(description: &'a Sensor, name: &str) -> Option<(&'a String, &'a String)> {
    let attributes = &description.attributes;
    (attributes.get_key_value(name))
        .or_else(|| attributes.iter().find(|it| is_same_name(it.0, name)))
}

/// Returns the parts of `spans` outside `hidden_ms`.
pub fn clip_spans<'a>(
    spans: Vec<ChannelSpan<'a>>,
    hidden_ms: &RangeSet<u64>,
) -> Vec<ChannelSpan<'a>> {
    if hidden_ms.is_empty() {
        return spans;
    }
    let parts = spans.iter().flat_map(|span| {
        (hidden_ms.gaps(&span.range_ms)).map(|range_ms| ChannelSpan {
            range_ms,
            ..span.clone()
        })
    });
    parts.collect()
}

fn list_former_names(registry: &Registry, scope: &Scope) -> BTreeMap<SensorId, BTreeSet<String>> {
    let mut names = BTreeMap::<_, BTreeSet<_>>::new();
    for record in registry.list_records() {
        let RecordBody::Sensors(batch) = record.get_body() else {
            continue;
        };
        for (id, definition) in batch.list_ids().zip(&batch.sensors) {
            if let Some(definition) = definition
                && registry.get_original_sensor(id) != Some(definition)
                && scope.contains(definition)
            {
                names.entry(id).or_default().insert(definition.name.clone());
            }
        }
    }
    names
}

impl Catalog {
    pub fn build(registry: Arc<Registry>, scope: Arc<Scope>) -> Self {
        let mut sensors: Vec<(SensorId, &Sensor)> = registry.list_sensors().collect();
        let (mut cells, mut assigned_sensors) =
            (BTreeSet::from_iter(registry.list_cells()), BTreeSet::new());
        if !scope.is_unlimited() {
            let void_sensors =
                (cells.iter()).flat_map(|cell| registry.list_void_cell_sensors(*cell));
            let ids = (sensors.iter().map(|(id, _)| *id)).chain(void_sensors.map(|(id, _)| id));
            assigned_sensors.extend(ids.filter(|id| scope.has_ever_contained(&registry, *id)));
            cells = assigned_sensors.iter().map(|id| id.cell()).collect();
            sensors.retain(|(id, _)| {
                list_descriptions(&registry, *id).any(|(_, it)| scope.contains(it))
            });
        }
        let sensors_by_id = Vec::from_iter(sensors.iter().map(|(id, _)| *id));
        let sites = describe_sites(&registry, sensors_by_id.iter().copied(), |it| {
            scope.contains(it)
        });
        let sites = Vec::from_iter(sites.into_iter().map(|(name, description)| Site {
            name: name.to_owned(),
            sensors: description.devices.iter().map(|it| it.0).collect(),
            coordinates: description.coordinates,
        }));
        let descriptions = (sensors_by_id.iter()).flat_map(|id| list_descriptions(&registry, *id));
        let mut variables = BTreeSet::from_iter(
            (descriptions.filter(|(_, it)| scope.contains(it)))
                .flat_map(|(_, it)| it.variables.iter().map(|variable| &variable.name)),
        );
        let derived_spans = BTreeMap::from_iter(
            (sensors_by_id.iter())
                .filter(|id| !registry.list_series_history(**id).is_empty())
                .map(|id| (*id, DerivedSpan::list_all(&registry, &scope, *id)))
                .filter(|(_, spans)| !spans.is_empty()),
        );
        variables.extend((derived_spans.values().flatten()).map(|span| &span.variable.name));
        let is_declared = |id: &SensorId| !registry.list_sensor_declarations(*id).is_empty();
        let is_linked = |id: &SensorId| !registry.list_linked_homes(*id).is_empty();
        sensors.sort_by_key(|(_, sensor)| &sensor.name);
        Self {
            linked_sensors: sensors_by_id.iter().copied().filter(is_linked).collect(),
            declared_sensors: sensors_by_id.iter().copied().filter(is_declared).collect(),
            sensors_by_id,
            former_names: list_former_names(&registry, &scope),
            sensors: sensors.into_iter().map(|(id, _)| id).collect(),
            sites,
            variables: variables.into_iter().cloned().collect(),
            derived_spans,
            registry,
            scope,
            cells,
            assigned_sensors,
            limited_catalogs: Mutex::default(),
        }
    }

    /// Returns the catalog of `scope`. `self` must be unlimited.
    pub fn limit_to_scope(self: Arc<Self>, scope: &Arc<Scope>) -> Arc<Self> {
        if scope.is_unlimited() {
            return self;
        }
        let lock_catalogs = || {
            self.limited_catalogs
                .lock()
                .expect("no panic occurs under this lock")
        };
        let cached = lock_catalogs().get(scope).cloned();
        cached.unwrap_or_else(|| {
            let catalog = Arc::new(Self::build(self.registry.clone(), scope.clone()));
            lock_catalogs().insert(scope.clone(), catalog.clone());
            catalog
        })
    }

    pub fn is_limited(&self) -> bool {
        !self.scope.is_unlimited()
    }

    /// Returns whether `registry` has the catalog's records of `sensors`, which are of one cell.
    pub fn has_same_records(&self, registry: &Registry, sensors: &[SensorId]) -> bool {
        let list_ids = |it: &Registry| it.list_relevant_record_ids(sensors[0].cell(), sensors);
        self.registry.len() == registry.len() || list_ids(&self.registry) == list_ids(registry)
    }

    pub fn has_sensor(&self, sensor: SensorId) -> bool {
        self.sensors_by_id.binary_search(&sensor).is_ok()
    }

    /// Returns whether the present description of `sensor` is in the scope.
    pub fn is_present(&self, sensor: SensorId) -> bool {
        self.scope.contains_row(&self.registry, sensor, u64::MAX)
    }

    /// Returns whether a record has ever put `sensor` in the scope.
    pub fn was_assigned(&self, sensor: SensorId) -> bool {
        !self.is_limited() || self.assigned_sensors.contains(&sensor)
    }

    /// Returns a number above those of the sensors of `cell` that have ever been in the scope.
    pub fn get_next_sensor_number(&self, cell: CellId) -> u32 {
        if !self.is_limited() {
            return self.registry.get_next_sensor_number(cell);
        }
        let last = self.assigned_sensors.iter().rfind(|id| id.cell() == cell);
        last.map_or(0, |id| id.number() + 1)
    }

    /// Returns those of [`Registry::list_named_sensors`] that are in the scope.
    pub fn list_named_sensors(&self, name: &str) -> Vec<SensorId> {
        let mut sensors = self.registry.list_named_sensors(name);
        sensors.retain(|id| self.has_sensor(*id));
        sensors
    }

    pub fn find_sensor(&self, name: &str) -> Option<SensorId> {
        self.list_named_sensors(name).first().copied()
    }

    /// Returns those of [`Registry::list_site_devices`] that are in the scope, if `site` is.
    pub fn list_site_devices(&self, site: &str) -> Vec<SensorId> {
        let mut devices = self.registry.list_site_devices(site);
        devices.retain(|id| {
            !self.is_limited() || self.find_site(site).is_some() && self.was_assigned(*id)
        });
        devices
    }

    /// Returns the error message for a `site` that is not in the catalog.
    pub fn describe_unknown_site(&self, site: &str) -> String {
        match self.is_limited() {
            true => format!("site {site:?} is not among the token's sites"),
            false => self.registry.describe_unknown_site(site),
        }
    }

    /// Returns the station's name, or for a limited scope a label with the number that exhibits have.
    pub fn get_station_label(&self, registry: &Registry, station: StationId) -> String {
        match self.is_limited() {
            true => format!("notary {}", station.0),
            false => get_station_name(registry, station),
        }
    }

    /// Returns the timestamps at which the rows of `sensor` are outside the scope.
    pub fn list_hidden_ranges(&self, sensor: SensorId) -> RangeSet<u64> {
        self.scope.list_hidden_ranges(&self.registry, sensor)
    }

    /// Returns the registry by which to label `readings`, which `filter` has selected from this catalog; see
    /// [`SeriesFilter::select_registry`]. Fails if a record in `current` has taken one of them out of the scope.
    pub fn select_registry<'a>(
        &'a self,
        (filter, current): (&SeriesFilter, &'a Registry),
        sensor: SensorId,
        readings: &[Reading],
    ) -> ApiResult<&'a Registry> {
        if self.is_limited() && self.registry.len() != current.len() {
            let [old_ms, new_ms] =
                [&*self.registry, current].map(|it| self.scope.list_hidden_ranges(it, sensor));
            let mut times_ms = readings.iter().map(|it| &it.timestamp_ms);
            if times_ms.any(|it| new_ms.contains(it) && !old_ms.contains(it)) {
                return Err(ApiError::outside_scope(
                    "a new record has taken selected rows out of the token's scope; repeat the request",
                ));
            }
        }
        Ok(filter.select_registry((&self.registry, current), sensor))
    }

    /// Returns whether `sensor` has a timestamp from `from_ms` on that is in the scope.
    pub fn has_rows_from(&self, sensor: SensorId, from_ms: u64) -> bool {
        let hidden_ms = self.list_hidden_ranges(sensor);
        hidden_ms
            .get(&from_ms)
            .is_none_or(|range_ms| range_ms.end < u64::MAX)
    }

    /// Iterates over the descriptions of `sensor` that are in the scope.
    pub fn list_descriptions(
        &self,
        sensor: SensorId,
    ) -> impl Iterator<Item = (Range<u64>, &Sensor)> {
        list_descriptions(&self.registry, sensor).filter(|(_, it)| self.scope.contains(it))
    }

    /// Returns the parts of `range_ms` in which `filter` selects rows of `sensor`, ascending.
    pub fn list_ranges(
        &self,
        filter: &SeriesFilter,
        sensor: SensorId,
        range_ms: &Range<u64>,
    ) -> Vec<SensorRange> {
        self.scope.clip_ranges(
            &self.registry,
            filter.list_ranges(&self.registry, sensor, range_ms),
        )
    }

    pub fn list_measured_spans(&self, sensor: SensorId) -> Vec<ChannelSpan<'_>> {
        clip_spans(
            list_channel_spans(&self.registry, sensor),
            &self.list_hidden_ranges(sensor),
        )
    }

    pub fn list_derived_spans(&self, sensor: SensorId) -> &[DerivedSpan] {
        self.derived_spans.get(&sensor).map_or(&[], Vec::as_slice)
    }

    /// Returns the measured spans of `sensor`, followed by the derived ones.
    pub fn list_spans(&self, sensor: SensorId) -> Vec<ChannelSpan<'_>> {
        match self.list_derived_spans(sensor) {
            [] => self.list_measured_spans(sensor),
            _ => clip_spans(
                SensorSeries::new(&self.registry, sensor).list_spans(),
                &self.list_hidden_ranges(sensor),
            ),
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

    /// Returns the last description in the scope of `sensor`, which must come from this catalog.
    pub fn get_sensor(&self, sensor: SensorId) -> &Sensor {
        let description = match self.is_limited() {
            true => self.list_descriptions(sensor).last().map(|(_, it)| it),
            false => self.registry.get_sensor(sensor),
        };
        description.expect("the catalog lists only defined sensors")
    }

    /// Returns, for each attribute name, the value that the latest device had when it was last at `site`.
    pub fn collect_attributes(&self, site: &Site) -> Attributes {
        let descriptions = site.sensors.iter().filter_map(|id| {
            self.list_descriptions(*id)
                .filter(|(_, sensor)| sensor.site == site.name)
                .last()
        });
        merge_attributes(descriptions.map(|(_, sensor)| sensor))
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
