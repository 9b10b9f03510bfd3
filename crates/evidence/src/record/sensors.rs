//! Sensor definitions, which are signed in batches.

use std::borrow::Borrow;
use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use pastnet_protocol::{MAX_WINDOW_LENGTH, SensorId};
use serde::{Deserialize, Serialize};

use super::content::EntryText;
use super::entries::decode_value;
use super::{Attributes, Coordinates, StableIds};

/// The most sensors that one record may define.
pub const MAX_BATCH_SENSORS: usize = 1024;

/// What one channel of a sensor measures.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Variable {
    pub name: String,
    pub unit: String,
}

/// One device. A site is the set of sensors that have the same `site`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sensor {
    pub name: String,
    pub site: String,
    pub coordinates: Option<Coordinates>,
    /// One for each channel, in the order of a reading's values.
    pub variables: Arc<[Variable]>,
    pub sample_period_ms: u64,
    pub window_length: u8,
    pub installed_at_ms: u64,
    /// The device that this one replaced at its site.
    pub predecessor: Option<SensorId>,
    pub attributes: Attributes,
    #[serde(default, skip_serializing_if = "StableIds::is_empty")]
    pub ids: StableIds,
}

/// Up to [`MAX_BATCH_SENSORS`] sensors of one cell, with consecutive ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SensorBatch {
    pub first_sensor: SensorId,
    /// The cell's key epoch as the signer knew it. No state of these sensors is issued for an earlier
    /// one, so they need no earlier rekey message.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub key_epoch: u16,
    /// `None` if the entry is withheld, or states that the id has no definition.
    #[serde(skip)]
    pub sensors: Vec<Option<Sensor>>,
}

fn is_zero(value: &u16) -> bool {
    *value == 0
}

impl SensorBatch {
    /// Returns the batch that defines `sensors`, with consecutive ids from `first_sensor`.
    pub fn new(first_sensor: SensorId, sensors: impl IntoIterator<Item = Sensor>) -> Self {
        Self {
            first_sensor,
            key_epoch: 0,
            sensors: sensors.into_iter().map(Some).collect(),
        }
    }

    /// Iterates over the ids that the batch covers.
    pub fn list_ids(&self) -> impl Iterator<Item = SensorId> + use<> {
        (self.first_sensor.0..)
            .take(self.sensors.len())
            .map(SensorId)
    }

    /// Returns whether both batches cover some id.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (numbers, other_numbers) = (self.get_numbers(), other.get_numbers());
        self.first_sensor.cell() == other.first_sensor.cell()
            && numbers.start < other_numbers.end
            && other_numbers.start < numbers.end
    }

    /// Returns the sensors' numbers within their cell.
    pub(crate) fn get_numbers(&self) -> Range<usize> {
        let first_number = self.first_sensor.number() as usize;
        first_number..first_number + self.sensors.len()
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        let count = self.sensors.len();
        if !(1..=MAX_BATCH_SENSORS).contains(&count) {
            return Err(format!(
                "a batch has {count} sensors; expected 1 to {MAX_BATCH_SENSORS}"
            ));
        }
        let last_sensor = self
            .first_sensor
            .0
            .checked_add(count as u32 - 1)
            .map(SensorId);
        if last_sensor.map(|sensor| sensor.cell()) != Some(self.first_sensor.cell()) {
            return Err(format!(
                "the batch from sensor {} exceeds its cell",
                self.first_sensor.0
            ));
        }
        let is_invalid = |sensor: &&Sensor| {
            sensor.sample_period_ms == 0
                || !(1..=MAX_WINDOW_LENGTH).contains(&usize::from(sensor.window_length))
        };
        match self.sensors.iter().flatten().find(is_invalid) {
            Some(sensor) => Err(format!(
                "sensor {:?} needs sample_period_ms above 0 and window_length 1 to {MAX_WINDOW_LENGTH}",
                sensor.name
            )),
            None => Ok(()),
        }
    }
}

/// Name, site, variables, sample period, window length, installation time, latitude and longitude,
/// predecessor, attributes, and the stable ids unless they are empty. An array takes a third of the
/// bytes of an object.
#[derive(Serialize, Deserialize)]
struct EncodedSensor<T, A, I: Borrow<StableIds>>(
    T,
    T,
    Vec<(T, T)>,
    u64,
    u8,
    u64,
    Option<(f64, f64)>,
    Option<SensorId>,
    A,
    #[serde(
        default,
        skip_serializing_if = "has_no_ids",
        bound(deserialize = "I: Default + Deserialize<'de>")
    )]
    I,
);

fn has_no_ids(ids: &impl Borrow<StableIds>) -> bool {
    ids.borrow().is_empty()
}

type DecodedSensor = EncodedSensor<String, Attributes, StableIds>;

impl SensorBatch {
    /// Iterates over the values of the entries.
    pub(super) fn list_entries(&self) -> impl Iterator<Item = impl Serialize> {
        self.sensors.iter().map(|sensor| {
            let sensor = sensor.as_ref()?;
            let variables = sensor.variables.iter();
            Some(EncodedSensor(
                &sensor.name,
                &sensor.site,
                Vec::from_iter(variables.map(|variable| (&variable.name, &variable.unit))),
                sensor.sample_period_ms,
                sensor.window_length,
                sensor.installed_at_ms,
                sensor
                    .coordinates
                    .map(|point| (point.latitude, point.longitude)),
                sensor.predecessor,
                &sensor.attributes,
                &sensor.ids,
            ))
        })
    }

    /// Sets `sensors`. Equal variable lists share one allocation.
    pub(super) fn decode_entries(&mut self, entries: &[EntryText<'_>]) -> serde_json::Result<()> {
        let mut variable_lists = HashSet::<Arc<[Variable]>>::new();
        let mut decode_sensor = |encoded: DecodedSensor| {
            let EncodedSensor(
                name,
                site,
                variables,
                sample_period_ms,
                window_length,
                installed_at_ms,
                point,
                predecessor,
                attributes,
                ids,
            ) = encoded;
            let variables = variables
                .into_iter()
                .map(|(name, unit)| Variable { name, unit });
            let variables: Arc<[Variable]> = variables.collect();
            let variables = variable_lists.get(&variables).cloned().unwrap_or_else(|| {
                variable_lists.insert(Arc::clone(&variables));
                variables
            });
            Sensor {
                name,
                site,
                coordinates: point.map(Coordinates::from),
                variables,
                sample_period_ms,
                window_length,
                installed_at_ms,
                predecessor,
                attributes,
                ids,
            }
        };
        self.sensors.reserve_exact(entries.len());
        for entry in entries {
            let encoded = decode_value::<Option<DecodedSensor>>(entry)?;
            self.sensors.push(encoded.flatten().map(&mut decode_sensor));
        }
        Ok(())
    }
}
