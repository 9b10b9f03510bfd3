//! Exact decimal numbers.

use core::cmp::Ordering;
use core::{fmt, str::FromStr};

use crate::{Error, Result};

/// The largest number of decimal places.
pub const MAX_SCALE: u8 = 38;

/// The exact value `mantissa / 10^scale`. The scale is significant: `1.50` differs from `1.5`.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Decimal {
    pub mantissa: i64,
    /// Decimal places, at most [`MAX_SCALE`].
    pub scale: u8,
}

impl Decimal {
    pub const fn new(mantissa: i64, scale: u8) -> Self {
        Self { mantissa, scale }
    }

    /// Compares the values, whatever their scales.
    pub fn compare(self, other: Self) -> Ordering {
        // A product that saturates exceeds every mantissa, so the order is exact.
        let rescale = |value: Self, scale: u8| {
            let factor = 10_i128.saturating_pow(scale.saturating_sub(value.scale).into());
            i128::from(value.mantissa).saturating_mul(factor)
        };
        rescale(self, other.scale).cmp(&rescale(other, self.scale))
    }

    /// An approximation for plots and statistics.
    pub fn to_f64(self) -> f64 {
        self.mantissa as f64 / (0..self.scale).fold(1.0, |power, _| power * 10.0)
    }
}

/// Accepts `[+-]digits[.digits][e[+-]digits]`. A value that needs rounding is an error.
impl FromStr for Decimal {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, exponent) = match text.split_once(['e', 'E']) {
            Some((number, exponent)) => (
                number,
                exponent.parse::<i32>().map_err(|_| Error::InvalidDecimal)?,
            ),
            None => (text, 0),
        };
        let sign = if number.starts_with('-') { -1 } else { 1 };
        let unsigned = number.strip_prefix(['-', '+']).unwrap_or(number);
        let (integer, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits = || integer.bytes().chain(fraction.bytes());
        if digits().next().is_none() || !digits().all(|digit| digit.is_ascii_digit()) {
            return Err(Error::InvalidDecimal);
        }
        let scale = fraction.len() as i64 - i64::from(exponent);
        let build = || {
            let mantissa = digits().try_fold(0i64, |mantissa, digit| {
                mantissa
                    .checked_mul(10)?
                    .checked_add(sign * i64::from(digit - b'0'))
            })?;
            let multiplier = 10i64.checked_pow(u32::try_from((-scale).max(0)).ok()?)?;
            let scale = u8::try_from(scale.max(0)).ok()?;
            (scale <= MAX_SCALE).then_some(Self::new(mantissa.checked_mul(multiplier)?, scale))
        };
        build().ok_or(Error::DecimalOutOfRange)
    }
}

/// The serialized form is the string `[-]digits[.digits]`.
#[cfg(feature = "serde")]
impl serde::Serialize for Decimal {
    fn serialize<S: serde::Serializer>(
        &self,
        serializer: S,
    ) -> core::result::Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(feature = "serde")]
impl<'de> serde::Deserialize<'de> for Decimal {
    fn deserialize<D: serde::Deserializer<'de>>(
        deserializer: D,
    ) -> core::result::Result<Self, D::Error> {
        use serde::de::Error as _;
        let text = <&str>::deserialize(deserializer)?;
        let mut parts = text.strip_prefix('-').unwrap_or(text).split('.');
        match parts.all(|part| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit())) {
            true => text.parse().map_err(D::Error::custom),
            false => Err(D::Error::custom(Error::InvalidDecimal)),
        }
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.scale == 0 {
            return write!(formatter, "{}", self.mantissa);
        }
        let sign = if self.mantissa < 0 { "-" } else { "" };
        let magnitude = self.mantissa.unsigned_abs();
        let (integer, fraction) = match 10u64.checked_pow(self.scale.into()) {
            Some(divisor) => (magnitude / divisor, magnitude % divisor),
            None => (0, magnitude),
        };
        let width = usize::from(self.scale);
        write!(formatter, "{sign}{integer}.{fraction:0width$}")
    }
}
