//! The ids of Datastreams and Observations.
//!
//! A Datastream's permanent id depends only on its device, channel, site, variable and unit. `SENSOR:CHANNEL` is
//! its id as long as no record has given the channel another of those, and is refused from then on. Records are
//! never removed and a token's scope is ignored, so no id can pass to another Datastream.

use std::collections::BTreeSet;

use axum::http::StatusCode;
use pastnet_client::rows::list_descriptions;
use pastnet_evidence::{Sensor, SeriesEffect};
use pastnet_protocol::SensorId;
use pastnet_replica::ReadingKey;

use super::{Datastream, Kind, encode_url_text};
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::scope::list_recorded_descriptions;
use crate::sensor_things::options::Segment;

/// The channel or `None` if it is derived, and the site's id, the variable's id and the unit.
type Key<'a> = (Option<usize>, [&'a str; 3]);

fn get_measured_key(description: &Sensor, channel: usize) -> Option<Key<'_>> {
    let unit = &description.variables.get(channel)?.unit;
    let (site_id, variable_id) = (
        description.get_site_id(),
        description.get_variable_id(channel),
    );
    Some((Some(channel), [site_id, variable_id, unit]))
}

/// Returns the spans of the channel that `id` starts with, and what follows the channel's `@`.
fn find_channel_spans<'a>(
    catalog: &Catalog,
    id: &'a str,
) -> Option<(Vec<Datastream>, Option<&'a str>)> {
    let (name, channel) = id.rsplit_once(':')?;
    let suffix = channel.split_once('@').map(|(_, suffix)| suffix);
    let channel_id = &id[..id.len() - suffix.map_or(0, |it| it.len() + 1)];
    let sensors = [catalog.find_sensor(name)?];
    let spans = Datastream::list_all(catalog, &sensors);
    Some((
        Vec::from_iter(spans.filter(|it| it.format_channel(catalog) == channel_id)),
        suffix,
    ))
}

impl Datastream {
    /// Returns what the spans of one Datastream of a sensor have in common. `None` if the channel does not exist.
    pub(super) fn get_key(self, catalog: &Catalog) -> Option<Key<'_>> {
        let time_ms = self.to_ms.checked_sub(1)?;
        let description = catalog.registry.get_sensor_at(self.sensor, time_ms)?;
        if self.derived_digest.is_none() {
            return get_measured_key(description, self.channel);
        }
        let variable = &self.get_derived_span(catalog)?.variable;
        Some((
            None,
            [description.get_site_id(), &variable.name, &variable.unit],
        ))
    }

    /// Returns whether any record, in force or not, gives the channel a second site, variable or unit.
    fn has_ambiguous_channel(self, catalog: &Catalog) -> bool {
        let registry = &*catalog.registry;
        let recorded = match registry.list_amendments(self.sensor).is_empty() {
            true => Vec::new(),
            false => list_recorded_descriptions(registry, self.sensor),
        };
        let descriptions =
            (list_descriptions(registry, self.sensor).map(|(_, it)| it)).chain(&recorded);
        let Some(span) = self.get_derived_span(catalog) else {
            let keys = descriptions.filter_map(|it| get_measured_key(it, self.channel));
            return BTreeSet::from_iter(keys).len() > 1;
        };
        let history = registry.list_series_history(self.sensor).into_iter();
        let mut targets = history.filter_map(|record| registry.get_series_target(record));
        BTreeSet::from_iter(descriptions.map(Sensor::get_site_id)).len() > 1
            || targets.any(|target| {
                matches!(&target.entry.effect, SeriesEffect::Rating(rating)
                    if rating.variable == span.variable.name && rating.unit != span.variable.unit)
            })
    }

    /// Parses `SENSOR:CHANNEL`, a permanent id, or `SENSOR:CHANNEL@END_MS`, which earlier releases gave to a span
    /// that had ended. Returns the latest span. Fails if `id` is ambiguous.
    pub(super) fn find(catalog: &Catalog, id: &str) -> ApiResult<Option<Self>> {
        let (spans, suffix) = find_channel_spans(catalog, id).unwrap_or_default();
        if suffix.is_none() && spans.iter().any(|it| it.has_ambiguous_channel(catalog)) {
            let ids = BTreeSet::from_iter(spans.iter().map(|it| it.format_permanent_id(catalog)));
            return Err(ApiError::new(
                StatusCode::CONFLICT,
                "ambiguous_id",
                format!(
                    "the Datastream id {id:?} is ambiguous, because the site, variable or unit has changed; expected one of {ids:?}"
                ),
            ));
        }
        let span = spans.into_iter().find(|it| {
            suffix.is_none_or(|end| {
                end == it.to_ms.to_string() || id == it.format_permanent_id(catalog)
            })
        });
        Ok(span.map(|it| it.get_latest_span(catalog)))
    }

    /// Returns `SENSOR:CHANNEL`. `CHANNEL` is `derived-VARIABLE` for a derived variable.
    pub(super) fn format_channel(self, catalog: &Catalog) -> String {
        let name = &catalog.get_sensor(self.sensor).name;
        match self.get_derived_span(catalog) {
            // The last colon ends the sensor's name.
            Some(span) => format!(
                "{name}:derived-{}",
                encode_url_text(&span.variable.name).replace(':', "%3A")
            ),
            None => format!("{name}:{}", self.channel),
        }
    }

    /// Returns `SENSOR:CHANNEL@DIGEST`, which links use.
    pub fn format_permanent_id(self, catalog: &Catalog) -> String {
        let mut hasher = blake3::Hasher::new();
        for label in self.get_key(catalog).unwrap_or_default().1 {
            hasher
                .update(&(label.len() as u64).to_be_bytes())
                .update(label.as_bytes());
        }
        let digest = hex::encode(&hasher.finalize().as_bytes()[..8]);
        format!("{}@{digest}", self.format_channel(catalog))
    }

    pub(super) fn format_id(self, catalog: &Catalog) -> String {
        match self.has_ambiguous_channel(catalog) {
            true => self.format_permanent_id(catalog),
            false => self.format_channel(catalog),
        }
    }
}

/// Parses `SENSOR:CHANNEL:TIMESTAMP_MS-INDEX-PAYLOAD_DIGEST`, whose timestamp selects the span. Earlier releases
/// added `@END_MS` to `CHANNEL`.
pub fn parse_observation_id(catalog: &Catalog, id: &str) -> Option<(Datastream, ReadingKey)> {
    let (channel_id, key) = split_observation_id(id)?;
    let (spans, suffix) = find_channel_spans(catalog, channel_id)?;
    let span = spans.into_iter().find(|it| {
        (it.from_ms..it.to_ms).contains(&key.timestamp_ms)
            && suffix.is_none_or(|end| end == it.to_ms.to_string())
    });
    Some((span?, key))
}

/// Returns `SENSOR:CHANNEL` and the key, which is short if `PAYLOAD_DIGEST` has 8 digits instead of 32.
pub fn split_observation_id(id: &str) -> Option<(&str, ReadingKey)> {
    let (datastream, key) = id.rsplit_once(':')?;
    let [timestamp_ms, index, digest] = key.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    let (digest, suffix) = digest.split_at_checked(8)?;
    let key = ReadingKey {
        timestamp_ms: timestamp_ms.parse().ok()?,
        index: index.parse().ok()?,
        payload_digest: u32::from_str_radix(digest, 16).ok()?,
        digest_suffix: match suffix {
            "" => None,
            _ => Some(hex::FromHex::from_hex(suffix).ok()?),
        },
    };
    Some((datastream, key))
}

/// Fails if `id` names an entity of `kind` that has another id now, since a filter on it would silently match nothing.
pub fn check_compared_id(catalog: &Catalog, kind: Kind, id: &str) -> ApiResult<()> {
    let expected = match kind {
        Kind::Datastream => Datastream::find(catalog, id)?.map(|it| it.format_id(catalog)),
        Kind::Observation => (parse_observation_id(catalog, id).zip(id.rsplit_once(':')))
            .map(|((span, _), (_, key))| format!("{}:{key}", span.format_channel(catalog))),
        _ => None,
    };
    expected.filter(|it| it != id).map_or(Ok(()), |expected| {
        Err(ApiError::invalid(format!(
            "$filter has the id {id:?}; expected {expected:?}"
        )))
    })
}

/// Returns the sensor of the Datastream or Observation that `segment` names.
pub fn find_sensor(catalog: &Catalog, segment: &Segment) -> ApiResult<SensorId> {
    let id = segment.id.as_deref().unwrap_or_default();
    let span =
        Datastream::find(catalog, id)?.or_else(|| Some(parse_observation_id(catalog, id)?.0));
    span.map(|span| span.sensor).ok_or_else(|| {
        ApiError::not_found(format!("{} has no entity with id {id:?}", segment.name))
    })
}
