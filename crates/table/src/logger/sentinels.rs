//! Decides which numbers of a column stand for a missing value.

use super::ColumnOptions;
use super::value::parse_number;

/// No measurement has these values. 998877 is the code of the Bureau of Reclamation's Hydromet.
const SENTINELS: [f64; 3] = [-9999.0, -999_999.0, 998_877.0];
/// Codes that a measurement can also equal. 6999 and 7999 are the limits of Campbell's FP2 numbers.
const AMBIGUOUS_SENTINELS: [f64; 16] = [
    -99.0, -99.9, -99.99, -999.0, -999.9, -999.99, -6999.0, -7999.0, -9999.9, -9999.99, -99_999.0,
    6999.0, 7999.0, 9999.0, 9999.9, 99_999.0,
];
/// The limits of 16-bit integers, which a device sends when it has no value.
const INTEGER_LIMITS: [f64; 3] = [-32_768.0, 32_767.0, 65_535.0];
/// An ambiguous code is a missing value if its distance from each measurement exceeds the greatest
/// magnitude of a measurement by this factor.
const CODE_DISTANCE_FACTOR: f64 = 5.0;
/// An outlier's magnitude exceeds the median magnitude of the non-zero values by this factor.
const OUTLIER_FACTOR: f64 = 1000.0;

/// The missing-value codes of one column.
pub struct Sentinels<'a> {
    missing_numbers: Vec<f64>,
    /// The codes that could be measurements of this column, unless the user has decided.
    ambiguous_numbers: Vec<f64>,
    /// The greatest magnitude of the numbers that look like no code, if there is one.
    max_plain_magnitude: Option<f64>,
    literal_numbers: Vec<f64>,
    missing_cells: &'a [String],
    max_plausible_magnitude: f64,
}

impl<'a> Sentinels<'a> {
    pub fn new<'b>(cells: impl Iterator<Item = &'b str>, options: &'a ColumnOptions) -> Self {
        let parse_codes = |codes: &'a [String]| codes.iter().filter_map(|code| parse_number(code));
        let literal_numbers: Vec<f64> = parse_codes(&options.literal_values).collect();
        let mut missing_numbers: Vec<f64> = parse_codes(&options.missing_values)
            .chain(SENTINELS)
            .collect();
        let measurements: Vec<f64> = (cells.filter_map(parse_number))
            .filter(|number| {
                !missing_numbers.contains(number) && !AMBIGUOUS_SENTINELS.contains(number)
            })
            .collect();
        let max_magnitude = (measurements.iter()).fold(0.0, |max, number| number.abs().max(max));
        let has_neighbor = |code: &f64| {
            measurements
                .iter()
                .any(|number| (number - code).abs() <= CODE_DISTANCE_FACTOR * max_magnitude)
        };
        let (mut ambiguous_numbers, isolated_numbers): (Vec<_>, Vec<_>) =
            AMBIGUOUS_SENTINELS.into_iter().partition(has_neighbor);
        missing_numbers.extend(isolated_numbers);
        missing_numbers.retain(|number| !literal_numbers.contains(number));
        ambiguous_numbers.retain(|number| !literal_numbers.contains(number));
        let plain_numbers = measurements
            .iter()
            .filter(|number| !looks_like_code(**number));
        let max_plain_magnitude = plain_numbers.map(|number| number.abs()).reduce(f64::max);
        let mut magnitudes = Vec::from_iter(measurements.iter().map(|number| number.abs()));
        magnitudes.retain(|magnitude| *magnitude > 0.0);
        let median = (magnitudes.len().checked_sub(1)).map_or(f64::INFINITY, |last_index| {
            *magnitudes
                .select_nth_unstable_by(last_index / 2, f64::total_cmp)
                .1
        });
        Self {
            max_plausible_magnitude: median * OUTLIER_FACTOR,
            max_plain_magnitude,
            literal_numbers,
            missing_numbers,
            ambiguous_numbers,
            missing_cells: &options.missing_values,
        }
    }

    pub fn is_missing(&self, cell: &str) -> bool {
        self.missing_cells.iter().any(|code| code == cell)
            || parse_number(cell).is_some_and(|number| self.missing_numbers.contains(&number))
    }

    /// Returns whether `cell` is so far from the column's other values that it may be an unknown code.
    pub fn is_outlier(&self, cell: &str) -> bool {
        parse_number(cell).is_some_and(|number| number.abs() > self.max_plausible_magnitude)
    }

    /// Returns whether `cell` is a common code that could also be a measurement of this column.
    pub fn is_ambiguous_code(&self, cell: &str) -> bool {
        parse_number(cell).is_some_and(|number| {
            let is_isolated = |max: f64| number.abs() > (CODE_DISTANCE_FACTOR + 1.0) * max;
            self.ambiguous_numbers.contains(&number)
                || self.max_plain_magnitude.is_some_and(is_isolated)
                    && looks_like_code(number)
                    && !self.literal_numbers.contains(&number)
        })
    }
}

/// Accepts a number such as 99, 999.9, -888 or 65535.
fn looks_like_code(number: f64) -> bool {
    let digits = number.abs().to_string().replace('.', "");
    let repeats = |digit: char| digits.chars().all(|other| other == digit);
    INTEGER_LIMITS.contains(&number)
        || number.abs() >= 99.0
            && (repeats('9') || number.abs() >= 777.0 && "78".chars().any(repeats))
}
