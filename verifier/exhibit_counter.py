"""The counters of exhibit-format.md: the volumes between the readings of a register."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import accumulate, chain, islice, pairwise
from typing import NamedTuple

from exhibit_encoding import HOUR_MS, Number

REGISTER_SCALE = 18  # Values, moduli and volumes are integers with this many decimal places.
DAY_MS = 24 * HOUR_MS
APPROACH_HOLD_COUNT = 8
NOISE_DIVISOR = 4096
SUSTAINING_RISE_COUNT = 15


def compute_margin_ms(window_ms: int, hold_ms: int) -> int:
    return 4 * window_ms + APPROACH_HOLD_COUNT * hold_ms


class CounterReading(NamedTuple):
    timestamp_ms: int
    value: int
    modulus: int | None
    run: int  # Readings in different runs are separated.
    height: int = 0  # The value, continued across the meter changes of its part.
    depth: int = 0  # That of the dropout before it, unless the dropout reached 0.


class MeterChange(NamedTuple):
    at_ms: int
    stated: tuple[int, int] | None  # `last` and `first`, if both are known.

    @classmethod
    def from_effect(cls, at_ms: int, last: Number | None, first: Number | None) -> "MeterChange":
        if last and first:
            return cls(at_ms, (last.rescale(REGISTER_SCALE), first.rescale(REGISTER_SCALE)))
        return cls(at_ms, None)


def compute_increase(start: int, end: int, modulus: int | None) -> int | None:
    if end >= start:
        return end - start
    return end - start + modulus if modulus and 0 <= 2 * (end - start + modulus) < modulus else None


def compute_movement(start: int, end: int, modulus: int | None) -> int:
    """Returns the signed change of a register. With a modulus, it takes the shorter way."""
    increase = compute_increase(start, end, modulus)
    if increase is None:
        return end - start
    return increase - modulus if modulus and increase < modulus <= 2 * increase else increase


class Step(NamedTuple):
    """Two consecutive kept readings."""

    start: CounterReading
    end: CounterReading
    legs: list[tuple[int, int]]
    volume: int | None
    movement: int
    is_fall: bool
    rate: int

    def is_rise(self) -> bool:
        return bool(self.volume) and not self.is_fall

    def is_noise(self) -> bool:
        return self.volume is not None and self.volume <= abs(self.start.value) // NOISE_DIVISOR

    def get_duration_ms(self) -> int:
        return self.end.timestamp_ms - self.start.timestamp_ms

    def is_small(self) -> bool:
        """Returns whether it is small against the modulus, and does not end at the value 0."""
        limit = (self.end.modulus or 0) // 128
        return self.volume is not None and self.volume <= limit and self.end.value != 0

    def has_rollover(self) -> bool:
        return any(end < start for start, end in self.legs)


def slice_indices(indices: list[int], start: int, stop: int) -> list[int]:
    return indices[bisect_left(indices, start) : bisect_left(indices, stop)]


class Part:
    """The steps of one part, which decide whether one of them is plausible."""

    def __init__(
        self, counter: "Counter", steps: list[Step], readings: list[CounterReading]
    ) -> None:
        self.counter, self.steps, self.readings = counter, steps, readings
        self.resets = [
            counter.create_step(start, end)
            for start, end in pairwise(readings)
            if 0 <= 2 * end.value < start.value
        ]
        self.window_ms = counter.window_ms or 0
        self.levels = [0, *accumulate(step.movement for step in steps)]
        self.falls = [index for index, step in enumerate(steps) if step.is_fall]
        self.rises = [index for index, step in enumerate(steps) if step.is_rise()]
        self.dips = [
            index
            for index, step in enumerate(steps)
            if step.end.depth or (step.is_fall and step.end.value)
        ]

    def find_context(self, step: Step) -> range:
        from_ms = step.start.timestamp_ms - self.window_ms
        to_ms = step.end.timestamp_ms + self.window_ms
        return range(
            bisect_left(self.steps, from_ms, key=lambda item: item.start.timestamp_ms),
            bisect_right(self.steps, to_ms, key=lambda item: item.end.timestamp_ms),
        )

    def extend_context(self, step: Step, context: range) -> range:
        """Adds each adjacent step that is longer than a window and within three windows of step."""
        from_ms = step.start.timestamp_ms - 3 * self.window_ms
        to_ms = step.end.timestamp_ms + 3 * self.window_ms
        has_earlier, has_later = (
            index in range(len(self.steps))
            and self.steps[index].get_duration_ms() > self.window_ms
            and from_ms <= self.steps[index].start.timestamp_ms
            and self.steps[index].end.timestamp_ms <= to_ms
            for index in (context.start - 1, context.stop)
        )
        return range(context.start - has_earlier, context.stop + has_later)

    def is_long(self, step: Step) -> bool:
        return step.get_duration_ms() > 2 * self.counter.hold_ms

    def has_suspect_endpoint(self, index: int, stretch: range, context: range) -> bool:
        """Returns whether the step at index is a long rise that may start or end at a glitch."""
        step = self.steps[index]
        if not (self.is_long(step) and step.is_rise()):
            return False
        follows_rise = index > context.start and self.steps[index - 1].is_rise()
        if step.start.value == 0 and not follows_rise and self.find_first_value(step) != 0:
            return True
        tolerance = max(abs(step.start.value) // NOISE_DIVISOR, step.movement // 1024)
        low, high = self.levels[index : index + 2]
        earlier, later = (
            self.levels[context.start : index],
            self.levels[index + 2 : context.stop + 1],
        )
        rise_count = len(slice_indices(self.rises, index + 1, stretch.stop))
        return any(low < level - tolerance <= high for level in earlier) or (
            rise_count <= 2 and any(low <= level + tolerance < high for level in later)
        )

    def find_stretch(self, index: int, context: range) -> range:
        """Returns the steps of context that no fall separates from the one at index."""
        before, after = bisect_left(self.falls, index), bisect_right(self.falls, index)
        return range(
            max(context.start, self.falls[before - 1] + 1 if before else 0),
            min([context.stop, *self.falls[after : after + 1]]),
        )

    def is_sustained(self, index: int, stretch: range) -> bool:
        step, middle = self.steps[index], bisect_left(self.rises, index)
        first, end = (bisect_left(self.rises, item) for item in (stretch.start, stretch.stop))
        others = (
            self.rises[position] for position in chain(range(middle, end), range(first, middle))
        )
        rates = (self.steps[other].rate for other in others if other != index)
        fast_rates = (
            rate
            for rate in rates
            if step.rate <= 4 * rate and (not step.end.depth or rate <= 4 * step.rate)
        )
        return len(list(islice(fast_rates, SUSTAINING_RISE_COUNT))) == SUSTAINING_RISE_COUNT

    def list_peers(self, index: int, indices: range) -> list[int]:
        rate = self.steps[index].rate
        rises = slice_indices(self.rises, indices.start, indices.stop)
        return [rise for rise in rises if rate <= 4 * self.steps[rise].rate <= 64 * rate]

    def get_middle(self, index: int) -> int:
        return self.levels[index] + self.steps[index].movement // 2

    def get_bottom(self, index: int) -> int:
        step = self.steps[index]
        return self.levels[index] - (step.end.depth or max(-step.movement, 0))

    def is_undone(self, rise: int, dips: list[int], context: range) -> bool:
        """Returns whether one of dips takes rise back, and ends at an earlier level."""
        earlier = slice_indices(self.rises, context.start, rise + 1)
        shallow_bottoms = (
            self.get_bottom(dip)
            for dip in slice_indices(self.dips, context.start, rise + 1)
            if 0 < self.steps[dip].end.depth < abs(self.steps[dip].start.value) // 2
        )
        lowest = min(chain((self.levels[item] for item in earlier), shallow_bottoms))
        top, position, volume = self.levels[rise + 1], rise + 1, self.steps[rise].movement
        for dip in dips:
            top, position = max(top, *self.levels[position : dip + 1]), dip
            bottom = self.get_bottom(dip)
            divisor = 16 if self.steps[dip].is_fall and self.is_long(self.steps[dip]) else 2
            is_mirrored = volume // divisor <= top - bottom and (top - bottom) // 16 <= volume
            if (is_mirrored or bottom < self.get_middle(rise)) and (
                lowest <= bottom + (top - bottom) // 8
            ):
                return True
        return False

    def is_undone_after_undershoot(self, rise: int, context: range) -> bool:
        """Returns whether a fall below all earlier levels returns to under the middle of rise."""
        earlier = slice_indices(self.rises, context.start, rise + 1)
        lowest = min(self.levels[item] for item in earlier)
        for fall in slice_indices(self.falls, rise + 1, context.stop):
            depth = lowest - self.levels[fall + 1]
            later = self.levels[fall + 2 : context.stop + 1]
            level = next((item for item in later if item >= lowest - depth // 8), None)
            if depth > 0 and level is not None and level < self.get_middle(rise):
                return True
        return False

    def is_repeated(self, rise: int, context: range) -> bool:
        """Returns whether rise is part of a return to a level from before a fall."""
        later = slice_indices(self.rises, rise, context.stop)
        highest, bottom = max(self.levels[item + 1] for item in later), self.levels[rise]
        tops = self.levels[context.start : rise]
        return any(
            top > self.get_middle(rise) and highest >= top - (top - bottom) // 8 for top in tops
        )

    def is_doubtful(self, index: int, context: range) -> bool:
        step, earlier = self.steps[index], slice_indices(self.rises, context.start, index)
        if step.is_fall:
            return True
        if step.end.depth and earlier and self.is_undone(earlier[-1], [index], context):
            return True
        # A dropout counts even if it ends after the context.
        has_dropout = (
            context.stop < len(self.steps)
            and self.steps[context.stop].end.depth > 0
            and self.steps[context.stop].start.timestamp_ms
            <= step.end.timestamp_ms + self.window_ms
        )
        dips = slice_indices(self.dips, index + 1, context.stop + has_dropout)
        return bool(step.volume) and (
            self.is_undone(index, dips, context)
            or self.is_undone_after_undershoot(index, context)
            or self.is_repeated(index, context)
        )

    def list_resets(self, step: Step) -> list[Step]:
        from_ms = step.start.timestamp_ms - 3 * self.window_ms
        to_ms = step.end.timestamp_ms + 3 * self.window_ms
        first = bisect_left(self.resets, from_ms, key=lambda item: item.start.timestamp_ms)
        end = bisect_right(self.resets, to_ms, key=lambda item: item.end.timestamp_ms)
        return self.resets[first:end]

    def find_last_reset(self, step: Step) -> Step | None:
        resets = reversed(self.list_resets(step))
        return next(
            (item for item in resets if item.end.timestamp_ms <= step.end.timestamp_ms), None
        )

    def find_first_value(self, step: Step, window_count: int = 3) -> int | None:
        """Returns `first` of the last meter change, unless the register was reset since."""
        reset, from_ms = (
            self.find_last_reset(step),
            step.start.timestamp_ms - window_count * self.window_ms,
        )
        times = range(reset.start.timestamp_ms + 1 if reset else from_ms, step.end.timestamp_ms + 1)
        stated = [change.stated for change in self.counter.changes if change.at_ms in times]
        return stated[-1][1] if stated and stated[-1] else None

    def has_daily_reset(self, index: int, stretch: range, context: range) -> bool:
        step = self.steps[index]
        least = (step.volume or 0) // 4
        resets = [item for item in self.list_resets(step) if item.start.value >= least]
        for fall in (self.steps[i] for i in (stretch.start - 1, stretch.stop) if i in context):
            from_ms, to_ms = fall.start.timestamp_ms, fall.end.timestamp_ms
            days = {
                day
                for day in range(-2, 3)
                for item in resets
                if item.start.timestamp_ms < to_ms + day * DAY_MS
                and from_ms + day * DAY_MS < item.end.timestamp_ms
            }
            if len(days) >= 3:
                return True
        return False

    def find_base(self, index: int, context: range) -> int:
        """Returns the value from which the rise at index and those like it start."""
        first = index
        while first > context.start and self.steps[first - 1].volume:
            first -= 1
        peers = self.list_peers(index, context)
        indices = sorted({*range(first, index + 1), *peers})
        value = abs(self.steps[indices[0]].start.value)
        rollovers = [item for item in indices if self.steps[item].has_rollover()]
        if rollovers and bisect_left(peers, rollovers[0]) >= 2:
            return value
        steps = [self.steps[item] for item in indices if item <= index]
        if any(0 in (step.start.value, step.end.value) for step in steps):
            return 0
        if not rollovers:
            return value
        rollover = self.steps[rollovers[0]]
        is_continuous = rollover.is_small() and rollovers[0] - 1 in peers
        return value // (1 if is_continuous else 256)

    def find_rollover_base(self, step: Step) -> int:
        """Returns the base that the last reset gives, if that is a rollover by noise."""
        reset = self.find_last_reset(step)
        is_rollover = reset and len(reset.legs) == 1 and reset.is_noise()
        return reset.start.value // 256 if reset and is_rollover else 0

    def has_earlier_run(self, step: Step) -> bool:
        """Returns whether a register with a modulus rose like step one to three windows earlier."""
        volume, start_ms = step.volume or 0, step.start.timestamp_ms
        if not step.is_small():
            return False
        first, last = (
            bisect_left(self.readings, time_ms, key=lambda reading: reading.timestamp_ms)
            for time_ms in (start_ms - 3 * self.window_ms, start_ms)
        )
        for index in reversed(range(first, last)):
            pair = self.counter.create_step(self.readings[index], self.readings[index + 1])
            if 0 in (pair.start.value, pair.end.value) or pair.movement < -(volume // 16):
                return False
            is_earlier = start_ms - pair.end.timestamp_ms > self.window_ms
            if is_earlier and abs(step.rate - pair.rate) <= step.rate // 4:
                return True
        return False

    def count_steady_rises(self, index: int, context: range, ratio: int) -> int:
        """Counts the rises with a comparable rate, if they are three quarters of context."""
        rises = slice_indices(self.rises, context.start, context.stop)
        count = sum(self.steps[index].rate <= ratio * self.steps[rise].rate for rise in rises)
        step_count = len(context) - len(slice_indices(self.falls, context.start, context.stop))
        is_steady = count and 4 * count >= 3 * step_count and self.steps[rises[0]].start.value
        return count if is_steady else 0

    def is_plausible(self, index: int) -> bool:
        step = self.steps[index]
        start, end, volume = step.start.value, step.end.value, step.volume or 0
        plain = compute_increase(start, end, step.end.modulus)
        if plain is not None and plain < volume:
            return False
        context = self.find_context(step)
        stretch = self.find_stretch(index, context)
        extended_context = self.extend_context(step, context)
        has_suspect_endpoint = self.has_suspect_endpoint(index, stretch, extended_context)
        if not has_suspect_endpoint and self.is_sustained(index, stretch):
            return True
        peer_count = len(self.list_peers(index, stretch))
        if peer_count >= 3 and self.has_daily_reset(index, stretch, context):
            return True
        if has_suspect_endpoint:
            return False
        if self.is_doubtful(index, extended_context):
            steady_count = 0 if step.end.depth else self.count_steady_rises(index, context, 4)
            return steady_count > SUSTAINING_RISE_COUNT
        if step.is_noise():
            return True
        base = self.find_base(index, context)
        first = self.find_first_value(step, 8 if volume <= base else 3)
        has_last = any(len(item.legs) > 1 for item in self.steps[index + 1 : stretch.stop])
        return (
            volume <= max(base, self.find_rollover_base(step)) // 16 * peer_count
            or self.count_steady_rises(index, context, 10) > 1
            or (peer_count > 1 and first is not None and first <= base)
            or (has_last and volume <= base)
            or self.has_earlier_run(step)
        )


class Counter:
    """One device's register. Without window_ms, the rules are those of version 4."""

    def __init__(self, changes: list[MeterChange], hold_ms: int, window_ms: int | None) -> None:
        self.changes = sorted(changes, key=lambda change: change.at_ms)
        self.hold_ms, self.window_ms = hold_ms, window_ms
        self.parts: list[list[CounterReading]] = []
        self.decrease_times: list[int] = []

    def list_changes(self, start: CounterReading, end: CounterReading) -> list[MeterChange]:
        return [c for c in self.changes if start.timestamp_ms < c.at_ms <= end.timestamp_ms]

    def list_legs(self, start: CounterReading, end: CounterReading) -> list[tuple[int, int]]:
        """Returns the pairs of values whose increases add up to the volume, if that is defined."""
        changes = self.list_changes(start, end)
        if start.run != end.run or len(changes) > 1:
            return []
        if changes and (stated := changes[0].stated):
            return [(start.value, stated[0]), (stated[1], end.value)]
        return [] if changes else [(start.value, end.value)]

    def add_reading(self, reading: CounterReading) -> None:
        last = self.parts[-1][-1] if self.parts else None
        if last and reading.timestamp_ms <= last.timestamp_ms:
            if not self.window_ms:
                return
            reading = reading._replace(timestamp_ms=last.timestamp_ms + 1)
        legs = self.list_legs(last, reading) if last else []
        if last and (len(legs) == 1 or (legs and self.window_ms)):
            height = last.height + sum(end - start for start, end in legs)
            self.parts[-1].append(reading._replace(height=height))
        else:
            self.parts.append([reading._replace(height=reading.value)])

    def remove_spikes(self, part: list[CounterReading]) -> list[CounterReading]:
        spike_times = {
            reading.timestamp_ms
            for before, reading, after in zip(part, part[1:], part[2:], strict=False)
            if before.height <= after.height
            and 2 * after.height < before.height + reading.height
            and (not self.window_ms or after.timestamp_ms - before.timestamp_ms <= self.window_ms)
        }
        self.decrease_times += spike_times
        return [reading for reading in part if reading.timestamp_ms not in spike_times]

    def remove_version_4_dropouts(self, part: list[CounterReading]) -> list[CounterReading]:
        kept: list[CounterReading] = []
        descent: list[CounterReading] = []
        for reading in part:
            if descent and reading.value > descent[-1].value:
                if 2 * reading.value > kept[-1].value + descent[-1].value:
                    self.decrease_times.append(descent[0].timestamp_ms)
                else:
                    kept += descent
                descent = []
            is_lower = descent or (kept and reading.value < kept[-1].value)
            (descent if is_lower else kept).append(reading)
        return kept + descent

    def repair_dropout(
        self, part: list[CounterReading], start: int, end: int
    ) -> list[CounterReading] | None:
        """Returns what replaces the readings after start up to end, if they are a dropout."""
        top, low, after, window_ms = part[start], part[start + 1 : end], part[end], self.window_ms
        if not low or after.timestamp_ms - top.timestamp_ms > (window_ms or 0):
            return None
        bottom = min(low, key=lambda reading: reading.height)
        depth, modulus = top.height - bottom.height, low[0].modulus
        is_rollover = (
            low[0].value < top.value
            and compute_increase(top.value, low[0].value, modulus) is not None
            and 2 * (after.height - low[-1].height) < (modulus or 0)
        )
        is_abrupt = low[-1].height - bottom.height <= depth // 16
        if is_rollover or not (is_abrupt or 2 * depth < abs(top.value)):
            return None
        before, noise = part[max(start - 1, 0)], abs(top.value) // NOISE_DIVISOR
        is_adjacent = top.timestamp_ms - before.timestamp_ms <= self.hold_ms
        approach = top.height - before.height if is_adjacent else 0
        if depth > noise:
            from_ms = top.timestamp_ms - APPROACH_HOLD_COUNT * self.hold_ms
            first = bisect_left(part, from_ms, key=lambda reading: reading.timestamp_ms)
            if any(reading.height - top.height > noise for reading in part[first:start]):
                return None
        is_backflow = depth <= max(noise, approach // 2, (after.height - top.height) // 1024)
        if is_backflow and not self.list_changes(top, after):
            return [*(reading._replace(value=top.value) for reading in low), after]
        return [after._replace(depth=depth if bottom.value else 0)]

    def remove_dropouts(self, part: list[CounterReading]) -> list[CounterReading]:
        returns: dict[int, int] = {}  # From a reading to the next that is at least as high.
        waiting: list[int] = []
        for index, reading in enumerate(part):
            while waiting and part[waiting[-1]].height <= reading.height:
                returns[waiting.pop()] = index
            waiting.append(index)
        kept, index = part[:1], 0
        while index + 1 < len(part):
            end = returns.get(index, index + 1)
            if repaired := self.repair_dropout(part, index, end):
                self.decrease_times.append(part[index + 1].timestamp_ms)
                kept += repaired
                index = end
            else:
                index += 1
                kept.append(part[index])
        return kept

    def create_step(self, start: CounterReading, end: CounterReading) -> Step:
        legs = self.list_legs(start, end)
        increases = [compute_increase(*leg, end.modulus) for leg in legs]
        movements = [compute_movement(*leg, end.modulus) for leg in legs]
        volume = sum(item or 0 for item in increases) if legs and None not in increases else None
        rate = (volume or 0) // max(end.timestamp_ms - start.timestamp_ms, self.hold_ms)
        return Step(start, end, legs, volume, sum(movements), volume != sum(movements), rate)

    def list_version_4_steps(self) -> Iterator[Step]:
        parts = [self.remove_version_4_dropouts(self.remove_spikes(part)) for part in self.parts]
        for start, end in pairwise(reading for part in parts for reading in part):
            yield self.create_step(start, end)

    def list_steps(self) -> Iterator[Step]:
        """Yields the steps, without the volumes of those that are not plausible."""
        for readings in self.parts:
            kept = self.remove_dropouts(self.remove_spikes(readings))
            part = Part(self, [self.create_step(*pair) for pair in pairwise(kept)], readings)
            for index, step in enumerate(part.steps):
                is_judged = step.volume or (step.volume == 0 and step.end.depth)
                if is_judged and not part.is_plausible(index):
                    yield step._replace(volume=None)
                elif step.legs != [(0, 0)] or part.find_first_value(step) == 0:
                    yield step

    def list_volumes(self) -> Iterator[tuple[CounterReading, CounterReading, int]]:
        """Yields each start, end and volume, and completes decrease_times."""
        for step in self.list_steps() if self.window_ms else self.list_version_4_steps():
            if step.volume is not None:
                yield step.start, step.end, step.volume
            elif step.legs:
                self.decrease_times.append(step.end.timestamp_ms)
