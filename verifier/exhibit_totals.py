"""The totals of exhibit-format.md."""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from contextlib import suppress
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
    select_least,
)
from exhibit_registry import Registry

TOTAL_COLUMNS = "site,variable,from,to,total,unit,coverage,covered_ms,gap_ms,overlap_ms,overlaps"
CUBIC_FOOT = Fraction("0.3048") ** 3
GALLON = 231 * Fraction("0.0254") ** 3
# The spellings of each unit, the printed one first, and its size in cubic metres or seconds.
VOLUMES = {
    ("m3", "cubicmetre", "cubicmeter"): Fraction(1),
    ("l", "litre", "liter"): Fraction(1, 1000),
    ("ML", "megalitre", "megaliter"): Fraction(1000),
    ("ft3", "cf", "cuft", "cubicfoot", "cubicfeet"): CUBIC_FOOT,
    ("gal", "gallon"): GALLON,
    ("Mgal", "milliongallon"): 1_000_000 * GALLON,
    ("acre-ft", "acft", "af", "acrefoot", "acrefeet"): 43_560 * CUBIC_FOOT,
}
DURATIONS = {
    ("s", "sec", "second"): 1,
    ("min", "minute"): 60,
    ("h", "hr", "hour"): 3600,
    ("d", "day"): 86_400,
}
RATES = {"cfs": "ft3/s", "cusec": "ft3/s", "kcfs": "ft3/s", "cfm": "ft3/min", "cms": "m3/s"}
RATES |= {"cumec": "m3/s", "lps": "l/s", "lpm": "l/min", "gpm": "gal/min", "gph": "gal/h"}
RATES |= {"gpd": "gal/d", "mgd": "Mgal/d", "mld": "ML/d", "afd": "acre-ft/d"}

Intervals = list[tuple[int, int]]  # Each with its start and its excluded end.


def convert_to_lower(text: str) -> str:
    return text.encode().lower().decode()


def is_spelling(text: str, name: str) -> bool:
    folded, name = (
        convert_to_lower(re.sub(r"[ \-._^]", "", item).replace("³", "3")) for item in (text, name)
    )
    is_match = folded == name or (len(name) > 2 and folded == name + "s")
    return is_match and (folded != "ml" or "M" in text)


def find_spellings(table: Iterable[tuple[str, ...]], text: str) -> tuple[str, ...]:
    for names in table:
        if any(is_spelling(text, name) for name in names):
            return names
    raise ValueError(f"{text!r} is not a unit that a total can use")


@cache
def parse_rate(unit: str) -> Fraction:
    """Returns the size of unit in cubic metres per millisecond."""
    factor = 1000 if is_spelling(unit, "kcfs") else 1
    unit = next((rate for name, rate in RATES.items() if is_spelling(unit, name)), unit)
    if product := re.fullmatch(r"(.*)[ .·*](.*?)(?:\^?-1|⁻¹)", unit, re.DOTALL):
        volume, duration = product.groups()
    else:
        volume, _, duration = unit.partition("/" if "/" in unit else " per ")
    seconds = DURATIONS[find_spellings(DURATIONS, duration)]
    return factor * VOLUMES[find_spellings(VOLUMES, volume)] / (1000 * seconds)


def unite_intervals(intervals: Iterable[tuple[int, int]]) -> Intervals:
    """Returns the same times as intervals that ascend, and neither overlap nor adjoin."""
    united: Intervals = []
    for start, end in sorted(item for item in intervals if item[0] < item[1]):
        if united and start <= united[-1][1]:
            united[-1] = united[-1][0], max(end, united[-1][1])
        else:
            united.append((start, end))
    return united


def invert_intervals(intervals: Intervals) -> Intervals:
    times = [0, *(time for item in unite_intervals(intervals) for time in item), NEVER]
    return unite_intervals(zip(times[::2], times[1::2], strict=True))


def intersect_intervals(first: Intervals, second: Intervals) -> Intervals:
    return invert_intervals(invert_intervals(first) + invert_intervals(second))


def measure_intervals(intervals: Intervals, from_ms: int, to_ms: int) -> int:
    """Returns the milliseconds of the united intervals that lie from from_ms to to_ms."""
    first = bisect_right(intervals, from_ms, key=lambda item: item[1])
    overlapping = intervals[first : bisect_left(intervals, to_ms, key=lambda item: item[0])]
    return sum(min(end, to_ms) - max(start, from_ms) for start, end in overlapping)


def format_ratio(ratio: Fraction) -> str:
    """Rounds half to even, to six decimal places."""
    millionths = round(ratio * 10**6)
    return f"{'-' * (millionths < 0)}{abs(millionths) // 10**6}.{abs(millionths) % 10**6:06}"


@dataclass
class Period:
    volume: Fraction = Fraction(0)
    # The first and last time and the duration, by the ranks of the counted and ignored device.
    overlaps: dict[tuple[int, int], list[int]] = field(default_factory=dict)
    covered_ms: int = 0
    partial_ms: int = 0


class Device:
    """What the registry says about one device of a site, and when its values count."""

    def __init__(self, totals: "SiteTotals", sensor: int, site_devices: list[int]) -> None:
        registry = totals.registry
        definition = registry.find_sensor(sensor)
        self.sensor, self.name = sensor, definition.name
        self.hold_ms = definition.sample_period_ms * 3 // 2
        self.needed = range(max(0, totals.boundaries[0] - self.hold_ms), totals.boundaries[-1])
        self.complete_until_ms = self.needed.stop
        self.counted: Intervals = []
        self.channels: list[tuple[int, int, int, Fraction]] = []  # Start, end, index and rate.
        self.parallel: Intervals = []
        versions = registry.list_versions(sensor)
        ends = [start for start, _ in versions[1:]] + [NEVER]
        for (start, description), end in zip(versions, ends, strict=True):
            for name, value in description.attributes.items():
                is_named = convert_to_lower(name.replace("_", " ")) == "parallel meter"
                if is_named and convert_to_lower(value) in ("yes", "true"):
                    self.parallel.append((start, end))
            is_needed = start < self.needed.stop and self.needed.start < end
            for channel, (name, unit) in enumerate(description.variables):
                if is_needed and (description.site, name) == (totals.site, totals.variable):
                    try:
                        self.channels.append((start, end, channel, parse_rate(unit)))
                    except ValueError:
                        if definition.installed_at_ms < self.needed.stop:
                            raise
        self.meter: int | None = None
        self.limits: list[int] = []
        self.service: Intervals = []
        if totals.version > 2:
            self.apply_service_records(registry, site_devices)

    def apply_service_records(self, registry: Registry, site_devices: list[int]) -> None:
        definitions = {item: registry.find_sensor(item) for item in site_devices}
        next_sensor: int | None = self.sensor
        for sensor in reversed(site_devices):
            if sensor == next_sensor:
                self.meter, next_sensor = sensor, definitions[sensor].predecessor
        present = unite_intervals(item[:2] for item in self.channels)
        ends = [
            record.value["at_ms"]
            for record in registry.list_records("end_of_service")
            if record.value["device"] == {"sensor": self.sensor}
            and record.id not in registry.withdrawn_ids
        ]
        self.limits = [*ends, registry.compromise_times[self.sensor], *(end for _, end in present)]
        stored_ends = [max(times) for times in registry.list_deadlines(self.sensor)[0]]
        self.limits += stored_ends
        successors = (item for item in definitions.values() if item.predecessor == self.sensor)
        end_ms = select_least(stored_ends or (item.installed_at_ms for item in successors))
        installed = [(definitions[self.sensor].installed_at_ms, end_ms)]
        self.service = intersect_intervals(present, installed)


class SiteTotals:
    """Integrates the verified readings of one site's devices, which arrive newest device first."""

    def __init__(self, registry: Registry, site: str, request: Json, version: int) -> None:
        self.registry, self.site, self.version = registry, site, version
        self.request, self.variable = request, request["variable"]
        self.boundaries = [get_integer(item) for item in request["boundaries_ms"]]
        is_valid = 2 <= len(self.boundaries) <= 10_001 and self.boundaries[-1] <= MAX_TIME_MS
        require(is_valid and self.boundaries == sorted(set(self.boundaries)), "invalid periods")
        self.unit = find_spellings(VOLUMES, request["unit"])
        sensors = registry.list_devices(site)
        devices = [Device(self, sensor, sensors) for sensor in reversed(sensors)]
        self.devices = [device for device in devices if device.channels]
        require(self.devices, f"no sensor of site {site!r} measures {self.variable!r}")
        self.periods = [Period() for _ in self.boundaries[1:]]
        self.rank = 0
        self.held: tuple[int, int, Fraction] | None = None  # The start, the end and the rate.
        # The disjoint (start, end, rank) in which the current meter's newer devices count.
        self.newer: list[tuple[int, int, int]] = []

    def add_page(
        self, sensor: int, times_ms: range, as_of_ms: int, verified: list[Reading]
    ) -> None:
        """Adds the next page of sensor, unless the totals do not depend on that sensor."""
        rank = next((i for i, item in enumerate(self.devices) if item.sensor == sensor), None)
        if rank is None:
            return
        require(rank >= self.rank, f"the devices of site {self.site!r} are out of order")
        device = self.devices[rank]
        if rank > self.rank:
            self.end_hold(NEVER)
            self.rank = rank
            self.newer = sorted(
                (start, end, other_rank)
                for other_rank, other in enumerate(self.devices)
                for start, end in other.counted
                if other.meter == device.meter
            )
        if as_of_ms < times_ms.stop and self.version > 2:
            device.complete_until_ms = min(device.complete_until_ms, max(as_of_ms, times_ms.start))
        for reading in verified:
            if values := parse_values(reading.payload):
                self.end_hold(reading.timestamp_ms)
                self.start_hold(device, reading.timestamp_ms, values)

    def start_hold(self, device: Device, time_ms: int, values: list[str]) -> None:
        channels = (item[2:] for item in device.channels if item[0] <= time_ms < item[1])
        channel, factor = next(channels, (NEVER, Fraction()))
        if channel < len(values) and values[channel]:
            limit_ms = select_least(item for item in device.limits if item > time_ms)
            end_ms = min(time_ms + device.hold_ms, limit_ms)
            self.held = time_ms, end_ms, Fraction(values[channel]) * factor

    def end_hold(self, next_ms: int) -> None:
        if not self.held:
            return
        (start_ms, end_ms, rate), self.held = self.held, None
        device = self.devices[self.rank]
        start_ms = max(start_ms, self.boundaries[0])
        end_ms = min(end_ms, next_ms, device.complete_until_ms)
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
            is_adjacent = device.counted and device.counted[-1][1] == from_ms
            device.counted.append((device.counted.pop()[0] if is_adjacent else from_ms, to_ms))

    def measure_coverage(self) -> None:
        """Ends the last hold. Raises ValueError if two meters count without being parallel."""
        self.end_hold(NEVER)
        counted = unite_intervals(item for device in self.devices for item in device.counted)
        silent: Intervals = []
        for device in self.devices:
            own, others = (
                [
                    item
                    for other in self.devices
                    for item in other.counted
                    if (other.meter == device.meter) == is_own
                ]
                for is_own in (True, False)
            )
            exclusive = intersect_intervals(device.counted, invert_intervals(device.parallel))
            message = f"site {self.site!r} has two meters at one time that are not marked parallel"
            require(not intersect_intervals(exclusive, others), message)
            silent += intersect_intervals(device.service, invert_intervals(own))
        partial = intersect_intervals(silent, counted)
        for period, ends in zip(self.periods, pairwise(self.boundaries), strict=True):
            period.partial_ms = measure_intervals(partial, *ends)
            period.covered_ms = measure_intervals(counted, *ends) - period.partial_ms

    def format_total(self, period: Period) -> str:
        has_total = period.covered_ms or self.version < 3
        return format_ratio(period.volume / VOLUMES[self.unit]) if has_total else ""

    def list_figures(self) -> list[tuple[int, str, int]]:
        """Returns the start, the total and the covered time of each period that has coverage."""
        self.measure_coverage()
        periods = zip(self.boundaries, self.periods, strict=False)
        return [
            (start, self.format_total(item), item.covered_ms)
            for start, item in periods
            if item.covered_ms
        ]

    def format_rows(self, offsets: list[list[int]]) -> Iterator[str]:
        def format_local_time(time_ms: int) -> str:
            applied = [0, *(offset_s for from_ms, offset_s in offsets if from_ms <= time_ms)]
            return format_time(time_ms, applied[-1])

        self.measure_coverage()
        for period, (from_ms, to_ms) in zip(self.periods, pairwise(self.boundaries), strict=True):
            overlaps = "; ".join(
                f"{self.devices[counted].name} counts instead of {self.devices[ignored].name} "
                f"from {format_local_time(first_ms)} to {format_local_time(last_ms)}"
                for (counted, ignored), (first_ms, last_ms, _) in sorted(period.overlaps.items())
            )
            yield (
                f"{escape_text(self.site)},{escape_text(self.variable)},"
                f"{format_local_time(from_ms)},{format_local_time(to_ms)},"
                f"{self.format_total(period)},{self.unit[0]},"
                f"{format_ratio(Fraction(period.covered_ms, to_ms - from_ms))},"
                f"{period.covered_ms},{to_ms - from_ms - period.covered_ms},"
                f"{sum(item[2] for item in period.overlaps.values())},{escape_text(overlaps)}"
                f"{f',{period.partial_ms}' * (self.version > 2)}\n"
            )


class Recalculation:
    """The stated totals again, under the present rules and the registry of each cause."""

    def __init__(self, stated: SiteTotals, registries: dict[str, Registry]) -> None:
        self.stated, self.causes = stated, list(registries)
        self.totals: dict[str, SiteTotals] = {}  # Without the causes that refuse a total.
        for cause, registry in registries.items():
            with suppress(ValueError):
                self.totals[cause] = SiteTotals(registry, stated.site, stated.request, 3)

    def add_page(
        self, sensor: int, times_ms: range, as_of_ms: int, verified: dict[str, list[Reading]]
    ) -> None:
        for cause, totals in list(self.totals.items()):
            try:
                totals.add_page(sensor, times_ms, as_of_ms, verified[cause])
            except ValueError:
                del self.totals[cause]

    def list_changes(self) -> Iterator[tuple[str, str]]:
        """Yields each cause whose figures differ from those before it, with a description."""
        previous: object = self.stated.list_figures()
        for cause in self.causes:
            current = None
            with suppress(KeyError, ValueError):
                current = self.totals[cause].list_figures()
            if current != previous:
                yield cause, f"under {cause}, the total of site {self.stated.site!r} changes"
            previous = current
