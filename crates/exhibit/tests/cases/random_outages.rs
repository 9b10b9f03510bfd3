//! Random histories of one register with clusters of glitches next to silences.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::builder::History;
use super::gauge::Gauge;
use super::random_register::{HOUR_COUNT, MODULUS, RegisterHistory, UNIT, draw_flows};

pub struct OutageHistory {
    pub register: RegisterHistory,
    /// The hours without a reading.
    pub silences: Vec<Range<usize>>,
}

impl OutageHistory {
    /// The register can start at 0 or just before a rollover.
    pub fn draw(random: &mut ChaCha8Rng, has_glitches: bool) -> Self {
        let starts = [0, 2000, 20_000, 81_000, 500_000, 998_000];
        let start = UNIT * starts.choose(random).unwrap();
        let true_volumes = Vec::from_iter(draw_flows(random).iter().scan(0, |sum, flow| {
            *sum += flow.max(&0);
            Some(*sum)
        }));
        let mut history = Self {
            register: RegisterHistory {
                values: true_volumes.iter().map(|volume| start + volume).collect(),
                true_volumes,
                modulus: random.random_bool(0.5).then_some(MODULUS),
            },
            silences: Vec::new(),
        };
        let mut hour = random.random_range(30..100);
        while hour + 200 < HOUR_COUNT {
            hour = history.add_cluster(random, hour, has_glitches) + random.random_range(26..150);
        }
        let modulus = history.register.modulus.unwrap_or(i64::MAX);
        (history.register.values.iter_mut()).for_each(|value| *value %= modulus);
        history
    }

    /// Adds up to three glitches within 21 hours, before or after a silence. Returns the next hour.
    fn add_cluster(&mut self, random: &mut ChaCha8Rng, start: usize, has_glitches: bool) -> usize {
        let silent_count = *[0, 5, 26, 60, 100, 150].choose(random).unwrap();
        let is_silence_first = random.random_bool(0.5);
        let mut hour = start + silent_count * usize::from(is_silence_first);
        for index in 0..random.random_range(1..=3) {
            hour += random.random_range(0..2) * usize::from(index > 0);
            let (kind, count) = (random.random_range(0..4), random.random_range(1..7));
            let offset = UNIT * [4000, 8000, 50_000, 300_000].choose(random).unwrap();
            let values = &mut self.register.values[hour..hour + count];
            for value in values.iter_mut().filter(|_| has_glitches) {
                *value = match kind {
                    0 => 0,
                    1 => (*value - offset).max(0),
                    _ => *value + offset,
                };
            }
            hour += count;
        }
        let silence_start = if is_silence_first { start } else { hour };
        let end = hour.max(silence_start + silent_count);
        (self.silences).push(silence_start..silence_start + silent_count);
        end
    }

    /// Returns its gauge, with a total for each hour.
    pub fn create_gauge(&self, history: History) -> Gauge {
        let mut gauge = self.register.create_gauge(history);
        for hours in &self.silences {
            gauge.values[hours.clone()].fill(None);
        }
        gauge
    }
}
