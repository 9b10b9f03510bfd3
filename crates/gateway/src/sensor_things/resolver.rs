//! Follows a resource path and builds the JSON of entities, collections and their expansions.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use futures::future::BoxFuture;
use pastnet_evidence::Reading;
use pastnet_replica::{QuorumStatus, ReadingKey, RowValues};
use serde_json::{Map, Value, json};

use super::model::{Datastream, Entity, Kind, encode_url_text, parse_observation_id};
use super::options::{MAX_TOP, Options, Segment, SortKey};
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{Parameters, encode_cursor};
use crate::view::View;

/// A response ends with a next link after this many entities and reads, expansions included. Not all
/// clients follow the next link of an expansion, so that ends only after twice as many.
const MAX_WORK_COUNT: usize = 5 * MAX_TOP;
/// The entities that one request may filter and sort, expansions included.
const MAX_VISITED_COUNT: usize = 20_000_000;

pub enum Resource {
    Json(Value),
    /// The result of `/$value`.
    RawValue(Value),
    /// A property whose value is null, for which OData specifies 204 No Content.
    NullProperty,
}

/// The state of one request.
pub struct Resolver<'a> {
    pub view: &'a View,
    pub catalog: &'a Catalog,
    /// The cells whose records `catalog` was brought up to date with.
    catalog_quorum_status: QuorumStatus,
    pub quorum_status: QuorumStatus,
    /// The entities built and the datastreams read so far.
    pub work_count: usize,
    root_url: &'a str,
    visited_count: usize,
    /// Replaces each entity by its self link, for `/$ref`.
    is_reference: bool,
}

/// An entity that owns its reading.
enum OwnedEntity {
    Listed(Entity<'static>),
    Observation(Datastream, Reading, RowValues),
}

impl OwnedEntity {
    fn as_entity(&self) -> Entity<'_> {
        match self {
            Self::Listed(entity) => *entity,
            Self::Observation(datastream, reading, row) => {
                Entity::Observation(*datastream, reading, row)
            }
        }
    }
}

impl<'a> Resolver<'a> {
    pub fn new(
        view: &'a View,
        catalog: &'a Catalog,
        catalog_quorum_status: QuorumStatus,
        root_url: &'a str,
    ) -> Self {
        Self {
            view,
            catalog,
            catalog_quorum_status,
            quorum_status: QuorumStatus::default(),
            root_url,
            work_count: 0,
            visited_count: 0,
            is_reference: false,
        }
    }

    /// Returns the resource at `segments`, whose URL without the query is `url`.
    pub async fn resolve_path(
        &mut self,
        mut segments: &[Segment],
        parameters: Parameters,
        url: &str,
    ) -> ApiResult<Resource> {
        if let [prefix @ .., last] = segments
            && last.name == "$ref"
            && !prefix.is_empty()
        {
            (segments, self.is_reference) = (prefix, true);
        }
        let mut parent: Option<OwnedEntity> = None;
        for (index, segment) in segments.iter().enumerate() {
            let entity = parent.as_ref().map(OwnedEntity::as_entity);
            let not_found = || {
                ApiError::not_found(format!(
                    "the path segment {:?} does not exist here",
                    segment.name
                ))
            };
            let (kind, is_collection) = match entity {
                None => (
                    Kind::from_set_name(&segment.name).ok_or_else(not_found)?,
                    true,
                ),
                Some(entity) => match entity.get_kind().find_relation(&segment.name) {
                    Some(relation) => (relation.target, relation.is_collection),
                    None => {
                        parameters.reject_unknown()?;
                        return (self.resolve_property(entity, &segments[index..]).await?)
                            .ok_or_else(not_found);
                    }
                },
            };
            parent = Some(match (&segment.id, entity) {
                (Some(id), _) if is_collection => self.find_entity(entity, kind, id).await?,
                (None, Some(entity)) if !is_collection => OwnedEntity::Listed(
                    entity
                        .list_related(self.catalog, kind)
                        .pop()
                        .ok_or_else(not_found)?,
                ),
                (None, _) if index + 1 == segments.len() => {
                    let options = Options::parse(kind, true, parameters)?;
                    return Ok(Resource::Json(
                        self.build_collection(entity, kind, &options, url, None)
                            .await?
                            .into(),
                    ));
                }
                _ => {
                    return Err(ApiError::invalid(format!(
                        "the path segment {:?} needs an id only if it is a collection",
                        segment.name
                    )));
                }
            });
        }
        let entity = parent
            .as_ref()
            .ok_or_else(|| ApiError::not_found("the path is empty"))?
            .as_entity();
        let options = Options::parse(entity.get_kind(), false, parameters)?;
        self.build_entity(entity, &options)
            .await
            .map(Resource::Json)
    }

    /// Returns the property that the first of `segments` names, or the member that the others lead to.
    async fn resolve_property(
        &mut self,
        entity: Entity<'_>,
        segments: &[Segment],
    ) -> ApiResult<Option<Resource>> {
        let mut names = Vec::from_iter(segments.iter().map(|segment| segment.name.as_str()));
        let is_raw = names.pop_if(|name| *name == "$value").is_some();
        let property = match (entity, &names[..]) {
            (Entity::Datastream(datastream), ["phenomenonTime"]) => {
                self.read_phenomenon_time(datastream).await?
            }
            (_, [name, ..])
                if *name == "id" || entity.get_kind().list_properties().contains(name) =>
            {
                entity.get_property(self.catalog, name)
            }
            _ => return Ok(None),
        };
        let member = (names[1..].iter()).try_fold(&property, |value, name| value.get(name));
        Ok(member.map(|value| match is_raw {
            _ if value.is_null() => Resource::NullProperty,
            true => Resource::RawValue(value.clone()),
            false => Resource::Json(json!({ names[names.len() - 1]: value })),
        }))
    }

    async fn find_entity(
        &mut self,
        parent: Option<Entity<'_>>,
        kind: Kind,
        id: &str,
    ) -> ApiResult<OwnedEntity> {
        let catalog = self.catalog;
        let entity = if kind == Kind::Observation {
            match parse_observation_id(catalog, id) {
                Some((datastream, key))
                    if parent.is_none()
                        || list_datastreams(catalog, parent).contains(&datastream) =>
                {
                    self.find_observation(datastream, key)
                        .await?
                        .map(|(reading, row)| OwnedEntity::Observation(datastream, reading, row))
                }
                _ => None,
            }
        } else {
            match parent {
                None => Entity::find(catalog, kind, id)?,
                Some(parent) => Entity::find(catalog, kind, id)?.filter(|found| {
                    let (id, related) =
                        (found.format_id(catalog), parent.list_related(catalog, kind));
                    related.iter().any(|entity| entity.format_id(catalog) == id)
                }),
            }
            .map(OwnedEntity::Listed)
        };
        entity.ok_or_else(|| match self.quorum_status.has_quorum() {
            true => ApiError::not_found(format!(
                "{} has no entity with id {id:?}",
                kind.get_set_name()
            )),
            false => ApiError::no_quorum("the sensor's cell has no quorum"),
        })
    }

    /// Returns the members that represent a collection: at the top level, or as the expansion `relation_name`.
    async fn build_collection(
        &mut self,
        parent: Option<Entity<'_>>,
        kind: Kind,
        options: &Options,
        url: &str,
        relation_name: Option<&str>,
    ) -> ApiResult<Map<String, Value>> {
        options.filter.check_ids(self.catalog, kind)?;
        let (entities, total_count, mut has_more): (Vec<OwnedEntity>, _, _) = if kind
            == Kind::Observation
        {
            let is_of_sites = !matches!(parent, Some(Entity::Datastream(_)));
            let datastreams = list_datastreams(self.catalog, parent);
            let cells = BTreeSet::from_iter(
                datastreams
                    .iter()
                    .map(|datastream| datastream.sensor.cell()),
            );
            let page = self
                .read_observations(datastreams, options, is_of_sites)
                .await?;
            // A cell without a quorum can have a selected datastream that the catalog lacks.
            for (cell, as_of_ms) in self.catalog_quorum_status.list_times() {
                if is_of_sites && as_of_ms.is_none() && (parent.is_none() || cells.contains(&cell))
                {
                    self.quorum_status.add_time(cell, None);
                }
            }
            let entities = page.observations.into_iter();
            let entities = entities.map(|(datastream, reading, row)| {
                OwnedEntity::Observation(datastream, reading, row)
            });
            (entities.collect(), page.total_count, page.has_more)
        } else {
            let entities = self.list_entities(parent, kind, options)?;
            let page = entities.iter().skip(options.skip).take(options.top);
            let total_count = options.has_count.then_some(entities.len() as u64);
            (
                page.copied().map(OwnedEntity::Listed).collect(),
                total_count,
                options.skip + options.top < entities.len(),
            )
        };
        let max_work_count = MAX_WORK_COUNT * if relation_name.is_some() { 2 } else { 1 };
        let mut values = Vec::new();
        for entity in &entities {
            if self.work_count >= max_work_count && !values.is_empty() {
                has_more = true;
                break;
            }
            values.push(self.build_entity(entity.as_entity(), options).await?);
        }
        let mut next_parameters = options.parameters.clone();
        (next_parameters.0).retain(|(name, _)| name != "$skip" && name != "$count");
        let next_query =
            entities[..values.len()]
                .last()
                .filter(|_| has_more)
                .map(|last| match last {
                    OwnedEntity::Listed(_) => next_parameters
                        .encode_with("$skip", &(options.skip + values.len()).to_string()),
                    OwnedEntity::Observation(datastream, reading, _) => next_parameters
                        .encode_with(
                            "$skiptoken",
                            &encode_cursor(&(datastream, ReadingKey::new(reading))),
                        ),
                });
        if options.is_data_array {
            values = self.build_data_arrays(&entities[..values.len()], options);
        }
        let prefix = relation_name.unwrap_or_default();
        let mut members =
            Map::from_iter([(relation_name.unwrap_or("value").into(), values.into())]);
        members.extend(total_count.map(|count| (format!("{prefix}@iot.count"), count.into())));
        members.extend(next_query.map(|query| {
            (
                format!("{prefix}@iot.nextLink"),
                format!("{url}?{}", query.replace('+', "%20")).into(),
            )
        }));
        Ok(members)
    }

    /// Returns one array of the selected properties' values for each span of `observations`.
    fn build_data_arrays(&self, observations: &[OwnedEntity], options: &Options) -> Vec<Value> {
        let names = ["id"].iter().chain(Kind::Observation.list_properties());
        let mut components = Vec::from_iter(names.filter(|name| options.is_selected(name)));
        components.sort_by_key(|name| {
            (options.select.iter().flatten()).position(|selected| selected == *name)
        });
        let mut arrays = BTreeMap::<Datastream, Vec<Value>>::new();
        for entity in observations.iter().map(OwnedEntity::as_entity) {
            if let Entity::Observation(datastream, ..) = entity {
                let values = components
                    .iter()
                    .map(|name| entity.get_property(self.catalog, name));
                arrays.entry(datastream).or_default().push(values.collect());
            }
        }
        let describe_array = |(datastream, rows): (Datastream, Vec<Value>)| {
            json!({
                "Datastream@iot.navigationLink": self.format_self_link(Entity::Datastream(datastream)),
                "components": components,
                "dataArray@iot.count": rows.len(),
                "dataArray": rows,
            })
        };
        arrays.into_iter().map(describe_array).collect()
    }

    fn format_self_link(&self, entity: Entity<'_>) -> String {
        let id = match entity {
            Entity::Datastream(datastream) => datastream.format_permanent_id(self.catalog),
            _ => entity.format_id(self.catalog),
        };
        let id = encode_url_text(&id.replace('\'', "''"));
        format!(
            "{}/{}('{id}')",
            self.root_url,
            entity.get_kind().get_set_name()
        )
    }

    fn list_entities(
        &mut self,
        parent: Option<Entity<'_>>,
        kind: Kind,
        options: &Options,
    ) -> ApiResult<Vec<Entity<'static>>> {
        let catalog = self.catalog;
        let mut entities = parent.map_or_else(
            || Entity::list_all(catalog, kind),
            |parent| parent.list_related(catalog, kind),
        );
        self.visited_count += if matches!(parent, Some(Entity::ObservedProperty(_))) {
            catalog.sensors.len()
        } else {
            entities.len()
        };
        if self.visited_count > MAX_VISITED_COUNT {
            return Err(ApiError::limit_exceeded(format!(
                "$expand visits more than {MAX_VISITED_COUNT} entities; lower $top"
            )));
        }
        entities.retain(|entity| options.filter.matches(catalog, *entity));
        // Stable sorts from the last key to the first order by all keys.
        for SortKey {
            path,
            is_descending,
        } in options.sort_keys.iter().rev()
        {
            let mut keyed: Vec<_> = entities
                .into_iter()
                .map(|entity| (path.list_sort_values(catalog, entity), entity))
                .collect();
            keyed.sort_by(|left, right| {
                let order = left.0.partial_cmp(&right.0).unwrap_or(Ordering::Equal);
                if *is_descending {
                    order.reverse()
                } else {
                    order
                }
            });
            entities = keyed.into_iter().map(|(_, entity)| entity).collect();
        }
        Ok(entities)
    }

    fn build_entity<'s>(
        &'s mut self,
        entity: Entity<'s>,
        options: &'s Options,
    ) -> BoxFuture<'s, ApiResult<Value>> {
        async move {
            self.work_count += 1;
            let (catalog, kind) = (self.catalog, entity.get_kind());
            let (id, self_link) = (entity.format_id(catalog), self.format_self_link(entity));
            if self.is_reference {
                return Ok(json!({ "@iot.selfLink": self_link }));
            }
            let mut members = Map::new();
            for (name, value) in [("id", &id), ("selfLink", &self_link)]
                .into_iter()
                .filter(|(name, _)| options.is_selected(name))
            {
                members.insert(format!("@iot.{name}"), value.as_str().into());
            }
            for name in kind
                .list_properties()
                .iter()
                .filter(|name| options.is_selected(name))
            {
                members.insert((*name).into(), entity.get_property(catalog, name));
            }
            // It takes two reads, so only a request that names it gets it.
            if let Entity::Datastream(datastream) = entity
                && options.select.is_some()
                && options.is_selected("phenomenonTime")
            {
                members.insert(
                    "phenomenonTime".into(),
                    self.read_phenomenon_time(datastream).await?,
                );
            }
            for relation in kind
                .list_relations()
                .filter(|relation| options.is_selected(relation.name))
            {
                members.insert(
                    format!("{}@iot.navigationLink", relation.name),
                    format!("{self_link}/{}", relation.name).into(),
                );
            }
            for (relation, nested) in &options.expansions {
                if relation.is_collection {
                    let url = format!("{self_link}/{}", relation.name);
                    members.extend(
                        self.build_collection(
                            Some(entity),
                            relation.target,
                            nested,
                            &url,
                            Some(relation.name),
                        )
                        .await?,
                    );
                } else if let Some(related) = entity.list_related(catalog, relation.target).pop() {
                    members.insert(
                        relation.name.into(),
                        self.build_entity(related, nested).await?,
                    );
                }
            }
            Ok(members.into())
        }
        .boxed()
    }
}

/// Returns the spans whose Observations belong to `parent`, or all if there is none.
fn list_datastreams(catalog: &Catalog, parent: Option<Entity<'_>>) -> Vec<Datastream> {
    match parent {
        Some(Entity::Datastream(datastream)) => datastream.list_spans(catalog),
        Some(Entity::FeatureOfInterest(site)) => Datastream::list_at_site(catalog, site).collect(),
        _ => Datastream::list_all(catalog, &catalog.sensors).collect(),
    }
}
