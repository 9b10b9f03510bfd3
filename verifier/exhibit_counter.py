"""The counters of exhibit-format.md: the volumes between the readings of a register."""

from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Iterator
from itertools import pairwise
from statistics import median_low
from typing import NamedTuple

from exhibit_encoding import Number

REGISTER_SCALE = 18  # Values, moduli and volumes are integers with this many decimal places.
NEIGHBOUR_COUNT = 8
# By how much the rate of a suspect, and of a large, step can exceed its neighbours' median.
SUSPECT_RATIO, LARGE_RATIO = 10, 100


class CounterReading(NamedTuple):
    timestamp_ms: int
    value: int
    modulus: int | None
    run: int  # Readings in different runs are separated.


class MeterChange(NamedTuple):
    at_ms: int
    stated: tuple[int, int] | None  # `last` and `first`, if both are known.

    @classmethod
    def from_effect(cls, at_ms: int, last: Number | None, first: Number | None) -> "MeterChange":
        if last and first:
            return cls(at_ms, (last.rescale(REGISTER_SCALE), first.rescale(REGISTER_SCALE)))
        return cls(at_ms, None)


class Movement(NamedTuple):
    """A rise or a fall between two consecutive unfiltered readings, from low to high."""

    start: CounterReading
    end: CounterReading
    low: int
    high: int


def compute_increase(start: int, end: int, modulus: int | None) -> int | None:
    if end >= start:
        return end - start
    return end - start + modulus if modulus and 0 <= 2 * (end - start + modulus) < modulus else None


def is_matched(rise: Movement, falls: list[Movement]) -> bool:
    volume = rise.high - rise.low
    return any(
        2 * (min(rise.high, fall.high) - max(rise.low, fall.low)) >= volume
        and 4 * volume >= fall.high - fall.low
        for fall in falls
    )


def list_ratios(start: int, end: int, modulus: int | None) -> list[int]:
    """Returns the ratio that the size of the increase from start to end calls for, if any."""
    difference, lower = end - start, min(abs(start), abs(end))
    if modulus and difference < 0:
        is_suspect = end == 0 or 64 * (difference + modulus) > modulus
        return [SUSPECT_RATIO if is_suspect else LARGE_RATIO]
    if 2 * difference > lower or (modulus and 2 * difference >= modulus):
        return [SUSPECT_RATIO]
    return [LARGE_RATIO] * (16 * difference > lower)


class Counter:
    """One device's register. Without window_ms, the rules are those of version 4."""

    def __init__(self, changes: list[MeterChange], hold_ms: int, window_ms: int | None) -> None:
        self.changes = sorted(changes, key=lambda change: change.at_ms)
        self.hold_ms, self.window_ms = hold_ms, window_ms
        self.parts: list[list[CounterReading]] = []
        self.rises: list[Movement] = []
        self.falls: list[Movement] = []
        self.decrease_times: list[int] = []

    def list_changes(self, start: CounterReading, end: CounterReading) -> list[MeterChange]:
        return [c for c in self.changes if start.timestamp_ms < c.at_ms <= end.timestamp_ms]

    def find_stated(self, start: CounterReading, end: CounterReading) -> tuple[int, int] | None:
        """Returns the values of the meter change that alone separates the readings."""
        changes = self.list_changes(start, end)
        return changes[0].stated if len(changes) == 1 and start.run == end.run else None

    def list_legs(self, start: CounterReading, end: CounterReading) -> list[tuple[int, int]]:
        """Returns the pairs of values whose increases add up to the volume, if that is defined."""
        if stated := self.find_stated(start, end):
            return [(start.value, stated[0]), (stated[1], end.value)]
        is_separated = start.run != end.run or self.list_changes(start, end)
        return [] if is_separated else [(start.value, end.value)]

    def add_reading(self, reading: CounterReading) -> None:
        last = self.parts[-1][-1] if self.parts else None
        if last and reading.timestamp_ms <= last.timestamp_ms:
            if not self.window_ms:
                return
            reading = reading._replace(timestamp_ms=last.timestamp_ms + 1)
        if last:
            self.add_movement(last, reading)
        if not last or last.run != reading.run or self.list_changes(last, reading):
            self.parts.append([])
        self.parts[-1].append(reading)

    def add_movement(self, start: CounterReading, end: CounterReading) -> None:
        legs = self.list_legs(start, end)
        increases = [compute_increase(*leg, end.modulus) for leg in legs]
        if None in increases:
            pairs = [leg for leg, increase in zip(legs, increases, strict=True) if increase is None]
            pairs += filter(None, [self.find_stated(start, end)])
            self.falls += [Movement(start, end, min(pair), max(pair)) for pair in pairs]
        elif len(increases) == 1 and (volume := increases[0]):
            if end.modulus and 2 * volume >= end.modulus:
                self.falls.append(Movement(start, end, end.value, start.value + end.modulus))
            else:
                self.rises.append(Movement(start, end, start.value, start.value + volume))
        elif 0 < end.value - start.value < sum(item or 0 for item in increases):
            self.rises.append(Movement(start, end, start.value, end.value))

    def remove_spikes(self, part: list[CounterReading]) -> list[CounterReading]:
        spike_times = {
            reading.timestamp_ms
            for before, reading, after in zip(part, part[1:], part[2:], strict=False)
            if before.value <= after.value and 2 * after.value < before.value + reading.value
        }
        self.decrease_times += spike_times
        return [reading for reading in part if reading.timestamp_ms not in spike_times]

    def end_descent(
        self, kept: list[CounterReading], descent: deque[CounterReading], value: int
    ) -> None:
        """Moves descent to kept, up to the first fall from which value returns."""
        while descent:
            top, first, bottom = kept[-1].value, descent[0], descent[-1].value
            is_rollover = (
                self.window_ms
                and compute_increase(top, first.value, first.modulus) is not None
                and 2 * (value - bottom) < (first.modulus or 0)
            )
            if first.value < top and 2 * value > top + bottom and not is_rollover:
                self.decrease_times.append(first.timestamp_ms)
                descent.clear()
            else:
                kept += [descent.popleft() for _ in range(1 if self.window_ms else len(descent))]

    def remove_dropouts(
        self, part: list[CounterReading], following: CounterReading | None
    ) -> list[CounterReading]:
        """following is the first reading of the next part."""
        kept: list[CounterReading] = []
        descent: deque[CounterReading] = deque()

        def expire_descent(time_ms: int) -> None:
            while self.window_ms and descent:
                is_recent = time_ms - kept[-1].timestamp_ms <= self.window_ms
                if is_recent and descent[0].value != kept[-1].value:
                    break
                kept.append(descent.popleft())

        for reading in part:
            expire_descent(reading.timestamp_ms)
            if descent and reading.value > descent[-1].value:
                self.end_descent(kept, descent, reading.value)
            is_lower = descent or (kept and reading.value < kept[-1].value)
            (descent if is_lower else kept).append(reading)
        if self.window_ms and following and (stated := self.find_stated(part[-1], following)):
            expire_descent(following.timestamp_ms)
            self.end_descent(kept, descent, stated[0])
        return [*kept, *descent]

    def list_neighbours(
        self, movements: list[Movement], step: Movement, later_ms: int
    ) -> list[Movement]:
        """Returns the nearest of movements before step and from later_ms on, within the window."""
        from_ms, to_ms = step.start.timestamp_ms, step.end.timestamp_ms
        before = bisect_right(movements, from_ms, key=lambda item: item.end.timestamp_ms)
        after = bisect_left(movements, later_ms, key=lambda item: item.start.timestamp_ms)
        nearest = movements[max(before - NEIGHBOUR_COUNT, 0) : before]
        nearest += movements[after : after + NEIGHBOUR_COUNT]
        window_ms = self.window_ms or 0
        if to_ms - from_ms <= window_ms:
            from_ms, to_ms = to_ms, from_ms
        return [
            item
            for item in nearest
            if item.end.run == step.end.run
            and from_ms - window_ms <= item.start.timestamp_ms
            and item.end.timestamp_ms < to_ms + window_ms
        ]

    def compute_rate(self, rise: Movement) -> int:
        duration_ms = rise.end.timestamp_ms - rise.start.timestamp_ms
        return (rise.high - rise.low) // max(duration_ms, self.hold_ms)

    def is_credible(self, rise: Movement, step: Movement) -> bool:
        """Returns whether rise can support step alone."""
        start, end = min(rise.end, step.end), max(rise.start, step.start)
        is_near = end.timestamp_ms - start.timestamp_ms <= self.hold_ms
        is_small = 16 * (rise.high - rise.low) <= abs(rise.low)
        return is_near or is_small or bool(self.list_changes(start, end))

    def is_plausible(self, start: CounterReading, end: CounterReading, volume: int) -> bool:
        step = Movement(start, end, start.value, start.value + volume)
        legs = self.list_legs(start, end)
        falls = self.list_neighbours(self.falls, step, start.timestamp_ms)
        plain = compute_increase(start.value, end.value, end.modulus)
        if plain is not None and plain < volume:
            return False
        ratios = [ratio for leg in legs for ratio in list_ratios(*leg, end.modulus)]
        rises = self.list_neighbours(self.rises, step, end.timestamp_ms)
        earlier_rises = [rise for rise in rises if rise.end.timestamp_ms <= start.timestamp_ms]
        has_fall = (len(legs) == 1 and is_matched(step, falls)) or any(
            64 * volume >= fall.high - fall.low
            or any(is_matched(rise, [fall]) for rise in earlier_rises)
            for fall in falls
            if start.timestamp_ms <= fall.start.timestamp_ms < end.timestamp_ms
        )
        ratios += [SUSPECT_RATIO] * has_fall
        if not ratios:
            return True
        rises = [rise for rise in rises if not is_matched(rise, falls)]
        if len(rises) > 1 or (rises and not has_fall and self.is_credible(rises[0], step)):
            rates = map(self.compute_rate, rises)
            return self.compute_rate(step) <= min(ratios) * median_low(rates)
        return SUSPECT_RATIO not in ratios

    def has_stated_zero(self, time_ms: int) -> bool:
        stated = [change.stated for change in self.changes if change.at_ms <= time_ms]
        return bool(stated and stated[-1] and stated[-1][1] == 0)

    def compute_volume(self, start: CounterReading, end: CounterReading) -> int | None:
        """Returns the volume between two consecutive kept readings, in the channel's unit."""
        legs = self.list_legs(start, end)
        increases = [compute_increase(*leg, end.modulus) for leg in legs]
        volume = sum(item or 0 for item in increases)
        is_judged = self.window_ms and volume
        if None in increases or (is_judged and not self.is_plausible(start, end, volume)):
            self.decrease_times.append(end.timestamp_ms)
            return None
        is_zero = self.window_ms and legs == [(0, 0)] and not self.has_stated_zero(end.timestamp_ms)
        return volume if legs and not is_zero else None

    def list_volumes(self) -> Iterator[tuple[CounterReading, CounterReading, int]]:
        """Yields each start, end and volume, and completes decrease_times."""
        kept: list[CounterReading] = []
        for index, part in enumerate(self.parts, 1):
            following = self.parts[index][0] if index < len(self.parts) else None
            kept += self.remove_dropouts(self.remove_spikes(part), following)
        for start, end in pairwise(kept):
            if (volume := self.compute_volume(start, end)) is not None:
                yield start, end, volume
