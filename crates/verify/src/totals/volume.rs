//! Exact sums of rates times durations, and their one rounding.

use num_bigint::{BigInt, BigUint, Sign};
use pastnet_protocol::{Decimal, MAX_SCALE};

use super::units::{DAY_MS, VolumeUnit};

/// The decimal places of a total and of a coverage.
const DECIMAL_PLACES: u32 = 6;

/// An exact volume.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Volume {
    /// For each rate unit, in nanolitres per day, and each scale: the sum of mantissa times
    /// milliseconds. One meter's durations are below 2^48 ms in all, so 2^16 meters cannot overflow it.
    terms: Vec<((u128, u8), i128)>,
}

impl Volume {
    /// Adds `value`, in units of `nanolitres_per_day`, held for `duration_ms`.
    #[inline]
    pub fn add_flow(&mut self, value: Decimal, nanolitres_per_day: u128, duration_ms: u64) {
        let product = i128::from(value.mantissa) * i128::from(duration_ms);
        self.add_term((nanolitres_per_day, value.scale), product);
    }

    pub fn add_volume(&mut self, other: &Self) {
        for &(key, product) in &other.terms {
            self.add_term(key, product);
        }
    }

    #[inline]
    fn add_term(&mut self, key: (u128, u8), product: i128) {
        match self.terms.iter_mut().find(|(other, _)| *other == key) {
            Some((_, sum)) => *sum += product,
            None => self.terms.push((key, product)),
        }
    }

    /// Returns the sum of `volumes` in `unit`, rounded by [`format_ratio`].
    pub fn format_sum<'a>(volumes: impl IntoIterator<Item = &'a Self>, unit: VolumeUnit) -> String {
        let compute_power = |exponent: u8| BigUint::from(10_u8).pow(exponent.into());
        let numerator = (volumes.into_iter().flat_map(|volume| &volume.terms))
            .map(|&((rate, scale), sum)| {
                BigInt::from(compute_power(MAX_SCALE - scale) * rate) * sum
            })
            .sum();
        format_ratio(
            numerator,
            compute_power(MAX_SCALE) * DAY_MS * unit.nanolitres,
        )
    }
}

/// Returns the quotient with [`DECIMAL_PLACES`], rounded half to even.
pub(super) fn format_ratio(numerator: BigInt, denominator: BigUint) -> String {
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
