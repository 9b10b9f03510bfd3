//! Compares a counter's totals with the true flow of random histories, over random ranges.

use std::ops::Range;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, SignatureVerifier};
use pastnet_protocol::Decimal;
use pastnet_verify::evaluate_page;
use pastnet_verify::format::EvidencePage;
use pastnet_verify::totals::{SiteIntegrator, SiteTotals, Total, TotalsRequest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cases::random_outages::OutageHistory;
use super::cases::random_register::{self, RegisterHistory, UNIT};
use super::*;

const SEED_COUNT: u64 = 300;
const RANGE_COUNT: usize = 12;
const HOUR_COUNT: usize = 240;
const MODULUS: i64 = 1_000_000;
/// A glitch of this size is far above the flow of ten hours.
const MIN_JUMP: i64 = 2000;
/// Totals have six decimal places.
const ROUNDING_ERROR: f64 = 1e-5;

/// One reading for each hour.
struct CounterHistory {
    gauge: Gauge,
    readings: Vec<Reading>,
    /// The volume that had flowed at each reading.
    true_volumes: Vec<i64>,
    /// Whether each reading shows the register, at its own hour.
    is_exact: Vec<bool>,
    /// Above 0 only if a glitch occurs while the register is within [`MIN_JUMP`] of 0.
    tolerance: i64,
}

/// Returns the volume of each hour: of a steady flow, or of a pump that rests for up to two days.
fn draw_flows(random: &mut ChaCha8Rng) -> Vec<i64> {
    let (mut flows, is_intermittent) = (Vec::new(), random.random_bool(0.6));
    while flows.len() < HOUR_COUNT {
        if is_intermittent {
            flows.extend(vec![0; random.random_range(1..48)]);
        }
        flows.extend((0..random.random_range(3..8)).map(|_| random.random_range(20..60)));
    }
    flows.truncate(HOUR_COUNT);
    // A run that the history cuts short could not be told from a glitch.
    flows[HOUR_COUNT - 3..].fill(40);
    flows[..3].fill(40);
    flows
}

/// Changes some of `values`, in stretches between exact readings. Returns by how much those glitches
/// can change a total that are no larger than the flow of ten hours, and so look like flow.
fn add_glitches(
    random: &mut ChaCha8Rng,
    values: &mut [i64],
    is_exact: &mut [bool],
    (modulus, change_hour): (Option<i64>, usize),
) -> i64 {
    let (mut start, mut tolerance) = (random.random_range(0..40), 0);
    while start < HOUR_COUNT {
        let (kind, jump) = (
            random.random_range(0..4),
            random.random_range(MIN_JUMP..MODULUS - MIN_JUMP),
        );
        let length = match kind {
            0 => random.random_range(1..80),
            1 => 1,
            _ => random.random_range(2..20),
        };
        let (mut end, first) = ((start + length).min(HOUR_COUNT), values[start]);
        if kind > 0 && start < change_hour {
            end = end.min(change_hour);
        }
        let is_near_zero = |value: &i64| {
            *value < MIN_JUMP || modulus.is_some_and(|modulus| modulus - value < MIN_JUMP)
        };
        if values[start.saturating_sub(1)..=end.min(HOUR_COUNT - 1)]
            .iter()
            .any(is_near_zero)
        {
            tolerance += MIN_JUMP;
        }
        // Without the readings around it, a register that is off by a constant is a true one.
        let is_enclosed = start > 0 && end < HOUR_COUNT;
        for index in start..end {
            let value = match kind {
                1 | 2 if is_enclosed => values[index] + jump,
                3 if values[index] >= first => values[index] - first,
                _ => 0,
            };
            values[index] = modulus.map_or(value, |modulus| value % modulus);
            is_exact[index] = false;
        }
        start = end + random.random_range(2..80);
    }
    tolerance
}

impl CounterHistory {
    fn draw(history: &History, random: &mut ChaCha8Rng, has_glitches: bool) -> Self {
        let modulus = random.random_bool(0.6).then_some(MODULUS);
        let text = modulus.map_or(String::new(), |modulus| modulus.to_string());
        let mut gauge = Gauge::with_register(history.clone(), &text, &[]);
        let draw_register = |random: &mut ChaCha8Rng| match random.random_bool(0.5) {
            true => MODULUS - random.random_range(1..1500),
            false => random.random_range(10_000..MODULUS),
        };
        let (mut register, mut values, mut true_volumes) =
            (draw_register(random), Vec::new(), Vec::new());
        let change_hour = random.random_range(3..2 * HOUR_COUNT);
        for (hour, flow) in draw_flows(random).into_iter().enumerate() {
            if hour == change_hour {
                // A register that starts within a step's flow below the old one is ambiguous.
                let first = match random.random_bool(0.5) || register < 100 {
                    true => draw_register(random).max(register).min(MODULUS - 1),
                    false => 0,
                };
                gauge.add_meter_change(hour as f64 - 0.5, register, first);
                register = first;
            }
            register = modulus.map_or(register + flow, |modulus| (register + flow) % modulus);
            true_volumes.push(true_volumes.last().unwrap_or(&0) + flow);
            values.push(register);
        }
        let mut is_exact = vec![true; HOUR_COUNT];
        let tolerance = match has_glitches {
            true => add_glitches(random, &mut values, &mut is_exact, (modulus, change_hour)),
            false => 0,
        };
        let mut readings = Vec::new();
        for (hour, value) in values.into_iter().enumerate() {
            // A delayed reading has the timestamp of the next one.
            let is_delayed = hour % 7 == 3 && hour + 1 != change_hour && random.random_bool(0.3);
            if is_delayed {
                is_exact[hour..=hour + 1].fill(false);
            }
            let time_ms = get_time_ms(hour + usize::from(is_delayed));
            readings.push(
                TestReading::at_time(hour as u32, time_ms)
                    .with_values(&[Some(Decimal::new(value, 0))]),
            );
        }
        let range = SensorRange {
            sensor: SENSOR,
            from_ms: 0,
            to_ms: u64::MAX,
        };
        let page = create_sensor_page(&gauge.cell, range, get_time_ms(HOUR_COUNT), &readings, &[]);
        Self {
            readings: list_readings(&gauge, page),
            gauge,
            true_volumes,
            is_exact,
            tolerance,
        }
    }

    fn compute_totals(&self, hours: Range<usize>) -> SiteTotals {
        compute_hourly_totals(&self.gauge, &self.readings, hours)
    }

    /// Returns the true volumes between the exact readings nearest to the ends of `hours`: those
    /// inside them, and those around them.
    fn compute_bounds(&self, hours: &Range<usize>) -> (f64, f64) {
        let find_next = |hour| {
            (hour..HOUR_COUNT)
                .find(|hour| self.is_exact[*hour])
                .unwrap_or(HOUR_COUNT - 1)
        };
        let find_previous = |hour| (0..=hour).rfind(|hour| self.is_exact[*hour]).unwrap_or(0);
        let subtract =
            |from: usize, to: usize| (self.true_volumes[to] - self.true_volumes[from]) as f64;
        (
            subtract(find_next(hours.start), find_previous(hours.end)),
            subtract(find_previous(hours.start), find_next(hours.end)),
        )
    }
}

fn list_readings(gauge: &Gauge, page: EvidencePage) -> Vec<Reading> {
    let verifier = &mut SignatureVerifier::with_shared_cache();
    evaluate_page(&gauge.cell.registry, verifier, page)
        .unwrap()
        .0
}

/// Returns the total of each of `hours`, from only the readings that the integrator asks for.
fn compute_hourly_totals(gauge: &Gauge, readings: &[Reading], hours: Range<usize>) -> SiteTotals {
    let request = TotalsRequest {
        boundaries_ms: (hours.start..=hours.end).map(get_time_ms).collect(),
        ..gauge.totals.clone()
    };
    let mut integrator = SiteIntegrator::new(&gauge.cell.registry, "weir", &request).unwrap();
    let range = integrator.list_ranges()[0];
    let mut readings = readings.to_vec();
    readings.retain(|reading| (range.from_ms..range.to_ms).contains(&reading.timestamp_ms));
    integrator.add_page(range, u64::MAX, &readings).unwrap();
    integrator.finish().unwrap()
}

fn get_time_ms(hour: usize) -> u64 {
    START_MS + hour as u64 * HOUR_MS
}

fn get_volume(total: &Total) -> f64 {
    total
        .total
        .as_ref()
        .map_or(0.0, |text| text.parse().unwrap())
}

fn check_random_histories(has_glitches: bool) {
    let history = History::new(1);
    let (mut counted_volume, mut true_volume) = (0.0, 0.0);
    for seed in 0..SEED_COUNT {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let counter = CounterHistory::draw(&history, random, has_glitches);
        let all_hours = 0..HOUR_COUNT - 1;
        let all = counter.compute_totals(all_hours.clone());
        counted_volume += get_volume(&all.whole);
        true_volume += counter.compute_bounds(&all_hours).1;
        for _ in 0..RANGE_COUNT {
            let start = random.random_range(all_hours.clone());
            let hours = start..random.random_range(start + 1..HOUR_COUNT);
            let totals = counter.compute_totals(hours.clone());
            let (volume, (least, most)) =
                (get_volume(&totals.whole), counter.compute_bounds(&hours));
            let context =
                format!("seed {seed}, hours {hours:?}: {totals}; expected {least} to {most}");
            let is_covered = totals.whole.covered_ms == hours.len() as u64 * HOUR_MS;
            let tolerance = counter.tolerance as f64 + ROUNDING_ERROR;
            assert!(volume <= most + tolerance, "{context}");
            assert!(volume >= least - tolerance || !is_covered, "{context}");
            assert!(is_covered || has_glitches, "{context}");
            for (period, other) in totals.periods.iter().zip(&all.periods[hours]) {
                assert_eq!(period, other, "{context}");
            }
        }
    }
    assert!(
        counted_volume > 0.75 * true_volume,
        "{counted_volume} of {true_volume}"
    );
}

#[test]
fn counter_without_glitches_has_its_true_volume_at_full_coverage() {
    check_random_histories(false);
}

#[test]
fn counter_with_glitches_has_its_true_volume_or_a_gap_in_every_range() {
    check_random_histories(true);
}

/// Checks the hourly `totals` of all of `register`.
fn check_hourly_totals(register: &RegisterHistory, totals: &[Total], seed: u64) {
    /// A step of a glitch looks like flow up to four times the highest flow, or 1/4096 of the register.
    const GLITCH_TOLERANCE: f64 = 500.0;
    const JITTER_TOLERANCE: f64 = 0.02 + ROUNDING_ERROR;
    /// One window, and the step at its end.
    const REACH_HOURS: usize = 27;
    let get_flow = |hours: Range<usize>| {
        let [from, to] = [hours.start, hours.end.min(totals.len())];
        (register.true_volumes[to] - register.true_volumes[from]) as f64 / UNIT as f64
    };
    for glitch in &register.glitches {
        let hours = glitch.start.saturating_sub(1)..glitch.end.min(totals.len());
        let volume: f64 = totals[hours.clone()].iter().map(get_volume).sum();
        let limit = get_flow(hours) + GLITCH_TOLERANCE;
        assert!(
            volume <= limit,
            "seed {seed}, glitch {glitch:?}: {volume} m3"
        );
    }
    for (hour, total) in totals.iter().enumerate() {
        let is_near_glitch = |reach: usize| {
            (register.glitches.iter())
                .any(|glitch| glitch.start <= hour + 1 + reach && hour < glitch.end + reach)
        };
        let (volume, flow) = (get_volume(total), get_flow(hour..hour + 1));
        let (from, to) = (register.values[hour], register.values[hour + 1]);
        let context = format!("seed {seed}, hour {hour}, {from} to {to}: {total:?}");
        if is_near_glitch(REACH_HOURS) {
            assert!(
                is_near_glitch(0) || volume <= flow + GLITCH_TOLERANCE,
                "{context}"
            );
        } else if total.covered_ms == HOUR_MS {
            assert!((volume - flow).abs() <= JITTER_TOLERANCE, "{context}");
        } else {
            // The first runs after a rollover have the readings of a dropout's stepped return.
            let is_undecidable = from < 1000 * UNIT && register.modulus.is_some();
            assert!(flow <= 0.0 && to <= from + 1 || is_undecidable, "{context}");
        }
    }
}

#[test]
fn register_has_no_excess_volume_no_needless_gap_and_one_total_in_every_range() {
    let history = History::new(1);
    for seed in 0..SEED_COUNT {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let register = RegisterHistory::draw(random);
        let gauge = register.create_gauge(history.clone());
        let readings = list_readings(&gauge, gauge.create_page());
        let hour_count = random_register::HOUR_COUNT - 1;
        let all = compute_hourly_totals(&gauge, &readings, 0..hour_count).periods;
        check_hourly_totals(&register, &all, seed);
        for _ in 0..RANGE_COUNT {
            let start = random.random_range(0..hour_count);
            let hours = start..hour_count.min(start + random.random_range(1..30));
            let totals = compute_hourly_totals(&gauge, &readings, hours.clone());
            assert_eq!(totals.periods, all[hours], "seed {seed}");
        }
    }
}

/// Returns the share of the true volume that counts. Checks that no cluster of glitches adds volume,
/// and that no range changes the total of an hour outside a silence of over a day.
fn check_outage_histories(has_glitches: bool) -> f64 {
    /// A bridge divides a day's true flow in proportion to time. Every glitch is larger.
    const TOLERANCE: f64 = 1500.0;
    let (history, hour_count) = (History::new(1), random_register::HOUR_COUNT - 1);
    let (mut counted_volume, mut true_volume, mut excesses) = (0.0, 0.0, Vec::new());
    let mut range_dependent_hours = Vec::new();
    for seed in 0..SEED_COUNT {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let outages = OutageHistory::draw(random, has_glitches);
        let (gauge, register) = (outages.create_gauge(history.clone()), &outages.register);
        let readings = list_readings(&gauge, gauge.create_page());
        let all = compute_hourly_totals(&gauge, &readings, 0..hour_count).periods;
        let compute_volumes = |hours: Range<usize>| {
            let flow = register.true_volumes[hours.end] - register.true_volumes[hours.start];
            let volume: f64 = all[hours].iter().map(get_volume).sum();
            (volume, flow as f64 / UNIT as f64)
        };
        let clusters = (register.glitches.iter()).map(|glitch| glitch.start - 1..glitch.end);
        for hours in clusters.chain(std::iter::once(0..hour_count)) {
            let (volume, flow) = compute_volumes(hours.clone());
            let limit = flow + if has_glitches { TOLERANCE } else { 0.001 };
            excesses.extend((volume > limit).then_some((seed, hours, volume - flow)));
        }
        let (volume, flow) = compute_volumes(0..hour_count);
        (counted_volume, true_volume) = (counted_volume + volume.min(flow), true_volume + flow);
        for _ in 0..RANGE_COUNT {
            let hour = random.random_range(0..hour_count);
            let is_in_silence = (outages.silences.iter())
                .any(|hours| hours.len() > 24 && (hours.start - 1..hours.end).contains(&hour));
            let totals = compute_hourly_totals(&gauge, &readings, hour..hour + 1);
            // A long silence reports its decrease in the following hour, so counts are not compared.
            let [short, long] = [&totals.whole, &all[hour]].map(|it| (&it.total, it.covered_ms));
            let is_dependent = !is_in_silence && short != long;
            range_dependent_hours.extend(is_dependent.then_some((seed, hour)));
        }
    }
    let share = counted_volume / true_volume;
    println!("{} excesses; counted share {share:.4}", excesses.len());
    assert_eq!(excesses, [], "seed, hours and excess in m3");
    assert_eq!(range_dependent_hours, [], "seed and hour");
    share
}

#[test]
fn glitches_next_to_a_silence_of_any_length_add_no_volume() {
    assert!(check_outage_histories(true) > 0.65);
}

#[test]
fn register_without_glitches_keeps_its_volume_from_zero_and_across_silences_and_rollovers() {
    assert!(check_outage_histories(false) > 0.99);
}

/// The earlier margin started at the spike, which was then taken for the top of a dropout.
#[test]
fn spike_before_the_range_does_not_change_its_total() {
    for spike_hour in 1..110 {
        let mut values = [
            vec![81_000; 111],
            Vec::from_iter((82..87).map(|it| it * 1000)),
        ]
        .concat();
        values[spike_hour] = 81_900;
        let mut gauge = Gauge::with_register(History::new(1), "", &values);
        gauge.as_of_ms = get_time_ms(values.len());
        let readings = list_readings(&gauge, gauge.create_page());
        for start in [0, 110] {
            let totals = compute_hourly_totals(&gauge, &readings, start..111);
            assert_eq!(
                get_volume(totals.periods.last().unwrap()),
                1000.0,
                "{spike_hour}"
            );
        }
    }
}

#[test]
fn invalid_modulus_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let gauge = Gauge::with_register(
        History::new(1),
        "1,000,000",
        &[999_800, 999_900, 0, 100, 200],
    );
    let totals = &gauge.write(directory.path()).totals[0];
    assert_eq!(
        totals.invalid_moduli,
        [("gauge".to_owned(), "1,000,000".to_owned())]
    );
    assert_eq!(
        (totals.whole.covered_ms, totals.whole.decrease_count),
        (3 * HOUR_MS, 1)
    );
}

/// A pump delivers 200 m3 in each of two runs, `period_hours` apart. The register rolls over at 1,000,000
/// or stays far from it, depending on `first_value`.
fn assert_pump_runs_count(first_value: i64, period_hours: usize) {
    let (mut values, mut register) = (Vec::new(), first_value);
    for hour in 0..190 {
        register += 100 * i64::from([30, 31, 30 + period_hours, 31 + period_hours].contains(&hour));
        values.push(register % MODULUS);
    }
    let mut gauge = Gauge::with_register(History::new(1), &MODULUS.to_string(), &values);
    gauge.as_of_ms = get_time_ms(values.len());
    let readings = list_readings(&gauge, gauge.create_page());
    let totals = compute_hourly_totals(&gauge, &readings, 0..values.len() - 1);
    assert_eq!(get_volume(&totals.whole), 400.0, "a run is a gap: {totals}");
}

#[test]
fn runs_count_near_a_rollover_or_after_a_rest_of_five_days() {
    assert_pump_runs_count(MODULUS - 150, 48);
    assert_pump_runs_count(MODULUS / 2, 120);
}

/// An expected failure: a run on a low register counts only if it recurs within three days.
#[test]
#[should_panic(expected = "a run is a gap")]
fn runs_count_near_a_rollover_and_after_a_rest_of_five_days() {
    assert_pump_runs_count(MODULUS - 150, 120);
}
