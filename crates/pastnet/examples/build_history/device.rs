//! The readings of one device, as a function of the hour.

use std::ops::Range;

use pastnet_fleet::generate_value;
use pastnet_protocol::{Decimal, SensorId};

use crate::plan::HOUR_MS;
use crate::readings_file::DatedSeries;
use crate::season::Gauge;
use crate::signal::{Signal, mix_bits};

#[derive(Clone, Copy)]
pub struct Reading {
    pub index: u32,
    pub timestamp_ms: u64,
    pub received_s: u32,
    pub value: Decimal,
}

impl Reading {
    /// Returns a reading that is received 50 ms after `timestamp_ms`.
    pub fn new(index: u32, timestamp_ms: u64, value: Decimal) -> Self {
        Self {
            index,
            timestamp_ms,
            received_s: ((timestamp_ms + 50) / 1000) as u32,
            value,
        }
    }
}

#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// The values of a simulated sensor.
    Plain,
    /// The same, for only the first sample period of each hour.
    PlainHourly,
    Season(Gauge),
    Signal(Signal),
    Dated(&'a DatedSeries),
}

pub struct Device<'a> {
    pub id: SensorId,
    pub is_successor: bool,
    pub period_ms: u64,
    /// The start of hour 0.
    pub origin_ms: u64,
    /// The timestamps of a [`Source::Signal`].
    pub reporting_ms: Range<u64>,
    pub source: Source<'a>,
}

impl Device<'_> {
    /// Replaces the contents of `readings` with those whose timestamps are in `hour`, ascending.
    pub fn generate_readings(&self, hour: u32, readings: &mut Vec<Reading>) {
        readings.clear();
        let start_ms = self.origin_ms + u64::from(hour) * HOUR_MS;
        let hourly_count = (HOUR_MS / self.period_ms) as u32;
        let list_samples = |count: u32| {
            let first_ms = start_ms + self.id.get_phase_ms() % self.period_ms;
            (0..count).map(move |offset| {
                let timestamp_ms = first_ms + u64::from(offset) * self.period_ms;
                (hour * count + offset, timestamp_ms)
            })
        };
        let create_plain = |(index, timestamp_ms)| {
            Reading::new(index, timestamp_ms, generate_value(self.id, index, 0))
        };
        match self.source {
            Source::Plain => readings.extend(list_samples(hourly_count).map(create_plain)),
            Source::PlainHourly => readings.extend(list_samples(1).map(create_plain)),
            Source::Season(gauge) if gauge.is_silent(hour) => {}
            Source::Season(gauge) => {
                readings.extend(list_samples(hourly_count).map(|(index, timestamp_ms)| {
                    let elapsed_s = (timestamp_ms - self.origin_ms) as i64 / 1000;
                    let value = gauge.generate_value(self.id, index, elapsed_s);
                    Reading::new(index, timestamp_ms, value)
                }))
            }
            Source::Dated(series) => {
                readings.extend(series.get_range(start_ms..start_ms + HOUR_MS))
            }
            Source::Signal(signal) => {
                let from_ms = start_ms.max(self.reporting_ms.start);
                if from_ms >= self.reporting_ms.end.min(start_ms + HOUR_MS) || signal.is_off(hour) {
                    return;
                }
                let first_index = self.count_samples(signal, from_ms)
                    - self.count_samples(signal, self.reporting_ms.start);
                let times_ms = list_samples(hourly_count).map(|(_, timestamp_ms)| timestamp_ms);
                let times_ms = times_ms.filter(|time_ms| self.reporting_ms.contains(time_ms));
                let curve = signal.create_curve(start_ms);
                readings.extend(times_ms.zip(first_index..).map(|(timestamp_ms, index)| {
                    let noise = mix_bits(u64::from(self.id.0) << 32 | u64::from(index));
                    // One frame in 50 is retransmitted.
                    let delay_ms = 100 + 2000 * u64::from((noise >> 40).is_multiple_of(50));
                    Reading {
                        index,
                        timestamp_ms,
                        received_s: ((timestamp_ms + delay_ms) / 1000) as u32,
                        value: curve.compute_value(timestamp_ms - start_ms, self.period_ms, noise),
                    }
                }))
            }
        }
    }

    /// Returns the number of scheduled samples from hour 0 until `time_ms`, without the hours of an outage.
    fn count_samples(&self, signal: Signal, time_ms: u64) -> u32 {
        let elapsed_ms = time_ms - self.origin_ms;
        let hour = (elapsed_ms / HOUR_MS) as u32;
        let phase_ms = self.id.get_phase_ms() % self.period_ms;
        let partial_count = match signal.is_off(hour) {
            true => 0,
            false => ((elapsed_ms % HOUR_MS).saturating_sub(phase_ms)).div_ceil(self.period_ms),
        };
        signal.count_powered_hours(hour) * (HOUR_MS / self.period_ms) as u32 + partial_count as u32
    }
}
