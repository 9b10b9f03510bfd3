//! The volume between two readings that count, or its bounds.

use serde::Serialize;

use super::facts::{CounterFacts, Link};
use super::rivals::Rivalry;
use super::{HORIZON_MS, Sample};
use crate::fixed::get_resolution;

/// Why the readings and the signed facts do not determine a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ExceptionKind {
    /// The register shows 0 or an impossible value for longer than the horizon, or at an end of its readings.
    Blank,
    /// The register falls and does not return.
    Fall,
    /// The register returns from a fall as it would after a reset.
    PossibleReset,
    /// The rise exceeds the maximum flow.
    ExcessFlow,
    /// The register can have made a further turn.
    HiddenRollover,
    /// A meter change without values, a logger on another register, or an end of an offset.
    MeterChange,
    /// The flow between the last reading and a scheduled reset is unknown.
    FlowBeforeReset,
    /// The register alternates between two levels, and either can be the false one.
    Unstable,
}

impl ExceptionKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Blank => "blank",
            Self::Fall => "fall",
            Self::PossibleReset => "possible_reset",
            Self::ExcessFlow => "excess_flow",
            Self::HiddenRollover => "hidden_rollover",
            Self::MeterChange => "meter_change",
            Self::FlowBeforeReset => "flow_before_reset",
            Self::Unstable => "unstable",
        }
    }
}

/// What is known about a step's volume. Volumes are fixed-point numbers in the register's unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Certainty {
    Exact,
    /// An exception that an annotation accepts.
    Accepted,
    /// An exception that an estimate stands for. It has no volume.
    Estimated,
    /// `maximum` is `None` if there is no bound. An acceptance would count `accepted`.
    Exception {
        kind: ExceptionKind,
        maximum: Option<i128>,
        accepted: i128,
    },
}

/// The time between two consecutive readings that count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    pub from: Sample,
    pub to: Sample,
    /// The least that the readings allow.
    pub volume: i128,
    pub certainty: Certainty,
    pub has_reset: bool,
    /// The number of readings between them, which are blank or glitches.
    pub omitted_count: u64,
}

/// What all readings from the start of a step to its end show.
#[derive(Clone, Copy, Default)]
pub(super) struct Course {
    pub omitted_count: u64,
    /// Whether its first and its last reading are blank and not kept.
    pub has_blank_start: bool,
    pub has_blank_end: bool,
    /// The times of the first and the last blank reading that is not kept.
    pub blank_ms: Option<(u64, u64)>,
    /// Whether a reading that is not blank follows the known value 0, and whether the register then reads 0 again.
    pub leaves_zero: bool,
    pub returns_to_zero: bool,
    pub max_rise: i128,
    pub max_deep_fall: i128,
    /// The greater of those of its two ends.
    pub rivalry: Rivalry,
    pub has_daily_fall: bool,
    /// Whether the reading before the step, within a hold, has the value of its start.
    pub starts_idle: bool,
}

impl Course {
    pub fn new(has_blank_start: bool) -> Self {
        Self {
            has_blank_start,
            ..Self::default()
        }
    }
}

impl Step {
    /// Returns `None` if the readings are of different channels. `is_jitter` judges a fall.
    pub(super) fn new(
        all_facts: &[CounterFacts],
        (from, to): (Sample, Sample),
        course: &Course,
        is_jitter: impl FnOnce() -> bool,
    ) -> Option<Self> {
        use ExceptionKind::*;
        let link = CounterFacts::find_link(all_facts, &from, &to);
        let facts = &all_facts[to.device_index];
        let (start, end) = (from.get_value(), to.get_value());
        let range_ms = from.timestamp_ms..to.timestamp_ms;
        let duration_ms = range_ms.end - range_ms.start;
        let is_long = duration_ms > HORIZON_MS.max(facts.hold_ms);
        let limit = facts.compute_limit(&from, &to);
        // Two values can differ by up to one unit of their last digit more than the flow.
        let is_excess =
            |volume| limit.is_some_and(|limit| volume >= limit + get_resolution(to.value));
        let can_restart = limit.is_none_or(|limit| end <= limit);
        let is_rollover = matches!(
            link,
            Link::Difference {
                is_rollover: true,
                ..
            }
        );
        let is_like_reset = course.omitted_count > 0
            && course.max_deep_fall > 0
            && !is_rollover
            && (course.has_daily_fall || 2 * course.max_rise <= course.max_deep_fall);
        let doubt = match () {
            _ if !can_restart => None,
            _ if course
                .blank_ms
                .is_some_and(|(first_ms, last_ms)| last_ms - first_ms >= HORIZON_MS) =>
            {
                Some(Blank)
            }
            _ => is_like_reset.then_some(PossibleReset),
        };
        let (kind, volume, accepted) = match link {
            Link::Separate => return None,
            _ if course.has_blank_end => (Some(Blank), 0, 0),
            _ if course.has_blank_start => (Some(Blank), 0, if start == 0 { end } else { 0 }),
            Link::UnknownChange => (Some(MeterChange), 0, 0),
            Link::Reset {
                is_at_start,
                is_repeated,
            } => {
                let is_idle = course.starts_idle && end == 0 && duration_ms <= facts.hold_ms;
                let is_exact = (is_at_start || is_idle) && !is_repeated && doubt.is_none();
                // Without a fall, the reset may have come late.
                let volume = if is_exact || end < start {
                    end
                } else {
                    end - start
                };
                ((!is_exact).then_some(FlowBeforeReset), volume, volume)
            }
            Link::Difference {
                change,
                has_meter_change,
                ..
            } => {
                let modulus = facts.get_modulus(to.timestamp_ms);
                let can_hide_turn =
                    modulus > 0 && limit.map_or(is_long, |limit| limit >= change + modulus);
                let can_be_backflow = end < start && start <= 2 * end && !is_excess(-change);
                let accepted = match () {
                    _ if change >= 0 || has_meter_change => change,
                    _ if can_hide_turn || end >= start => change + modulus,
                    _ if start <= 2 * end => change,
                    _ => end,
                };
                let (kind, volume) = match () {
                    _ if doubt.is_some() => (doubt, if is_rollover { 0 } else { change.max(0) }),
                    _ if change >= 0 => (can_hide_turn.then_some(HiddenRollover), change),
                    _ if can_hide_turn => (
                        Some(HiddenRollover),
                        if can_be_backflow { change } else { 0 },
                    ),
                    _ if !can_restart && !is_excess(-change) => (None, change),
                    _ if can_be_backflow => ((!is_jitter()).then_some(Fall), change),
                    _ => (Some(Fall), 0),
                };
                (kind, volume, accepted)
            }
        };
        let is_unstable = (volume > 0 || kind.is_none())
            && match course.rivalry {
                _ if course.returns_to_zero => true,
                Rivalry::None => false,
                Rivalry::Contested => volume > start,
                Rivalry::Isolated => !(is_long && is_rollover),
            };
        let maximum = limit.map(|limit| limit.max(volume));
        let (kind, volume, maximum, accepted) = match () {
            _ if is_excess(volume) => (Some(ExcessFlow), 0, Some(volume), volume),
            _ if is_unstable => (Some(Unstable), volume.min(0), maximum, volume),
            _ => (kind, volume, maximum, accepted),
        };
        let (volume, certainty) = match kind {
            None => (volume, Certainty::Exact),
            Some(_) if facts.estimated_ms.overlaps(&range_ms) => (0, Certainty::Estimated),
            Some(_) if facts.accepted_ms.overlaps(&range_ms) => (accepted, Certainty::Accepted),
            Some(kind) => (
                volume,
                Certainty::Exception {
                    kind,
                    maximum,
                    accepted,
                },
            ),
        };
        Some(Self {
            from,
            to,
            volume,
            certainty,
            has_reset: matches!(link, Link::Reset { .. }),
            omitted_count: course.omitted_count,
        })
    }
}
