//! Units of volume and of volume per time, as exact multiples of a nanolitre and a millisecond.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const LITRE: u64 = 1_000_000_000;
/// 0.3048 m, cubed.
const CUBIC_FOOT: u64 = 28_316_846_592;
/// The US gallon: 231 cubic inches.
const GALLON: u64 = 3_785_411_784;
/// Every unit of time divides it.
pub const DAY_MS: u64 = 86_400_000;

/// The spellings of each volume, the printed one first, and its size in nanolitres.
const VOLUMES: [(&[&str], u64); 11] = [
    (&["m3", "cubicmetre", "cubicmeter"], 1000 * LITRE),
    (&["l", "litre", "liter"], LITRE),
    (&["kL", "kilolitre", "kiloliter"], 1000 * LITRE),
    (&["ML", "megalitre", "megaliter"], 1_000_000 * LITRE),
    (&["ft3", "cf", "cuft", "cubicfoot", "cubicfeet"], CUBIC_FOOT),
    (
        &["CCF", "hcf", "100cf", "100ft3", "hundredcubicfeet"],
        100 * CUBIC_FOOT,
    ),
    (&["gal", "gallon"], GALLON),
    (
        &["kgal", "1000gal", "1000gallon", "thousandgallon"],
        1000 * GALLON,
    ),
    (&["Mgal", "milliongallon"], 1_000_000 * GALLON),
    (
        &["acre-ft", "acft", "af", "acrefoot", "acrefeet"],
        43_560 * CUBIC_FOOT,
    ),
    (
        &["acre-in", "acin", "acreinch", "acreinches"],
        3630 * CUBIC_FOOT,
    ),
];
const DURATIONS_MS: [(&[&str], u64); 4] = [
    (&["s", "sec", "second"], 1000),
    (&["min", "minute"], 60_000),
    (&["h", "hr", "hour"], 3_600_000),
    (&["d", "day"], DAY_MS),
];
/// Each with the rate that it stands for, and a factor.
const ABBREVIATIONS: [(&[&str], (&str, u128)); 12] = [
    (&["cfs", "cusec"], ("ft3/s", 1)),
    (&["kcfs"], ("ft3/s", 1000)),
    (&["cfm"], ("ft3/min", 1)),
    (&["cms", "cumec"], ("m3/s", 1)),
    (&["lps"], ("l/s", 1)),
    (&["lpm"], ("l/min", 1)),
    (&["gpm"], ("gal/min", 1)),
    (&["gph"], ("gal/h", 1)),
    (&["gpd"], ("gal/d", 1)),
    (&["mgd"], ("Mgal/d", 1)),
    (&["mld"], ("ML/d", 1)),
    (&["afd"], ("acre-ft/d", 1)),
];

/// Returns `text` in lower case, without spaces, `-`, `.`, `_` and `^`, and with `3` for `³`.
fn fold_spelling(text: &str) -> String {
    (text
        .replace([' ', '-', '.', '_', '^'], "")
        .replace('³', "3"))
    .to_ascii_lowercase()
}

/// Returns the first spelling and the value of the entry of `table` that has the spelling `text`.
/// One of more than two letters can have a plural `s`. `ml` is no spelling of `ML`.
fn find_entry<T: Copy>(table: &[(&[&'static str], T)], text: &str) -> Option<(&'static str, T)> {
    let folded = Some(fold_spelling(text)).filter(|folded| folded != "ml" || text.contains('M'))?;
    let is_match = |name: &&str| {
        let name = fold_spelling(name);
        folded == name || name.len() > 2 && folded == name + "s"
    };
    let (names, value) = table.iter().find(|(names, _)| names.iter().any(is_match))?;
    Some((names[0], *value))
}

/// The unit of a total.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(into = "String")]
pub struct VolumeUnit {
    name: &'static str,
    pub nanolitres: u64,
}

impl Default for VolumeUnit {
    fn default() -> Self {
        let (names, nanolitres) = VOLUMES[0];
        Self {
            name: names[0],
            nanolitres,
        }
    }
}

impl FromStr for VolumeUnit {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, nanolitres) = find_entry(&VOLUMES, text).ok_or_else(|| {
            let names = VOLUMES.map(|(names, _)| names[0]).join(", ");
            format!("the unit {text:?} is not a volume; expected one of {names}")
        })?;
        Ok(Self { name, nanolitres })
    }
}

impl<'de> Deserialize<'de> for VolumeUnit {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        (String::deserialize(deserializer)?.parse()).map_err(serde::de::Error::custom)
    }
}

impl From<VolumeUnit> for String {
    fn from(unit: VolumeUnit) -> Self {
        unit.name.to_owned()
    }
}

impl fmt::Display for VolumeUnit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

/// Returns the factor of the rate `unit`, and the entries of its volume and its duration.
fn split_rate(unit: &str) -> Option<(u128, [(&'static str, u64); 2])> {
    let (unit, factor) = find_entry(&ABBREVIATIONS, unit).map_or((unit, 1), |(_, rate)| rate);
    let without_exponent = ["^-1", "-1", "⁻¹"]
        .iter()
        .find_map(|suffix| unit.strip_suffix(suffix));
    let (volume, duration) = match without_exponent {
        Some(product) => product.rsplit_once([' ', '.', '·', '*'])?,
        None => unit.split_once('/').or(unit.split_once(" per "))?,
    };
    let entries = [
        find_entry(&VOLUMES, volume)?,
        find_entry(&DURATIONS_MS, duration)?,
    ];
    Some((factor, entries))
}

/// Returns the nanolitres per day of the rate `unit`, or `None` if it is not a volume per time.
pub fn parse_rate(unit: &str) -> Option<u128> {
    let (factor, [(_, nanolitres), (_, duration_ms)]) = split_rate(unit)?;
    Some(factor * u128::from(nanolitres) * u128::from(DAY_MS / duration_ms))
}

/// Returns the one spelling of all that name the rate `unit`, such as `ft3/s` for `cfs`.
pub fn normalize_rate_unit(unit: &str) -> Option<String> {
    Some(match split_rate(unit)? {
        (1, [(volume, _), (duration, _)]) => format!("{volume}/{duration}"),
        _ => find_entry(&ABBREVIATIONS, unit)?.0.to_owned(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn meter_units_have_their_defined_sizes() {
        for (spellings, expected_litres) in [
            (["CCF", "ccf", "HCF"], 2_831.684_659_2),
            (["kgal", "KGal", "1000 gallons"], 3_785.411_784),
            (["kL", "kl", "kilolitres"], 1000.0),
            (["acre-in", "ac-in", "acre inches"], 102_790.153_128_96),
        ] {
            for spelling in spellings {
                let unit: VolumeUnit = spelling.parse().unwrap();
                assert_eq!(unit.nanolitres as f64 / 1e9, expected_litres, "{spelling}");
                assert_eq!(unit.to_string(), spellings[0]);
            }
        }
        assert_eq!(parse_rate("kL/d"), parse_rate("m3/d"));
        // `MCF` means a thousand or a million cubic feet, and `kcfs` is a rate.
        for unit in ["MCF", "kcfs"] {
            assert!(unit.parse::<VolumeUnit>().is_err(), "{unit}");
        }
    }

    #[test]
    fn rates_have_their_defined_sizes() {
        let litres_per_second = |unit| parse_rate(unit).map(|rate| rate as f64 / 86_400e9);
        assert_eq!(litres_per_second("M³/S"), Some(1000.0));
        assert_eq!(litres_per_second("cfs"), Some(28.316846592));
        assert_eq!(litres_per_second("GPM"), Some(0.0630901964));
        assert_eq!(litres_per_second("ML/d"), Some(1e6 / 86_400.0));
        for (spelling, expected) in [
            ("m3 s-1", "m3/s"),
            ("m^3.s^-1", "m3/s"),
            ("m³·s⁻¹", "m3/s"),
            ("Cumecs", "m3/s"),
            ("Ml/d", "ML/d"),
            ("acre-feet/day", "af/d"),
            ("gph", "gal/hr"),
            ("litres / hour", "l/h"),
            ("cubic feet per second", "cfs"),
            ("cu. ft./sec", "cfs"),
        ] {
            assert_eq!(
                parse_rate(spelling).unwrap(),
                parse_rate(expected).unwrap(),
                "{spelling}"
            );
        }
        assert_eq!(litres_per_second("kcfs"), Some(28_316.846592));
        for unit in [
            "ml/s", "mL/s", "m", "m3", "", "l/week", "m3/ms", "m s-1", "m3/s-1", "m3 s",
        ] {
            assert_eq!(parse_rate(unit), None, "{unit}");
        }
    }
}
