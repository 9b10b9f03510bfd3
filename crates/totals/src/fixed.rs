//! Fixed-point numbers, in which the values of registers are compared and subtracted.

use pastnet_protocol::Decimal;

/// The decimal places of a register's value that count.
pub const FIXED_SCALE: u8 = 18;

const POWERS_OF_TEN: [i64; FIXED_SCALE as usize + 1] = {
    let (mut powers, mut exponent) = ([1; _], 1);
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

/// Returns `value` in units of `10^-FIXED_SCALE`, rounded down. It is below 2^123.
#[inline]
pub fn convert_to_fixed(value: Decimal) -> i128 {
    let mantissa = i128::from(value.mantissa);
    match FIXED_SCALE.checked_sub(value.scale) {
        Some(exponent) => mantissa * i128::from(POWERS_OF_TEN[usize::from(exponent)]),
        None => mantissa.div_euclid(10_i128.pow((value.scale - FIXED_SCALE).into())),
    }
}

/// Returns the value of a number from [`convert_to_fixed`], without trailing zeros.
pub fn format_fixed(fixed: i128) -> String {
    let (magnitude, divisor) = (fixed.unsigned_abs(), 10_u128.pow(FIXED_SCALE.into()));
    let (sign, width) = (if fixed < 0 { "-" } else { "" }, usize::from(FIXED_SCALE));
    let text = format!(
        "{sign}{}.{:0width$}",
        magnitude / divisor,
        magnitude % divisor
    );
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// Returns the exact size of a unit of volume in litres.
pub fn format_litres(nanolitres: u128) -> String {
    format_fixed(nanolitres as i128 * 1_000_000_000)
}

/// Returns one unit of the last digit of `value` as a fixed-point number, and at least 1.
pub fn get_resolution(value: Decimal) -> i128 {
    POWERS_OF_TEN[usize::from(FIXED_SCALE.saturating_sub(value.scale))].into()
}
