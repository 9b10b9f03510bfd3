//! Finds the readings from which a register returns within the horizon.

use super::{CounterFacts, HORIZON_MS, Sample};

/// A reading, and how it relates to earlier ones.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub sample: Sample,
    pub is_blank: bool,
    /// The change since the last reading that is not blank. `None` if that is unknown, or if this one is blank.
    pub change: Option<i128>,
    /// The fall from the previous reading, if no fact explains it, or else 0.
    pub fall: i128,
}

impl Entry {
    /// Returns whether the register lost more than half of its value, as it does at a reset.
    pub fn is_deep_fall(&self) -> bool {
        self.fall > self.sample.get_value().max(0)
    }
}

/// A reading that is not blank, with the running sum of the changes.
#[derive(Clone, Copy)]
pub(super) struct Point {
    index: usize,
    pub time_ms: u64,
    pub level: i128,
    pub value: i128,
}

impl Point {
    fn new(entries: &[Entry], index: usize, level: i128) -> Self {
        let sample = &entries[index].sample;
        Self {
            index,
            time_ms: sample.timestamp_ms,
            level,
            value: sample.get_value(),
        }
    }
}

/// Splits `entries` at each unknown change. Returns nothing if none is blank and the level never falls.
pub(super) fn list_sequences(entries: &[Entry]) -> Vec<Vec<Point>> {
    let mut sequences: Vec<Vec<Point>> = Vec::new();
    if (entries.iter()).all(|entry| !entry.is_blank && entry.change.unwrap_or(0) >= 0) {
        return sequences;
    }
    for (index, entry) in entries.iter().enumerate().filter(|(_, it)| !it.is_blank) {
        let create_point = |level| Point::new(entries, index, level);
        match sequences.last_mut().zip(entry.change) {
            Some((points, change)) => points.push(create_point(
                points[points.len() - 1].level.saturating_add(change),
            )),
            None => sequences.push(vec![create_point(0)]),
        }
    }
    sequences
}

/// Adds the nearest 0 of the blank readings at each end of the sequence `points`, if its change is
/// known. The register can have stood there, so a spike can start from it or return to it.
/// Returns whether there was one.
fn add_adjacent_zeros(facts: &[CounterFacts], entries: &[Entry], points: &mut Vec<Point>) -> bool {
    let (first, last) = (points[0], points[points.len() - 1]);
    let is_blank = |index: &usize| entries[*index].is_blank;
    let is_zero = |index: &usize| entries[*index].sample.get_value() == 0;
    let find_change = |from: usize, to: usize| {
        CounterFacts::find_change(facts, &entries[from].sample, &entries[to].sample)
    };
    let before = (0..first.index).rev().take_while(is_blank).find(is_zero);
    let start = before.and_then(|index| {
        let level = first.level.saturating_sub(find_change(index, first.index)?);
        Some(Point::new(entries, index, level))
    });
    let after = (last.index + 1..entries.len())
        .take_while(is_blank)
        .find(is_zero);
    let end = after.and_then(|index| {
        let level = last.level.saturating_add(find_change(last.index, index)?);
        Some(Point::new(entries, index, level))
    });
    points.splice(..0, start);
    points.extend(end);
    start.or(end).is_some()
}

/// Returns the time from the first to the last of `entries`, if there is one.
fn measure_duration_ms<'a>(mut entries: impl Iterator<Item = &'a Entry>) -> Option<u64> {
    let first = entries.next()?;
    Some(entries.last().unwrap_or(first).sample.timestamp_ms - first.sample.timestamp_ms)
}

/// Returns whether the leading values of `entries` last less than the horizon, and no longer than the
/// blank zeros after them. A spike from 0 then explains them at least as well as a dropout.
pub(super) fn returns_to_zero(entries: &[Entry]) -> bool {
    let (values, rest) = entries.split_at(entries.iter().take_while(|it| !it.is_blank).count());
    let zeros = (rest.iter()).take_while(|it| it.is_blank && it.sample.get_value() == 0);
    (measure_duration_ms(values.iter()).zip(measure_duration_ms(zeros)))
        .is_some_and(|(values_ms, zeros_ms)| values_ms < HORIZON_MS && values_ms <= zeros_ms)
}

/// Returns the indices of the glitches among `entries`, ascending. `facts` has those of each device.
pub(super) fn list_glitches(facts: &[CounterFacts], entries: &[Entry]) -> Vec<usize> {
    let mut glitches = Vec::new();
    for mut points in list_sequences(entries) {
        while remove_glitches(&mut points, &mut glitches) {}
        // A 0 can also be a disconnection, so it explains only the falls that remain.
        let is_joined = |from: &Point, to: &Point| {
            let blanks = entries[from.index..to.index]
                .iter()
                .filter(|it| it.is_blank);
            measure_duration_ms(blanks).is_none_or(|duration_ms| duration_ms < HORIZON_MS)
        };
        for part in points.chunk_by(is_joined) {
            let mut part = part.to_vec();
            if add_adjacent_zeros(facts, entries, &mut part) {
                while remove_glitches(&mut part, &mut glitches) {}
            }
        }
    }
    glitches.sort_unstable();
    glitches
}

/// Returns for each of `levels` how many positions back the nearest one is that is lower by at least `depth`.
fn measure_distances(levels: impl Iterator<Item = i128>, depth: i128) -> Vec<Option<usize>> {
    let mut candidates: Vec<(usize, i128)> = Vec::new();
    Vec::from_iter(levels.enumerate().map(|(index, level)| {
        while candidates
            .pop_if(|(_, other)| *other > level.saturating_sub(depth))
            .is_some()
        {}
        let distance = candidates
            .last()
            .map(|(other_index, _)| index - other_index);
        candidates.push((index, level));
        distance
    }))
}

/// Explains each fall of `points` by the shortest of a dip, a spike, and a spike followed by a dip, or else
/// a deep one by any interval that returns, and moves the points in those to `glitches`. Returns whether there were any.
fn remove_glitches(points: &mut Vec<Point>, glitches: &mut Vec<usize>) -> bool {
    let [to_base, to_lower] =
        [0, 1].map(|depth| measure_distances(points.iter().map(|point| point.level), depth));
    let [to_return, to_higher] = [0, 1].map(|depth| {
        let mut distances = measure_distances(points.iter().rev().map(|point| !point.level), depth);
        distances.reverse();
        distances
    });
    // For each point: the end of the longest glitch that starts there.
    let mut ends = vec![0; points.len()];
    for low in (1..points.len()).filter(|low| points[*low].level < points[low - 1].level) {
        let dip = to_return[low - 1].map(|distance| (low - 1, low - 1 + distance));
        let [high_point, low_point] = [points[low - 1], points[low]];
        let is_shallow =
            low_point.value < high_point.value && high_point.value <= 2 * low_point.value;
        // A register that rose gradually and then fell a little shows backflow or an exchange, and no spike.
        let is_abrupt = |before: usize| {
            points[before + 1]
                .level
                .saturating_sub(points[before].level)
                >= high_point.level.saturating_sub(low_point.level)
        };
        let spike = (to_base[low].map(|distance| (low - distance, low)))
            .filter(|(before, _)| !is_shallow || is_abrupt(*before));
        let both = (to_lower[low - 1].zip(to_higher[low]))
            .map(|(back, forward)| (low - 1 - back, low + forward))
            .filter(|(before, after)| points[*before].level <= points[*after].level);
        // A silence next to a glitch is no part of it.
        let measure_ms = |&(before, after): &(usize, usize)| {
            points[after - 1].time_ms - points[before + 1].time_ms
        };
        let shortest = [dip, spike, both]
            .into_iter()
            .flatten()
            .min_by_key(measure_ms);
        let is_brief = |interval: &(usize, usize)| measure_ms(interval) < HORIZON_MS;
        let find_burst = || {
            let mut after = Some(low + 1).filter(|after| *after < points.len())?;
            let starts = std::iter::successors(low.checked_sub(2), |it| Some(it - to_lower[*it]?));
            let starts = Vec::from_iter(starts.take_while(|before| is_brief(&(*before, low + 1))));
            // An earlier start is lower, so its end is no later.
            let intervals = starts.into_iter().rev().map_while(|before| {
                while points[after].level < points[before].level {
                    after =
                        Some(after + to_higher[after]?).filter(|it| is_brief(&(low - 1, *it)))?;
                }
                Some((before, after))
            });
            Vec::from_iter(intervals)
                .into_iter()
                .rev()
                .min_by_key(measure_ms)
                .filter(is_brief)
        };
        let is_deep = high_point.value > 2 * low_point.value;
        if let Some((before, after)) = shortest
            .filter(is_brief)
            .or_else(|| is_deep.then(find_burst)?)
        {
            ends[before + 1] = after.max(ends[before + 1]);
        }
    }
    let (previous_count, mut index, mut end) = (points.len(), 0, 0);
    points.retain(|point| {
        end = ends[index].max(end);
        let is_glitch = index < end;
        glitches.extend(is_glitch.then_some(point.index));
        index += 1;
        !is_glitch
    });
    points.len() < previous_count
}

/// Returns whether the deep fall at `index` repeats as a daily reset does: at that time of the day
/// before or after, and on each of those days on which the register then has a volume to lose.
pub(super) fn is_daily_fall(entries: &[Entry], index: usize) -> bool {
    let get_time_ms = |index: usize| i128::from(entries[index].sample.timestamp_ms);
    let horizon_ms = i128::from(HORIZON_MS);
    let falls_on_day = |shift_ms: i128| {
        let (from_ms, to_ms) = (
            get_time_ms(index - 1) + shift_ms,
            get_time_ms(index) + shift_ms,
        );
        let first = entries.partition_point(|it| i128::from(it.sample.timestamp_ms) <= from_ms);
        (first.max(1)..entries.len())
            .take_while(|other| get_time_ms(other - 1) < to_ms)
            .filter(|other| {
                entries[other - 1].sample.get_value() > 0
                    && get_time_ms(*other) - get_time_ms(other - 1) <= horizon_ms
            })
            .map(|other| entries[other].is_deep_fall())
            .max()
    };
    index > 0
        && [-horizon_ms, horizon_ms]
            .into_iter()
            .filter_map(falls_on_day)
            .min()
            == Some(true)
}

/// Returns whether a glitch within the horizon shows that the fall from `from` to `to` is jitter:
/// a later one is as high as `from`, or an earlier one as low as `to`, and by at most the fall beyond.
pub(super) fn is_jitter(entries: &[Entry], glitches: &[usize], from: &Sample, to: &Sample) -> bool {
    let (high, low) = (from.get_value(), to.get_value());
    let has_glitch = |from_ms, to_ms, values: std::ops::RangeInclusive<i128>| {
        let first = glitches.partition_point(|index| entries[*index].sample.timestamp_ms < from_ms);
        (glitches[first..]
            .iter()
            .map(|index| &entries[*index].sample))
        .take_while(|sample| sample.timestamp_ms <= to_ms)
        .any(|sample| values.contains(&sample.get_value()))
    };
    has_glitch(
        to.timestamp_ms,
        to.timestamp_ms + HORIZON_MS,
        high..=2 * high - low,
    ) || has_glitch(
        from.timestamp_ms.saturating_sub(HORIZON_MS),
        from.timestamp_ms,
        2 * low - high..=low,
    )
}
