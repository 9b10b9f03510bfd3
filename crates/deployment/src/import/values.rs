//! Parsers for the cells of station and sensor tables. Errors describe the cell, not its row and column.

use std::ops::RangeInclusive;

use pastnet_table::is_invisible;

use crate::time::parse_duration_ms;

/// The axis of a coordinate.
#[derive(Clone, Copy)]
pub enum Axis {
    Latitude,
    Longitude,
}

/// Checks an identifier. It stays text, so leading zeros survive.
pub fn parse_identifier(text: &str) -> Result<String, String> {
    crate::spec::check_name(text)?;
    // Persian and Indic words need the zero-width joiner and non-joiner.
    let is_hidden = |&character: &char| {
        is_invisible(character) && !matches!(character, '\u{200c}' | '\u{200d}')
    };
    if let Some(character) = text.chars().find(is_hidden) {
        return Err(format!(
            "{text:?} contains the invisible character U+{:04X}; type it again",
            u32::from(character)
        ));
    }
    if text.chars().all(|character| "\"'“”„〃".contains(character)) {
        return Err(format!(
            "{text:?} is a ditto mark; replace it with the value"
        ));
    }
    let is_scientific = text.contains('+') && text.replace(',', ".").parse::<f64>().is_ok();
    if is_scientific && text.contains(['E', 'e']) {
        return Err(format!(
            "{text:?} is a number that a spreadsheet has rounded; format the column as text and export it again"
        ));
    }
    Ok(text.to_owned())
}

/// Parses decimal degrees with a point or a comma, and a sign or a hemisphere letter.
/// A comma cannot be a thousands separator, because no coordinate reaches 1,000.
pub fn parse_degrees(text: &str, axis: Axis) -> Result<f64, String> {
    let (limit, positive, negative) = match axis {
        Axis::Latitude => (90.0, 'N', 'S'),
        Axis::Longitude => (180.0, 'E', 'W'),
    };
    if text.is_empty() {
        return Err("the coordinate is empty".to_owned());
    }
    let normalized = text
        .to_uppercase()
        .replace(',', ".")
        .replace('\u{2212}', "-");
    let strip_letter = |letter: char| {
        normalized
            .strip_suffix(letter)
            .or(normalized.strip_prefix(letter))
    };
    let (number, hemisphere_sign) = match (strip_letter(positive), strip_letter(negative)) {
        (Some(number), _) => (number, Some(1.0)),
        (_, Some(number)) => (number, Some(-1.0)),
        _ => (normalized.as_str(), None),
    };
    let degrees = number
        .trim()
        .trim_end_matches('°')
        .trim_end()
        .parse::<f64>()
        .ok();
    let degrees = degrees
        .filter(|degrees| degrees.is_finite())
        .ok_or_else(|| format!("{text:?} is not in decimal degrees, such as -74.2724"))?;
    if hemisphere_sign.is_some() && degrees.is_sign_negative() {
        return Err(format!("{text:?} has both a sign and a hemisphere letter"));
    }
    if degrees.abs() > limit {
        return Err(format!("{text:?} is outside -{limit} to {limit} degrees"));
    }
    Ok(degrees * hemisphere_sign.unwrap_or(1.0))
}

/// Returns the range of positive values that look like coordinates of `values` without their minus
/// sign. There is one if at least half of `values` are negative, away from 0 and 180 degrees, where
/// neighbors can differ in sign.
pub fn find_lost_sign_range(values: &[f64]) -> Option<RangeInclusive<f64>> {
    const MARGIN_DEGREES: f64 = 2.0;
    let mirrored = values
        .iter()
        .filter(|value| **value < 0.0)
        .map(|value| -value);
    let (min, max) = (
        mirrored.clone().reduce(f64::min)?,
        mirrored.clone().reduce(f64::max)?,
    );
    let positive_count = values.iter().filter(|value| **value > 0.0).count();
    (mirrored.count() >= positive_count)
        .then_some((min - MARGIN_DEGREES).max(10.0)..=(max + MARGIN_DEGREES).min(170.0))
}

/// Parses a fraction of the time: a word, a percentage, or a number from 0 to 1.
pub fn parse_reliability(text: &str) -> Result<f64, String> {
    let parse_number = |text: &str| text.trim().replace(',', ".").parse::<f64>().ok();
    let fraction = match text.to_lowercase().as_str() {
        "high" | "reliable" => Some(0.99),
        "medium" => Some(0.9),
        "low" | "unreliable" => Some(0.5),
        _ => match text.strip_suffix('%') {
            Some(percentage) => parse_number(percentage).map(|value| (value * 1e4).round() / 1e6),
            None => parse_number(text),
        },
    };
    fraction.filter(|fraction| (0.0..=1.0).contains(fraction)).ok_or_else(|| {
        format!("{text:?} is not a reliability; expected high, medium, low, a percentage such as 95%, or a fraction such as 0.95")
    })
}

/// Splits a column name such as `Sample period (min)` into its stem and its unit of time.
pub fn split_time_unit(name: &str) -> Option<(&str, &str)> {
    let is_separator = |character: char| !character.is_alphanumeric();
    let (stem, unit) = name
        .trim_end_matches(is_separator)
        .rsplit_once(is_separator)?;
    let is_time_unit = parse_duration_ms(&format!("1{}", unit.to_lowercase())).is_ok();
    is_time_unit.then_some((stem, unit))
}

/// Parses a sample period. A bare number has the unit that `column_name` ends with.
pub fn parse_sample_period(text: &str, column_name: &str) -> Result<u64, String> {
    if let Some((whole, rest)) = text.split_once([',', '.'])
        && (1..1000).contains(&whole.parse().unwrap_or(0))
        && rest.chars().take_while(char::is_ascii_digit).count() == 3
    {
        return Err(format!(
            "{text:?} could have a thousands separator or decimal places; write a whole number without a separator"
        ));
    }
    let unit = split_time_unit(column_name).filter(|_| !text.contains(char::is_alphabetic));
    let duration = format!("{text}{}", unit.map_or("", |(_, unit)| unit).to_lowercase());
    let period_ms = parse_duration_ms(&duration).map_err(|error| format!("{text:?}: {error}"))?;
    crate::spec::check_sample_period(period_ms).map(|()| period_ms)
}

/// Splits the cells of a row's variables and units. A comma separates them only if both cells have
/// as many, because it also occurs in names such as `Discharge, daily mean`.
pub fn split_variables<'a>(names: &'a str, units: &'a str) -> Result<[Vec<&'a str>; 2], String> {
    if !names.contains(',') || names.contains([';', '|']) {
        return Ok([names.trim_end_matches(';'), units].map(split_list));
    }
    match [names, units].map(|text| Vec::from_iter(text.split(',').map(str::trim))) {
        lists if lists[0].len() == lists[1].len() => Ok(lists),
        _ if units.is_empty() => Err(format!(
            "{names:?} could be one variable or several; separate them with ; or end a single one with ;"
        )),
        _ => Ok([names, units].map(split_list)),
    }
}

/// Splits a list at semicolons and vertical bars. An empty cell is an empty list.
pub fn split_list(text: &str) -> Vec<&str> {
    if text.is_empty() {
        return Vec::new();
    }
    text.split([';', '|']).map(str::trim).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn degrees_accept_spreadsheet_spellings() {
        for text in [
            "-74.25",
            "-74,25",
            "\u{2212}74.25",
            "74.25 W",
            "w74.25",
            "74.25°W",
            "-7.425E+01",
        ] {
            assert_eq!(parse_degrees(text, Axis::Longitude), Ok(-74.25), "{text}");
        }
    }

    #[test]
    fn degrees_reject_invalid_and_ambiguous_values() {
        for text in [
            "",
            "NaN",
            "inf",
            "90.1",
            "-40 S",
            "40 W",
            "40°19'53\"",
            "1,234.5",
            "401953",
        ] {
            assert!(parse_degrees(text, Axis::Latitude).is_err(), "{text}");
        }
    }

    #[test]
    fn identifiers_stay_text_unless_a_spreadsheet_rounded_them() {
        for text in ["01405150", "1E5", "+15", "=A1"] {
            assert_eq!(parse_identifier(text).as_deref(), Ok(text));
        }
        for text in ["", "1.40812E+09", "1,40812E+09", "a\nb"] {
            assert!(parse_identifier(text).is_err(), "{text}");
        }
    }
}
