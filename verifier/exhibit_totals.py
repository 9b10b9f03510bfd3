"""The totals of exhibit-format.md."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from fractions import Fraction
from functools import cache
from itertools import pairwise

from exhibit_encoding import (
    MAX_TIME_MS,
    NEVER,
    Json,
    Reading,
    escape_text,
    format_time,
    get_integer,
    parse_values,
    require,
)
from exhibit_registry import Registry

TOTAL_COLUMNS = "site,variable,from,to,total,unit,coverage,covered_ms,gap_ms,overlap_ms,overlaps"
CUBIC_FOOT = Fraction("0.3048") ** 3
GALLON = 231 * Fraction("0.0254") ** 3
# The spellings of each unit, the printed one first, and its size in cubic metres or seconds.
VOLUMES = {
    ("m3", "m³", "m^3"): Fraction(1),
    ("l",): Fraction(1, 1000),
    ("ML",): Fraction(1000),
    ("ft3", "ft³", "ft^3", "cf"): CUBIC_FOOT,
    ("gal",): GALLON,
    ("Mgal",): 1_000_000 * GALLON,
    ("acre-ft", "ac-ft", "af"): 43_560 * CUBIC_FOOT,
}
DURATIONS = {("s", "sec"): 1, ("min",): 60, ("h", "hr"): 3600, ("d", "day"): 86_400}
RATES = {"cfs": "ft3/s", "cms": "m3/s", "lps": "l/s", "lpm": "l/min", "gpm": "gal/min"}
RATES |= {"gpd": "gal/d", "mgd": "Mgal/d"}


def find_spellings(table: Iterable[tuple[str, ...]], text: str) -> tuple[str, ...]:
    for names in table:
        if text in names or text.encode().lower() in [
            n.lower().encode() for n in names if n != "ML"
        ]:
            return names
    raise ValueError(f"{text!r} is not a unit that a total can use")


@cache
def parse_rate(unit: str) -> Fraction:
    """Returns the size of unit in cubic metres per millisecond."""
    volume, _, duration = RATES.get(unit.encode().lower().decode(), unit).partition("/")
    seconds = DURATIONS[find_spellings(DURATIONS, duration)]
    return VOLUMES[find_spellings(VOLUMES, volume)] / (1000 * seconds)


def format_ratio(ratio: Fraction) -> str:
    """Rounds half to even, to six decimal places."""
    millionths = round(ratio * 10**6)
    return f"{'-' * (millionths < 0)}{abs(millionths) // 10**6}.{abs(millionths) % 10**6:06}"


@dataclass
class Period:
    volume: Fraction = Fraction(0)
    covered_ms: int = 0
    # The first and last time and the duration, by the ranks of the counted and ignored device.
    overlaps: dict[tuple[int, int], list[int]] = field(default_factory=dict)


class SiteTotals:
    """Integrates the verified readings of one site's devices, which arrive newest device first."""

    def __init__(self, registry: Registry, site: str, request: Json) -> None:
        self.registry, self.site, self.variable = registry, site, request["variable"]
        self.boundaries = [get_integer(item) for item in request["boundaries_ms"]]
        is_valid = 2 <= len(self.boundaries) <= 10_001 and self.boundaries[-1] <= MAX_TIME_MS
        require(is_valid and self.boundaries == sorted(set(self.boundaries)), "invalid periods")
        self.unit = find_spellings(VOLUMES, request["unit"])
        self.devices = [item for item in registry.list_devices(site)[::-1] if self.is_used(item)]
        require(self.devices, f"no sensor of site {site!r} measures {self.variable!r}")
        self.periods = [Period() for _ in self.boundaries[1:]]
        self.rank = 0
        self.held: tuple[int, Fraction] | None = None
        # The disjoint (start, end, rank) in which the newer devices count, and the current one.
        self.newer: list[tuple[int, int, int]] = []
        self.own: list[tuple[int, int, int]] = []

    def get_hold_ms(self, sensor: int) -> int:
        return self.registry.find_sensor(sensor).sample_period_ms * 3 // 2

    def get_needed_range(self, sensor: int) -> range:
        return range(max(0, self.boundaries[0] - self.get_hold_ms(sensor)), self.boundaries[-1])

    def find_channel(self, sensor: int, timestamp_ms: int) -> tuple[int, Fraction] | None:
        description = self.registry.find_sensor(sensor, timestamp_ms)
        for channel, (name, unit) in enumerate(description.variables):
            if name == self.variable and description.site == self.site:
                return channel, parse_rate(unit)
        return None

    def is_used(self, sensor: int) -> bool:
        needed = self.get_needed_range(sensor)
        times = [item for item, _ in self.registry.list_versions(sensor) if item in needed]
        channels = [self.find_channel(sensor, time_ms) for time_ms in [needed.start, *times]]
        return any(channels)

    def start_device(self, sensor: int) -> None:
        rank = self.devices.index(sensor)
        require(rank >= self.rank, f"the devices of site {self.site!r} are out of order")
        if rank > self.rank:
            self.end_hold(NEVER)
            self.rank, self.newer, self.own = rank, sorted(self.newer + self.own), []

    def add_reading(self, reading: Reading) -> None:
        sensor, values = self.devices[self.rank], parse_values(reading.payload)
        if values:
            self.end_hold(reading.timestamp_ms)
        if values and reading.timestamp_ms in self.get_needed_range(sensor):
            channel, factor = self.find_channel(sensor, reading.timestamp_ms) or (NEVER, Fraction())
            if channel < len(values) and values[channel]:
                self.held = reading.timestamp_ms, Fraction(values[channel]) * factor

    def end_hold(self, next_ms: int) -> None:
        if not self.held:
            return
        (start_ms, rate), self.held = self.held, None
        end_ms = min(next_ms, start_ms + self.get_hold_ms(self.devices[self.rank]))
        start_ms, end_ms = max(start_ms, self.boundaries[0]), min(end_ms, self.boundaries[-1])
        first = bisect_right(self.newer, start_ms, key=lambda item: item[1])
        newer = self.newer[first : bisect_left(self.newer, end_ms, key=lambda item: item[0])]
        cuts = self.boundaries[bisect_right(self.boundaries, start_ms) :]
        cuts = [*cuts[: bisect_left(cuts, end_ms)], *(time for item in newer for time in item[:2])]
        cuts = sorted({time for time in [start_ms, end_ms, *cuts] if start_ms <= time <= end_ms})
        for from_ms, to_ms in pairwise(cuts):
            period = self.periods[bisect_right(self.boundaries, from_ms) - 1]
            if ranks := [rank for start, end, rank in newer if start <= from_ms < end]:
                overlap = period.overlaps.setdefault((ranks[0], self.rank), [from_ms, 0, 0])
                overlap[1:] = to_ms, overlap[2] + to_ms - from_ms
                continue
            period.volume += rate * (to_ms - from_ms)
            period.covered_ms += to_ms - from_ms
            is_adjacent = self.own and self.own[-1][1] == from_ms
            self.own.append((self.own.pop()[0] if is_adjacent else from_ms, to_ms, self.rank))

    def format_rows(self, offsets: list[list[int]]) -> Iterator[str]:
        def format_local_time(time_ms: int) -> str:
            applied = [0, *(offset_s for from_ms, offset_s in offsets if from_ms <= time_ms)]
            return format_time(time_ms, applied[-1])

        self.end_hold(NEVER)
        names = [self.registry.find_sensor(sensor).name for sensor in self.devices]
        for period, (from_ms, to_ms) in zip(self.periods, pairwise(self.boundaries), strict=True):
            overlaps = "; ".join(
                f"{names[counted]} counts instead of {names[ignored]} "
                f"from {format_local_time(first_ms)} to {format_local_time(last_ms)}"
                for (counted, ignored), (first_ms, last_ms, _) in sorted(period.overlaps.items())
            )
            yield (
                f"{escape_text(self.site)},{escape_text(self.variable)},"
                f"{format_local_time(from_ms)},{format_local_time(to_ms)},"
                f"{format_ratio(period.volume / VOLUMES[self.unit])},{self.unit[0]},"
                f"{format_ratio(Fraction(period.covered_ms, to_ms - from_ms))},"
                f"{period.covered_ms},{to_ms - from_ms - period.covered_ms},"
                f"{sum(item[2] for item in period.overlaps.values())},{escape_text(overlaps)}\n"
            )
