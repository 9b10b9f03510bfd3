//! Sensor definitions, which are signed in batches.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use pastnet_protocol::{MAX_WINDOW_LENGTH, SensorId};
use serde::{Deserialize, Serialize};

use super::Coordinates;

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
}

/// Up to [`MAX_BATCH_SENSORS`] sensors of one cell, with consecutive ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "EncodedBatch", into = "EncodedBatch")]
pub struct SensorBatch {
    pub first_sensor: SensorId,
    pub sensors: Vec<Sensor>,
}

impl SensorBatch {
    /// Splits `sensors`, whose ids are consecutive from `first_sensor`, into full batches.
    pub fn split_sensors(first_sensor: SensorId, sensors: &[Sensor]) -> impl Iterator<Item = Self> {
        let first_ids = (first_sensor.0..).step_by(MAX_BATCH_SENSORS);
        (sensors.chunks(MAX_BATCH_SENSORS).zip(first_ids)).map(|(chunk, id)| Self {
            first_sensor: SensorId(id),
            sensors: chunk.to_vec(),
        })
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
        match self.sensors.iter().find(is_invalid) {
            Some(sensor) => Err(format!(
                "sensor {:?} needs sample_period_ms above 0 and window_length 1 to {MAX_WINDOW_LENGTH}",
                sensor.name
            )),
            None => Ok(()),
        }
    }
}

/// Name, site, index into `variable_lists`, sample period, window length, installation time,
/// latitude and longitude, predecessor. An array takes a quarter of the bytes of an object.
type EncodedSensor = (
    String,
    String,
    usize,
    u64,
    u8,
    u64,
    Option<(f64, f64)>,
    Option<SensorId>,
);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EncodedBatch {
    first_sensor: SensorId,
    variable_lists: Vec<Arc<[Variable]>>,
    sensors: Vec<EncodedSensor>,
}

impl From<SensorBatch> for EncodedBatch {
    fn from(batch: SensorBatch) -> Self {
        let mut variable_lists = Vec::new();
        let mut list_indices = HashMap::new();
        let encode_sensor = |sensor: Sensor| {
            let list_index =
                *list_indices
                    .entry(sensor.variables)
                    .or_insert_with_key(|variables| {
                        variable_lists.push(Arc::clone(variables));
                        variable_lists.len() - 1
                    });
            (
                sensor.name,
                sensor.site,
                list_index,
                sensor.sample_period_ms,
                sensor.window_length,
                sensor.installed_at_ms,
                sensor
                    .coordinates
                    .map(|point| (point.latitude, point.longitude)),
                sensor.predecessor,
            )
        };
        let sensors = batch.sensors.into_iter().map(encode_sensor).collect();
        Self {
            first_sensor: batch.first_sensor,
            variable_lists,
            sensors,
        }
    }
}

impl TryFrom<EncodedBatch> for SensorBatch {
    type Error = String;

    fn try_from(batch: EncodedBatch) -> Result<Self, String> {
        let mut sensors = Vec::with_capacity(batch.sensors.len());
        for (
            name,
            site,
            list_index,
            sample_period_ms,
            window_length,
            installed_at_ms,
            point,
            predecessor,
        ) in batch.sensors
        {
            let Some(variables) = batch.variable_lists.get(list_index).cloned() else {
                return Err(format!(
                    "sensor {name:?} names the undefined variable list {list_index}"
                ));
            };
            sensors.push(Sensor {
                name,
                site,
                coordinates: point.map(|(latitude, longitude)| Coordinates {
                    latitude,
                    longitude,
                }),
                variables,
                sample_period_ms,
                window_length,
                installed_at_ms,
                predecessor,
            });
        }
        Ok(Self {
            first_sensor: batch.first_sensor,
            sensors,
        })
    }
}
