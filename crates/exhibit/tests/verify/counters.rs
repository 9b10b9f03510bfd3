//! The totals of counters over ranges and devices. The crate `pastnet-totals` tests the rule itself.

use std::ops::Range;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry, Sensor, SensorBatch, SignatureVerifier};
use pastnet_protocol::SensorId;
use pastnet_verify::evaluate_page;
use pastnet_verify::totals::{
    ExtraMargins, SiteIntegrator, SiteTotals, TotalsRequest, format_exceptions_csv,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cases::counters::{
    create_annotated_gauge, create_hourly_gauge, generate_gauge, generate_new_register,
};
use super::*;

fn list_readings(gauge: &Gauge) -> Vec<Reading> {
    let verifier = &mut SignatureVerifier::with_shared_cache();
    evaluate_page(&gauge.cell.registry, verifier, gauge.create_page())
        .unwrap()
        .0
}

fn get_time_ms(hour: u64) -> u64 {
    START_MS + hour * HOUR_MS
}

/// Returns the total of each of `hours`, from only the readings that the integrator asks for.
fn compute_hourly_totals(
    gauge: &Gauge,
    registry: &Registry,
    readings: &[(SensorId, &[Reading])],
    hours: Range<u64>,
) -> SiteTotals {
    let request = TotalsRequest {
        boundaries_ms: (hours.start..=hours.end).map(get_time_ms).collect(),
        ..gauge.totals.clone()
    };
    let mut margins = ExtraMargins::default();
    loop {
        let mut integrator = SiteIntegrator::new(registry, "weir", &request).unwrap();
        for range in integrator.list_ranges() {
            let range: SensorRange = margins.widen_range(range);
            let (_, readings) = readings.iter().find(|(id, _)| *id == range.sensor).unwrap();
            let mut readings = readings.to_vec();
            readings.retain(|reading| range.contains(reading.timestamp_ms));
            integrator
                .add_page(range, gauge.as_of_ms, &readings)
                .unwrap();
        }
        let totals = integrator.finish().unwrap();
        if !margins.grow(&totals, gauge.as_of_ms) {
            return totals;
        }
    }
}

fn compute_gauge_totals(gauge: &Gauge, readings: &[Reading], hours: Range<u64>) -> SiteTotals {
    compute_hourly_totals(gauge, &gauge.cell.registry, &[(SENSOR, readings)], hours)
}

#[test]
fn hour_has_one_total_in_every_range() {
    check_range_independence(0..300, generate_gauge);
}

#[test]
fn hour_of_a_new_register_has_one_total_in_every_range() {
    check_range_independence(0..100, generate_new_register);
}

fn check_range_independence(
    seeds: Range<u64>,
    generate_gauge: fn(History, &mut ChaCha8Rng) -> Gauge,
) {
    let history = History::new(1);
    for seed in seeds {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let gauge = generate_gauge(history.clone(), random);
        let (readings, hour_count) = (list_readings(&gauge), gauge.values.len() as u64);
        let all = compute_gauge_totals(&gauge, &readings, 0..hour_count).periods;
        for _ in 0..12 {
            let start = random.random_range(0..hour_count);
            let hours = start..hour_count.min(start + random.random_range(1..30));
            let totals = compute_gauge_totals(&gauge, &readings, hours.clone());
            assert_eq!(
                totals.periods,
                all[hours.start as usize..hours.end as usize],
                "seed {seed}"
            );
        }
    }
}

#[test]
fn day_in_a_silence_of_months_has_bounds_and_a_prorated_share() {
    let gauge = create_hourly_gauge(History::new(1), "", 3100, |hour| {
        (!(1..3000).contains(&hour)).then_some(5 + 10 * hour as i64)
    });
    let totals = compute_gauge_totals(&gauge, &list_readings(&gauge), 1500..1524);
    assert_eq!(
        totals.to_string(),
        "0.000000 m3 (coverage 0.000000), a lower bound with 1 exceptions and the upper bound 30000.000000 m3"
    );
    assert_eq!(totals.whole.prorated.as_deref(), Some("240.000000"));
    let exceptions = format_exceptions_csv(std::slice::from_ref(&totals), &Default::default());
    assert!(
        exceptions.contains(",cut_step,")
            && exceptions.ends_with(",5,30005,m3,0,0.000000,30000.000000,,m3\n"),
        "{exceptions}"
    );
    assert_eq!(totals.whole.peak_flow.as_deref(), Some("10.000000"));
}

/// Returns the totals of 20 hours at 10 m3 per hour. The old logger ends at hour 8, and the new one, whose
/// attribute `same register` is `attribute_text`, starts at hour 13, or at hour 12 if it `has_dropout`.
fn compute_replacement_totals(attribute_text: &str, has_dropout: bool) -> SiteTotals {
    let gauge = create_hourly_gauge(History::new(1), "", 21, |hour| match hour {
        9..12 => None,
        12 => has_dropout.then_some(7),
        _ => Some(1000 + 10 * hour as i64),
    });
    let readings = list_readings(&gauge);
    let (old, new) = readings.split_at(9);
    let new_id = SensorId::new(CELL, 100);
    let mut cell = gauge.cell.clone();
    let sensor = Sensor {
        name: "new".to_owned(),
        predecessor: Some(SENSOR),
        installed_at_ms: get_time_ms(10),
        attributes: [("same register".to_owned(), attribute_text.to_owned())].into(),
        ..cell.registry.get_sensor(SENSOR).unwrap().clone()
    };
    cell.add_root_record(RecordBody::Sensors(SensorBatch::new(new_id, vec![sensor])));
    let readings = [(SENSOR, old), (new_id, new)];
    compute_hourly_totals(&gauge, &cell.registry, &readings, 0..20)
}

#[test]
fn new_logger_continues_the_register_only_if_that_is_stated() {
    for (text, has_dropout, expected) in [
        (
            "yes",
            true,
            "200.000000 m3 (coverage 1.000000), a lower bound with a possible restart and no upper bound",
        ),
        (
            "",
            false,
            "150.000000 m3 (coverage 0.750000), a lower bound with 1 exceptions and no upper bound",
        ),
    ] {
        let totals = compute_replacement_totals(text, has_dropout);
        assert_eq!(
            totals.to_string(),
            format!(
                "{expected}, which later readings can change (the volume is at least 0.000000 m3)"
            )
        );
    }
}

#[test]
fn upper_bound_includes_the_time_between_two_loggers() {
    let totals = compute_replacement_totals("", false);
    let total_max = (totals.whole.total_max).map_or(f64::INFINITY, |text| text.parse().unwrap());
    assert!(
        total_max >= 200.0,
        "total_max {total_max} is below the true volume 200"
    );
}

#[test]
fn exceptions_and_estimates_are_in_the_totals_and_the_report() {
    let directory = tempfile::tempdir().unwrap();
    let findings = create_annotated_gauge(History::new(1)).write(directory.path());
    let totals = read_text(directory.path(), "totals.csv");
    let ends = Vec::from_iter(totals.lines().map(|line| {
        line.splitn(17, ',')
            .last()
            .unwrap()
            .rsplit_once(',')
            .unwrap()
            .0
    }));
    assert_eq!(
        ends,
        [
            "total_max,estimated,exception_count,peak_flow,total_min,prorated",
            // The steps from hour 15 on are provisional, so each can have up to 20 m3.
            "5330.000000,,0,5010.000000,5150.000000,5240.000000",
            "5470.000000,12.000000,0,10.000000,0.000000,230.000000",
            "10460.000000,,2,10.000000,0.000000,220.000000",
        ]
    );
    let exceptions = format_exceptions_csv(&findings.totals, &Default::default());
    assert!(
        exceptions.contains(",11490,16500,m3,0,0.000000,5010.000000,5010.000000,m3\n"),
        "{exceptions}"
    );
    let summary = read_text(directory.path(), "report.html");
    for text in [
        "totals provisionally at least <b class=\"whole\">5690.000000</b>",
        "Upper bound: 21260.000000. Estimated apart: 12.000000. Assumptions: later readings confirm",
        "down to <b>5150.000000</b>",
        "<b>Estimate:</b> <q>operator",
    ] {
        assert!(summary.contains(text), "{text}");
    }
    let report = render_test_details(directory.path());
    for text in [
        "totals provisionally at least",
        "the rise exceeds the maximum flow",
        "The most is <b>21,260",
        "<b>Estimate</b> by <q>operator",
    ] {
        assert!(report.contains(text), "{text}");
    }
}

#[test]
fn rate_of_a_replaced_device_stops_only_the_counter_totals_of_its_own_time() {
    let mut season = Season::new(History::new(1));
    amend_sensor(
        &mut season.cell,
        NEW_SENSOR,
        Some(0),
        FieldValue::Unit(0, "m3".to_owned()),
    );
    let is_accepted = |hour| {
        let request = TotalsRequest {
            kind: "counter".parse().unwrap(),
            boundaries_ms: vec![get_time_ms(hour), END_MS],
            ..season.header.totals.clone().unwrap()
        };
        SiteIntegrator::new(&season.cell.registry, "weir", &request).is_ok()
    };
    assert_eq!([20, 60].map(is_accepted), [false, true]);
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
        (totals.whole.exception_count, totals.whole.decrease_count),
        (1, 1)
    );
}

#[test]
fn runs_count_near_a_rollover_and_after_a_rest_of_five_days() {
    let gauge = create_hourly_gauge(History::new(1), "1000000", 190, |hour| {
        let run_count = [30, 31, 150, 151].iter().filter(|it| **it <= hour).count() as i64;
        Some((999_850 + 100 * run_count) % 1_000_000)
    });
    let totals = compute_gauge_totals(&gauge, &list_readings(&gauge), 0..189);
    assert_eq!(
        totals.to_string(),
        "400.000000 m3 (coverage 1.000000), which later readings can change (the volume is at least 200.000000 m3)"
    );
}
