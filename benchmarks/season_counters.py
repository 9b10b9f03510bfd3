"""The parts of docs/spec/counters.md that the registers of season.sh reach, for check_totals.py.

Those registers have no glitch, no maximum flow, no silence of a horizon and no idle context.
Each step at an isolated reading has the volume 0 or more than doubles the register, so isolation
changes no total.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

MODULUS = 100_000_000  # In tenths of a gallon.
DAY_MS = HORIZON_MS = 86_400_000


def wrap_change(change: int) -> int:
    return (change + MODULUS // 2) % MODULUS - MODULUS // 2


def list_window_minima(levels: list[int], window_ends: list[int]) -> Iterator[int]:
    """Yields the lowest level from each index to its entry in `window_ends`, inclusive."""
    candidates: deque[int] = deque()
    next_index = 0
    for start, end in enumerate(window_ends):
        for index in range(next_index, end + 1):
            while candidates and levels[candidates[-1]] >= levels[index]:
                candidates.pop()
            candidates.append(index)
        next_index = end + 1
        if candidates[0] < start:
            candidates.popleft()
        yield levels[candidates[0]]


def compute_excess(times_ms: list[int], levels: list[int], index: int) -> int:
    """Returns the level at `index` minus that of its rival, or 0 if a window is missing."""
    ends = (bisect_left(times_ms, time_ms + HORIZON_MS) for time_ms in times_ms)
    window_ends = [end for end in ends if end < len(levels)]
    if index >= len(window_ends):
        return 0
    lowest = min(range(index, window_ends[index] + 1), key=levels.__getitem__)
    if lowest >= len(window_ends):
        return 0
    floor = max(list_window_minima(levels, window_ends))
    return levels[index] - max(floor, min(levels[window_ends[lowest] :]))


class Register(NamedTuple):
    """The readings of one device that are not blank."""

    times_ms: list[int]
    values: list[int]
    levels: list[int]

    def find_context(self, index: int) -> slice:
        day_ms = self.times_ms[index] // DAY_MS * DAY_MS
        start = max(bisect_left(self.times_ms, day_ms - 2 * DAY_MS) - 1, 0)
        return slice(start, bisect_left(self.times_ms, day_ms + 3 * DAY_MS) + 1)

    def is_jump(self, index: int, hold_ms: int) -> bool:
        """Returns whether the step from `index` to the next reading is a `jump`."""

        def compute_pace(start: int) -> float:
            duration_ms = self.times_ms[start + 1] - self.times_ms[start]
            return (self.levels[start + 1] - self.levels[start]) * min(hold_ms / duration_ms, 1)

        if self.levels[index + 1] - self.levels[index] <= 200:
            return False
        others = range(len(self.levels))[self.find_context(index + 1)][:-1]
        pace = compute_pace(index)
        return all(20 * compute_pace(other) < pace for other in others if other != index)

    def is_contested(self, index: int) -> bool:
        context, value = self.find_context(index), self.values[index]
        for sign in 1, -1:
            times_ms = [sign * time_ms for time_ms in self.times_ms[context][::sign]]
            levels = [sign * level for level in self.levels[context][::sign]]
            excess = compute_excess(times_ms, levels, times_ms.index(sign * self.times_ms[index]))
            if excess > min(value, (value - sign * excess) % MODULUS):
                return True
        return False

    def is_unstable(self, index: int) -> bool:
        """Returns whether the step from `index` to the next reading is `unstable`."""
        volume = self.levels[index + 1] - self.levels[index]
        return volume > self.values[index] and any(map(self.is_contested, (index, index + 1)))
