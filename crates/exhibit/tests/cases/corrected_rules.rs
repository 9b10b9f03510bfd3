//! Exhibits whose rows or totals differ between version 4 and the present one, in both versions.

use pastnet_evidence::test_support::START_MS;
use pastnet_evidence::{Curve, SeriesEffect};

use super::CaseWriter;
use super::builder::*;
use super::gauge::{Gauge, create_points, create_rating, parse_decimal};

const CORRECTED_ROWS: &str = "under a corrected rule, the derived rows of sensor \"gauge\" change";

impl CaseWriter<'_> {
    /// Adds the exhibit of the gauge that `create` returns, in the present version and in version 4.
    fn add_both_versions(
        &mut self,
        name: &str,
        [expected, expected_in_version_4]: [(u8, &'static str); 2],
        create: impl Fn(History) -> Gauge,
    ) {
        self.add_case(name, expected, |directory, history| {
            create(history).write(directory);
            None
        });
        self.add_case(
            &format!("{name}-version-4"),
            expected_in_version_4,
            |directory, history| {
                convert_to_version_4(directory, create(history).write(directory).root_fingerprint);
                None
            },
        );
    }
}

/// The stage is 1 ft for 72 hours, which the rating turns into 1 m3/s.
/// A rating of 10 m3/s is dated a year ahead, and the cell then stores one of 20 m3/s with the same start.
fn add_future_rating_cases(cases: &mut CaseWriter<'_>) {
    let create_effect = |flow| {
        let points = create_points(&[("0", flow), ("2", flow)]);
        SeriesEffect::Rating(create_rating(Curve::Linear { points }))
    };
    let mut gauge = Gauge::new(
        cases.history.cell.clone(),
        "stage",
        "ft",
        vec![Some(parse_decimal("1")); 72],
    );
    let cell = gauge.cell.clone();
    let body = gauge
        .sign_record(0.0..f64::MAX, create_effect("10"))
        .get_body()
        .clone();
    gauge.cell = cell;
    let fingerprint = gauge.cell.registry.fingerprint();
    let future = (gauge
        .cell
        .operator_key
        .sign_record(&fingerprint, START_MS + 365 * DAY_MS, body))
    .unwrap();
    gauge
        .cell
        .registry
        .insert_all(vec![future.clone()])
        .unwrap();
    gauge.cell.attest_record(&future, END_MS);
    let later = gauge.sign_record(0.0..f64::MAX, create_effect("20"));
    gauge.cell.attest_record(&later, END_MS + 1000);
    for (version, expected) in [
        (7, (0, " 5184000.000000 m3")),
        (6, (3, "no longer outranks later ones")),
    ] {
        cases.add_case(
            &format!("future-rating-version-{version}"),
            expected,
            |directory, _| {
                match version {
                    7 => drop(gauge.write(directory)),
                    _ => super::counters::write_earlier_exhibit(directory, &gauge, version),
                }
                None
            },
        );
    }
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    add_future_rating_cases(cases);
    let create_effect = |discharge| {
        let points = create_points(&[("0", "0"), ("10", discharge)]);
        SeriesEffect::Rating(create_rating(Curve::Linear { points }))
    };
    let create_gauge = |history: History| {
        let mut gauge = Gauge::new(
            history.cell,
            "stage",
            "ft",
            vec![Some(parse_decimal("1")); 72],
        );
        gauge.add_record(0.0..f64::MAX, create_effect("10"));
        gauge
    };
    // A day each at 2, 3 and 1 m3/s.
    cases.add_both_versions(
        "ended-shift",
        [(0, " 518400.000000 m3"), (3, CORRECTED_ROWS)],
        |history| {
            let mut gauge = create_gauge(history);
            gauge.add_record(0.0..f64::MAX, SeriesEffect::Shift(parse_decimal("1")));
            gauge.add_record(24.0..48.0, SeriesEffect::Shift(parse_decimal("2")));
            gauge
        },
    );
    // A day each at 1 and 2 m3/s, and one without a rating.
    let expected = [
        (0, " 259200.000000 m3 (coverage 0.666667)"),
        (3, CORRECTED_ROWS),
    ];
    cases.add_both_versions("ended-rating", expected, |history| {
        let mut gauge = create_gauge(history);
        gauge.add_record(24.0..48.0, create_effect("20"));
        gauge
    });
    cases.add_both_versions(
        "ended-only-shift",
        [(0, " 345600.000000 m3"); 2],
        |history| {
            let mut gauge = create_gauge(history);
            gauge.add_record(24.0..48.0, SeriesEffect::Shift(parse_decimal("1")));
            gauge
        },
    );
}
