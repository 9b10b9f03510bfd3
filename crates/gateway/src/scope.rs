//! Which rows a limited token may read.
//!
//! A row is in a scope if its device's description at the row's timestamp is. A move or a change of an
//! attribute therefore divides a device's rows between two scopes, and a renamed site keeps its id.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pastnet_client::rows::succession::get_stated_range_ms;
use pastnet_client::rows::{intersect_ranges, list_descriptions};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{RecordBody, Registry, Sensor, SeriesTarget};
use pastnet_exhibit::Recipient;
use pastnet_protocol::SensorId;
use pastnet_replica::create_range;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::catalog::find_attribute;

/// Conditions on a device's description, all of which must hold. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scope {
    /// By stable id, the name that each site had when the token was issued. Empty for every site.
    pub sites: BTreeMap<String, String>,
    /// By name, the values of which the attribute must have one.
    pub attributes: BTreeMap<String, BTreeSet<String>>,
}

impl Scope {
    /// Returns the scope of the sites with the names `sites`, and of the `attributes` as names and values.
    /// Fails if a condition, or all together, match no description.
    pub fn resolve(
        registry: &Registry,
        sites: &[String],
        attributes: &[(String, String)],
    ) -> anyhow::Result<Self> {
        let list_all =
            || (registry.list_sensors()).flat_map(|(id, _)| list_descriptions(registry, id));
        let mut scope = Self::default();
        for name in sites {
            // A name that has passed to another site means the later one.
            let named = (registry.list_site_sensors(name).into_iter())
                .flat_map(|id| list_descriptions(registry, id))
                .filter(|(_, description)| description.site == *name);
            let Some((_, latest)) = named.max_by_key(|(range_ms, _)| range_ms.end) else {
                anyhow::bail!(registry.describe_unknown_site(name));
            };
            (scope.sites).insert(latest.get_site_id().to_owned(), name.clone());
        }
        for (name, value) in attributes {
            let found = (list_all().filter_map(|(_, it)| find_attribute(it, name)))
                .filter(|(_, own_value)| *own_value == value);
            let Some((name, _)) = found.min_by_key(|(own_name, _)| *own_name != name) else {
                anyhow::bail!("no sensor has the value {value:?} of the attribute {name:?}");
            };
            (scope.attributes.entry(name.clone()).or_default()).insert(value.clone());
        }
        anyhow::ensure!(
            scope.is_unlimited() || list_all().any(|(_, description)| scope.contains(description)),
            "no sensor meets all conditions on the site and the attributes"
        );
        Ok(scope)
    }

    pub fn is_unlimited(&self) -> bool {
        self.sites.is_empty() && self.attributes.is_empty()
    }

    pub(crate) fn contains(&self, description: &Sensor) -> bool {
        (self.sites.is_empty() || self.sites.contains_key(description.get_site_id()))
            && self.attributes.iter().all(|(name, values)| {
                (description.attributes.get(name)).is_some_and(|value| values.contains(value))
            })
    }

    pub(crate) fn contains_row(&self, registry: &Registry, sensor: SensorId, time_ms: u64) -> bool {
        self.is_unlimited()
            || (registry.get_sensor_at(sensor, time_ms)).is_some_and(|it| self.contains(it))
    }

    /// Returns the timestamps at which the rows of `sensor` are outside the scope.
    pub(crate) fn list_hidden_ranges(
        &self,
        registry: &Registry,
        sensor: SensorId,
    ) -> RangeSet<u64> {
        let mut hidden_ms = RangeSet::new();
        if !self.is_unlimited() {
            hidden_ms.insert(0..u64::MAX);
            let descriptions = list_descriptions(registry, sensor);
            for (range_ms, _) in
                descriptions.filter(|(it, own)| !it.is_empty() && self.contains(own))
            {
                hidden_ms.remove(range_ms);
            }
        }
        hidden_ms
    }

    /// Returns the parts of `ranges` that are in the scope.
    pub(crate) fn clip_ranges(
        &self,
        registry: &Registry,
        ranges: Vec<SensorRange>,
    ) -> Vec<SensorRange> {
        if self.is_unlimited() {
            return ranges;
        }
        let mut parts = Vec::new();
        for range in ranges.into_iter().filter(|it| it.from_ms < it.to_ms) {
            let hidden_ms = self.list_hidden_ranges(registry, range.sensor);
            let range_ms = range.from_ms..range.to_ms;
            parts.extend((hidden_ms.gaps(&range_ms)).map(|it| create_range(range.sensor, &it)));
        }
        parts
    }

    /// Returns whether `sensor` was installed at `site` and outside the scope at a timestamp in `range_ms`.
    pub(crate) fn hides_site_rows(
        &self,
        registry: &Registry,
        (site, sensor): (&str, SensorId),
        range_ms: &Range<u64>,
    ) -> bool {
        list_descriptions(registry, sensor).any(|(own_ms, description)| {
            description.site == site
                && own_ms
                    .start
                    .max(range_ms.start)
                    .max(description.installed_at_ms)
                    < own_ms.end.min(range_ms.end)
                && !self.contains(description)
        })
    }

    /// Returns whether a record has ever put `sensor` in the scope, even if a correction or a revocation
    /// has undone that. A copy of the feed can have rows of such a sensor.
    pub(crate) fn has_ever_contained(&self, registry: &Registry, sensor: SensorId) -> bool {
        list_descriptions(registry, sensor).any(|(_, description)| self.contains(description))
            || list_recorded_descriptions(registry, sensor)
                .iter()
                .any(|it| self.contains(it))
    }

    /// Returns whether the definition and the amendments of `sensor`, which its proofs cannot withhold,
    /// describe only sites of the scope.
    pub(crate) fn contains_records(&self, registry: &Registry, sensor: SensorId) -> bool {
        let descriptions = Vec::from_iter(list_descriptions(registry, sensor).map(|(_, it)| it));
        // A correction may have given an own site another name or attribute.
        let is_own = |other: &Sensor| {
            self.contains(other)
                || (descriptions.iter()).any(|own| own.get_site_id() == other.get_site_id())
        };
        descriptions.iter().all(|it| self.contains(it))
            && list_recorded_descriptions(registry, sensor)
                .iter()
                .all(is_own)
    }
}

type Placement<'a> = (SensorId, Range<u64>, &'a Sensor);

/// The holder of a limited token.
pub(crate) struct TokenHolder<'a> {
    scope: &'a Scope,
    registry: &'a Registry,
    /// By the id of each site that was asked about, its devices' descriptions with their timestamps.
    placements: RefCell<BTreeMap<String, Vec<Placement<'a>>>>,
}

impl<'a> TokenHolder<'a> {
    pub fn new(scope: &'a Scope, registry: &'a Registry) -> Self {
        Self {
            scope,
            registry,
            placements: RefCell::default(),
        }
    }
}

impl Recipient for TokenHolder<'_> {
    fn may_know_sensor(&self, sensor: SensorId) -> bool {
        self.scope.contains_records(self.registry, sensor)
    }

    /// At a site that is shared or was sold, the record must cover a time in which one of its devices was in
    /// service and in the scope.
    fn may_know_record(&self, target: &SeriesTarget<'_>) -> bool {
        let (registry, mut placements) = (self.registry, self.placements.borrow_mut());
        let placements = placements
            .entry(target.site_id.to_owned())
            .or_insert_with(|| {
                let all = registry.list_sensors().flat_map(|(id, _)| {
                    list_descriptions(registry, id).map(move |(range_ms, it)| (id, range_ms, it))
                });
                Vec::from_iter(all.filter(|(.., it)| it.get_site_id() == target.site_id))
            });
        let is_whole = placements.iter().all(|(.., it)| self.scope.contains(it));
        let mut own = placements.iter().filter(|(.., it)| self.scope.contains(it));
        own.any(|(id, range_ms, description)| {
            let service_ms = description.installed_at_ms
                ..registry.get_end_of_service_ms(*id).unwrap_or(u64::MAX);
            let stated_ms = intersect_ranges(&get_stated_range_ms(target.entry), range_ms);
            is_whole
                || target.has_device(*id) && !intersect_ranges(&stated_ms, &service_ms).is_empty()
        })
    }

    fn may_know_reading(&self, sensor: SensorId, timestamp_ms: u64) -> bool {
        self.scope.contains_row(self.registry, sensor, timestamp_ms)
    }
}

/// Returns the definition of `sensor` and its state after each amendment, whether they apply or not.
pub(crate) fn list_recorded_descriptions(registry: &Registry, sensor: SensorId) -> Vec<Sensor> {
    let definition = (registry.get_original_sensor(sensor))
        .or_else(|| Some(registry.get_void_definition(sensor)?.1));
    let mut descriptions = Vec::from_iter(definition.cloned());
    for record in registry.list_amendments(sensor) {
        if let RecordBody::Amendment(amendment) = record.get_body()
            && let Some(mut description) = descriptions.last().cloned()
        {
            let own = amendment.sensors.iter().filter(|it| it.sensor == sensor);
            for value in own.flat_map(|amended| &amended.changes) {
                description.replace_field(value.clone());
            }
            descriptions.push(description);
        }
    }
    descriptions
}
