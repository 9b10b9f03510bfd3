//! Random histories of one register, with the glitches that the frozen rule of counters classifies.

use pastnet_evidence::test_support::START_MS;
use pastnet_protocol::Decimal;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::builder::*;
use super::gauge::Gauge;
use super::sites::HOUR_MS;

pub const HOUR_COUNT: usize = 600;
/// Values are in hundredths of a cubic metre.
pub const UNIT: i64 = 100;
pub(super) const MODULUS: i64 = 1_000_000 * UNIT;

/// One reading for each hour.
pub struct RegisterHistory {
    pub values: Vec<i64>,
    /// The net volume that had flowed at each reading.
    pub true_volumes: Vec<i64>,
    pub modulus: Option<i64>,
}

/// Returns each hour's flow: steady, none, or of a pump that rests for up to two days, with a leak,
/// with backflow or with neither.
pub(super) fn draw_flows(random: &mut ChaCha8Rng) -> Vec<i64> {
    let (mut flows, kind) = (Vec::new(), random.random_range(0..5));
    while flows.len() < HOUR_COUNT {
        if kind > 0 {
            flows.push(-i64::from(kind == 1));
            flows.extend(vec![
                UNIT * i64::from(kind == 2);
                random.random_range(0..48)
            ]);
        }
        if kind < 4 {
            let hour_count = random.random_range(1..8);
            flows.extend((0..hour_count).map(|_| random.random_range(20 * UNIT..60 * UNIT)));
        }
    }
    flows.truncate(HOUR_COUNT);
    flows
}

/// Returns the shares of a glitch, in thousandths, that `count` readings show while it fades.
fn draw_fading(random: &mut ChaCha8Rng, count: usize) -> Vec<i64> {
    let kind = random.random_range(0..3);
    let shares = (1..=count as i64).flat_map(|index| match kind {
        0 => vec![1000 >> index],
        // The second kind shows each value twice.
        _ => vec![1000 - 1000 * index / (count as i64 + 1); kind],
    });
    shares.collect()
}

impl RegisterHistory {
    pub fn draw(random: &mut ChaCha8Rng) -> Self {
        let mut history = match random.random_ratio(1, 8) {
            true => return Self::draw_with_daily_reset(random),
            false => Self::draw_cumulative(random),
        };
        let mut start = random.random_range(0..HOUR_COUNT / 2);
        while start < HOUR_COUNT {
            start = history.add_glitch(random, start) + random.random_range(2..200);
        }
        let has_jitter = random.random_ratio(1, 3);
        for value in &mut history.values {
            *value += i64::from(has_jitter && random.random_bool(0.5));
            *value %= history.modulus.unwrap_or(i64::MAX);
        }
        history
    }

    fn draw_cumulative(random: &mut ChaCha8Rng) -> Self {
        let starts = [10_000..100_000, 10_000..1_000_000, 995_000..1_000_000];
        let start = starts.choose(random).unwrap().clone();
        let start = UNIT * random.random_range(start);
        let true_volumes = Vec::from_iter(draw_flows(random).iter().scan(0, |sum, flow| {
            *sum += flow;
            Some(*sum)
        }));
        Self {
            values: true_volumes.iter().map(|volume| start + volume).collect(),
            true_volumes,
            modulus: random.random_bool(0.5).then_some(MODULUS),
        }
    }

    /// A pump runs for at least three hours of each day.
    fn draw_with_daily_reset(random: &mut ChaCha8Rng) -> Self {
        let (mut values, mut true_volumes, mut volume) = (Vec::new(), Vec::new(), 0);
        for _ in 0..HOUR_COUNT / 24 {
            let (start, reset_volume) = (random.random_range(1..12), volume);
            let hours = start..start + random.random_range(3..12);
            for hour in 0..24 {
                if hours.contains(&hour) {
                    volume += random.random_range(20 * UNIT..60 * UNIT);
                }
                values.push(volume - reset_volume);
                true_volumes.push(volume);
            }
        }
        Self {
            values,
            true_volumes,
            modulus: None,
        }
    }

    /// Adds a dropout of any length, one that counts on from 0, or a jump of under a day. Each can
    /// start and end in steps. Returns the index after it.
    fn add_glitch(&mut self, random: &mut ChaCha8Rng, start: usize) -> usize {
        let (kind, jump) = (
            random.random_range(0..3),
            random.random_range(5000..250_000),
        );
        let (length, max_fading_count) = match kind {
            0 => (random.random_range(1..12), 3),
            _ => (random.random_range(1..150), 7),
        };
        // Without a true reading before it, a glitch's first value is the register's.
        let onset_count = random.random_range(0..3) * usize::from(start > 0);
        let mut shares = draw_fading(random, onset_count);
        shares.reverse();
        shares.extend(vec![1000; length]);
        let fading_count = random.random_range(0..=max_fading_count);
        shares.extend(draw_fading(random, fading_count));
        let end = start + shares.len();
        let get_value = |index: usize| self.values[index] % self.modulus.unwrap_or(i64::MAX);
        let last = end.min(HOUR_COUNT - 1);
        let counted = i64::from(kind == 2) * (self.true_volumes[last] - self.true_volumes[start]);
        // A return to a low value has the readings of a pump run, and so has a jump without an end.
        let is_undecidable = match kind {
            0 => start == 0 || end >= HOUR_COUNT,
            _ => get_value(last) < 16 * (counted + 500 * UNIT),
        };
        if is_undecidable {
            return end;
        }
        for (index, share) in (start..HOUR_COUNT).zip(shares) {
            let value = self.values[index] % self.modulus.unwrap_or(i64::MAX);
            let shown = match kind {
                0 => value + jump * UNIT,
                1 => 0,
                _ => (self.true_volumes[index] - self.true_volumes[start]).max(0),
            };
            self.values[index] = value + (shown - value) * share / 1000;
        }
        end
    }

    /// Returns its gauge, with a total for each hour.
    pub fn create_gauge(&self, history: History) -> Gauge {
        let modulus = (self.modulus).map_or(String::new(), |modulus| (modulus / UNIT).to_string());
        let mut gauge = Gauge::with_register(history, &modulus, &[]);
        let times_ms = (0..HOUR_COUNT as u64).map(|hour| START_MS + hour * HOUR_MS);
        gauge.values = Vec::from_iter(self.values.iter().map(|it| Some(Decimal::new(*it, 2))));
        gauge.totals.boundaries_ms = times_ms.collect();
        gauge.as_of_ms = START_MS + HOUR_COUNT as u64 * HOUR_MS;
        gauge.to_ms = 2 * gauge.as_of_ms - START_MS;
        gauge
    }
}
