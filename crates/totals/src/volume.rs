//! Exact sums of rates times durations and of a counter's increases, and their one rounding.

use std::collections::BTreeMap;

use num_bigint::{BigInt, BigUint, Sign};
use pastnet_protocol::{Decimal, MAX_SCALE};
use pastnet_rows::{DAY_MS, VolumeUnit};
use serde::{Deserialize, Serialize};

use super::cut_steps::ProratedVolume;
use super::fixed::FIXED_SCALE;

/// The decimal places of a total and of a coverage.
const DECIMAL_PLACES: u32 = 6;

/// What a device contributes while it counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    /// `value` is in units of `nanolitres_per_day`.
    Rate {
        value: Decimal,
        nanolitres_per_day: u128,
    },
    /// `increase`, in `10^-FIXED_SCALE` units of `nanolitres`, is spread evenly over `duration_ms`.
    Step {
        increase: i128,
        nanolitres: u128,
        duration_ms: u64,
    },
}

impl Flow {
    /// Returns its volume in `duration_ms`, in `unit`.
    pub fn format_volume(&self, duration_ms: u64, unit: VolumeUnit) -> String {
        let mut volume = Volume::default();
        volume.add_flow(self, duration_ms);
        Volume::format_sum([&volume], unit)
    }

    /// Returns the nanolitres per millisecond as `factor * unit_size / (10^scale * duration_ms)`.
    #[inline]
    fn get_terms(&self) -> (i128, (u128, u8, u64)) {
        match *self {
            Self::Rate {
                value,
                nanolitres_per_day,
            } => (
                value.mantissa.into(),
                (nanolitres_per_day, value.scale, DAY_MS),
            ),
            Self::Step {
                increase,
                nanolitres,
                duration_ms,
            } => (increase, (nanolitres, FIXED_SCALE, duration_ms)),
        }
    }

    /// Returns whether its exact rate exceeds that of `other`.
    #[inline]
    pub fn is_faster(&self, other: &Self) -> bool {
        let terms = [self, other].map(Self::get_terms);
        if terms[0].1 == terms[1].1 {
            return terms[0].0 > terms[1].0;
        }
        let [rate, other_rate] = terms.map(|(factor, (size, scale, duration_ms))| {
            factor as f64 * size as f64 / (10_f64.powi(scale.into()) * duration_ms as f64)
        });
        // The rounding errors are far below this share.
        if (rate - other_rate).abs() >= 1e-9 * other_rate.abs() {
            return rate > other_rate;
        }
        let [product, other_product] = [0, 1].map(|index| {
            let ((factor, (size, ..)), (_, (_, scale, duration_ms))) =
                (terms[index], terms[1 - index]);
            BigInt::from(factor) * size * BigInt::from(10).pow(scale.into()) * duration_ms
        });
        product > other_product
    }
}

/// How far the real volume of a period can be from its prorated one, apart from its cut steps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Margins {
    /// By how much it can be larger, unless `is_unbounded`.
    pub excess: Volume,
    pub is_unbounded: bool,
    /// Whether later readings can change it, and the part that they can remove.
    pub is_provisional: bool,
    pub provisional: Volume,
    /// Whether a step has no maximum flow.
    pub lacks_max_flow: bool,
    /// Whether a step that is no exception has a greater volume if its register restarted.
    pub can_hide_restart: bool,
}

impl Margins {
    /// Adds those of another period.
    pub(crate) fn add_period(&mut self, other: &Self) {
        self.excess.add_volume(&other.excess);
        self.provisional.add_volume(&other.provisional);
        self.is_unbounded |= other.is_unbounded;
        self.is_provisional |= other.is_provisional;
        self.lacks_max_flow |= other.lacks_max_flow;
        self.can_hide_restart |= other.can_hide_restart;
    }
}

/// The unrounded figures of a period, from which those of several periods follow. They are compared by value.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct ExactSums {
    /// `None` if no meter has a value.
    pub volume: Option<ProratedVolume>,
    pub margins: Margins,
    pub estimated: Option<Volume>,
    /// `None` stands for `volume`. `Some(None)` if no meter has a value, or that total is refused.
    pub unannotated: Option<Option<ProratedVolume>>,
    pub peak: Option<Flow>,
}

impl PartialEq for ExactSums {
    fn eq(&self, other: &Self) -> bool {
        let has_same_peak = match (&self.peak, &other.peak) {
            (Some(peak), Some(other)) => !peak.is_faster(other) && !other.is_faster(peak),
            (peak, other) => peak == other,
        };
        has_same_peak
            && (
                &self.volume,
                &self.margins,
                &self.estimated,
                &self.unannotated,
            ) == (
                &other.volume,
                &other.margins,
                &other.estimated,
                &other.unannotated,
            )
    }
}

impl PartialEq for Volume {
    fn eq(&self, other: &Self) -> bool {
        if (&self.terms, &self.fractions) == (&other.terms, &other.fractions) {
            return true;
        }
        let [
            (numerator, denominator),
            (other_numerator, other_denominator),
        ] = [self, other].map(|it| Self::compute_ratio([it]));
        numerator * BigInt::from(other_denominator) == other_numerator * BigInt::from(denominator)
    }
}

/// An exact volume. Equal ones can have different terms.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// For each rate unit, in nanolitres per day, and each scale: the sum of mantissa times
    /// milliseconds. One meter's durations are below 2^48 ms in all, so 2^16 meters cannot overflow it.
    terms: Vec<((u128, u8), i128)>,
    /// For each denominator and each counter unit, in nanolitres: the sum of the numerators.
    fractions: BTreeMap<(u64, u128), BigInt>,
}

impl Volume {
    #[inline]
    pub fn add_flow(&mut self, flow: &Flow, counted_ms: u64) {
        match *flow {
            Flow::Rate {
                value,
                nanolitres_per_day,
            } => {
                let product = i128::from(value.mantissa) * i128::from(counted_ms);
                self.add_term((nanolitres_per_day, value.scale), product);
            }
            Flow::Step {
                increase,
                nanolitres,
                duration_ms,
            } if duration_ms == counted_ms => {
                *self.fractions.entry((1, nanolitres)).or_default() += increase;
            }
            Flow::Step {
                increase,
                nanolitres,
                duration_ms,
            } => {
                *self.fractions.entry((duration_ms, nanolitres)).or_default() +=
                    BigInt::from(increase) * counted_ms;
            }
        }
    }

    /// Returns whether any flow has been added.
    pub fn has_terms(&self) -> bool {
        !(self.terms.is_empty() && self.fractions.is_empty())
    }

    pub fn add_volume(&mut self, other: &Self) {
        for &(key, product) in &other.terms {
            self.add_term(key, product);
        }
        for (key, numerator) in &other.fractions {
            *self.fractions.entry(*key).or_default() += numerator;
        }
    }

    pub(crate) fn subtract_volume(&mut self, other: &Self) {
        for &(key, product) in &other.terms {
            self.add_term(key, -product);
        }
        for (key, numerator) in &other.fractions {
            *self.fractions.entry(*key).or_default() -= numerator;
        }
    }

    /// Returns an approximation for charts and examples, which is the same on every machine.
    pub fn approximate_nanolitres(&self) -> f64 {
        let get_power = |scale: u8| 10_u128.pow(scale.into()) as f64;
        let terms = (self.terms.iter()).map(|&((rate, scale), sum)| {
            sum as f64 / get_power(scale) * rate as f64 / DAY_MS as f64
        });
        let fractions = self
            .fractions
            .iter()
            .map(|(&(denominator, nanolitres), numerator)| {
                let numerator: f64 = numerator.to_string().parse().unwrap_or_default();
                numerator / get_power(FIXED_SCALE) * nanolitres as f64 / denominator as f64
            });
        terms.chain(fractions).fold(0.0, |sum, term| sum + term)
    }

    #[inline]
    fn add_term(&mut self, key: (u128, u8), product: i128) {
        match self.terms.iter_mut().find(|(other, _)| *other == key) {
            Some((_, sum)) => *sum += product,
            None => self.terms.push((key, product)),
        }
    }

    /// Returns a fixed-point volume, whose own unit has `nanolitres`, in `unit`.
    pub fn format_fixed(increase: i128, nanolitres: u128, unit: VolumeUnit) -> String {
        Flow::Step {
            increase,
            nanolitres,
            duration_ms: 1,
        }
        .format_volume(1, unit)
    }

    /// Returns the sum of `volumes` in `unit`, rounded by [`format_ratio`].
    pub fn format_sum<'a>(volumes: impl IntoIterator<Item = &'a Self>, unit: VolumeUnit) -> String {
        let (numerator, denominator) = Self::compute_ratio(volumes);
        format_ratio(numerator, denominator * unit.nanolitres)
    }

    /// Returns the numerator and the denominator of the sum of `volumes`, in nanolitres.
    fn compute_ratio<'a>(volumes: impl IntoIterator<Item = &'a Self>) -> (BigInt, BigUint) {
        let compute_power = |exponent: u8| BigUint::from(10_u8).pow(exponent.into());
        let (mut numerator, mut fractions) = (BigInt::ZERO, BTreeMap::<u64, BigInt>::new());
        for volume in volumes {
            for &((rate, scale), sum) in &volume.terms {
                numerator += BigInt::from(compute_power(MAX_SCALE - scale) * rate) * sum;
            }
            for (&(denominator, nanolitres), sum) in &volume.fractions {
                *fractions.entry(denominator).or_default() += sum
                    * BigInt::from(compute_power(MAX_SCALE - FIXED_SCALE) * nanolitres * DAY_MS);
            }
        }
        let mut denominator = BigInt::from(1);
        for (other_denominator, other_numerator) in fractions {
            numerator = numerator * other_denominator + other_numerator * &denominator;
            denominator *= other_denominator;
        }
        let (_, denominator) = denominator.into_parts();
        (numerator, denominator * compute_power(MAX_SCALE) * DAY_MS)
    }
}

/// Returns the quotient with [`DECIMAL_PLACES`], rounded half to even.
pub fn format_ratio(numerator: BigInt, denominator: BigUint) -> String {
    let factor = 10_u32.pow(DECIMAL_PLACES);
    let (sign, magnitude) = (numerator * factor).into_parts();
    let (mut quotient, remainder) = (&magnitude / &denominator, magnitude % &denominator);
    // An odd quotient is also rounded up by a remainder of exactly one half.
    if remainder * 2_u8 + u8::from(quotient.bit(0)) > denominator {
        quotient += 1_u8;
    }
    let is_negative = sign == Sign::Minus && quotient.bits() > 0;
    format!(
        "{}{}.{:0width$}",
        if is_negative { "-" } else { "" },
        &quotient / factor,
        &quotient % factor,
        width = DECIMAL_PLACES as usize
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ratio_is_rounded_half_to_even() {
        for (numerator, expected) in [
            (5, "0.000000"),
            (6, "0.000001"),
            (14, "0.000001"),
            (15, "0.000002"),
            (25, "0.000002"),
            (-5, "0.000000"),
            (-15, "-0.000002"),
            (19_999_995, "2.000000"),
        ] {
            assert_eq!(
                format_ratio(numerator.into(), 10_000_000_u32.into()),
                expected
            );
        }
    }
}
