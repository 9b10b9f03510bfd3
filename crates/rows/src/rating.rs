//! Discharge from stage, in integer arithmetic. `docs/spec/series-format.md` specifies every step: a
//! change to any digit invalidates existing exhibits.

use num_bigint::BigInt;
use num_integer::Integer;
use pastnet_evidence::{Curve, Rating};
use pastnet_protocol::Decimal;

/// Decimal places of a fixed-point stage. With a length's size, a stage is below 2^117.
const STAGE_PLACES: u32 = 12;
/// Decimal places of a fixed-point discharge, which is below 2^123.
const DISCHARGE_PLACES: u32 = 18;
const DISCHARGE_LIMIT: u128 = 10u128.pow(36);
const SIGNIFICANT_DIGITS: u32 = 9;
/// Fractional bits of a logarithm. That of any `i128` is below 2^63.
const LOG_BITS: u32 = 56;
/// `ln(2) * 2^62`, rounded down.
const LN_2: u128 = 3_196_577_161_300_663_914;

/// Sizes in tenths of a millimetre, and spellings.
const LENGTH_UNITS: [(i128, &[&str]); 5] = [
    (10_000, &["m", "metre", "metres", "meter", "meters"]),
    (
        100,
        &[
            "cm",
            "centimetre",
            "centimetres",
            "centimeter",
            "centimeters",
        ],
    ),
    (
        10,
        &[
            "mm",
            "millimetre",
            "millimetres",
            "millimeter",
            "millimeters",
        ],
    ),
    (3048, &["ft", "foot", "feet"]),
    (254, &["in", "inch", "inches"]),
];

/// The two points of a rating between which a stage is interpolated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    pub lower: (Decimal, Decimal),
    pub upper: (Decimal, Decimal),
    /// The offset of a logarithmic interpolation; `None` if the segment is linear.
    pub log_offset: Option<Decimal>,
}

/// Returns the discharge at `stage` plus `shift`, which are in `stage_unit`, or `None` if that is
/// outside `rating`.
pub fn compute_discharge(
    rating: &Rating,
    stage: Decimal,
    shift: Option<Decimal>,
    stage_unit: &str,
) -> Option<Decimal> {
    RatingFunction::new(rating, shift, stage_unit)?.compute_discharge(stage)
}

/// Returns the segment that [`compute_discharge`] interpolates in. There is none for a formula, at
/// a point of the table, and outside the rating.
pub fn explain_discharge(
    rating: &Rating,
    stage: Decimal,
    shift: Option<Decimal>,
    stage_unit: &str,
) -> Option<Segment> {
    let function = RatingFunction::new(rating, shift, stage_unit)?;
    let (points, offsets) = match &rating.curve {
        Curve::Linear { points } => (points, None),
        Curve::Logarithmic { points, offsets } => (points, Some(offsets.as_slice())),
        Curve::Power { .. } => return None,
    };
    let height = function.convert_stage(stage);
    let index = function.find_last_at_or_below(points, height)?;
    let (lower, upper) = (points[index], *points.get(index + 1)?);
    let segment = function.prepare_segment(lower, upper, offsets);
    (segment.heights[0] != height).then_some(Segment {
        lower,
        upper,
        log_offset: segment.logarithms.map(|logarithms| logarithms.offset),
    })
}

/// Returns whether a rating with `rating_unit` as its `stage_unit` can rate a stage in `stage_unit`.
pub fn are_stage_units_compatible(stage_unit: &str, rating_unit: &str) -> bool {
    get_unit_sizes(stage_unit, rating_unit).is_some()
}

/// Returns whether a number means the same in both units.
pub fn are_units_equal(left: &str, right: &str) -> bool {
    get_unit_sizes(left, right).is_some_and(|(left, right)| left == right)
        || crate::parse_rate(left).is_some_and(|rate| crate::parse_rate(right) == Some(rate))
}

/// Returns the sizes of the two units in a common one, if they are compatible.
pub fn get_unit_sizes(stage_unit: &str, rating_unit: &str) -> Option<(i128, i128)> {
    let get_size = |unit: &str| {
        let is_spelling = |spelling: &&str| spelling.eq_ignore_ascii_case(unit.trim_matches(' '));
        (LENGTH_UNITS.iter())
            .find_map(|(size, spellings)| spellings.iter().any(is_spelling).then_some(*size))
    };
    (get_size(stage_unit).zip(get_size(rating_unit)))
        .or((stage_unit == rating_unit).then_some((1, 1)))
}

/// Where a stage without a discharge lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RatingSide {
    Above,
    Below,
}

/// A rating with a shift, for stages in one unit. A **height** is a fixed-point stage in the unit
/// that is common to the stage and the rating.
pub(crate) struct RatingFunction<'a> {
    curve: &'a Curve,
    fixed_shift: i128,
    stage_unit_size: i128,
    rating_unit_size: i128,
    /// The most recently used one. Consecutive stages are usually in the same segment.
    segment: Option<PreparedSegment>,
    /// For a formula: the logarithms of its coefficient and of the height of one unit.
    power_logarithms: Option<(i128, i128)>,
}

#[derive(Clone, Copy)]
struct PreparedSegment {
    heights: [i128; 2],
    discharges: [i128; 2],
    /// `None` if the segment is linear.
    logarithms: Option<SegmentLogarithms>,
}

#[derive(Clone, Copy)]
struct SegmentLogarithms {
    offset: Decimal,
    offset_height: i128,
    /// Of the heights above the offset.
    heads: [i128; 2],
    discharges: [i128; 2],
}

impl<'a> RatingFunction<'a> {
    /// Returns `None` if `stage_unit` cannot be converted to the rating's.
    pub(crate) fn new(
        rating: &'a Rating,
        shift: Option<Decimal>,
        stage_unit: &str,
    ) -> Option<Self> {
        let (stage_unit_size, rating_unit_size) = get_unit_sizes(stage_unit, &rating.stage_unit)?;
        Some(Self {
            curve: &rating.curve,
            fixed_shift: shift.map_or(0, |shift| convert_to_fixed(shift, STAGE_PLACES)),
            stage_unit_size,
            rating_unit_size,
            segment: None,
            power_logarithms: None,
        })
    }

    pub(crate) fn compute_discharge(&mut self, stage: Decimal) -> Option<Decimal> {
        let height = self.convert_stage(stage);
        let discharge = match self.curve {
            Curve::Linear { points } => self.interpolate_table(points, None, height)?,
            Curve::Logarithmic { points, offsets } => {
                self.interpolate_table(points, Some(offsets), height)?
            }
            Curve::Power {
                coefficient,
                exponent,
                offset,
                max_stage,
            } => {
                if height > self.convert_rating_stage(*max_stage) {
                    return None;
                }
                let head = height - self.convert_rating_stage(*offset);
                self.evaluate_power(*coefficient, *exponent, head)?
            }
        };
        convert_to_decimal(discharge)
    }

    /// `stage` must have no discharge. A formula has one for every low stage.
    pub(crate) fn find_side(&self, stage: Decimal) -> RatingSide {
        match self.curve {
            Curve::Linear { points } | Curve::Logarithmic { points, .. }
                if (self.find_last_at_or_below(points, self.convert_stage(stage))).is_none() =>
            {
                RatingSide::Below
            }
            _ => RatingSide::Above,
        }
    }

    fn convert_stage(&self, stage: Decimal) -> i128 {
        (convert_to_fixed(stage, STAGE_PLACES) + self.fixed_shift) * self.stage_unit_size
    }

    fn convert_rating_stage(&self, stage: Decimal) -> i128 {
        convert_to_fixed(stage, STAGE_PLACES) * self.rating_unit_size
    }

    fn find_last_at_or_below(&self, pairs: &[(Decimal, Decimal)], height: i128) -> Option<usize> {
        (pairs.partition_point(|(stage, _)| self.convert_rating_stage(*stage) <= height))
            .checked_sub(1)
    }

    fn evaluate_power(
        &mut self,
        coefficient: Decimal,
        exponent: Decimal,
        head: i128,
    ) -> Option<i128> {
        let coefficient = convert_to_fixed(coefficient, DISCHARGE_PLACES);
        if head <= 0 || coefficient <= 0 {
            return Some(0);
        }
        let unit_height = 10i128.pow(STAGE_PLACES) * self.rating_unit_size;
        let (log_coefficient, log_unit) = *(self.power_logarithms)
            .get_or_insert_with(|| (compute_log2(coefficient), compute_log2(unit_height)));
        let log_power = multiply_and_divide(
            convert_to_fixed(exponent, DISCHARGE_PLACES),
            compute_log2(head) - log_unit,
            10i128.pow(DISCHARGE_PLACES),
        )?;
        compute_exp2(log_coefficient + log_power).map(round_discharge)
    }

    /// `offsets` is `None` for a linear table.
    fn interpolate_table(
        &mut self,
        points: &[(Decimal, Decimal)],
        offsets: Option<&[(Decimal, Decimal)]>,
        height: i128,
    ) -> Option<i128> {
        let is_inside =
            |segment: &PreparedSegment| segment.heights[0] < height && height < segment.heights[1];
        if !self.segment.as_ref().is_some_and(is_inside) {
            let index = self.find_last_at_or_below(points, height)?;
            let lower = points[index];
            if self.convert_rating_stage(lower.0) == height {
                return Some(convert_to_fixed(lower.1, DISCHARGE_PLACES));
            }
            self.segment = Some(self.prepare_segment(lower, *points.get(index + 1)?, offsets));
        }
        let segment = self.segment.as_ref()?;
        let discharge = match &segment.logarithms {
            Some(logarithms) => {
                let log_head = compute_log2(height - logarithms.offset_height);
                compute_exp2(interpolate_line(
                    logarithms.heads,
                    logarithms.discharges,
                    log_head,
                )?)?
            }
            None => interpolate_line(segment.heights, segment.discharges, height)?,
        };
        Some(round_discharge(discharge))
    }

    fn prepare_segment(
        &self,
        lower: (Decimal, Decimal),
        upper: (Decimal, Decimal),
        offsets: Option<&[(Decimal, Decimal)]>,
    ) -> PreparedSegment {
        let heights = [lower.0, upper.0].map(|stage| self.convert_rating_stage(stage));
        let discharges = [lower.1, upper.1].map(|value| convert_to_fixed(value, DISCHARGE_PLACES));
        let logarithms = offsets.and_then(|offsets| {
            let offset = (self.find_last_at_or_below(offsets, heights[0]))
                .map_or(Decimal::new(0, 0), |index| offsets[index].1);
            let offset_height = self.convert_rating_stage(offset);
            let heads = heights.map(|height| height - offset_height);
            let is_defined = heads.iter().chain(&discharges).all(|value| *value > 0);
            let heads = is_defined.then(|| heads.map(compute_log2))?;
            (heads[1] > heads[0]).then(|| SegmentLogarithms {
                offset,
                offset_height,
                heads,
                discharges: discharges.map(compute_log2),
            })
        });
        PreparedSegment {
            heights,
            discharges,
            logarithms,
        }
    }
}

/// Returns `value * 10^places`, rounded down. `places` is at most 18.
fn convert_to_fixed(value: Decimal, places: u32) -> i128 {
    let scale = u32::from(value.scale);
    match places.checked_sub(scale) {
        Some(exponent) => i128::from(value.mantissa) * i128::from(10i64.pow(exponent)),
        None => match 10i64.checked_pow(scale - places) {
            Some(divisor) => value.mantissa.div_euclid(divisor).into(),
            None => -i128::from(value.mantissa < 0),
        },
    }
}

/// Converts a fixed-point discharge that has at most the digits of an `i64`, apart from trailing
/// zeros. Returns `None` from [`DISCHARGE_LIMIT`] on.
fn convert_to_decimal(discharge: i128) -> Option<Decimal> {
    let mut mantissa = (u128::try_from(discharge).ok()).filter(|value| *value < DISCHARGE_LIMIT)?;
    let mut scale = DISCHARGE_PLACES;
    for digit_count in [16, 8, 4, 2, 1] {
        let divisor = 10u128.pow(digit_count);
        if scale >= digit_count && mantissa.is_multiple_of(divisor) {
            (mantissa, scale) = (mantissa / divisor, scale - digit_count);
        }
    }
    Some(Decimal::new(mantissa.try_into().ok()?, scale as u8))
}

/// Returns the ordinate at `x` of the line through `(xs[0], ys[0])` and `(xs[1], ys[1])`.
fn interpolate_line(xs: [i128; 2], ys: [i128; 2], x: i128) -> Option<i128> {
    ys[0].checked_add(multiply_and_divide(
        ys[1] - ys[0],
        x - xs[0],
        xs[1] - xs[0],
    )?)
}

/// Returns `first * second / divisor`, rounded down, if `divisor` is positive and the result fits.
fn multiply_and_divide(first: i128, second: i128, divisor: i128) -> Option<i128> {
    if divisor <= 0 {
        return None;
    }
    match first.checked_mul(second) {
        Some(product) => Some(product.div_euclid(divisor)),
        None => ((BigInt::from(first) * second)
            .div_floor(&divisor.into())
            .try_into())
        .ok(),
    }
}

/// Returns the binary logarithm of the positive `value`, with [`LOG_BITS`] fractional bits.
fn compute_log2(value: i128) -> i128 {
    let exponent = value.ilog2();
    let mut mantissa = ((value as u128) << (127 - exponent) >> 65) as u64;
    let mut result = u64::from(exponent);
    for _ in 0..LOG_BITS {
        mantissa = (u128::from(mantissa).pow(2) >> 62) as u64;
        let bit = mantissa >> 63;
        result = 2 * result + bit;
        mantissa >>= bit;
    }
    result.into()
}

/// The inverse of [`compute_log2`]. Returns `None` from 2^124 on, far above [`DISCHARGE_LIMIT`].
fn compute_exp2(logarithm: i128) -> Option<i128> {
    let exponent = match logarithm >> LOG_BITS {
        ..0 => return Some(0),
        exponent @ 0..124 => exponent as u32,
        _ => return None,
    };
    let fraction = logarithm as u128 % (1 << LOG_BITS);
    let x = ((fraction * LN_2) >> LOG_BITS) as u64;
    let (mut total, mut term) = (1u64 << 62, 1u64 << 62);
    for index in 1..=20 {
        term = ((u128::from(term) * u128::from(x)) >> 62) as u64 / index;
        total += term;
    }
    Some(match exponent.checked_sub(62) {
        Some(bit_count) => i128::from(total) << bit_count,
        None => i128::from(total >> (62 - exponent)),
    })
}

/// Rounds to [`SIGNIFICANT_DIGITS`], half up.
fn round_discharge(discharge: i128) -> i128 {
    let digit_count = discharge
        .checked_ilog10()
        .map_or(0, |exponent| exponent + 1);
    let step = 10i128.pow(digit_count.saturating_sub(SIGNIFICANT_DIGITS));
    (discharge + step / 2) / step * step
}
