//! Signed facts about a counter, and resolutions of its exceptions. `docs/spec/counters.md` defines them.

use std::fmt;
use std::str::FromStr;

use pastnet_protocol::Decimal;
use serde::{Deserialize, Serialize};

/// What a series entry states about a counter in its range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum CounterEffect {
    /// The flow through the meter is at most this rate.
    MaxFlow(Quantity),
    ResetSchedule(ResetSchedule),
    /// The exceptions count with the volume that their readings show.
    Accept,
    /// The readings are left out, so the difference of those around them counts.
    Drop,
    /// This volume stands for the exceptions, apart from the total.
    Estimate(Quantity),
}

impl CounterEffect {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::MaxFlow(_) => "maximum flow",
            Self::ResetSchedule(_) => "reset schedule",
            Self::Accept => "acceptance",
            Self::Drop => "drop",
            Self::Estimate(_) => "estimate",
        }
    }

    /// `has_end` is whether the entry's range has one.
    pub fn validate(&self, has_end: bool) -> Result<(), String> {
        let name = self.get_name();
        match self {
            Self::Accept | Self::Drop | Self::Estimate(_) if !has_end => {
                Err(format!("the range of the {name} has no end"))
            }
            Self::MaxFlow(quantity) | Self::Estimate(quantity) if quantity.value.mantissa < 0 => {
                Err(format!("the {name} is {quantity}; expected 0 or more"))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for CounterEffect {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.get_name();
        match self {
            Self::MaxFlow(quantity) | Self::Estimate(quantity) => {
                write!(formatter, "{name} of {quantity}")
            }
            Self::ResetSchedule(schedule) => write!(formatter, "{name} {schedule}"),
            Self::Accept => write!(formatter, "{name} of exceptions"),
            Self::Drop => write!(formatter, "{name} of readings"),
        }
    }
}

/// A volume or a rate, in a unit of totals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quantity {
    pub value: Decimal,
    pub unit: String,
}

impl fmt::Display for Quantity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.value, self.unit.escape_debug())
    }
}

/// The days on which a register restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResetDays {
    Daily,
    /// Monday is 1.
    Weekly {
        weekday: i8,
    },
    Monthly {
        day: i8,
    },
    Yearly {
        month: i8,
        day: i8,
    },
}

/// When a register restarts at 0. Its text has one spelling, such as `monthly 01 06:00-07:00`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ResetSchedule {
    pub days: ResetDays,
    pub minute_of_day: i16,
    /// Fixed, so that no verifier needs a time zone database.
    pub utc_offset_minutes: i16,
}

const WEEKDAYS: [&str; 7] = [
    "monday",
    "tuesday",
    "wednesday",
    "thursday",
    "friday",
    "saturday",
    "sunday",
];

/// Parses two digits with a value in `range`.
fn parse_field(text: &str, range: std::ops::RangeInclusive<i8>) -> Option<i8> {
    let is_valid = text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_digit());
    text.parse()
        .ok()
        .filter(|value| is_valid && range.contains(value))
}

fn parse_minutes(text: &str) -> Option<i16> {
    let (hour, minute) = text.split_once(':')?;
    Some(i16::from(parse_field(hour, 0..=23)?) * 60 + i16::from(parse_field(minute, 0..=59)?))
}

fn parse_schedule(text: &str) -> Option<ResetSchedule> {
    let (days, time) = text.rsplit_once(' ')?;
    let days = match days.split_once(' ') {
        None if days == "daily" => ResetDays::Daily,
        Some(("weekly", name)) => ResetDays::Weekly {
            weekday: (1..).zip(WEEKDAYS).find(|(_, it)| *it == name)?.0,
        },
        Some(("monthly", day)) => ResetDays::Monthly {
            day: parse_field(day, 1..=28)?,
        },
        Some(("yearly", date)) => {
            let (month, day) = date.split_once('-')?;
            ResetDays::Yearly {
                month: parse_field(month, 1..=12)?,
                day: parse_field(day, 1..=28)?,
            }
        }
        _ => return None,
    };
    let (time, offset) = time.split_at_checked(5)?;
    let utc_offset_minutes = match offset.split_at_checked(1)? {
        ("+", minutes) => parse_minutes(minutes)?,
        ("-", minutes) => -parse_minutes(minutes).filter(|minutes| *minutes > 0)?,
        _ => return None,
    };
    Some(ResetSchedule {
        days,
        minute_of_day: parse_minutes(time)?,
        utc_offset_minutes,
    })
}

impl FromStr for ResetSchedule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_schedule(text).ok_or_else(|| format!(
            "the reset schedule is {text:?}; expected `daily`, `weekly monday`, `monthly 01` or `yearly 10-01`, \
             with a day until 28, and then a time with its UTC offset, such as `daily 00:00-07:00`"
        ))
    }
}

impl TryFrom<String> for ResetSchedule {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<ResetSchedule> for String {
    fn from(schedule: ResetSchedule) -> Self {
        schedule.to_string()
    }
}

impl fmt::Display for ResetSchedule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.days {
            ResetDays::Daily => write!(formatter, "daily"),
            ResetDays::Weekly { weekday } => {
                write!(formatter, "weekly {}", WEEKDAYS[weekday as usize - 1])
            }
            ResetDays::Monthly { day } => write!(formatter, "monthly {day:02}"),
            ResetDays::Yearly { month, day } => write!(formatter, "yearly {month:02}-{day:02}"),
        }?;
        let [time, offset] = [self.minute_of_day, self.utc_offset_minutes.abs()]
            .map(|minutes| format!("{:02}:{:02}", minutes / 60, minutes % 60));
        let sign = if self.utc_offset_minutes < 0 {
            '-'
        } else {
            '+'
        };
        write!(formatter, " {time}{sign}{offset}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_has_one_spelling() {
        for text in [
            "daily 00:00+00:00",
            "weekly sunday 23:59-07:00",
            "monthly 28 06:00+05:30",
            "yearly 10-01 00:00-00:30",
        ] {
            assert_eq!(text.parse::<ResetSchedule>().unwrap().to_string(), text);
        }
        for text in [
            "",
            "daily",
            "daily 00:00",
            "daily 24:00+00:00",
            "daily 00:00-00:00",
            "monthly 1 00:00+00:00",
            "monthly 29 00:00+00:00",
            "daily 0é:00+00:00",
        ] {
            assert!(text.parse::<ResetSchedule>().is_err(), "{text}");
        }
    }
}
