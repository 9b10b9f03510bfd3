//! The volume between two readings that count, or its bounds.

use serde::Serialize;

use super::facts::{CounterFacts, Link};
use super::glitches::is_jitter;
use super::jumps::Context;
use super::rivals::Rivalry;
use super::{HORIZON_MS, Sample};
use crate::Rules;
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
    /// A reading is far from a level that the register shows before or after it, and either can be the false one.
    Unstable,
    /// No maximum flow is signed, and the change dwarfs the register's other flow.
    Jump,
    /// A period has only a part of a step that lasts over a hold. No step itself has this kind.
    CutStep,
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
            Self::Jump => "jump",
            Self::CutStep => "cut_step",
        }
    }
}

/// What is known about a step's volume. Volumes are fixed-point numbers in the register's unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Certainty {
    Exact,
    /// An exception that an annotation accepts.
    Accepted,
    /// An exception that an estimate stands for. It adds no volume, and keeps its bound.
    Estimated {
        maximum: Option<i128>,
    },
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
    /// The most that its maximum flow lets pass.
    pub limit: Option<i128>,
    /// By how much the register can have fallen within it. It is at least 0, and at least `-volume`.
    pub backflow: i128,
    /// Whether later readings can change it.
    pub is_provisional: bool,
    /// Whether it is exact only if its fall or its omitted readings are no restart, which no signed fact excludes.
    pub can_hide_restart: bool,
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
    /// Whether the reading before the step, within a hold, has the value of its start. Only version 6 uses it.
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

/// Returns the sum of the falls from `from` to `to` through those of `glitches` that flow and backflow can explain,
/// or 0 without one. `facts` has those of each device.
fn measure_backflow(
    facts: &[CounterFacts],
    (from, to): (&Sample, &Sample),
    glitches: &[Sample],
    is_excess: impl Fn(i128) -> bool,
    is_outlier: impl Fn([i128; 2]) -> bool,
) -> i128 {
    let find_possible_change = |first, second: &Sample| {
        CounterFacts::find_change(facts, first, second)
            .filter(|change| *change >= -second.get_value() && !is_excess(change.abs()))
    };
    let possible = glitches.iter().filter(|it| {
        (find_possible_change(from, it).zip(find_possible_change(it, to)))
            .is_some_and(|changes| !is_outlier(changes.into()))
    });
    let (mut previous, mut backflow) = (from, 0_i128);
    for sample in possible.clone().chain(possible.take(1).map(|_| to)) {
        let change = CounterFacts::find_change(facts, previous, sample).unwrap_or(0);
        (previous, backflow) = (sample, backflow.saturating_sub(change.min(0)));
    }
    backflow
}

impl Step {
    /// Returns its greatest volume, or `None` if there is no bound.
    pub fn get_maximum(&self) -> Option<i128> {
        let maximum = match self.certainty {
            Certainty::Exact | Certainty::Accepted => self.volume,
            Certainty::Estimated { maximum } | Certainty::Exception { maximum, .. } => maximum?,
        };
        match self.is_provisional || self.can_hide_restart {
            true => Some(maximum.max(self.limit?)),
            false => Some(maximum),
        }
    }

    /// Returns the part of `volume` that later readings can remove.
    pub fn get_provisional_volume(&self) -> i128 {
        self.volume.max(0) * i128::from(self.is_provisional)
    }

    /// Returns `None` if the readings are of different channels. `glitches` are those between them.
    pub(super) fn new(
        all_facts: &[CounterFacts],
        (from, to): (Sample, Sample),
        (course, glitches): (&Course, &[Sample]),
        context: Context<'_>,
    ) -> Option<Self> {
        use ExceptionKind::*;
        let link = CounterFacts::find_link(all_facts, &from, &to);
        let facts = &all_facts[to.device_index];
        let is_version_6 = facts.rules == Rules::Version6;
        let is_jitter = || is_jitter(context.entries, context.glitches, &from, &to);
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
                let is_idle =
                    is_version_6 && course.starts_idle && end == 0 && duration_ms <= facts.hold_ms;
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
        let is_asserted = volume > 0 || kind.is_none();
        let is_jump = || {
            is_asserted
                && limit.is_none()
                && !is_version_6
                && context.is_jump(all_facts, &from, &to, volume)
        };
        let is_unstable = is_asserted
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
            _ if is_jump() => (Some(Jump), volume.min(0), maximum, volume),
            _ => (kind, volume, maximum, accepted),
        };
        // The step between two loggers can be resolved for either.
        let owners = [
            &all_facts[if is_version_6 { to } else { from }.device_index],
            facts,
        ];
        let is_estimated = || owners.iter().any(|it| it.estimated_ms.overlaps(&range_ms));
        let is_accepted = || owners.iter().any(|it| it.accepted_ms.overlaps(&range_ms));
        let (volume, certainty) = match kind {
            None => (volume, Certainty::Exact),
            Some(_) if is_version_6 && is_estimated() => {
                (0, Certainty::Estimated { maximum: Some(0) })
            }
            Some(_) if is_estimated() => (volume.min(0), Certainty::Estimated { maximum }),
            Some(_) if is_accepted() => (accepted, Certainty::Accepted),
            Some(kind) => (
                volume,
                Certainty::Exception {
                    kind,
                    maximum,
                    accepted,
                },
            ),
        };
        let is_outlier = |changes| limit.is_none() && context.is_outlier(changes, &to);
        let backflow = measure_backflow(all_facts, (&from, &to), glitches, is_excess, is_outlier);
        Some(Self {
            from,
            to,
            volume,
            certainty,
            has_reset: matches!(link, Link::Reset { .. }),
            omitted_count: course.omitted_count,
            limit,
            backflow: backflow.max(-volume),
            is_provisional: context.is_open && !is_version_6,
            can_hide_restart: kind.is_none()
                && can_restart
                && (course.omitted_count > 0 || volume < 0)
                && !is_version_6
                && !is_accepted(),
        })
    }
}
