//! Collects the values of the report's figures.

use std::collections::BTreeMap;

use pastnet_evidence::{Reading, Verdict};
use pastnet_protocol::{Payload, SensorId};
use pastnet_rows::Buckets;
pub(crate) use pastnet_rows::Extent;

/// The most sensors that get plots.
pub(crate) const MAX_PLOTTED_SENSORS: usize = 24;

/// One channel's values by time bucket and verdict.
pub(crate) type Plot = Buckets<Verdict, (), 1500>;

/// The plots of an exhibit, by sensor and channel.
#[derive(Debug, Default)]
pub(crate) struct Plots(BTreeMap<SensorId, Vec<Plot>>);

impl Plots {
    pub fn add_readings<'a>(
        &mut self,
        sensor: SensorId,
        readings: impl Iterator<Item = &'a Reading>,
    ) {
        if self.0.len() == MAX_PLOTTED_SENSORS && !self.0.contains_key(&sensor) {
            return;
        }
        let channels = self.0.entry(sensor).or_default();
        for reading in readings {
            let Ok(payload) = Payload::decode(&reading.payload) else {
                continue;
            };
            if channels.len() < payload.values().len() {
                channels.resize_with(payload.values().len(), Plot::default);
            }
            for (plot, value) in channels.iter_mut().zip(payload.values()) {
                let Some(value) = value.map(|value| value.to_f64()) else {
                    continue;
                };
                plot.add_extent(
                    reading.verdict,
                    Extent::new(reading.timestamp_ms, value, ()),
                );
            }
        }
    }

    pub(crate) fn list_channels(&self, sensor: SensorId) -> &[Plot] {
        self.0.get(&sensor).map_or(&[], Vec::as_slice)
    }
}
