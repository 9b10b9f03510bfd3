"""The counters of exhibit versions 4 and 5."""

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
REACH_WINDOW_COUNT = 3
MIN_RECURRENCE_MS = 18 * HOUR_MS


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


def is_spike(before: int, peak: int, after: int) -> bool:
    return before <= after and 2 * after < before + peak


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

    def compute_level_changes(self) -> tuple[int, int]:
        """Returns the change of the wrapped level and that of the direct level."""
        modulus, direct = self.end.modulus or 0, 0
        for start, end in self.legs:
            movement = compute_movement(start, end, modulus)
            direct += movement if start and end and abs(movement) <= modulus // 16 else end - start
        return self.movement, direct

    def has_rollover(self) -> bool:
        return any(end < start for start, end in self.legs)


def slice_indices(indices: list[int], start: int, stop: int) -> list[int]:
    return indices[bisect_left(indices, start) : bisect_left(indices, stop)]


class Levels:
    """The unfiltered readings of one part, which contradict or confirm its steps."""

    def __init__(self, counter: "Counter", readings: list[CounterReading]) -> None:
        self.counter, self.readings = counter, readings
        self.window_ms = counter.window_ms or 0
        self.times = [reading.timestamp_ms for reading in readings]
        self.pairs = [counter.create_step(*pair) for pair in pairwise(readings)]
        self.changes = [pair.compute_level_changes() for pair in self.pairs]
        self.levels = [[0, *accumulate(item[kind] for item in self.changes)] for kind in (0, 1)]
        direct, spike_ms = self.levels[1], APPROACH_HOLD_COUNT * counter.hold_ms
        self.spikes = {
            index
            for index in range(1, len(readings) - 1)
            if is_spike(*direct[index - 1 : index + 2])
            and self.times[index + 1] - self.times[index - 1] <= spike_ms
        }

    def find_readings(self, step: Step, window_count: int, hold_count: int = 0) -> range:
        """Returns the indices within window_count windows and hold_count holds of step."""
        reach_ms = window_count * self.window_ms + hold_count * self.counter.hold_ms
        return range(
            bisect_left(self.times, step.start.timestamp_ms - reach_ms),
            bisect_right(self.times, step.end.timestamp_ms + reach_ms),
        )

    def list_pairs(self, step: Step, window_count: int) -> list[Step]:
        indices = self.find_readings(step, window_count)
        return self.pairs[indices.start : indices.stop - 1]

    def compute_tolerance(self, step: Step, divisor: int = 4) -> int:
        hold_volume = step.rate * self.counter.hold_ms
        return max(abs(step.start.value) // NOISE_DIVISOR, hold_volume // divisor)

    def is_turning_slowly(self, step: Step) -> bool:
        """Returns whether no glitch in the reach of step can be a full turn of the modulus."""
        far, levels = self.find_readings(step, REACH_WINDOW_COUNT), self.levels[0]
        for index in far[:-1]:
            modulus = self.pairs[index].end.modulus or 0
            last = min(bisect_right(self.times, self.times[index] + DAY_MS), far.stop) - 1
            if (
                not modulus
                or abs(self.changes[index][0]) > modulus // 4
                or levels[last] - levels[index] >= modulus // 4 * 3
            ):
                return False
        return True

    def find_transients(self, levels: list[int], indices: range) -> set[int]:
        """Returns the dips along ascending indices, or the peaks along descending ones."""
        transients: set[int] = set()
        sign, start = indices.step, indices.start
        while start != indices[-1]:
            end = start + sign
            if sign * (levels[indices[-1]] - levels[start]) >= 0:
                others = range(end, indices.stop, sign)
                other = next(i for i in others if sign * (levels[i] - levels[start]) >= 0)
                is_deep = sign * (2 * levels[start] - levels[end] - levels[other]) > 0
                if is_deep and abs(self.times[other] - self.times[start]) <= self.window_ms:
                    end = other
            transients.update(range(start + sign, end, sign))
            start = end
        return transients

    def is_contradicted(self, step: Step) -> bool:
        """Returns whether step is outside the levels of an ascending pair of readings around it."""

        def is_outside(backflow: int) -> bool:
            wrapped, direct = self.levels
            return self.is_outside_levels(step, wrapped, backflow) or (
                self.is_outside_levels(step, direct, backflow) and not self.is_turning_slowly(step)
            )

        backflow = self.compute_tolerance(step, 2)
        return is_outside(self.compute_tolerance(step)) and (
            is_outside(backflow) or not self.is_recurring(step, backflow)
        )

    def is_outside_levels(self, step: Step, levels: list[int], backflow: int) -> bool:
        own, near, far = (self.find_readings(step, count) for count in (0, 1, REACH_WINDOW_COUNT))
        outer = self.find_readings(step, REACH_WINDOW_COUNT, APPROACH_HOLD_COUNT)
        ignored = self.find_transients(levels, range(outer[0], own[0] + 1))
        ignored |= self.find_transients(levels, range(own[-1], outer.stop)[::-1])
        tolerance, high = self.compute_tolerance(step), levels[own[-1]]
        low = high - (step.volume or 0)
        for first, end in (near.start, far.stop), (far.start, near.stop):
            indices = [i for i in range(first, end) if i not in self.spikes and i not in ignored]
            later = [
                i for i in indices if i > own.start and i != own[-1] and self.readings[i].value
            ]
            earlier = [levels[own.start], *(levels[i] for i in indices if i < own.start)]
            lowest, highest = min(earlier), max([high, *(levels[i] for i in later)])
            if any(low + tolerance < level <= highest for level in earlier) or any(
                lowest <= levels[i] < (low - tolerance if i in own else high - backflow)
                for i in later
            ):
                return True
        return False

    def has_earlier_day(self, step: Step) -> bool:
        """Returns whether no silence can hide the readings that precede step."""
        start_ms = step.start.timestamp_ms
        times = range(start_ms - REACH_WINDOW_COUNT * self.window_ms, step.end.timestamp_ms + 1)
        return (
            self.times[self.find_readings(step, REACH_WINDOW_COUNT)[0]] + DAY_MS <= start_ms
            or self.counter.installed_at_ms >= times.start
            or any(change.at_ms in times for change in self.counter.changes)
        )

    def has_later_day(self, step: Step) -> bool:
        last_ms = self.times[self.find_readings(step, REACH_WINDOW_COUNT)[-1]]
        return step.end.timestamp_ms + DAY_MS <= last_ms

    def count_regular_pairs(self, step: Step, indices: range, tolerance: int) -> int:
        """Counts the pairs at indices before the first that is large or completes a fall."""
        is_slow, descent = self.is_turning_slowly(step), 0
        for count, index in enumerate(indices):
            (wrapped, direct), modulus = self.changes[index], self.pairs[index].end.modulus
            descent = max(descent - (wrapped if is_slow else direct), 0)
            if descent > tolerance or (modulus and not is_slow and abs(wrapped) > modulus // 16):
                return count
        return len(indices)

    def is_recurring(self, step: Step, tolerance: int) -> bool:
        """Returns whether the register has a similar rise in another run, with no fall near."""
        own, far = self.find_readings(step, 0), self.find_readings(step, REACH_WINDOW_COUNT)
        earlier, later = range(far[0], own[-1])[::-1], range(own[0], far[-1])
        volume, day_count = step.volume or 0, -(-step.get_duration_ms() // DAY_MS)
        for indices, needs_day in (earlier, not self.has_later_day(step)), (later, True):
            count = self.count_regular_pairs(step, indices, tolerance)
            trailing_ms = DAY_MS if needs_day or count < len(indices) else 0
            pairs = [self.pairs[index] for index in indices[len(own) - 1 : count]]
            # Backflow across 0 has the volume of almost a modulus.
            is_fall = [self.changes[index][0] < 0 for index in indices[len(own) - 1 : count]]
            durations = (min(pair.get_duration_ms(), self.counter.hold_ms) for pair in pairs)
            observed_ms = [0, *accumulate(durations)]
            volumes = (
                0 if is_fall[index] or self.counter.is_long(pair) else pair.volume or 0
                for index, pair in enumerate(pairs)
            )
            sums = [0, *accumulate(volumes)]
            for index, pair in enumerate(pairs):
                after_ms = observed_ms[index + 1]
                daily_volume = sums[index + 1] - sums[bisect_left(observed_ms, after_ms - DAY_MS)]
                if (
                    observed_ms[index] >= MIN_RECURRENCE_MS
                    and not is_fall[index]
                    and observed_ms[-1] - after_ms >= trailing_ms
                    and step.rate <= 2 * pair.rate
                    and (pair.volume or 0) // 16 <= volume
                    and (not self.counter.is_long(step) or volume // day_count <= daily_volume)
                ):
                    return True
        return False


class Part:
    """The steps of one part, which decide whether one of them is plausible."""

    def __init__(
        self, counter: "Counter", steps: list[Step], readings: list[CounterReading]
    ) -> None:
        self.counter, self.steps, self.levels = counter, steps, Levels(counter, readings)
        self.resets = [
            pair for pair in self.levels.pairs if 0 <= 2 * pair.end.value < pair.start.value
        ]
        self.window_ms = counter.window_ms or 0
        self.falls = [index for index, step in enumerate(steps) if step.is_fall]
        self.rises = [index for index, step in enumerate(steps) if step.is_rise()]

    def find_context(self, step: Step) -> range:
        from_ms = step.start.timestamp_ms - self.window_ms
        to_ms = step.end.timestamp_ms + self.window_ms
        return range(
            bisect_left(self.steps, from_ms, key=lambda item: item.start.timestamp_ms),
            bisect_right(self.steps, to_ms, key=lambda item: item.end.timestamp_ms),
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

    def is_daily_reset(self, fall: Step, step: Step) -> bool:
        """Returns whether three of the resets around step have the time of day of fall."""
        max_duration_ms = max(2 * self.counter.hold_ms, DAY_MS // 2)
        matches = [
            (day, item)
            for day in range(-2, 3)
            for item in self.list_resets(step)
            if item.start.value >= (step.volume or 0) // 4
            and item.get_duration_ms() <= max_duration_ms
            and item.start.timestamp_ms < fall.end.timestamp_ms + day * DAY_MS
            and fall.start.timestamp_ms + day * DAY_MS < item.end.timestamp_ms
        ]
        return (
            fall.get_duration_ms() <= max_duration_ms
            and len({day for day, _ in matches}) >= 3
            and len({day for day, item in matches if not self.counter.is_long(item)}) >= 2
        )

    def has_daily_reset(self, index: int, stretch: range, context: range) -> bool:
        falls = (self.steps[i] for i in (stretch.start - 1, stretch.stop) if i in context)
        return any(self.is_daily_reset(fall, self.steps[index]) for fall in falls)

    def omits_daily_run(self, step: Step) -> bool:
        """Returns whether the dropout that step leaves out may be a daily reset and a run."""
        pairs = self.levels.list_pairs(step, 0)
        return (
            len(pairs) > 1
            and pairs[0].end.value == 0
            and self.is_daily_reset(pairs[0], step)
            and not any(
                0 < pair.start.value < pair.end.value for pair in self.levels.list_pairs(step, 1)
            )
        )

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
        is_sustained, is_long = self.is_sustained(index, stretch), self.counter.is_long(step)
        if is_sustained and not is_long:
            return True
        peer_count = len(self.list_peers(index, stretch))
        if peer_count >= 3 and not is_long and self.has_daily_reset(index, stretch, context):
            return True
        if step.is_fall or self.levels.is_contradicted(step):
            min_count = min(max(len(context), 2), SUSTAINING_RISE_COUNT + 1)
            is_single = not is_long and not step.end.depth
            return is_single and self.count_steady_rises(index, context, 4) >= min_count
        follows_rise = index > context.start and self.steps[index - 1].is_rise()
        if is_long and start == 0 and not follows_rise and self.find_first_value(step) != 0:
            return False
        if is_sustained or step.is_noise():
            return True
        base = self.find_base(index, context)
        first = self.find_first_value(step, 8 if volume <= base else 3)
        has_last = any(len(item.legs) > 1 for item in self.steps[index + 1 : stretch.stop])
        is_observed = self.levels.has_earlier_day(step) and (
            peer_count >= min(len(context), 3) or self.levels.has_later_day(step)
        )
        peer_volume = max(base, self.find_rollover_base(step)) // (16 if is_observed else 1024)
        return (
            volume <= peer_volume * peer_count
            or self.count_steady_rises(index, context, 10) > 1
            or (peer_count > 1 and first is not None and first <= base)
            or (has_last and volume <= base)
            or self.levels.is_recurring(step, self.levels.compute_tolerance(step))
        )


class Counter:
    """One device's register. Without window_ms, the rules are those of version 4."""

    def __init__(
        self, changes: list[MeterChange], hold_ms: int, window_ms: int | None, installed_at_ms: int
    ) -> None:
        self.changes = sorted(changes, key=lambda change: change.at_ms)
        self.hold_ms, self.window_ms, self.installed_at_ms = hold_ms, window_ms, installed_at_ms
        self.parts: list[list[CounterReading]] = []
        self.decrease_times: list[int] = []

    def is_long(self, step: Step) -> bool:
        return step.get_duration_ms() > 2 * self.hold_ms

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
            if is_spike(before.height, reading.height, after.height)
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
                if part.omits_daily_run(step) or (is_judged and not part.is_plausible(index)):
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
