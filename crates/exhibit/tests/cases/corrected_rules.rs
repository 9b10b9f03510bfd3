//! Exhibits whose rows or totals differ between version 4 and the present one, in both versions.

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
pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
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
