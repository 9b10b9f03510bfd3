"""The rule of counters.md and its definitions. Values are in 10^-18 of the register's unit."""

import re
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import date, timedelta
from fractions import Fraction
from itertools import accumulate, chain, dropwhile, groupby, pairwise, takewhile, zip_longest
from math import inf
from typing import NamedTuple

from exhibit_encoding import MAX_TIME_MS, NEVER
from exhibit_series import RESET_SCHEDULE, WEEKDAYS

DAY_MS = 86_400_000
HORIZON_MS = DAY_MS
MARGIN_MS = 4 * DAY_MS
REGISTER_SCALE = 18
JUMP_FACTOR = 20
MAX_JITTER_UNIT_COUNT = 200


def list_resets(schedule: str, from_ms: int, to_ms: int) -> Iterator[int]:
    """Yields the resets of schedule from from_ms until, but excluding, to_ms."""
    fields = re.fullmatch(RESET_SCHEDULE, schedule)
    assert fields
    time, offset = (
        (int(text[-5:-3]) * 60 + int(text[-2:])) * (-60_000 if text[0] == "-" else 60_000)
        for text in (fields["time"], fields["offset"])
    )
    first_ms = from_ms + (time - offset - from_ms) % DAY_MS
    for reset_ms in range(first_ms, min(to_ms, MAX_TIME_MS), DAY_MS):
        local = date(1970, 1, 1) + timedelta(milliseconds=reset_ms + offset)
        actual = {
            "weekday": WEEKDAYS[local.weekday()],
            "month": f"{local:%m}",
            "day": f"{local:%d}",
        }
        if all(fields[name] in (None, value) for name, value in actual.items()):
            yield reset_ms


def overlaps(ranges: list[tuple[int, int]], from_ms: int, to_ms: int) -> bool:
    return any(start < to_ms and from_ms < end for start, end in ranges)


@dataclass
class Facts:
    """The signed facts about one device. A range has its start and its excluded end."""

    hold_ms: int
    register: int  # The number of its meter's replacements that did not keep the register.
    is_version_6: bool
    # The time, and the last and the first value if both are stated.
    meter_changes: list[tuple[int, tuple[int, int] | None]] = field(default_factory=list)
    # In stored order, in cubic metres per millisecond.
    max_flows: list[tuple[int, int, Fraction]] = field(default_factory=list)
    schedules: list[tuple[int, int, str]] = field(default_factory=list)
    resolutions: dict[str, list[tuple[int, int]]] = field(
        default_factory=lambda: {"accept": [], "drop": [], "estimate": []}
    )


class Sample(NamedTuple):
    time_ms: int
    value: int
    resolution: int  # One unit of the value's last digit.
    modulus: int  # 0 without one.
    unit: Fraction  # In cubic metres.
    rank: int  # Of its device.
    run: int  # Of its channel.
    facts: Facts

    def is_blank(self) -> bool:
        if self.value:
            return self.value < 0 or 0 < self.modulus <= self.value
        return not any(start <= self.time_ms < end for start, end, _ in self.facts.schedules)


def are_separate(a: Sample, b: Sample) -> bool:
    return a.rank == b.rank and a.run != b.run


class Link(NamedTuple):
    """How the register got from one reading to another. change is None if that is unknown."""

    change: int | None
    resets: tuple[int, ...] = ()  # The first two.
    has_meter_change: bool = False
    is_rollover: bool = False


def find_link(a: Sample, b: Sample) -> Link:
    changes = [values for at_ms, values in b.facts.meter_changes if a.time_ms < at_ms <= b.time_ms]
    from_ms, to_ms = (item.time_ms + (item.value <= 0) for item in (a, b))
    resets = {
        reset_ms
        for start, end, schedule in b.facts.schedules
        for reset_ms in list_resets(schedule, max(start, from_ms), min(end, to_ms))
    }
    stated_count = bool(changes) and not b.facts.is_version_6
    has_other_register = abs(a.facts.register - b.facts.register) > stated_count
    if are_separate(a, b) or a.unit != b.unit or has_other_register:
        return Link(None)
    if changes and (resets or len(changes) > 1 or not changes[0]):
        return Link(None)
    if resets:
        return Link(b.value, tuple(sorted(resets)[:2]))
    legs = [b.value - a.value]
    if changes and changes[0]:
        legs = [changes[0][0] - a.value, b.value - changes[0][1]]
    m = b.modulus
    wrapped = [leg - m if 2 * leg >= m else leg + m if 2 * leg < -m else leg for leg in legs]
    is_rollover = any(leg < 0 <= item for leg, item in zip(legs, wrapped, strict=True))
    return Link(sum(wrapped), (), bool(changes), is_rollover)


def measure_decrease(a: Sample, b: Sample) -> int:
    """Returns the fall between consecutive readings if no fact explains it, and otherwise 0."""
    if b.value >= a.value:
        return 0
    link = find_link(a, b)
    is_explained = link.change is None or link.resets or link.has_meter_change
    return 0 if is_explained or (link.is_rollover and not b.is_blank()) else a.value - b.value


def is_deep_fall(a: Sample, b: Sample) -> bool:
    return measure_decrease(a, b) > max(b.value, 0)


def find_shortest_glitch(points: list[tuple[int, int, int]], low: int) -> tuple[int, int] | None:
    """points are times, levels and values. Returns the indices around the fall to low."""
    (high_ms, high_level, high_value), (low_ms, low_level, low_value) = points[low - 1], points[low]
    earlier = range(low - 2, max(bisect_left(points, (high_ms - HORIZON_MS,)) - 2, -1), -1)
    later = range(low + 1, min(bisect_left(points, (low_ms + HORIZON_MS,)) + 1, len(points)))
    base = next((index for index in earlier if points[index][1] <= low_level), None)
    is_gradual = base is not None and points[base + 1][1] - points[base][1] < high_level - low_level
    candidates = [
        (low - 1, next((index for index in later if points[index][1] >= high_level), None)),
        (None if is_gradual and low_value < high_value <= 2 * low_value else base, low),
        (
            next((index for index in earlier if points[index][1] < high_level), None),
            next((index for index in later if points[index][1] > low_level), None),
        ),
    ]
    shortest = select_shortest_interval(points, candidates)
    if shortest or high_value <= 2 * low_value:
        return shortest
    return select_shortest_interval(
        points,
        [
            (
                before,
                next((index for index in later if points[index][1] >= points[before][1]), None),
            )
            for before in earlier
        ],
    )


def select_shortest_interval(
    points: list[tuple[int, int, int]], candidates: list[tuple[int | None, int | None]]
) -> tuple[int, int] | None:
    durations = {
        (before, after): points[after - 1][0] - points[before + 1][0]
        for before, after in candidates
        if before is not None and after is not None and points[before][1] <= points[after][1]
    }
    shortest = min(durations, key=durations.__getitem__, default=None)
    return shortest if shortest and durations[shortest] < HORIZON_MS else None


def list_sequences(context: list[Sample]) -> list[list[tuple[int, int, int]]]:
    """Returns the times, levels and values of each sequence."""
    samples = [item for item in context if not item.is_blank()]
    parts = [[(item.time_ms, 0, item.value)] for item in samples[:1]]
    for a, b in pairwise(samples):
        if (change := find_link(a, b).change) is None:
            parts.append([(b.time_ms, 0, b.value)])
        else:
            parts[-1].append((b.time_ms, parts[-1][-1][1] + change, b.value))
    return parts


def add_adjacent_zeros(context: list[Sample], points: list[tuple[int, int, int]]) -> None:
    """Extends the sequence points by the nearest 0 of the blank readings at each of its ends."""
    first, last = (
        bisect_left(context, points[index][0], key=lambda item: item.time_ms) for index in (0, -1)
    )
    before, after = (
        next((item for item in takewhile(Sample.is_blank, samples) if item.value == 0), None)
        for samples in (context[:first][::-1], context[last + 1 :])
    )
    if after and (change := find_link(context[last], after).change) is not None:
        points.append((after.time_ms, points[-1][1] + change, 0))
    if before and (change := find_link(before, context[first]).change) is not None:
        points.insert(0, (before.time_ms, points[0][1] - change, 0))


def is_at_zero(previous: Sample | None, was_at_zero: bool, sample: Sample) -> bool:
    """Returns whether the last known value before sample is 0. was_at_zero holds after previous."""
    from_ms = previous.time_ms if previous else -1
    changes = [item for item in sample.facts.meter_changes if from_ms < item[0] <= sample.time_ms]
    if changes:
        _, values = max(reversed(changes), key=lambda item: item[0])
        return values is not None and values[1] == 0
    return was_at_zero and previous is not None and find_link(previous, sample).change is not None


def remove_glitches(points: list[tuple[int, int, int]]) -> set[int]:
    """Removes the glitches from the sequence points, and returns their times."""
    times: set[int] = set()
    while found := {
        time_ms
        for low in range(1, len(points))
        if points[low][1] < points[low - 1][1] and (ends := find_shortest_glitch(points, low))
        for time_ms, *_ in points[ends[0] + 1 : ends[1]]
    }:
        times |= found
        points[:] = [item for item in points if item[0] not in found]
    return times


def list_glitch_times(context: list[Sample]) -> set[int]:
    times: set[int] = set()
    for points in list_sequences(context):
        times |= remove_glitches(points)
        for part in split_at_lasting_blanks(context, points):
            add_adjacent_zeros(context, part)
            times |= remove_glitches(part)
    return times


def split_at_lasting_blanks(
    context: list[Sample], points: list[tuple[int, int, int]]
) -> list[list[tuple[int, int, int]]]:
    """Splits points wherever blank readings between two of them are at least the horizon apart."""
    blank_times = [item.time_ms for item in context if item.is_blank()]
    parts = [points[:1]]
    for a, b in pairwise(points):
        between = blank_times[bisect_left(blank_times, a[0]) : bisect_left(blank_times, b[0])]
        if between and between[-1] - between[0] >= HORIZON_MS:
            parts.append([])
        parts[-1].append(b)
    return parts


def is_blank_zero(sample: Sample) -> bool:
    return sample.value == 0 and sample.is_blank()


def returns_to_zero(samples: list[Sample]) -> bool:
    """Returns whether the leading values of samples are brief beside the zeros after them."""
    values = list(takewhile(lambda item: not item.is_blank(), samples))
    zeros = list(takewhile(is_blank_zero, samples[len(values) :]))
    if not values or not zeros:
        return False
    values_ms, zeros_ms = (items[-1].time_ms - items[0].time_ms for items in (values, zeros))
    return values_ms < HORIZON_MS and values_ms <= zeros_ms


def is_daily_fall(context: list[Sample], a: Sample, b: Sample) -> bool:
    days = []
    for shift_ms in (-HORIZON_MS, HORIZON_MS):
        first = bisect_right(context, a.time_ms + shift_ms, key=lambda item: item.time_ms)
        last = bisect_left(context, b.time_ms + shift_ms, key=lambda item: item.time_ms)
        falls = [
            is_deep_fall(x, y)
            for x, y in pairwise(context[max(first - 1, 0) : last + 1])
            if x.value > 0 and y.time_ms - x.time_ms <= HORIZON_MS
        ]
        days += [any(falls)] if falls else []
    return bool(days) and all(days)


def is_jitter(glitches: list[Sample], a: Sample, b: Sample) -> bool:
    fall = a.value - b.value
    return any(
        (0 <= item.time_ms - b.time_ms <= HORIZON_MS and 0 <= item.value - a.value <= fall)
        or (0 <= a.time_ms - item.time_ms <= HORIZON_MS and 0 <= b.value - item.value <= fall)
        for item in glitches
    )


def measure_rival_distances(points: list[tuple[int, int]]) -> list[int]:
    """points are times and levels, in either direction. Returns how far each is above its rival."""
    gaps_ms = (abs(b[0] - a[0]) for a, b in pairwise(points))
    times = [0, *accumulate(item * (item <= HORIZON_MS) for item in gaps_ms)]
    levels = [level for _, level in points]
    windows: list[tuple[int, int]] = []  # The last index, and the first one of the lowest level.
    candidates: deque[int] = deque()
    for end, level in enumerate(levels):
        while candidates and levels[candidates[-1]] > level:
            candidates.pop()
        candidates.append(end)
        while times[end] - times[len(windows)] >= HORIZON_MS:
            windows.append((end, candidates[0]))
            if candidates[0] < len(windows):
                candidates.popleft()
    floor = max((levels[lowest] for _, lowest in windows), default=0)
    later_minima = list(accumulate(reversed(levels), min))[::-1]
    distances = [0] * len(levels)
    for index, (_, lowest) in enumerate(windows):
        if lowest < len(windows):
            distances[index] = levels[index] - max(floor, later_minima[windows[lowest][0]])
    return distances


def judge_rivals(context: list[Sample], samples: list[Sample]) -> dict[int, bool]:
    """Returns whether each contested one of samples is isolated, by its time."""
    by_time, results = {item.time_ms: item for item in samples}, {}
    for points in list_sequences(context):
        above = measure_rival_distances([item[:2] for item in points])
        below = measure_rival_distances([(time, -level) for time, level, _ in points[::-1]])[::-1]
        values = sorted({value for *_, value in points})
        for (time_ms, _, value), *distances in zip(points, above, below, strict=True):
            if max(distances) <= 0 or not (sample := by_time.get(time_ms)):
                continue
            rate = find_max_rate(sample, time_ms)
            limit = inf if rate is None else rate * HORIZON_MS
            rivals = (value - distances[0], value + distances[1])
            if any(
                distance > min(value, limit, rival % m if (m := sample.modulus) else max(rival, 0))
                for distance, rival in zip(distances, rivals, strict=True)
            ):
                index = bisect_left(values, value)
                neighbours = pairwise(values[max(index - 1, 0) : index + 2])
                is_far = all(high - low > min(low, limit) for low, high in neighbours)
                results[time_ms] = is_far and len(values) > 2
    return results


def find_max_rate(sample: Sample, time_ms: int) -> int | None:
    """Returns the maximum flow of the device of sample at time_ms, per millisecond."""
    in_force = [item for item in sample.facts.max_flows if item[0] <= time_ms < item[1]]
    if not in_force:
        return None
    rate = max(reversed(in_force), key=lambda item: item[0])[2]
    return int(rate / sample.unit * 10**REGISTER_SCALE)


def compute_limit(a: Sample, b: Sample) -> int | None:
    first, last = find_max_rate(b, a.time_ms), find_max_rate(b, b.time_ms - 1)
    if first is None or last is None:
        return None
    return min(max(first, last) * (b.time_ms - a.time_ms), 1 << 126)


def is_long_step(a: Sample, b: Sample) -> bool:
    return b.time_ms - a.time_ms > max(HORIZON_MS, b.facts.hold_ms)


def compute_hold_volume(volume: int, duration_ms: int, hold_ms: int) -> int:
    return volume if duration_ms <= hold_ms else volume // duration_ms * hold_ms


def compute_max_hold_volume(values: list[Sample]) -> int:
    """Returns the greatest volume per hold of a rise between consecutive values, or 0."""
    volumes = (
        compute_hold_volume(find_link(x, y).change or 0, y.time_ms - x.time_ms, y.facts.hold_ms)
        for x, y in pairwise(values)
    )
    return max([0, *volumes])


def is_outlier(a: Sample, glitch: Sample, b: Sample, max_hold_volume: int) -> bool:
    """Returns whether glitch is too far beyond both a and b to be flow and backflow."""
    changes = [find_link(x, y).change or 0 for x, y in pairwise([a, glitch, b])]
    return min(max(changes), -min(changes)) > max(
        MAX_JITTER_UNIT_COUNT * b.resolution, JUMP_FACTOR * max(max_hold_volume, abs(sum(changes)))
    )


def measure_backflow(a: Sample, glitches: list[Sample], b: Sample, limit: int | None) -> int:
    """Returns the sum of the falls through the glitches that flow and backflow can explain."""

    def can_follow(x: Sample, y: Sample) -> bool:
        change = find_link(x, y).change
        if change is None or change < -y.value:
            return False
        return limit is None or abs(change) < limit + b.resolution

    possible = [item for item in glitches if can_follow(a, item) and can_follow(item, b)]
    changes = (find_link(x, y).change or 0 for x, y in pairwise([a, *possible, b]))
    return -sum(min(change, 0) for change in changes) if possible else 0


class Step(NamedTuple):
    a: Sample
    b: Sample
    minimum: int
    maximum: int | None
    exception: str | None  # The kind, or "estimated".
    limit: int | None
    backflow: int
    has_open_context: bool
    can_hide_restart: bool


class Register:
    """The steps of one register, from all its readings in order."""

    def __init__(self, readings: list[Sample]) -> None:
        self.samples: list[Sample] = []
        for item in readings:
            if not overlaps(item.facts.resolutions["drop"], item.time_ms, item.time_ms + 1):
                least_ms = self.samples[-1].time_ms + 1 if self.samples else 0
                self.samples.append(item._replace(time_ms=max(item.time_ms, least_ms)))
        self.decrease_times = [
            b.time_ms for a, b in pairwise(self.samples) if measure_decrease(a, b)
        ]
        self.kept: dict[int, Sample] = {}  # By time.
        self.departure_times: set[int] = set()  # Of the first values after the known value 0.
        self.daily_fall_times: set[int] = set()
        self.glitches_by_day: dict[int, list[Sample]] = {}
        self.values_by_day: dict[int, list[Sample]] = {}  # Neither blank nor glitches.
        self.max_hold_volumes_by_day: dict[int, int] = {}  # A cache.
        self.contested: dict[int, bool] = {}  # By time: whether a kept reading is isolated.
        self.contexts_by_day: dict[int, tuple[int, int]] = {}
        times = [item.time_ms for item in self.samples]
        at_zero = False
        for day, indices in groupby(range(len(times)), key=lambda index: times[index] // DAY_MS):
            first = self.find_context_end(bisect_left(times, (day - 2) * DAY_MS) - 1, -1)
            last = self.find_context_end(bisect_left(times, (day + 3) * DAY_MS), 1)
            context = self.samples[max(first, 0) : last + 1]
            end_ms = times[last] + 1 if last < len(times) else NEVER
            self.contexts_by_day[day] = times[first] if first >= 0 else 0, end_ms
            glitch_times = list_glitch_times(context)
            self.glitches_by_day[day] = [item for item in context if item.time_ms in glitch_times]
            self.values_by_day[day] = [
                item for item in context if item.time_ms not in glitch_times and not item.is_blank()
            ]
            kept = []
            for index in indices:
                a, b = self.samples[max(index - 1, 0)], self.samples[index]
                at_zero = is_at_zero(a if index else None, at_zero, b)
                if b.is_blank():
                    is_kept = at_zero and b.value == 0
                else:
                    if at_zero and b.value:
                        self.departure_times.add(b.time_ms)
                    is_kept = b.time_ms not in glitch_times
                    at_zero = is_kept and b.value == 0
                if is_kept:
                    kept.append(b)
                if is_deep_fall(a, b) and is_daily_fall(context, a, b):
                    self.daily_fall_times.add(b.time_ms)
            self.kept |= {item.time_ms: item for item in kept}
            self.contested |= judge_rivals(context, kept)

    def find_context_end(self, nearest: int, direction: int) -> int:
        """Returns the index of a context's outermost reading, which is out of range without one."""
        samples, index = self.samples, nearest
        while (
            0 <= index < len(samples)
            and samples[index].is_blank()
            and abs(samples[index].time_ms - samples[nearest].time_ms) < HORIZON_MS
        ):
            index += direction
        return index

    def get_dependency(self, from_ms: int, to_ms: int, has_later_reading: bool) -> tuple[int, int]:
        """Returns the times of the readings that decide the total from from_ms to to_ms."""
        contexts = self.contexts_by_day
        value_times = (time_ms for time_ms, item in self.kept.items() if not item.is_blank())
        before = [contexts[item // DAY_MS][0] for item in value_times if item <= from_ms]
        after = [contexts[item // DAY_MS][1] for item in self.kept if item >= to_ms]
        return max(before, default=0 if has_later_reading else from_ms), min(after, default=NEVER)

    def is_omitted_blank(self, sample: Sample) -> bool:
        return sample.is_blank() and sample.time_ms not in self.kept

    def list_steps(self) -> Iterator[Step]:
        samples, kept, start = self.samples, self.kept, 0
        for index, sample in enumerate(samples):
            following = samples[index + 1] if index + 1 < len(samples) else None
            is_last = not following or are_separate(sample, following)
            ends_blanks = (
                following
                and not self.is_omitted_blank(following)
                and all(map(self.is_omitted_blank, (samples[start], sample)))
            )
            if index > start and (sample.time_ms in kept or is_last or ends_blanks):
                yield self.create_step(start, index)
                start = index
            start = index + 1 if is_last else start

    def leaves_zero_briefly(self, start: int, end: int) -> bool:
        """Returns whether the step leaves the known value 0, and the register reads 0 again."""
        course = self.samples[start + 1 : end + 1]
        course = list(dropwhile(lambda item: item.time_ms not in self.departure_times, course))
        if not course:
            return False
        if any(is_blank_zero(item) and item.time_ms not in self.kept for item in course):
            return True
        _, end_ms = self.contexts_by_day[course[-1].time_ms // DAY_MS]
        later = takewhile(lambda item: item.time_ms < end_ms, self.samples[end:])
        return returns_to_zero(list(later))

    def is_jump(self, a: Sample, b: Sample, size: int) -> bool:
        if size <= MAX_JITTER_UNIT_COUNT * b.resolution:
            return False
        hold_ms, values = b.facts.hold_ms, self.values_by_day[b.time_ms // DAY_MS]
        hold_volume = compute_hold_volume(size, b.time_ms - a.time_ms, hold_ms)
        earlier = range(1, bisect_right(values, a.time_ms, key=lambda item: item.time_ms))
        later = range(
            bisect_left(values, b.time_ms, key=lambda item: item.time_ms) + 1, len(values)
        )
        has_other_rise = False
        # The nearest pairs come first, because they usually decide.
        for index in filter(None, chain.from_iterable(zip_longest(reversed(earlier), later))):
            x, y = values[index - 1], values[index]
            if (rise := find_link(x, y).change or 0) > 0:
                other = compute_hold_volume(rise, y.time_ms - x.time_ms, hold_ms)
                if other * JUMP_FACTOR >= hold_volume:
                    return False
                has_other_rise = True
        lower = min(a.value, b.value)
        is_shown = any(item.value == lower for item in self.glitches_by_day[b.time_ms // DAY_MS])
        return has_other_rise or (not is_long_step(a, b) and (size > lower or is_shown))

    def has_open_context(self, end: int) -> bool:
        """Returns whether later readings can change the step to the sample at index end."""
        index = end + (self.samples[end].time_ms not in self.kept)
        return (
            index == len(self.samples)
            or self.contexts_by_day[self.samples[index].time_ms // DAY_MS][1] == NEVER
        )

    def create_step(self, start: int, end: int) -> Step:
        a, b = self.samples[start], self.samples[end]
        limit = compute_limit(a, b)
        kind, minimum, accepted = self.judge_step(start, end, limit)
        maximum = None if limit is None else max(limit, minimum)
        ends = [self.contested[item.time_ms] for item in (a, b) if item.time_ms in self.contested]
        is_unstable = minimum > a.value and bool(ends)
        if any(ends):
            is_unstable = not (is_long_step(a, b) and find_link(a, b).is_rollover)
        is_unstable = is_unstable or self.leaves_zero_briefly(start, end)
        is_asserted, is_version_6 = minimum > 0 or not kind, b.facts.is_version_6
        if limit is not None and minimum >= limit + b.resolution:
            kind, minimum, maximum, accepted = "excess_flow", 0, minimum, minimum
        elif is_asserted and is_unstable:
            kind, minimum, accepted = "unstable", min(minimum, 0), minimum
        elif (
            is_asserted and limit is None and not is_version_6 and self.is_jump(a, b, abs(minimum))
        ):
            kind, minimum, accepted = "jump", min(minimum, 0), minimum

        def has_resolution(name: str) -> bool:
            ends = [b] if is_version_6 else [a, b]
            return any(
                overlaps(item.facts.resolutions[name], a.time_ms, b.time_ms) for item in ends
            )

        can_hide_restart = (
            not (kind or is_version_6 or has_resolution("accept"))
            and (end > start + 1 or minimum < 0)
            and (limit is None or b.value <= limit)
        )
        if not kind:
            maximum = maximum if can_hide_restart else minimum
        elif has_resolution("estimate"):
            kind = "estimated"
            minimum, maximum = (0, 0) if is_version_6 else (min(minimum, 0), maximum)
        elif has_resolution("accept"):
            kind, minimum, maximum = None, accepted, accepted
        glitches = [item for item in self.samples[start + 1 : end] if not item.is_blank()]
        if glitches and limit is None and b.time_ms in self.kept:
            if (day := b.time_ms // DAY_MS) not in self.max_hold_volumes_by_day:
                self.max_hold_volumes_by_day[day] = compute_max_hold_volume(self.values_by_day[day])
            max_hold_volume = self.max_hold_volumes_by_day[day]
            glitches = [item for item in glitches if not is_outlier(a, item, b, max_hold_volume)]
        backflow = max(measure_backflow(a, glitches, b, limit), -minimum)
        is_open = not is_version_6 and self.has_open_context(end)
        return Step(a, b, minimum, maximum, kind, limit, backflow, is_open, can_hide_restart)

    def find_doubt(self, start: int, end: int, is_rollover: bool) -> str | None:
        """Returns why the omitted readings of a step could hide a restart, if they could."""
        course = self.samples[start : end + 1]
        blank_times = [item.time_ms for item in course[1:-1] if item.is_blank()]
        if blank_times and blank_times[-1] - blank_times[0] >= HORIZON_MS:
            return "blank"
        if len(course) == 2 or is_rollover:
            return None
        falls = [x.value - y.value for x, y in pairwise(course) if is_deep_fall(x, y)]
        rise = max(y.value - x.value for x, y in pairwise(course))
        is_daily = any(item.time_ms in self.daily_fall_times for item in course[1:])
        return "possible_reset" if falls and (is_daily or 2 * rise <= max(falls)) else None

    def judge_step(self, start: int, end: int, limit: int | None) -> tuple[str | None, int, int]:
        """Returns the kind of exception, the least volume, and the accepted volume."""
        a, b = self.samples[start], self.samples[end]
        link, duration_ms = find_link(a, b), b.time_ms - a.time_ms
        if self.is_omitted_blank(a) or self.is_omitted_blank(b):
            return "blank", 0, b.value if a.value == 0 and b.time_ms in self.kept else 0
        if (change := link.change) is None:
            return "meter_change", 0, 0
        can_restart = limit is None or b.value <= limit
        doubt = self.find_doubt(start, end, link.is_rollover) if can_restart else None
        if link.resets:
            previous = self.samples[max(start - 1, 0)]
            was_idle = (
                previous.value == a.value and 0 < a.time_ms - previous.time_ms <= a.facts.hold_ms
            )
            is_idle = was_idle and b.value == 0 and duration_ms <= b.facts.hold_ms
            is_idle &= b.facts.is_version_6
            if len(link.resets) == 1 and (link.resets[0] == a.time_ms or is_idle) and not doubt:
                return None, b.value, b.value
            volume = b.value if b.value < a.value else b.value - a.value
            return "flow_before_reset", volume, volume
        can_hide_turn = b.modulus > 0 and (
            is_long_step(a, b) if limit is None else limit >= change + b.modulus
        )
        fits_limit = limit is None or -change < limit + b.resolution
        is_shallow = b.value < a.value <= 2 * b.value
        if change >= 0 or link.has_meter_change:
            accepted = change
        elif can_hide_turn or b.value >= a.value:
            accepted = change + b.modulus
        else:
            accepted = change if is_shallow else b.value
        backflow = change if is_shallow and fits_limit else 0
        if doubt:
            return doubt, 0 if link.is_rollover else max(change, 0), accepted
        if can_hide_turn:
            return "hidden_rollover", change if change >= 0 else backflow, accepted
        if change >= 0 or (not can_restart and fits_limit):
            return None, change, change
        if backflow and is_jitter(self.glitches_by_day[b.time_ms // DAY_MS], a, b):
            return None, change, change
        return "fall", backflow, accepted
