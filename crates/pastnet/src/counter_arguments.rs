//! The values of the options of `pastnet annotate` that concern counters.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use jiff::{Timestamp, ToSpan};
use pastnet_client::rows::{VolumeUnit, parse_rate};
use pastnet_evidence::{Quantity, Registry, ResetSchedule};
use pastnet_exhibit::resolve_time_zone;

use crate::series_record::SeriesArguments;

/// Splits `text` into a number that is not negative, and the rest.
fn parse_quantity(text: &str) -> Option<Quantity> {
    let text = text.trim();
    let end = text.find(|it: char| !it.is_ascii_digit() && it != '.');
    let (number, unit) = text.split_at(end.unwrap_or(text.len()));
    Some(Quantity {
        value: number.parse().ok()?,
        unit: unit.trim().to_owned(),
    })
}

pub fn parse_max_flow(text: &str) -> Result<Quantity, String> {
    (parse_quantity(text).filter(|rate| parse_rate(&rate.unit).is_some())).ok_or_else(|| {
        "expected a number of 0 or more and a volume per time, such as '500 gpm' or '30 l/s'"
            .to_owned()
    })
}

/// A bare number is in the counter's unit, if `counter_units` has only one.
pub fn parse_estimate(text: &str, counter_units: &BTreeSet<String>) -> Result<Quantity> {
    let mut volume = parse_quantity(text);
    if let Some(volume) = volume
        .as_mut()
        .filter(|it| it.unit.is_empty() && counter_units.len() == 1)
    {
        volume.unit = counter_units.iter().cloned().collect();
    }
    (volume.filter(|volume| volume.unit.parse::<VolumeUnit>().is_ok())).ok_or_else(|| {
        anyhow!("--estimate is {text:?}; expected a number of 0 or more and a volume, such as '90000 gal'")
    })
}

/// Returns the units of the variable of `series`. Fails unless one of them is a volume.
pub fn list_counter_units(
    registry: &Registry,
    series: &SeriesArguments,
) -> Result<BTreeSet<String>> {
    let units = series.list_units(registry)?;
    ensure!(
        units.iter().any(|unit| unit.parse::<VolumeUnit>().is_ok()),
        "{:?} is measured in {units:?}, so it is no counter; expected a volume, such as m3 or gal",
        series.variable
    );
    Ok(units)
}

/// Completes `text` with the first day of its period, midnight, and the deployment's UTC offset.
pub fn parse_reset_schedule(text: &str, registry: &Registry) -> Result<ResetSchedule> {
    let (text, offset) = expand_schedule(text);
    let offset = match offset {
        Some(offset) => offset,
        None => {
            let zone = resolve_time_zone(registry, None)?;
            let offsets = (0..12).map(|month| {
                zone.to_offset(Timestamp::now() + (month * 730).hours())
                    .seconds()
                    / 60
            });
            let format_offset = |minutes: i32| {
                format!(
                    "{}{:02}:{:02}",
                    if minutes < 0 { '-' } else { '+' },
                    minutes.abs() / 60,
                    minutes.abs() % 60
                )
            };
            match &Vec::from_iter(BTreeSet::from_iter(offsets).into_iter().map(format_offset))[..] {
                [offset] => offset.clone(),
                offsets => bail!(
                    "the deployment's time zone has the UTC offsets {}; name the one that the register's clock keeps, \
                     as in --reset-schedule '{text}{}'",
                    offsets.join(" and "),
                    offsets[0]
                ),
            }
        }
    };
    (text + &offset).parse().map_err(anyhow::Error::msg)
}

/// Returns the days and the time of the schedule `text` in their one spelling, and its UTC offset if it has one.
fn expand_schedule(text: &str) -> (String, Option<String>) {
    let text = text.to_ascii_lowercase();
    let words = Vec::from_iter(
        text.split_whitespace()
            .filter(|word| !["at", "on"].contains(word)),
    );
    let (days, time) = words.split_at(
        words
            .iter()
            .position(|word| word.contains(':'))
            .unwrap_or(words.len()),
    );
    let days = match days {
        ["weekly"] => "weekly monday".to_owned(),
        ["monthly"] => "monthly 01".to_owned(),
        ["monthly", day] => format!("monthly {day:0>2}"),
        ["yearly"] => "yearly 01-01".to_owned(),
        _ => days.join(" "),
    };
    let time = if time.is_empty() {
        "00:00".to_owned()
    } else {
        time.concat()
    };
    let (time, offset) = time.split_at(
        time.find(|it: char| !it.is_ascii_digit() && it != ':')
            .unwrap_or(time.len()),
    );
    let offset = match offset {
        "" => None,
        "z" | "utc" => Some("+00:00".to_owned()),
        _ => Some(offset.to_owned()),
    };
    (format!("{days} {time:0>5}"), offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_schedules_are_completed() {
        for (text, expected, offset) in [
            ("Daily", "daily 00:00", None),
            ("daily at 6:00 UTC", "daily 06:00", Some("+00:00")),
            ("monthly 5 07:30-07:00", "monthly 05 07:30", Some("-07:00")),
        ] {
            assert_eq!(
                expand_schedule(text),
                (expected.to_owned(), offset.map(str::to_owned))
            );
        }
    }

    #[test]
    fn quantities_need_a_unit_of_their_kind() {
        assert_eq!(parse_max_flow("500gpm").unwrap().to_string(), "500 gpm");
        assert_eq!(
            parse_estimate("12.5", &["m3".to_owned()].into())
                .unwrap()
                .to_string(),
            "12.5 m3"
        );
        for text in ["500", "-5 gpm", "500 gal", "1,000 gpm", "1e3 gpm"] {
            assert!(parse_max_flow(text).is_err(), "{text}");
        }
        assert!(parse_estimate("5 gpm", &BTreeSet::new()).is_err());
    }
}
