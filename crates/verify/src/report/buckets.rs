//! Collects the values of the report's figures.

use std::collections::BTreeMap;

use pastnet_evidence::{Reading, Registry, Verdict};
use pastnet_protocol::{Decimal, Payload, SensorId};
pub(crate) use pastnet_rows::Extent;
use pastnet_rows::{Buckets, ChannelSpan, list_channel_spans};

/// The most sensors that get plots.
pub(crate) const MAX_PLOTTED_SENSORS: usize = 24;

/// One channel's values by time bucket and verdict.
pub(crate) type Plot = Buckets<Verdict, Decimal, 1500>;

/// The plots of an exhibit: one for each span of a sensor's channels.
#[derive(Debug, Default)]
pub(crate) struct Plots<'a>(BTreeMap<SensorId, Vec<(ChannelSpan<'a>, Plot)>>);

impl<'a> Plots<'a> {
    pub fn add_readings<'r>(
        &mut self,
        registry: &'a Registry,
        exhibit_version: u32,
        sensor: SensorId,
        readings: impl Iterator<Item = &'r Reading>,
    ) {
        if self.0.len() == MAX_PLOTTED_SENSORS && !self.0.contains_key(&sensor) {
            return;
        }
        let plots = self.0.entry(sensor).or_insert_with(|| {
            let mut spans = list_channel_spans(registry, sensor);
            if exhibit_version < 3 {
                // Those reports draw all values of a channel under its present labels.
                spans.retain(|span| span.range_ms.end == u64::MAX);
                spans.iter_mut().for_each(|span| span.range_ms.start = 0);
            }
            (spans.into_iter().map(|span| (span, Plot::default()))).collect()
        });
        for reading in readings {
            let (Ok(payload), time_ms) = (Payload::decode(&reading.payload), reading.timestamp_ms)
            else {
                continue;
            };
            for (span, plot) in plots.iter_mut() {
                if span.range_ms.contains(&time_ms)
                    && let Some(Some(value)) = payload.values().nth(span.channel)
                {
                    plot.add_extent(reading.verdict, Extent::new(time_ms, value.to_f64(), value));
                }
            }
        }
    }

    pub(crate) fn list_spans(&self, sensor: SensorId) -> &[(ChannelSpan<'a>, Plot)] {
        self.0.get(&sensor).map_or(&[], Vec::as_slice)
    }
}
