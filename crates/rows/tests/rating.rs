//! The rating arithmetic, against independent calculations.

use pastnet_evidence::{Curve, Rating};
use pastnet_protocol::Decimal;
use pastnet_rows::{Segment, compute_discharge, convert_to_f64, explain_discharge};
use proptest::prelude::*;

fn parse_decimal(text: &str) -> Decimal {
    text.parse().unwrap()
}

/// Parses pairs like `1:30 2:110`.
fn parse_pairs(text: &str) -> Vec<(Decimal, Decimal)> {
    let pairs = text
        .split_whitespace()
        .map(|pair| pair.split_once(':').unwrap());
    Vec::from_iter(pairs.map(|(first, second)| (parse_decimal(first), parse_decimal(second))))
}

fn create_rating(curve: Curve) -> Rating {
    Rating {
        variable: "discharge".into(),
        unit: "ft3/s".into(),
        stage_unit: "ft".into(),
        source: String::new(),
        curve,
    }
}

fn create_logarithmic(points: &str, offsets: &str) -> Rating {
    create_rating(Curve::Logarithmic {
        points: parse_pairs(points),
        offsets: parse_pairs(offsets),
    })
}

fn create_power(numbers: [&str; 4]) -> Rating {
    let [coefficient, exponent, offset, max_stage] = numbers.map(parse_decimal);
    create_rating(Curve::Power {
        coefficient,
        exponent,
        offset,
        max_stage,
    })
}

fn create_patuxent_rating() -> Rating {
    let points =
        "2.99:30 4:110 5:225 5.5:300 6:390 6.5:490 7:600 9:1175 13:4350 20.85:16497.75 27.9:31100";
    create_logarithmic(points, "2.99:2")
}

/// `cases` are like `3:30.5 99:`, where no discharge means outside the rating.
#[track_caller]
fn assert_discharges(rating: &Rating, stage_unit: &str, cases: &str) {
    for (stage, expected) in cases.split(' ').map(|case| case.split_once(':').unwrap()) {
        let discharge = compute_discharge(rating, parse_decimal(stage), None, stage_unit);
        let text = discharge.map_or(String::new(), |discharge| discharge.to_string());
        assert_eq!(text, expected, "stage {stage} {stage_unit}");
    }
}

/// The expected values are from Python's `decimal` at 60 digits, rounded to 9.
#[test]
fn discharges_equal_a_high_precision_calculation() {
    let rating = create_patuxent_rating();
    assert_discharges(
        &rating,
        "ft",
        "3:30.5622984 3.5:64.646655 4.01:110.972571 8.123:899.326281 27.89:31076.045",
    );
    assert_discharges(&rating, "m", "1.5:214.681996");
    let weir = create_power(["2.49", "2.48", "0", "2.5"]);
    assert_discharges(
        &weir,
        "ft",
        "0.001:0.0000000904064356 0.5:0.446318571 1:2.49 2.5:24.1596461",
    );
}

#[test]
fn points_are_exact_and_nothing_is_extrapolated() {
    assert_discharges(
        &create_patuxent_rating(),
        "ft",
        "2.99:30 20.850:16497.75 27.9:31100 2.989999: 27.900001: -3:",
    );
    let points = parse_pairs("-1:0 1:1.234567890123 4:4.234567890123");
    assert_discharges(
        &create_rating(Curve::Linear { points }),
        "ft",
        "-1:0 0:0.617283945 1:1.234567890123 2:2.23456789",
    );
    assert_discharges(
        &create_power(["4", "1.5", "0.25", "9"]),
        "ft",
        "-7:0 0.25:0 4.25:32 9.01:",
    );
}

#[test]
fn lengths_convert_exactly_and_other_units_must_be_equal() {
    let mut rating = create_patuxent_rating();
    for (unit, case) in [
        ("m", "0.911352:30"),
        (" Feet", "4:110"),
        ("in", "48:110"),
        ("mm", "1219.2:110"),
        ("cm", "121.92:110"),
        ("psi", "4:"),
        ("", "4:"),
    ] {
        assert_discharges(&rating, unit, case);
    }
    let discharge = compute_discharge(
        &rating,
        parse_decimal("50"),
        Some(parse_decimal("-2")),
        "in",
    );
    assert_eq!(discharge, Some(parse_decimal("110")));
    rating.stage_unit = "psi".into();
    assert_discharges(&rating, "psi", "4:110");
}

#[test]
fn segment_uses_the_offset_of_its_lower_point_or_is_linear() {
    // (stage - 1)^2 up to 3, and then (stage - 2)^2 * 4.
    let rating = create_logarithmic("0:0 0.5:0.1 2:1 3:4 5:36", "0:1 3:2");
    assert_discharges(&rating, "ft", "0.25:0.05 1.25:0.55 2.5:2.25 4:16");
    let explain = |stage| explain_discharge(&rating, parse_decimal(stage), None, "ft");
    let points = parse_pairs("3:4 5:36");
    let expected = Segment {
        lower: points[0],
        upper: points[1],
        log_offset: Some(parse_decimal("2")),
    };
    assert_eq!(explain("4"), Some(expected));
    assert_eq!(explain("1").unwrap().log_offset, None);
    assert_eq!([explain("3"), explain("5"), explain("6")], [None; 3]);
}

#[test]
fn extreme_ratings_have_a_result_or_are_outside() {
    let power = create_power(["9e18", "10", "0", "9e18"]);
    assert_discharges(&power, "ft", "1e-12:0 0.1:900000000 1: 9e18:");
    let points = parse_pairs("-9e18:0 9e18:9e17");
    assert_discharges(
        &create_rating(Curve::Linear { points }),
        "ft",
        "0:450000000000000000",
    );
    // The two middle stages are equal at 12 decimal places.
    assert_discharges(
        &create_logarithmic("1:1 2:2 2.0000000000001:3 4:6", ""),
        "ft",
        "2:3 3:4.5",
    );
    // The logarithms of the heads are equal.
    assert_discharges(&create_logarithmic("1:1 2:2", "1:-9e18"), "ft", "1.5:1.5");
}

fn generate_decimal() -> impl Strategy<Value = Decimal> {
    let mantissa = prop_oneof![any::<i64>(), Just(i64::MIN), Just(i64::MAX)];
    (
        mantissa,
        prop_oneof![Just(0), 0..64],
        prop_oneof![Just(0), 0..=38u8],
    )
        .prop_map(|(mantissa, shift, scale)| Decimal::new(mantissa >> shift, scale))
}

#[track_caller]
fn assert_nine_digits(discharge: Option<Decimal>, expected: f64) {
    let discharge = convert_to_f64(discharge.unwrap());
    let last_digit = 10f64.powf(expected.log10().floor() - 8.0);
    assert!(
        (discharge - expected).abs() <= 0.501 * last_digit + 1e-18,
        "{discharge} differs from {expected}"
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn logarithmic_rating_equals_floating_point(stage in 2_990_000..=27_900_000i64) {
        let (rating, stage) = (create_patuxent_rating(), Decimal::new(stage, 6));
        let Curve::Logarithmic { points, .. } = &rating.curve else { unreachable!() };
        let pair = points.windows(2).find(|pair| stage.compare(pair[1].0).is_le()).unwrap();
        let [head, lower, upper] = [stage, pair[0].0, pair[1].0].map(|stage| stage.to_f64() - 2.0);
        let ratio = pair[1].1.to_f64() / pair[0].1.to_f64();
        let expected = pair[0].1.to_f64() * ratio.powf((head / lower).ln() / (upper / lower).ln());
        assert_nine_digits(compute_discharge(&rating, stage, None, "ft"), expected);
    }

    #[test]
    fn formula_equals_floating_point(coefficient in 1..1_000_000i64, exponent in 1..=10_000i64, stage in 1..200_000i64) {
        let (coefficient, exponent, stage) = (Decimal::new(coefficient, 3), Decimal::new(exponent, 3), Decimal::new(stage, 4));
        let (offset, max_stage) = (Decimal::new(0, 0), Decimal::new(20, 0));
        let rating = create_rating(Curve::Power { coefficient, exponent, offset, max_stage });
        let expected = coefficient.to_f64() * stage.to_f64().powf(exponent.to_f64());
        assert_nine_digits(compute_discharge(&rating, stage, None, "ft"), expected);
    }

    /// The ratings need not be valid. Tests run with overflow checks.
    #[test]
    fn any_rating_gives_no_negative_discharge_and_no_panic(
        mut points in prop::collection::vec((generate_decimal(), generate_decimal()), 0..5),
        offsets in prop::collection::vec((generate_decimal(), generate_decimal()), 0..3),
        [coefficient, exponent, offset, max_stage, stage, shift] in prop::array::uniform6(generate_decimal()),
        is_sorted: bool,
        has_shift: bool,
    ) {
        if is_sorted {
            points.sort_by(|first, second| first.0.compare(second.0));
        }
        for curve in [
            Curve::Linear { points: points.clone() },
            Curve::Logarithmic { points, offsets },
            Curve::Power { coefficient, exponent, offset, max_stage },
        ] {
            let (rating, shift) = (create_rating(curve), has_shift.then_some(shift));
            let discharge = compute_discharge(&rating, stage, shift, "m");
            assert!(discharge.is_none_or(|discharge| discharge.mantissa >= 0));
            explain_discharge(&rating, stage, shift, "m");
        }
    }
}
