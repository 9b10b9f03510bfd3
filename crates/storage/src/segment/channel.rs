//! Lossless coding of one channel's decimal values.

use pastnet_protocol::bytes::{decode_zigzag, encode_zigzag};
use pastnet_protocol::{Decimal, Error, Result};

use super::streams::{StreamReader, StreamWriter};

/// The low bits of a channel's prefix hold its common scale, and the others its dictionary length.
const SCALE_BITS: u32 = 6;
/// A series that changes less than this gains too little from a dictionary to pay for the sorting.
const MIN_DICTIONARY_BITS_PER_VALUE: usize = 2;

/// Writes `values`; the decoder must know their count.
///
/// Loggers often drop trailing zeros, so `19.7` follows `19.74`. If the scales differ, mantissas
/// are converted to the largest scale, and the shape column keeps the count of trailing zeros that
/// were written. Otherwise it keeps the scale. Shape -1 is a missing value.
pub(super) fn encode_channel(values: &[Option<Decimal>], writer: &mut StreamWriter) {
    let get_scales = || values.iter().flatten().map(|value| value.scale);
    let max_scale = get_scales().max().unwrap_or(0);
    let rescale = |value: &Decimal| {
        value
            .mantissa
            .checked_mul(10i64.checked_pow((max_scale - value.scale).into())?)
    };
    let rescaled: Option<Vec<i64>> = get_scales()
        .any(|scale| scale != max_scale)
        .then(|| values.iter().flatten().map(rescale).collect())
        .flatten();
    let get_shape = |value: Decimal| match rescaled {
        Some(_) => value.scale - trim_zeros(value).scale,
        None => value.scale,
    };
    let shapes: Vec<i64> = values
        .iter()
        .map(|value| value.map_or(-1, |value| get_shape(value).into()))
        .collect();
    let common_scale = if rescaled.is_some() { max_scale } else { 0 };
    let mantissas = rescaled.unwrap_or_else(|| {
        values
            .iter()
            .flatten()
            .map(|value| value.mantissa)
            .collect()
    });
    let (dictionary, series) = build_dictionary(&mantissas).unwrap_or((Vec::new(), mantissas));
    writer.write_varint((dictionary.len() as u64) << SCALE_BITS | u64::from(common_scale));
    writer.write_sparse_column(&shapes);
    encode_series(&dictionary, writer);
    encode_series(&series, writer);
}

/// The inverse of [`encode_channel`].
pub(super) fn decode_channel(
    count: usize,
    reader: &mut StreamReader<'_>,
) -> Result<Vec<Option<Decimal>>> {
    let prefix: usize = reader.read_varint()?;
    let (dictionary_length, common_scale) =
        (prefix >> SCALE_BITS, (prefix % (1 << SCALE_BITS)) as u8);
    let shapes = reader.read_sparse_column(count)?;
    let present_count = shapes.iter().filter(|&&shape| shape >= 0).count();
    let mut mantissas = decode_mantissas(present_count, dictionary_length, reader)?.into_iter();
    let decode_value = |shape: i64| {
        let mantissa = (shape >= 0).then(|| mantissas.next()).flatten()?;
        if common_scale == 0 {
            return Some(Decimal::new(mantissa, shape as u8));
        }
        let trimmed = trim_zeros(Decimal::new(mantissa, common_scale));
        let mantissa = trimmed
            .mantissa
            .wrapping_mul(10i64.wrapping_pow(shape as u32));
        Some(Decimal::new(
            mantissa,
            trimmed.scale.wrapping_add(shape as u8),
        ))
    };
    Ok(shapes.into_iter().map(decode_value).collect())
}

fn decode_mantissas(
    count: usize,
    dictionary_length: usize,
    reader: &mut StreamReader<'_>,
) -> Result<Vec<i64>> {
    if dictionary_length > count {
        return Err(Error::Malformed);
    }
    let dictionary = decode_series(dictionary_length, reader)?;
    let mut values = decode_series(count, reader)?;
    if dictionary_length > 0 {
        for value in &mut values {
            *value = *dictionary.get(*value as usize).ok_or(Error::Malformed)?;
        }
    }
    Ok(values)
}

/// Returns the sorted distinct `values` and the rank of each value, if those take less space.
/// They do when an instrument converts a coarse ADC count to a number with many digits.
fn build_dictionary(values: &[i64]) -> Option<(Vec<i64>, Vec<i64>)> {
    let direct_bits = estimate_bits(&compute_differences(values)) as usize;
    if direct_bits < MIN_DICTIONARY_BITS_PER_VALUE * values.len() {
        return None;
    }
    let mut dictionary = values.to_vec();
    dictionary.sort_unstable();
    dictionary.dedup();
    if 3 * dictionary.len() > 2 * values.len() {
        return None;
    }
    let ranks: Vec<i64> = values
        .iter()
        .map(|value| dictionary.partition_point(|entry| entry < value) as i64)
        .collect();
    let ranked_bits =
        [&dictionary, &ranks].map(|series| estimate_bits(&compute_differences(series)) as usize);
    // Each number also costs about two bits for its magnitude.
    (ranked_bits[0] + ranked_bits[1] + 2 * dictionary.len() + 32 < direct_bits)
        .then_some((dictionary, ranks))
}

fn trim_zeros(mut value: Decimal) -> Decimal {
    while value.scale > 0 && value.mantissa % 10 == 0 {
        value = Decimal::new(value.mantissa / 10, value.scale - 1);
    }
    value
}

fn compute_differences(values: &[i64]) -> Vec<i64> {
    let pairs = values.iter().zip(values.iter().skip(1));
    pairs
        .map(|(previous, value)| value.wrapping_sub(*previous))
        .collect()
}

fn estimate_bits(differences: &[i64]) -> u32 {
    differences
        .iter()
        .map(|&value| u64::BITS - encode_zigzag(value).leading_zeros())
        .sum()
}

/// Returns the greatest common divisor of `values`, or 1 if it is 0 or does not fit.
fn compute_divisor(values: &[i64]) -> i64 {
    let mut divisor = 0;
    for value in values {
        let mut remainder = value.unsigned_abs();
        while remainder != 0 {
            (divisor, remainder) = (remainder, divisor % remainder);
        }
        if divisor == 1 {
            break;
        }
    }
    (divisor as i64).max(1)
}

/// Writes the first value, then first or second differences in units of their common divisor.
fn encode_series(values: &[i64], writer: &mut StreamWriter) {
    let Some(&first) = values.first() else { return };
    writer.write_signed(first);
    let mut differences = compute_differences(values);
    let Some(&first_difference) = differences.first() else {
        return;
    };
    let divisor = compute_divisor(&differences);
    if divisor > 1 {
        differences
            .iter_mut()
            .for_each(|difference| *difference /= divisor);
    }
    let second_differences = compute_differences(&differences);
    let is_second_order = estimate_bits(&second_differences) < estimate_bits(&differences[1..]);
    writer.write_varint((divisor as u64) << 1 | u64::from(is_second_order));
    writer.write_residual(encode_zigzag(first_difference / divisor));
    for &residual in if is_second_order {
        &second_differences
    } else {
        &differences[1..]
    } {
        writer.write_residual(encode_zigzag(residual));
    }
}

fn decode_series(count: usize, reader: &mut StreamReader<'_>) -> Result<Vec<i64>> {
    let mut values = Vec::with_capacity(count);
    if count > 0 {
        values.push(reader.read_signed()?);
    }
    if count > 1 {
        let prefix: u64 = reader.read_varint()?;
        let (divisor, is_second_order) = ((prefix >> 1) as i64, prefix & 1 == 1);
        if divisor == 0 {
            return Err(Error::Malformed);
        }
        let (mut value, mut difference) = (values[0], 0i64);
        values.extend(
            reader
                .read_residuals(count - 1)?
                .into_iter()
                .map(|residual| {
                    let prediction = if is_second_order { difference } else { 0 };
                    difference = prediction.wrapping_add(decode_zigzag(residual));
                    value = value.wrapping_add(difference.wrapping_mul(divisor));
                    value
                }),
        );
    }
    Ok(values)
}
