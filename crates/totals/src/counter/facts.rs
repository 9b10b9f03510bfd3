//! The signed facts about one device's register, and what they say about two of its readings.

use std::ops::Range;

use jiff::civil::DateTime;
use jiff::{SignedDuration, ToSpan};
use num_bigint::BigInt;
use pastnet_evidence::{ResetDays, ResetSchedule};
use pastnet_protocol::Decimal;
use pastnet_rows::DAY_MS;
use rangemap::RangeSet;

use super::{HORIZON_MS, Sample};
use crate::Rules;
use crate::fixed::convert_to_fixed;

/// The operator's statement that a register was exchanged, or the start or end of an offset.
#[derive(Clone, Copy)]
pub(crate) struct MeterChange {
    pub at_ms: u64,
    /// The old register's last value and the new one's first, if both are known.
    pub values: Option<(Decimal, Decimal)>,
}

#[derive(Clone)]
pub(crate) struct MaxFlow {
    pub range_ms: Range<u64>,
    /// For each span: the volume of a millisecond, as a fixed-point number in the span's unit.
    rates: Vec<i128>,
}

impl MaxFlow {
    /// `value` is in units of `nanolitres_per_day`. `unit_sizes` are those of [`CounterFacts`].
    pub fn new(
        range_ms: Range<u64>,
        value: Decimal,
        nanolitres_per_day: u128,
        unit_sizes: &[u128],
    ) -> Self {
        let convert_rate = |unit_size: &u128| {
            let rate =
                BigInt::from(convert_to_fixed(value)) * nanolitres_per_day / unit_size / DAY_MS;
            rate.try_into().unwrap_or(i128::MAX)
        };
        Self {
            range_ms,
            rates: unit_sizes.iter().map(convert_rate).collect(),
        }
    }
}

/// How the register got from one reading to a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Link {
    /// The readings are of different channels.
    Separate,
    /// The register was exchanged, and its values at that time are unknown.
    UnknownChange,
    /// `is_at_start` is whether the only reset is at the time of the first reading.
    Reset {
        is_at_start: bool,
        is_repeated: bool,
    },
    /// `change` takes the shorter way around the modulus.
    Difference {
        change: i128,
        has_meter_change: bool,
        is_rollover: bool,
    },
}

#[derive(Clone, Default)]
pub(crate) struct CounterFacts {
    pub hold_ms: u64,
    pub rules: Rules,
    /// The number of its meter's replacements, up to its own, that are not stated to keep the register.
    pub register_index: usize,
    /// For each span of the device, in nanolitres.
    pub unit_sizes: Vec<u128>,
    /// Each from a timestamp on, ascending.
    pub moduli: Vec<(u64, Option<Decimal>)>,
    /// Ascending.
    pub meter_changes: Vec<MeterChange>,
    /// Ascending by their starts, and then in stored order.
    pub max_flows: Vec<MaxFlow>,
    pub reset_schedules: Vec<(Range<u64>, ResetSchedule)>,
    pub accepted_ms: RangeSet<u64>,
    pub dropped_ms: RangeSet<u64>,
    pub estimated_ms: RangeSet<u64>,
}

/// Returns the first reset of `schedule` at or after `time_ms`, or `None` after the year 9999.
fn find_next_reset_ms(schedule: &ResetSchedule, time_ms: u64) -> Option<u64> {
    const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);
    let delay_ms =
        (i64::from(schedule.minute_of_day) - i64::from(schedule.utc_offset_minutes)) * 60_000;
    // The first date whose reset is not before `time_ms`.
    let shifted_ms = i64::try_from(time_ms)
        .ok()?
        .checked_add(DAY_MS as i64 - 1 - delay_ms)?;
    let first = EPOCH
        .checked_add(SignedDuration::from_millis(shifted_ms))
        .ok()?
        .date();
    let date = match schedule.days {
        ResetDays::Daily => Ok(first),
        ResetDays::Weekly { weekday } => first.checked_add(
            (weekday - first.weekday().to_monday_one_offset())
                .rem_euclid(7)
                .days(),
        ),
        ResetDays::Monthly { day } => {
            (first.with().day(day).build().ok()?).checked_add(i8::from(first.day() > day).months())
        }
        ResetDays::Yearly { month, day } => {
            let date = first.with().month(month).day(day).build().ok()?;
            date.checked_add(i8::from(first > date).years())
        }
    };
    (date.ok()?.duration_since(EPOCH.date()).as_millis() + i128::from(delay_ms))
        .try_into()
        .ok()
}

impl CounterFacts {
    /// Returns the fixed-point modulus at `time_ms`, or 0 without one.
    pub fn get_modulus(&self, time_ms: u64) -> i128 {
        let modulus = (self.moduli.iter()).rfind(|(from_ms, _)| *from_ms <= time_ms);
        modulus
            .and_then(|(_, modulus)| *modulus)
            .map_or(0, convert_to_fixed)
    }

    /// Returns whether `sample` has a value that a disconnected or faulty register shows.
    pub(super) fn is_blank(&self, sample: &Sample) -> bool {
        let (value, time_ms) = (sample.get_value(), sample.timestamp_ms);
        if value != 0 {
            return value < 0 || (1..=value).contains(&self.get_modulus(time_ms));
        }
        !(self.reset_schedules.iter()).any(|(range_ms, _)| range_ms.contains(&time_ms))
    }

    /// Returns whether the last known value of the register before `sample` is 0. `was_at_zero` is
    /// that after `previous`, the reading before it. `facts` has those of each device.
    pub(super) fn is_at_zero(
        facts: &[Self],
        previous: Option<&Sample>,
        was_at_zero: bool,
        sample: &Sample,
    ) -> bool {
        let range_ms = previous.map_or(0, |it| it.timestamp_ms + 1)..sample.timestamp_ms + 1;
        match facts[sample.device_index].list_meter_changes(range_ms) {
            [.., change] => change.values.is_some_and(|(_, first)| first.mantissa == 0),
            [] => {
                was_at_zero
                    && previous.is_some_and(|it| Self::find_change(facts, it, sample).is_some())
            }
        }
    }

    /// Returns the change from `from` to `to`, or `None` if it is unknown.
    pub(super) fn find_change(facts: &[Self], from: &Sample, to: &Sample) -> Option<i128> {
        match Self::find_link(facts, from, to) {
            Link::Difference { change, .. } => Some(change),
            Link::Reset { .. } => Some(to.get_value()),
            Link::Separate | Link::UnknownChange => None,
        }
    }

    fn list_meter_changes(&self, range_ms: Range<u64>) -> &[MeterChange] {
        let count_before =
            |time_ms| (self.meter_changes).partition_point(|change| change.at_ms < time_ms);
        &self.meter_changes[count_before(range_ms.start)..count_before(range_ms.end)]
    }

    /// Returns the stated last and first value of the only meter change between the samples.
    pub fn get_stated_values(&self, from: &Sample, to: &Sample) -> Option<(Decimal, Decimal)> {
        match self.list_meter_changes(from.timestamp_ms + 1..to.timestamp_ms + 1) {
            [change] => change.values,
            _ => None,
        }
    }

    fn find_max_rate(&self, time_ms: u64, span_index: usize) -> Option<i128> {
        let max_flow = (self.max_flows.iter()).rfind(|it| it.range_ms.contains(&time_ms))?;
        Some(max_flow.rates[span_index])
    }

    /// Returns the most that the maximum flow lets pass between the samples.
    pub(super) fn compute_limit(&self, from: &Sample, to: &Sample) -> Option<i128> {
        let find_rate = |time_ms| self.find_max_rate(time_ms, to.span_index);
        let rate = find_rate(from.timestamp_ms)?.max(find_rate(to.timestamp_ms - 1)?);
        Some(
            rate.saturating_mul((to.timestamp_ms - from.timestamp_ms).into())
                .min(1 << 126),
        )
    }

    /// Returns the most that the maximum flow at `sample` lets pass in a horizon.
    pub(super) fn compute_horizon_limit(&self, sample: &Sample) -> Option<i128> {
        let rate = self.find_max_rate(sample.timestamp_ms, sample.span_index)?;
        Some(rate.saturating_mul(HORIZON_MS.into()))
    }

    fn find_reset_ms(&self, range_ms: Range<u64>) -> Option<u64> {
        let resets_ms = (self.reset_schedules.iter()).filter_map(|(schedule_ms, schedule)| {
            find_next_reset_ms(schedule, range_ms.start.max(schedule_ms.start))
                .filter(|reset_ms| *reset_ms < range_ms.end.min(schedule_ms.end))
        });
        resets_ms.min()
    }

    /// Returns whether the samples are of different channels of one device.
    pub(super) fn are_separate(from: &Sample, to: &Sample) -> bool {
        from.device_index == to.device_index && from.span_index != to.span_index
    }

    /// `facts` has those of each device. The ones of the device of `to` apply.
    pub(super) fn find_link(facts: &[Self], from: &Sample, to: &Sample) -> Link {
        if Self::are_separate(from, to) {
            return Link::Separate;
        }
        let (earlier, facts) = (&facts[from.device_index], &facts[to.device_index]);
        let changes = facts.list_meter_changes(from.timestamp_ms + 1..to.timestamp_ms + 1);
        // A meter change explains one other register.
        let stated_count = usize::from(!changes.is_empty() && facts.rules != Rules::Version6);
        if earlier.unit_sizes[from.span_index] != facts.unit_sizes[to.span_index]
            || earlier.register_index.abs_diff(facts.register_index) > stated_count
        {
            return Link::UnknownChange;
        }
        // A reading at the very time of a reset precedes it, unless it is 0.
        let [start_ms, end_ms] =
            [from, to].map(|it| it.timestamp_ms + u64::from(it.get_value() <= 0));
        let (start, end) = (from.get_value(), to.get_value());
        let legs = match (changes, facts.find_reset_ms(start_ms..end_ms)) {
            ([], None) => [end - start, 0],
            ([], Some(reset_ms)) => {
                return Link::Reset {
                    is_at_start: reset_ms == from.timestamp_ms,
                    is_repeated: facts.find_reset_ms(reset_ms + 1..end_ms).is_some(),
                };
            }
            (
                &[
                    MeterChange {
                        values: Some((last, first)),
                        ..
                    },
                ],
                None,
            ) => [
                convert_to_fixed(last) - start,
                end - convert_to_fixed(first),
            ],
            _ => return Link::UnknownChange,
        };
        let modulus = facts.get_modulus(to.timestamp_ms);
        let wrapped = legs.map(|leg| match leg {
            _ if 2 * leg >= modulus => leg - modulus,
            _ if 2 * leg < -modulus => leg + modulus,
            _ => leg,
        });
        Link::Difference {
            change: wrapped[0] + wrapped[1],
            has_meter_change: !changes.is_empty(),
            is_rollover: (0..2).any(|index| legs[index] < 0 && wrapped[index] >= 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_reset_follows_the_calendar() {
        let parse_ms =
            |text: &str| text.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
        for (schedule, time, expected) in [
            (
                "daily 00:00-07:00",
                "2027-03-01T07:00:00Z",
                "2027-03-01T07:00:00Z",
            ),
            (
                "daily 00:00-07:00",
                "2027-03-01T07:00:00.001Z",
                "2027-03-02T07:00:00Z",
            ),
            (
                "weekly monday 01:00+05:30",
                "2027-01-06T00:00:00Z",
                "2027-01-10T19:30:00Z",
            ),
            (
                "monthly 01 00:00+00:00",
                "2027-01-31T12:00:00Z",
                "2027-02-01T00:00:00Z",
            ),
            (
                "monthly 28 06:00+00:00",
                "2027-12-30T00:00:00Z",
                "2028-01-28T06:00:00Z",
            ),
            (
                "yearly 02-01 00:00+00:00",
                "2028-03-31T00:00:00Z",
                "2029-02-01T00:00:00Z",
            ),
        ] {
            let reset_ms = find_next_reset_ms(&schedule.parse().unwrap(), parse_ms(time));
            assert_eq!(
                reset_ms,
                Some(parse_ms(expected)),
                "{schedule} after {time}"
            );
        }
    }
}
