"""The totals of exhibit-format.md."""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from fractions import Fraction
from itertools import accumulate, pairwise, permutations
from operator import and_
from typing import NamedTuple

from exhibit_counter import (
    DAY_MS,
    HORIZON_MS,
    MARGIN_MS,
    REGISTER_SCALE,
    Facts,
    Register,
    Sample,
    Step,
)
from exhibit_encoding import (
    MAX_TIME_MS,
    NEVER,
    Json,
    Number,
    Reading,
    convert_to_lower,
    escape_text,
    format_time,
    get_integer,
    parse_values,
    require,
    select_least,
)
from exhibit_frozen_counter import Counter, CounterReading, MeterChange, compute_margin_ms
from exhibit_registry import Registry
from exhibit_series import Channel, SeriesEntry
from exhibit_sites import Sensor, list_withdrawn_ids, normalize_attribute
from exhibit_units import VOLUMES, find_spellings, parse_rate

TOTAL_COLUMNS = "site,variable,from,to,total,unit,coverage,covered_ms,gap_ms,overlap_ms,overlaps"

RATE_ASSUMPTIONS = "each rate holds until the next reading; no flow in a gap is negative"
COUNTER_ASSUMPTIONS = (
    "each lasting rise is flow; the register misses no flow; "
    "no restart or turn or backflow is hidden; flow is even within a sample period; "
    "the signed facts are true"
)

Intervals = list[tuple[int, int]]  # Each with its start and its excluded end.


class Figures(NamedTuple):
    """What a verifier compares of two results for one period."""

    from_ms: int
    total: str = ""
    unannotated: str = ""
    covered_ms: int = 0
    total_max: str = ""
    estimated: str = ""
    exception_count: int = 0
    cut_count: int = 0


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


def convert_fixed(number: Number) -> Fraction:
    return Fraction(number.rescale(REGISTER_SCALE), 10**REGISTER_SCALE)


def format_totals_header(version: int) -> str:
    added = ",total_without_annotations,excluded_ms,outside_rating_ms,decreases"
    added += ",total_max,estimated,exception_count,peak_flow" * (version > 5)
    added += ",total_min,prorated,assumptions" * (version > 6)
    return f"{TOTAL_COLUMNS}{',partial_ms' * (version > 2)}{added * (version > 3)}\n"


def list_attributes(description: Sensor, name: str) -> list[str]:
    """Returns the values of the attributes that are called name, in any of its spellings."""
    return [
        value
        for key, value in sorted(description.attributes.items())
        if value and normalize_attribute(key) == name
    ]


def has_flag(description: Sensor, name: str) -> bool:
    return any(
        convert_to_lower(value) in ("yes", "true") for value in list_attributes(description, name)
    )


def find_modulus(description: Sensor) -> int | None:
    text = next(iter(list_attributes(description, "counter rollover")), "")
    is_valid = re.fullmatch(r"[0-9]+(\.[0-9]+)?", text) and len(text.replace(".", "")) <= 18
    whole, _, places = text.partition(".")
    return Number(int(whole + places), len(places)).rescale(REGISTER_SCALE) if is_valid else None


def has_same_register(registry: Registry, sensor: int) -> bool:
    installed_at_ms = registry.find_sensor(sensor).installed_at_ms
    return has_flag(registry.find_sensor(sensor, installed_at_ms), "same register")


def list_replacements(registry: Registry, sensor: int, site_devices: list[int]) -> list[int]:
    """Returns sensor and the devices that it replaces, from the newest."""
    sensors = [sensor]
    for item in reversed(site_devices[: site_devices.index(sensor)]):
        if item == registry.find_sensor(sensors[-1]).predecessor:
            sensors.append(item)
    return sensors


def list_stored_ends(registry: Registry, sensor: int) -> list[int]:
    return [max(times) for times in registry.list_deadlines(sensor)[0]]


def find_service(
    registry: Registry, sensor: int, site_devices: list[int], version: int
) -> tuple[int, int]:
    """Returns the time from the start of the service of sensor to its end or its replacement."""
    successors = [item for item in site_devices if registry.find_sensor(item).predecessor == sensor]
    start_ms, *replacements_ms = (
        registry.find_service_start(key)
        if version > 5
        else registry.find_sensor(key).installed_at_ms
        for key in (sensor, *successors[:1])
    )
    return start_ms, select_least(list_stored_ends(registry, sensor) or replacements_ms)


def list_counter_entries(
    totals: "SiteTotals", sensor: int, predecessors: list[tuple[int, bool]]
) -> list[SeriesEntry]:
    """Returns the entries that apply to the counter of sensor, in stored order. predecessors are
    the loggers before it, each with whether it read the same register."""
    registry, names = totals.registry, (totals.site, totals.variable)

    def list_entries(device: int) -> list[SeriesEntry]:
        return [
            item for item in registry.list_series(device) if (item.site, item.variable) == names
        ]

    entries = list_entries(sensor)
    own_count = len(entries)
    for predecessor, is_same in predecessors:
        for item in list_entries(predecessor):
            if item.kind == "meter_change":
                key = item.from_ms, item.kind, item.effect
                is_new = all((other.from_ms, other.kind, other.effect) != key for other in entries)
            else:
                is_new = item.kind == "counter" and is_same
                is_new &= all(other.record_id != item.record_id for other in entries)
            entries += [item] * is_new
    if len(entries) > own_count:
        order = {
            record.id: (stored_ms, record)
            for item in entries
            for cell in [registry.get_series_cell(item.record_id)]
            for kind in ("series", "site_series")
            for stored_ms, record in registry.list_stored(kind, cell)
            if record.id == item.record_id
        }
        entries.sort(key=lambda item: order[item.record_id])
    return entries


class ChannelSpan(NamedTuple):
    """A time in which a device has one channel of the totalled variable."""

    from_ms: int
    to_ms: int
    channel: Channel
    factor: Fraction  # The size of its unit in cubic metres, or in cubic metres per millisecond.
    modulus: int | None
    run: int  # A counter's readings in different runs are separated.

    def identify_register(self) -> tuple[str, int, str | None]:
        channel = self.channel
        return channel.unit, channel.index, channel.rating.variable if channel.rating else None


@dataclass
class Period:
    volume: Fraction = Fraction(0)
    # The first and last time and the duration, by the ranks of the counted and ignored device.
    overlaps: dict[tuple[int, int], list[int]] = field(default_factory=dict)
    counted_ms: int = 0
    covered_ms: int = 0
    partial_ms: int = 0
    excluded_ms: int = 0
    outside_rating_ms: int = 0
    decrease_count: int = 0
    excess: Fraction | None = Fraction(0)  # By how much the volume can be larger.
    estimated: Fraction | None = None
    exception_count: int = 0
    peak: Fraction | None = None
    cut_correction: Fraction = Fraction(0)  # The least volume minus the prorated volume.
    provisional: Fraction | None = None  # The part of the least volume that can be removed.
    lacks_max_flow: bool = False
    can_hide_restart: bool = False
    cut_count: int = 0  # The part of exception_count that cut steps cause.


class Device:
    """What the registry says about one device of a site, and when its values count."""

    def __init__(self, totals: "SiteTotals", sensor: int, site_devices: list[int]) -> None:
        registry = totals.registry
        definition = registry.find_sensor(sensor)
        self.sensor, self.name = sensor, definition.name
        self.installed_at_ms = definition.installed_at_ms
        self.hold_ms = definition.sample_period_ms * 3 // 2
        self.margin_ms = self.hold_ms + DAY_MS * totals.is_counter
        self.window_ms = self.margin_ms if totals.is_counter and totals.version == 5 else None
        if self.window_ms:
            self.margin_ms = compute_margin_ms(self.window_ms, self.hold_ms)
        elif totals.has_bounds:
            self.margin_ms = MARGIN_MS
        self.needed = range(max(0, totals.boundaries[0] - self.margin_ms), totals.boundaries[-1])
        self.complete_until_ms = self.needed.stop
        self.counted: Intervals = []
        self.outside_rating: Intervals = []
        self.removed: Intervals = []  # The steps and the rest of the holds that exclusions remove.
        self.present: dict[str, Intervals] = {}  # When it has each variable at the site.
        self.spans: list[ChannelSpan] = []
        self.parallel: Intervals = []
        self.installed = [find_service(registry, sensor, site_devices, totals.version)]
        service_end_ms = self.installed[0][1] if totals.version > 5 else NEVER
        spans = registry.list_spans(sensor, totals.is_annotated, totals.version == 4)
        for start, end, description, channels in spans:
            if has_flag(description, "parallel meter"):
                self.parallel.append((start, end))
            for measured in channels if description.site == totals.site else []:
                self.present.setdefault(measured.name, []).append((start, end))
            channel = next((item for item in channels if item.name == totals.variable), None)
            if channel and description.site == totals.site:
                try:
                    factor = totals.parse_unit(channel.unit)
                except ValueError:
                    if (
                        self.is_needed(start, end)
                        and definition.installed_at_ms < self.needed.stop
                        and min(end, service_end_ms)
                        > max(0, totals.boundaries[0] - self.hold_ms - DAY_MS)
                    ):
                        raise
                    continue
                self.add_span(
                    ChannelSpan(start, end, channel, factor, find_modulus(description), 0)
                )
        self.excluded = unite_intervals(item[:2] for item in self.spans if item.channel.is_excluded)
        self.meter_changes: list[MeterChange] = []
        for item in registry.list_series(sensor) if totals.is_annotated else []:
            if (item.site, item.variable) != (totals.site, totals.variable):
                continue
            if item.kind == "meter_change":
                self.meter_changes.append(MeterChange.from_effect(item.from_ms, *item.effect))
            elif item.kind == "offset" and self.window_ms:
                self.meter_changes += [MeterChange(end, None) for end in (item.from_ms, item.to_ms)]
        self.meter: int | None = None
        self.limits: list[int] = []
        self.service: Intervals = []
        # It and the devices that it replaces, from the newest.
        replacements = list_replacements(registry, sensor, site_devices)
        if totals.version > 2:
            self.meter = replacements[-1]
            self.apply_service_records(registry)
        self.samples: list[Sample] = []
        self.is_finished = False
        self.evidence: tuple[int, int] | None = None  # The extent of its pages.
        self.runs = {span.run for span in self.spans if self.is_needed(*span[:2])}
        are_same = [has_same_register(registry, item) for item in replacements[:-1]]
        self.facts = Facts(self.hold_ms, are_same.count(False), totals.version == 6)
        self.estimates: dict[str, tuple[int, int, Fraction]] = {}  # By record, in cubic metres.
        service = intersect_intervals(
            [(self.installed_at_ms, end_ms) for _, end_ms in self.installed],
            [span[:2] for span in self.spans if span.run in self.runs],
        )
        self.usable = (
            (service[0][0], min(service[-1][1], registry.compromise_times[sensor]))
            if service
            else (0, 0)
        )
        self.continued = definition.predecessor
        if totals.has_bounds and totals.is_annotated and self.runs:
            predecessors = zip(replacements[1:], accumulate(are_same, and_), strict=True)
            inherited = list(predecessors) if totals.version > 6 else []
            for item in list_counter_entries(totals, sensor, inherited):
                self.apply_counter_entry(item)

    def apply_counter_entry(self, entry: SeriesEntry) -> None:
        facts, ends = self.facts, (entry.from_ms, entry.to_ms)
        match entry.kind, entry.effect:
            case "meter_change", [Number() as last, Number() as first]:
                values = last.rescale(REGISTER_SCALE), first.rescale(REGISTER_SCALE)
                facts.meter_changes.append((entry.from_ms, values))
            case "meter_change", _:
                facts.meter_changes.append((entry.from_ms, None))
            case "offset", _:
                facts.meter_changes += [(end, None) for end in ends]
            case "counter", ("reset_schedule", text):
                facts.schedules.append((*ends, text))
            case "counter", ("max_flow", (number, unit)):
                facts.max_flows.append((*ends, convert_fixed(number) * parse_rate(unit)))
            case "counter", (kind, quantity):
                facts.resolutions[kind].append(ends)
                if quantity:
                    size = VOLUMES[find_spellings(VOLUMES, quantity[1])]
                    self.estimates[entry.record_id] = (*ends, convert_fixed(quantity[0]) * size)

    def note_page(self, times_ms: range, as_of_ms: int) -> None:
        """Extends the evidence of a counter with a page whose readings have been added."""
        is_present = as_of_ms < times_ms.stop
        is_recent = self.needed.stop <= times_ms.stop > as_of_ms - HORIZON_MS
        start, end = self.evidence or (times_ms.start, 0)
        self.evidence = start, NEVER if is_present or is_recent else max(end, times_ms.stop)
        if times_ms.stop >= self.needed.stop + MARGIN_MS:
            self.is_finished |= is_present or times_ms.stop >= self.usable[1]

    def create_counter(self) -> Counter:
        return Counter(self.meter_changes, self.hold_ms, self.window_ms, self.installed_at_ms)

    def is_needed(self, from_ms: int, to_ms: int) -> bool:
        return from_ms < self.needed.stop and self.needed.start < to_ms

    def add_span(self, span: ChannelSpan) -> None:
        if self.spans:
            last = self.spans[-1]
            is_same = last.identify_register() == span.identify_register()
            span = span._replace(run=last.run + (last.to_ms < span.from_ms or not is_same))
        self.spans.append(span)

    def find_span(self, time_ms: int) -> ChannelSpan | None:
        index = bisect_right(self.spans, time_ms, key=lambda span: span.from_ms) - 1
        return self.spans[index] if index >= 0 and time_ms < self.spans[index].to_ms else None

    def apply_service_records(self, registry: Registry) -> None:
        present = unite_intervals(item[:2] for item in self.spans)
        ends = [
            record.value["at_ms"]
            for record in registry.list_records("end_of_service")
            if record.value["device"] == {"sensor": self.sensor}
            and record.id not in registry.withdrawn_ids
        ]
        self.limits = [*ends, registry.compromise_times[self.sensor], *(end for _, end in present)]
        self.limits += list_stored_ends(registry, self.sensor)
        self.service = intersect_intervals(present, self.installed)

    def list_unrated_times(self, rated: list["Device"], variable: str) -> Intervals:
        """Returns when it is parallel, and has the stage of rated without the rating."""
        times = [
            item
            for device in rated
            for span in device.spans
            if (rating := span.channel.rating)
            for item in intersect_intervals([span[:2]], self.present.get(rating.variable, []))
        ]
        times = intersect_intervals(times, invert_intervals(self.present.get(variable, [])))
        return intersect_intervals(times, intersect_intervals(self.installed, self.parallel))


class SiteTotals:
    """Integrates the verified readings of one site's devices, which arrive newest device first."""

    def __init__(
        self, registry: Registry, site: str, request: Json, version: int, is_annotated: bool = True
    ) -> None:
        self.registry, self.site, self.version = registry, site, version
        self.request, self.variable, self.is_annotated = request, request["variable"], is_annotated
        self.is_counter: bool = request["kind"] == "counter"
        self.has_bounds = self.is_counter and version > 5
        self.uncertain: Intervals = []
        self.cut: Intervals = []  # The parts of steps that only a cut makes exceptions.
        self.is_counted = self.lacks_readings = False
        self.boundaries = [get_integer(item) for item in request["boundaries_ms"]]
        is_valid = 2 <= len(self.boundaries) <= 10_001 and self.boundaries[-1] <= MAX_TIME_MS
        require(is_valid and self.boundaries == sorted(set(self.boundaries)), "invalid periods")
        self.unit = find_spellings(VOLUMES, request["unit"])
        sensors = registry.list_devices(site)
        devices = [Device(self, sensor, sensors) for sensor in reversed(sensors)]
        self.site_devices = devices
        self.devices = [
            device
            for device in devices
            if any(device.is_needed(*span[:2]) for span in device.spans)
        ]
        require(self.devices, f"no sensor of site {site!r} measures {self.variable!r}")
        self.periods = [Period() for _ in self.boundaries[1:]]
        self.rank = 0
        # The start, the end and the rate, which is None outside the rating.
        self.held: tuple[int, int, Fraction | None] | None = None
        self.excluded_hold: tuple[int, int] | None = None
        self.counter = self.devices[0].create_counter()
        # The disjoint (start, end, rank) in which the current meter's newer devices count.
        self.newer: list[tuple[int, int, int]] = []
        self.unannotated = self
        if is_annotated and any(map(registry.list_series, sensors)):
            self.unannotated = SiteTotals(registry, site, request, version, is_annotated=False)

    def has_only_missed_withdrawals(self, retired: int, sensor: int) -> bool:
        """Returns whether retired has the records of sensor, and some withdrawn since for that."""
        registry, stored = self.registry, self.registry.list_stored_series(sensor)
        times_ms = {
            record.id: stored_ms
            for kind in ("series", "site_series")
            for cell in {retired >> 20, sensor >> 20}
            for stored_ms, record in registry.list_stored(kind, cell)
        }
        withdrawn_ids = list_withdrawn_ids(stored)
        withdrawals = [
            (
                registry.series_targets[item.entry.effect].entry.value,
                times_ms.get(item.entry.record_id, 0),
            )
            for item in stored
            if item.entry.kind == "withdrawal" and item.entry.effect in withdrawn_ids
        ]
        own = registry.list_series(retired)
        remaining = [
            item.value
            for item in own
            if not any(
                value == item.value and stored_ms > times_ms.get(item.record_id, NEVER)
                for value, stored_ms in withdrawals
            )
        ]
        expected = [item.value for item in registry.list_series(sensor)]
        return len(remaining) < len(own) and remaining == expected

    def list_adjusting_ids(self, device: Device) -> set[str]:
        kinds, entries = ("rating", "shift", "offset", "exclude"), self.registry.list_series
        return {item.record_id for item in entries(device.sensor) if item.kind in kinds}

    def describe_unequal_adjustments(self) -> str | None:
        """Describes a device in service whose series records differ from another device's."""
        for device, other in permutations(self.devices, 2):
            # The same records can have other effects, as in another unit.
            if self.version > 5 and self.list_adjusting_ids(device) == self.list_adjusting_ids(
                other
            ):
                continue
            installed = [(max(self.boundaries[0], other.installed_at_ms), self.boundaries[-1])]
            compared = intersect_intervals(device.service, installed)
            times = {span.from_ms for span in device.spans + other.spans}
            for time_ms in sorted(times.union(start for start, _ in compared)):
                first, second = device.find_span(time_ms), other.find_span(time_ms)
                if not (first and second and measure_intervals(compared, time_ms, time_ms + 1)):
                    continue
                stages = {
                    span.channel.rating.variable if span.channel.rating else None
                    for span in (first, second)
                }
                if len(stages) > 1 or first.channel.has_same_effect(second.channel):
                    continue
                is_retired = not measure_intervals(other.service, time_ms, time_ms + 1)
                if not (
                    is_retired and self.has_only_missed_withdrawals(other.sensor, device.sensor)
                ):
                    return (
                        f"the sensors {device.name!r} and {other.name!r} of site {self.site!r} "
                        f"have different ratings, shifts or annotations at {format_time(time_ms)}"
                    )
        return None

    def parse_unit(self, unit: str) -> Fraction:
        return VOLUMES[find_spellings(VOLUMES, unit)] if self.is_counter else parse_rate(unit)

    def add_page(
        self, sensor: int, times_ms: range, as_of_ms: int, verified: list[Reading]
    ) -> None:
        """Adds the next page of sensor, unless the totals do not depend on that sensor."""
        if self.unannotated is not self:
            self.unannotated.add_page(sensor, times_ms, as_of_ms, verified)
        rank = next((i for i, item in enumerate(self.devices) if item.sensor == sensor), None)
        if rank is None:
            return
        require(rank >= self.rank, f"the devices of site {self.site!r} are out of order")
        device = self.devices[rank]
        if rank > self.rank:
            self.end_device()
            self.select_device(rank)
            self.counter = device.create_counter()
        if as_of_ms < times_ms.stop and self.version > 2:
            device.complete_until_ms = min(device.complete_until_ms, max(as_of_ms, times_ms.start))
        for reading in verified:
            if values := parse_values(reading.payload):
                self.end_hold(reading.timestamp_ms)
                span = device.find_span(reading.timestamp_ms)
                if span and span.channel.index < len(values):
                    self.add_value(reading.timestamp_ms, span, values[span.channel.index])

        device.note_page(times_ms, as_of_ms)

    def select_device(self, rank: int) -> None:
        self.rank = rank
        self.newer = sorted(
            (start, end, other_rank)
            for other_rank, other in enumerate(self.devices)
            for start, end in other.counted
            if other.meter == self.devices[rank].meter
        )

    def add_value(self, time_ms: int, span: ChannelSpan, measured: Number | None) -> None:
        device, row = self.devices[self.rank], span.channel.evaluate_value(measured)
        if self.has_bounds:
            if row.corrected and span.run in device.runs and not device.is_finished:
                value = row.corrected.rescale(REGISTER_SCALE)
                resolution = 10 ** max(REGISTER_SCALE - row.corrected.scale, 0)
                source = span.modulus or 0, span.factor, self.rank, span.run, device.facts
                device.samples.append(Sample(time_ms, value, resolution, *source))
        elif self.is_counter:
            is_used = device.needed.start <= time_ms < device.needed.stop + device.margin_ms
            if row.corrected and is_used:
                value = row.corrected.rescale(REGISTER_SCALE)
                self.counter.add_reading(CounterReading(time_ms, value, span.modulus, span.run))
        elif measured:
            limit_ms = select_least(item for item in device.limits if item > time_ms)
            end_ms = min(time_ms + device.hold_ms, limit_ms)
            excluded_ms = select_least(
                max(start, time_ms) for start, end in device.excluded if end > time_ms
            )
            self.excluded_hold = excluded_ms, end_ms
            if row.corrected or row.is_corrected_stage_outside:
                rate = row.corrected.to_fraction() * span.factor if row.corrected else None
                self.held = time_ms, min(end_ms, excluded_ms), rate

    def end_hold(self, next_ms: int) -> None:
        if self.excluded_hold:
            (start_ms, end_ms), self.excluded_hold = self.excluded_hold, None
            device = self.devices[self.rank]
            if start_ms < (end_ms := min(end_ms, next_ms, device.complete_until_ms)):
                device.removed.append((start_ms, end_ms))
        if self.held:
            (start_ms, end_ms, rate), self.held = self.held, None
            self.add_rate(start_ms, min(end_ms, next_ms), rate)

    def end_device(self) -> None:
        self.end_hold(NEVER)
        device = self.devices[self.rank]
        factors = {span.run: span.factor for span in device.spans}
        for start, end, volume in self.counter.list_volumes():
            from_ms, to_ms = start.timestamp_ms, end.timestamp_ms
            if measure_intervals(device.excluded, from_ms, to_ms):
                device.removed.append((from_ms, min(to_ms, device.complete_until_ms)))
            else:
                rate = Fraction(volume, 10**REGISTER_SCALE * (to_ms - from_ms))
                self.add_rate(from_ms, to_ms, rate * factors[end.run])
        self.count_decreases(self.counter.decrease_times)
        self.counter = device.create_counter()

    def find_continued(self, rank: int) -> int | None:
        """Returns the rank of the device whose readings that of rank continues."""
        device = self.devices[rank]
        from_ms = min(device.needed.start, device.evidence[0] if device.evidence else NEVER)
        for older_rank, older in list(enumerate(self.devices))[rank + 1 :]:
            if device.installed_at_ms < from_ms or older.continued == device.continued:
                break
            if older.sensor == device.continued:
                return older_rank
        return None

    def count_registers(self) -> None:
        """Counts the steps and the estimates of a counter's devices, once."""
        if self.is_counted or not self.has_bounds:
            return
        self.is_counted = True
        continued = [self.find_continued(rank) for rank in range(len(self.devices))]
        for oldest in (rank for rank, item in enumerate(continued) if item is None):
            ranks = [oldest]
            while ranks[-1] in continued:
                ranks.append(continued.index(ranks[-1]))
            self.count_register([self.devices[rank] for rank in ranks])
        for start, end, volume in self.list_estimates().values():
            for period, ends in zip(self.periods, pairwise(self.boundaries), strict=True):
                if duration_ms := measure_intervals([(start, end)], *ends):
                    share = volume * duration_ms / (end - start)
                    period.estimated = (period.estimated or 0) + share

    def count_register(self, loggers: list[Device]) -> None:
        """Each of loggers replaces the previous one."""
        samples: list[Sample] = []
        for index, device in enumerate(loggers):
            later = (item.samples[0].time_ms for item in loggers[index + 1 :] if item.samples)
            end_ms = select_least(later)
            samples += [item for item in device.samples if item.time_ms < end_ms]
        register, from_ms, to_ms = Register(samples), self.boundaries[0], self.boundaries[-1]
        self.count_decreases(register.decrease_times)
        exceptions: list[Step] = []
        for step in register.list_steps():
            if self.add_step(step, loggers[-1]) and step.exception not in (None, "estimated"):
                last = exceptions[-1] if exceptions else None
                if last and (last.exception, last.b.time_ms) == (step.exception, step.a.time_ms):
                    exceptions[-1] = last._replace(b=step.b)
                else:
                    exceptions.append(step)
        for step in exceptions:
            first = max(bisect_right(self.boundaries, step.a.time_ms) - 1, 0)
            for period in self.periods[first : bisect_left(self.boundaries, step.b.time_ms)]:
                period.exception_count += 1
        starts, ends = zip(*(device.usable for device in loggers), strict=True)
        has_later_reading = any(item.time_ms > from_ms for item in samples)
        dependency = register.get_dependency(from_ms, to_ms, has_later_reading)
        for device in loggers if min(starts) < to_ms and from_ms < max(ends) else []:
            needed = intersect_intervals([dependency], [device.usable])
            lacking = intersect_intervals(needed, invert_intervals([device.evidence or (0, 0)]))
            self.lacks_readings |= bool(lacking)

    def add_step(self, step: Step, last_logger: Device) -> bool:
        """Returns whether any of it counts."""
        from_ms, to_ms = step.a.time_ms, step.b.time_ms
        device = self.devices[step.b.rank]
        end_ms = min(to_ms, device.complete_until_ms, self.devices[step.a.rank].complete_until_ms)
        if measure_intervals(device.excluded, from_ms, to_ms):
            device.removed.append((from_ms, end_ms))
            return False
        if step.b.rank != self.rank:
            self.select_device(step.b.rank)
        last_span, maximum, limit = device.spans[-1], step.maximum, step.limit
        is_provisional = (
            step.has_open_context
            and (last_span.run, last_span.to_ms) == (step.b.run, NEVER)
            and last_logger.usable[1] == NEVER
        )
        if is_provisional:
            maximum = None if maximum is None or limit is None else max(maximum, limit)
        unit, duration_ms = step.b.unit / 10**REGISTER_SCALE, to_ms - from_ms
        rate = step.minimum * unit / duration_ms
        parts = self.add_rate(from_ms, end_ms, rate, bool(step.exception))
        for index, counted_ms in parts.items():
            period, share = self.periods[index], Fraction(counted_ms, duration_ms)
            least, greatest = step.minimum * share, (maximum or 0) * share
            if share < 1 and duration_ms > device.hold_ms and self.version > 6:
                period.cut_correction -= (step.backflow + least) * unit
                least, greatest = Fraction(-step.backflow), Fraction((maximum or 0) + step.backflow)
                if not step.exception and (step.minimum or step.backflow):
                    period.exception_count += 1
                    period.cut_count += 1
                    start_ms, stop_ms = self.boundaries[index : index + 2]
                    self.cut.append((max(from_ms, start_ms), min(to_ms, stop_ms)))
            if maximum is None:
                period.excess = None
            elif period.excess is not None:
                period.excess += (greatest - least) * unit
            if is_provisional:
                period.provisional = (period.provisional or 0) + max(least, 0) * unit
            period.lacks_max_flow |= limit is None
            period.can_hide_restart |= step.can_hide_restart
        return bool(parts)

    def count_decreases(self, times_ms: Iterable[int]) -> None:
        for time_ms in times_ms:
            if self.boundaries[0] <= time_ms < self.boundaries[-1]:
                self.periods[bisect_right(self.boundaries, time_ms) - 1].decrease_count += 1

    def add_rate(
        self, start_ms: int, end_ms: int, rate: Fraction | None, is_uncertain: bool = False
    ) -> dict[int, int]:
        """Returns the milliseconds that count, by the index of each period that has some."""
        device = self.devices[self.rank]
        start_ms = max(start_ms, self.boundaries[0])
        end_ms = min(end_ms, device.complete_until_ms)
        if rate is None:
            device.outside_rating.append((start_ms, end_ms))
            return {}
        counted_ms: dict[int, int] = {}
        first = bisect_right(self.newer, start_ms, key=lambda item: item[1])
        newer = self.newer[first : bisect_left(self.newer, end_ms, key=lambda item: item[0])]
        cuts = self.boundaries[bisect_right(self.boundaries, start_ms) :]
        cuts = [*cuts[: bisect_left(cuts, end_ms)], *(time for item in newer for time in item[:2])]
        cuts = sorted({time for time in [start_ms, end_ms, *cuts] if start_ms <= time <= end_ms})
        for from_ms, to_ms in pairwise(cuts):
            index = bisect_right(self.boundaries, from_ms) - 1
            period = self.periods[index]
            if ranks := [rank for start, end, rank in newer if start <= from_ms < end]:
                overlap = period.overlaps.setdefault((ranks[0], self.rank), [from_ms, 0, 0])
                overlap[1:] = to_ms, overlap[2] + to_ms - from_ms
                continue
            period.volume += rate * (to_ms - from_ms)
            counted_ms[index] = counted_ms.get(index, 0) + to_ms - from_ms
            if is_uncertain:
                self.uncertain.append((from_ms, to_ms))
            elif period.peak is None or rate > period.peak:
                period.peak = rate
            is_adjacent = device.counted and device.counted[-1][1] == from_ms
            device.counted.append((device.counted.pop()[0] if is_adjacent else from_ms, to_ms))
        return counted_ms

    def measure_coverage(self) -> None:
        """Ends the last device. Raises ValueError if two meters count without being parallel."""
        self.end_device()
        self.count_registers()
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
        for device in self.site_devices if self.version > 4 else []:
            own = [
                item
                for other in self.devices
                for item in other.counted
                if other.meter == device.meter
            ]
            unrated = device.list_unrated_times(self.devices, self.variable)
            silent += intersect_intervals(unrated, invert_intervals(own))
        partial = intersect_intervals(silent, counted)
        gaps = unite_intervals(invert_intervals(counted) + partial + self.uncertain)
        excluded = [
            item
            for device in self.devices
            for item in intersect_intervals(device.service, device.excluded)
        ]
        if self.version > 4:
            excluded += [item for device in self.devices for item in device.removed]
        excluded = intersect_intervals(gaps, excluded)
        outside = [item for device in self.devices for item in device.outside_rating]
        outside = intersect_intervals(
            intersect_intervals(gaps, outside), invert_intervals(excluded)
        )
        gaps = unite_intervals(gaps + self.cut)
        for period, ends in zip(self.periods, pairwise(self.boundaries), strict=True):
            period.excluded_ms = measure_intervals(excluded, *ends)
            period.outside_rating_ms = measure_intervals(outside, *ends)
            period.partial_ms = measure_intervals(partial, *ends)
            period.counted_ms = measure_intervals(counted, *ends)
            period.covered_ms = ends[1] - ends[0] - measure_intervals(gaps, *ends)
            if self.version > 6 and period.counted_ms - period.partial_ms < ends[1] - ends[0]:
                period.excess = None

    def format_total(self, period: Period) -> str:
        has_total = (
            period.covered_ms or self.version < 3 or (self.version > 4 and period.counted_ms)
        )
        return self.format_volume(period.volume + period.cut_correction if has_total else None)

    def format_volume(self, volume: Fraction | None) -> str:
        return "" if volume is None else format_ratio(volume / VOLUMES[self.unit])

    def format_qualifiers(self, period: Period) -> str:
        """Returns the columns total_min, prorated and assumptions."""
        if not period.counted_ms:
            return ",,"
        minimum = period.volume + period.cut_correction - (period.provisional or 0)
        assumptions = (
            "later readings confirm the last ones; " * (period.provisional is not None)
            + "no maximum flow is signed; " * period.lacks_max_flow
            + "only the upper bound allows for a restart at a glitch; " * period.can_hide_restart
            + (COUNTER_ASSUMPTIONS if self.is_counter else RATE_ASSUMPTIONS)
        )
        return f"{self.format_volume(minimum)},{self.format_volume(period.volume)},{assumptions}"

    def format_bounds(self, period: Period) -> tuple[str, str, str]:
        """Returns total_max, estimated and peak_flow."""
        is_bounded = period.counted_ms and period.excess is not None
        volumes = (
            period.volume + period.cut_correction + (period.excess or 0) if is_bounded else None,
            period.estimated,
            None if period.peak is None else period.peak * 3_600_000,
        )
        maximum, estimated, peak = map(self.format_volume, volumes)
        return maximum, estimated, peak

    def list_estimates(self) -> dict[str, tuple[int, int, Fraction]]:
        """Returns the range and the volume of each estimate that overlaps a period, by record."""
        return {
            record_id: item
            for device in self.devices
            for record_id, item in device.estimates.items()
            if item[0] < self.boundaries[-1] and self.boundaries[0] < item[1]
        }

    def describe_lacking_readings(self) -> str | None:
        self.count_registers()
        self.unannotated.count_registers()
        if self.lacks_readings or self.unannotated.lacks_readings:
            return f"the total of site {self.site!r} depends on readings outside the evidence"
        return None

    def format_totals(self) -> list[str]:
        """Returns the total of each period, all of which are empty if the rules refuse the site."""
        with suppress(ValueError):
            self.measure_coverage()
            return [self.format_total(period) for period in self.periods]
        return [""] * len(self.periods)

    def list_figures(self) -> list[Figures]:
        """Returns the figures of each period that has a value."""
        self.measure_coverage()
        periods = zip(self.boundaries, self.periods, self.unannotated.format_totals(), strict=False)
        return [
            Figures(
                start,
                self.format_total(item),
                unannotated,
                item.covered_ms,
                *self.format_bounds(item)[:2],
                item.exception_count,
                item.cut_count,
            )
            for start, item, unannotated in periods
            if item.counted_ms or item.estimated is not None or (self.is_counter and unannotated)
        ]

    def format_rows(self, offsets: list[list[int]]) -> Iterator[str]:
        def format_local_time(time_ms: int) -> str:
            applied = [0, *(offset_s for from_ms, offset_s in offsets if from_ms <= time_ms)]
            return format_time(time_ms, applied[-1])

        self.measure_coverage()
        totals = self.unannotated.format_totals()
        periods = zip(self.periods, pairwise(self.boundaries), totals, strict=True)
        for period, (from_ms, to_ms), unannotated in periods:
            durations = f"{period.excluded_ms},{period.outside_rating_ms}"
            added = f",{unannotated},{durations},{period.decrease_count}"
            maximum, estimated, peak = self.format_bounds(period)
            added += f",{maximum},{estimated},{period.exception_count},{peak}" * (self.version > 5)
            added += f",{self.format_qualifiers(period)}" * (self.version > 6)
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
                f"{f',{period.partial_ms}' * (self.version > 2)}{added * (self.version > 3)}\n"
            )


def is_within_bounds(old: Figures, new: Figures) -> bool:
    """An absent total is 0."""
    maximum = float(new.total_max or ("inf" if new.total else 0))
    volume, minimum = float(old.total or 0), float(new.total or 0)
    is_open = new.exception_count > new.cut_count and old.covered_ms <= new.covered_ms
    return volume == minimum or (minimum < volume <= maximum and is_open)


def has_same_bounds(old: Figures, new: Figures) -> bool:
    return (
        old.total == new.total
        and old.exception_count >= new.exception_count
        and (not old.estimated or old.total_max == new.total_max)
    )


def compare_counter_figures(
    old: list[Figures], new: list[Figures], version: int
) -> tuple[bool, bool]:
    """Returns whether the new bounds confirm each old total of version, and whether no total
    without annotations changes."""
    by_start = [{item.from_ms: item for item in figures} for figures in (old, new)]
    is_confirmed = is_within_bounds if version < 6 else has_same_bounds
    is_allowed = is_same = True
    for start in by_start[0].keys() | by_start[1].keys():
        before, after = (items.get(start, Figures(start)) for items in by_start)
        is_allowed &= is_confirmed(before, after)
        is_same &= float(before.unannotated or 0) == float(after.unannotated or 0)
    return is_allowed, is_same


def list_compared_figures(figures: list[Figures] | None, cause: str) -> list[Figures] | None:
    """Under a corrected rule, it is no change that a rate's gap empties its upper bound."""
    if figures is None:
        return None
    has_bound = cause != "a corrected rule"
    return [
        item._replace(total_max=item.total_max * has_bound, exception_count=0, cut_count=0)
        for item in figures
    ]


class Recalculation:
    """The stated totals again, under the present rules and the registry of each cause."""

    def __init__(self, stated: SiteTotals, registries: dict[str, Registry]) -> None:
        self.stated, self.causes = stated, list(registries)
        self.totals: dict[str, SiteTotals] = {}  # Without the causes that refuse a total.
        for cause, registry in registries.items():
            with suppress(ValueError):
                self.totals[cause] = SiteTotals(registry, stated.site, stated.request, 7)

    def add_page(
        self, sensor: int, times_ms: range, as_of_ms: int, verified: dict[str, list[Reading]]
    ) -> None:
        for cause, totals in list(self.totals.items()):
            try:
                totals.add_page(sensor, times_ms, as_of_ms, verified[cause])
            except ValueError:
                del self.totals[cause]

    def list_changes(self) -> Iterator[str]:
        """Describes each cause whose figures differ from those before it, and prints notices."""
        previous: list[Figures] | None = self.stated.list_figures()
        for cause in self.causes:
            current = None
            with suppress(KeyError, ValueError):
                current = self.totals[cause].list_figures()
            site, version = self.stated.site, self.stated.version
            if self.stated.is_counter and cause == "a corrected rule":
                # A change of the totals without annotations alone is only a notice.
                is_allowed, is_same = compare_counter_figures(
                    previous or [], current or [], version
                )
                periods = self.totals[cause].periods if current else []
                if version == 6 and any(item.provisional is not None for item in periods):
                    print(f"Notice: later readings can change the total of site {site!r}")
                if any(item.can_hide_restart for item in periods):
                    print(f"Notice: the total of site {site!r} is only a lower bound")
                if current is None or not is_allowed:
                    yield f"under {cause}, the total of site {site!r} is not confirmed"
                elif not is_same:
                    figure = f"the total without annotations of site {site!r}"
                    print(f"Notice: {cause} does not confirm {figure}")
            elif list_compared_figures(current, cause) != list_compared_figures(previous, cause):
                yield f"under {cause}, the total of site {site!r} changes"
            previous = current
