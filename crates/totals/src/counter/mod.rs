//! The volumes between the readings of a cumulative register. `docs/spec/counters.md` defines them.

mod facts;
mod glitches;
#[cfg(test)]
mod histories;
mod jumps;
mod rivals;
mod step;
#[cfg(test)]
mod tests;

use std::ops::Range;

use pastnet_protocol::Decimal;
use pastnet_rows::DAY_MS;
use serde::Serialize;

use self::facts::Link;
pub(crate) use self::facts::{CounterFacts, MaxFlow, MeterChange};
use self::glitches::{Entry, is_daily_fall, list_glitches, list_sequences, returns_to_zero};
use self::jumps::{Context, compute_max_hold_volume};
use self::rivals::{Levels, Rivalry};
use self::step::Course;
pub use self::step::ExceptionKind;
pub(crate) use self::step::{Certainty, Step};
use crate::fixed::convert_to_fixed;

/// The time within which a register must return from a glitch.
pub const HORIZON_MS: u64 = DAY_MS;
/// The readings of a UTC day are judged with those of this many days on each side: one for the rest
/// of a glitch, and one for the readings that judge that.
const CONTEXT_DAY_COUNT: u64 = 2;
/// A total depends on at most this much around its range, unless a silence of over a day or blank readings cross an end.
pub(crate) const MARGIN_MS: u64 = (CONTEXT_DAY_COUNT + 2) * DAY_MS;

/// Returns the days whose readings, with those beyond each end up to [`ends_context`], decide whether the one at
/// `time_ms` counts.
fn get_context_ms(time_ms: u64) -> Range<u64> {
    let day = time_ms / DAY_MS;
    day.saturating_sub(CONTEXT_DAY_COUNT) * DAY_MS
        ..(day + CONTEXT_DAY_COUNT + 1).saturating_mul(DAY_MS)
}

/// Returns whether a context reaches no further than `entry`, if `nearest` is the first one beyond its days.
/// A blank reading does not show whether the register returns.
fn ends_context(nearest: &Entry, entry: &Entry) -> bool {
    !entry.is_blank
        || (entry.sample.timestamp_ms).abs_diff(nearest.sample.timestamp_ms) >= HORIZON_MS
}

/// A reading of a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Sample {
    pub timestamp_ms: u64,
    pub value: Decimal,
    #[serde(skip)]
    pub(crate) device_index: usize,
    /// Which of its device's spans it is in.
    #[serde(skip)]
    pub(crate) span_index: usize,
}

impl Sample {
    /// Returns the value as a fixed-point number.
    #[inline]
    pub(crate) fn get_value(&self) -> i128 {
        convert_to_fixed(self.value)
    }
}

/// Receives what a [`Register`] finds, in order of time.
pub(crate) trait StepSink {
    fn add_step(&mut self, step: Step);
    /// The reading at `time_ms` is below the previous one, and no fact explains that.
    fn add_decrease(&mut self, time_ms: u64);
    /// The reading at `time_ms` is kept. Any reading in `context_ms` could change that, and so could
    /// each earlier one if it `is_blank`.
    fn add_kept_reading(&mut self, time_ms: u64, is_blank: bool, context_ms: &Range<u64>);
}

/// Turns the samples of one register into steps. Its memory grows with the readings of seven days at most.
#[derive(Default)]
pub(crate) struct Register {
    entries: Vec<Entry>,
    /// The first of `entries` whose day has not been judged.
    next_index: usize,
    /// The last added sample, and the last one that is not blank.
    newest: Option<Sample>,
    newest_value: Option<Sample>,
    /// The start of the open step, and the last judged sample.
    open_step: Option<(Sample, Sample)>,
    course: Course,
    /// The glitches after the start of the open step.
    glitches: Vec<Sample>,
    /// Whether only blank readings follow a kept 0, or a meter change with the first value 0.
    is_at_zero: bool,
}

impl Register {
    /// `facts` has those of each device.
    pub fn add_sample(
        &mut self,
        facts: &[CounterFacts],
        mut sample: Sample,
        sink: &mut impl StepSink,
    ) {
        let own_facts = &facts[sample.device_index];
        if own_facts.dropped_ms.contains(&sample.timestamp_ms) {
            return;
        }
        if let Some(newest) = self.newest {
            sample.timestamp_ms = sample.timestamp_ms.max(newest.timestamp_ms + 1);
        }
        let is_blank = own_facts.is_blank(&sample);
        let lower = (self.newest.replace(sample)).filter(|it| it.get_value() > sample.get_value());
        let fall = lower.map_or(0, |from| {
            match CounterFacts::find_link(facts, &from, &sample) {
                Link::Difference {
                    has_meter_change: false,
                    is_rollover,
                    ..
                } if is_blank || !is_rollover => from.get_value() - sample.get_value(),
                _ => 0,
            }
        });
        if fall > 0 {
            sink.add_decrease(sample.timestamp_ms);
        }
        let previous = if is_blank {
            None
        } else {
            self.newest_value.replace(sample)
        };
        let change = previous.and_then(|from| CounterFacts::find_change(facts, &from, &sample));
        self.entries.push(Entry {
            sample,
            is_blank,
            change,
            fall,
        });
        while self.has_complete_context() {
            self.judge_day(facts, sample.timestamp_ms + 1, sink);
        }
    }

    /// Returns whether the newest entry ends the context of the first one that has not been judged.
    fn has_complete_context(&self) -> bool {
        let Some((next, newest)) = self.entries.get(self.next_index).zip(self.entries.last())
        else {
            return false;
        };
        let end_ms = get_context_ms(next.sample.timestamp_ms).end;
        newest.sample.timestamp_ms >= end_ms && {
            let index = (self.entries).partition_point(|it| it.sample.timestamp_ms < end_ms);
            ends_context(&self.entries[index], newest)
        }
    }

    /// Emits the remaining steps.
    pub fn finish(mut self, facts: &[CounterFacts], sink: &mut impl StepSink) {
        while self.next_index < self.entries.len() {
            self.judge_day(facts, u64::MAX, sink);
        }
        let context = Context {
            is_open: true,
            ..Context::default()
        };
        self.close_step(facts, sink, context);
    }

    /// Ends the open step at the last judged sample, unless it starts there.
    fn close_step(
        &mut self,
        facts: &[CounterFacts],
        sink: &mut impl StepSink,
        context: Context<'_>,
    ) {
        if let Some((from, to)) = self.open_step.filter(|(from, to)| from != to) {
            let mut course = self.course;
            // The step's own end was counted when it was judged.
            course.omitted_count -= 1;
            let step = Step::new(facts, (from, to), (&course, &self.glitches), context);
            self.glitches.clear();
            if let Some(step) = step {
                sink.add_step(step);
            }
            self.open_step = Some((to, to));
            self.course = Course::new(course.has_blank_end);
        }
    }

    /// Emits the steps that end on the day of the next entry, whose context has all later entries.
    fn judge_day(&mut self, facts: &[CounterFacts], context_end_ms: u64, sink: &mut impl StepSink) {
        let mut entries = std::mem::take(&mut self.entries);
        let first_ms = entries[self.next_index].sample.timestamp_ms;
        let days_ms = get_context_ms(first_ms);
        let earlier_count = entries.partition_point(|it| it.sample.timestamp_ms < days_ms.start);
        let first_index = (0..earlier_count)
            .rfind(|index| ends_context(&entries[earlier_count - 1], &entries[*index]));
        let expired_count = first_index.unwrap_or(0);
        let context_ms =
            first_index.map_or(0, |it| entries[it].sample.timestamp_ms)..context_end_ms;
        entries.drain(..expired_count);
        let day_end =
            entries.partition_point(|it| it.sample.timestamp_ms / DAY_MS <= first_ms / DAY_MS);
        let glitches = list_glitches(facts, &entries);
        let levels = Vec::from_iter(list_sequences(&entries).into_iter().map(Levels::new));
        let context = Context {
            entries: &entries,
            glitches: &glitches,
            is_open: context_end_ms == u64::MAX,
            max_hold_volume: (!glitches.is_empty() || !self.glitches.is_empty())
                .then(|| compute_max_hold_volume(facts, &entries, &glitches)),
        };
        for index in self.next_index - expired_count..day_end {
            let Entry {
                sample,
                is_blank,
                fall,
                ..
            } = entries[index];
            let own_facts = &facts[sample.device_index];
            let previous = self.open_step.map(|(_, previous)| previous);
            let is_zero = sample.get_value() == 0;
            let is_at_zero =
                CounterFacts::is_at_zero(facts, previous.as_ref(), self.is_at_zero, &sample);
            let is_kept = match is_blank {
                true => is_zero && is_at_zero,
                false => glitches.binary_search(&index).is_err(),
            };
            self.is_at_zero = if is_blank {
                is_at_zero
            } else {
                is_zero && is_kept
            };
            let is_omitted_blank = is_blank && !is_kept;
            let is_separate =
                previous.is_none_or(|previous| CounterFacts::are_separate(&previous, &sample));
            // Blank readings at the ends of a channel have no value around them, so they end steps.
            let follows_blanks = self.course.has_blank_start && self.course.has_blank_end;
            if is_separate || (follows_blanks && !is_omitted_blank) {
                let context = Context {
                    is_open: context.is_open,
                    ..Context::default()
                };
                self.close_step(facts, sink, context);
            }
            match self.open_step.as_mut().filter(|_| !is_separate) {
                None => {
                    self.open_step = Some((sample, sample));
                    self.course = Course::new(is_omitted_blank);
                    self.glitches.clear();
                }
                Some((_, last)) => {
                    let course = &mut self.course;
                    course.omitted_count += 1;
                    course.has_blank_end = is_omitted_blank;
                    course.leaves_zero |= is_at_zero && !is_blank && !is_zero;
                    course.returns_to_zero |= course.leaves_zero
                        && (is_omitted_blank && is_zero
                            || is_kept && returns_to_zero(&entries[index..]));
                    if is_omitted_blank {
                        let blank_ms = course.blank_ms.get_or_insert((sample.timestamp_ms, 0));
                        blank_ms.1 = sample.timestamp_ms;
                    }
                    course.max_rise = course.max_rise.max(sample.get_value() - last.get_value());
                    if entries[index].is_deep_fall() {
                        course.max_deep_fall = course.max_deep_fall.max(fall);
                        course.has_daily_fall =
                            course.has_daily_fall || is_daily_fall(&entries, index);
                    }
                    *last = sample;
                    self.glitches
                        .extend((!is_kept && !is_blank).then_some(sample));
                }
            }
            if is_kept {
                let position =
                    levels.partition_point(|it| it.get_start_ms() <= sample.timestamp_ms);
                let rivalry = (position.checked_sub(1).filter(|_| !is_blank))
                    .map_or(Rivalry::None, |it| {
                        levels[it].judge_reading(own_facts, &sample)
                    });
                self.course.rivalry = self.course.rivalry.max(rivalry);
                self.close_step(facts, sink, context);
                self.course.rivalry = rivalry;
                self.course.starts_idle = previous.is_some_and(|previous| {
                    previous.get_value() == sample.get_value()
                        && sample.timestamp_ms - previous.timestamp_ms <= own_facts.hold_ms
                });
                sink.add_kept_reading(sample.timestamp_ms, is_blank, &context_ms);
            }
        }
        (self.entries, self.next_index) = (entries, day_end);
    }
}
