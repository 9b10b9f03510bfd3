//! Plots of any number of readings in bounded memory, as inline SVG.

use std::collections::BTreeMap;

use maud::{Markup, html};
use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Reading, Verdict};
use pastnet_protocol::{Payload, SensorId};

use crate::Gap;

/// The most sensors that get plots.
pub(super) const MAX_PLOTTED_SENSORS: usize = 24;
const MAX_BUCKETS: usize = 1500;
const WIDTH: f64 = 640.0;
const HEIGHT: f64 = 150.0;

/// The extent in time and value of some readings.
#[derive(Clone, Copy, Debug)]
struct Extent {
    first_ms: u64,
    last_ms: u64,
    minimum: f64,
    maximum: f64,
}

impl Extent {
    fn merge(self, other: Self) -> Self {
        Self {
            first_ms: self.first_ms.min(other.first_ms),
            last_ms: self.last_ms.max(other.last_ms),
            minimum: self.minimum.min(other.minimum),
            maximum: self.maximum.max(other.maximum),
        }
    }
}

/// One channel's values in time buckets that double in width whenever there are too many.
#[derive(Debug, Default)]
pub(super) struct Plot {
    /// A bucket is `2^width_bits` milliseconds wide.
    width_bits: u32,
    /// By bucket number and verdict.
    buckets: BTreeMap<(u64, Verdict), Extent>,
}

impl Plot {
    fn add_extent(&mut self, verdict: Verdict, extent: Extent) {
        let key = (extent.first_ms >> self.width_bits, verdict);
        match self.buckets.last_entry().filter(|last| *last.key() == key) {
            Some(mut last) => *last.get_mut() = last.get().merge(extent),
            None => {
                self.buckets
                    .entry(key)
                    .and_modify(|bucket| *bucket = bucket.merge(extent))
                    .or_insert(extent);
            }
        }
        if self.buckets.len() > MAX_BUCKETS {
            self.width_bits += 1;
            for ((_, verdict), extent) in std::mem::take(&mut self.buckets) {
                self.add_extent(verdict, extent);
            }
        }
    }

    /// Draws each bucket as a bar from its least to its greatest value, over the shaded `gaps`.
    pub fn render(&self, gaps: &[Gap], compromise_time_ms: Option<u64>) -> Markup {
        let Some(total) = self.buckets.values().copied().reduce(Extent::merge) else {
            return html! { p { "No values." } };
        };
        let round = |coordinate: f64| (coordinate * 10.0).round() / 10.0;
        let get_x = |time_ms: u64| {
            let offset_ms = time_ms.clamp(total.first_ms, total.last_ms) - total.first_ms;
            round(WIDTH * offset_ms as f64 / (total.last_ms - total.first_ms).max(1) as f64)
        };
        let value_span = total.maximum - total.minimum;
        let get_y = |value: f64| {
            round(
                HEIGHT
                    * if value_span > 0.0 {
                        (total.maximum - value) / value_span
                    } else {
                        0.5
                    },
            )
        };
        let mut paths: BTreeMap<&str, String> = BTreeMap::new();
        for ((_, verdict), extent) in &self.buckets {
            let bar = format!(
                "M{} {}V{}",
                get_x(extent.first_ms),
                get_y(extent.maximum),
                get_y(extent.minimum)
            );
            paths.entry(verdict.name()).or_default().push_str(&bar);
        }
        html! {
            svg viewBox="-80 -8 730 180" role="img" aria-label="Values over time" {
                @for gap in gaps {
                    rect.gap x=(get_x(gap.from_ms)) width=(round(get_x(gap.to_ms) - get_x(gap.from_ms))) height=(HEIGHT) {}
                }
                rect.frame width=(WIDTH) height=(HEIGHT) {}
                @for (name, path) in &paths { path class=(name) d=(path) {} }
                @if let Some(time_ms) = compromise_time_ms.filter(|time_ms| (total.first_ms..=total.last_ms).contains(time_ms)) {
                    line.compromise x1=(get_x(time_ms)) x2=(get_x(time_ms)) y2=(HEIGHT) {}
                }
                text x="-6" y="4" text-anchor="end" { (total.maximum as f32) }
                text x="-6" y=(HEIGHT) text-anchor="end" { (total.minimum as f32) }
                text y=(HEIGHT + 16.0) { (format_timestamp(total.first_ms)) }
                text x=(WIDTH) y=(HEIGHT + 16.0) text-anchor="end" { (format_timestamp(total.last_ms)) }
            }
        }
    }
}

/// The plots of an exhibit, by sensor and channel.
#[derive(Debug, Default)]
pub(crate) struct Plots(BTreeMap<SensorId, Vec<Plot>>);

impl Plots {
    /// Adds the values of `readings`, except those of conflicting readings.
    pub fn add_readings(&mut self, sensor: SensorId, readings: &[Reading]) {
        if self.0.len() == MAX_PLOTTED_SENSORS && !self.0.contains_key(&sensor) {
            return;
        }
        let channels = self.0.entry(sensor).or_default();
        for reading in readings
            .iter()
            .filter(|reading| reading.verdict != Verdict::Conflict)
        {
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
                let time_ms = reading.timestamp_ms;
                plot.add_extent(
                    reading.verdict,
                    Extent {
                        first_ms: time_ms,
                        last_ms: time_ms,
                        minimum: value,
                        maximum: value,
                    },
                );
            }
        }
    }

    pub(super) fn list_channels(&self, sensor: SensorId) -> &[Plot] {
        self.0.get(&sensor).map_or(&[], Vec::as_slice)
    }
}
