"""The series records of evidence-format.md, and the values of series-format.md that they give."""

import re
from bisect import bisect_right
from collections.abc import Iterable
from copy import copy
from dataclasses import dataclass
from functools import lru_cache
from itertools import compress, pairwise
from typing import NamedTuple

from exhibit_encoding import (
    NEVER,
    JsonValue,
    Number,
    convert_to_lower,
    get_integer,
    require,
)
from exhibit_units import parse_rate

MANTISSAS = range(-(1 << 63), 1 << 63)
MAX_POINT_COUNT = 20_000
LN_2 = 3196577161300663914  # With 62 fractional bits.
# The spellings of each length, and its size in tenths of a millimetre.
LENGTHS = {
    ("m", "metre", "metres", "meter", "meters"): 10_000,
    ("cm", "centimetre", "centimetres", "centimeter", "centimeters"): 100,
    ("mm", "millimetre", "millimetres", "millimeter", "millimeters"): 10,
    ("ft", "foot", "feet"): 3048,
    ("in", "inch", "inches"): 254,
}
ANNOTATIONS = "flag", "exclude", "offset"
WEEKDAYS = "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"
RESET_SCHEDULE = (
    rf"(daily|weekly (?P<weekday>{'|'.join(WEEKDAYS)})"
    r"|(monthly |yearly (?P<month>0[1-9]|1[0-2])-)(?P<day>0[1-9]|1[0-9]|2[0-8]))"
    r" (?P<time>([01][0-9]|2[0-3]):[0-5][0-9])"
    r"(?P<offset>(?!-00:00)[+-]([01][0-9]|2[0-3]):[0-5][0-9])"
)
QUALIFIER_WORDS = "excluded", "offset", "shifted", "outside_rating", "overflow"


def parse_number(text: str) -> Number:
    require(re.fullmatch(r"-?[0-9]+(\.[0-9]{1,38})?", text), f"{text!r} is not a decimal")
    whole, _, places = text.partition(".")
    number = Number(int(whole + places), len(places))
    require(number.mantissa in MANTISSAS, f"the digits of {text!r} exceed 64 bits")
    require(str(number) == text, f"the decimal {text!r} is not canonical, expected {number}")
    return number


def add_numbers(terms: list[Number]) -> Number | None:
    """Returns None if the sum overflows."""
    scale = max(term.scale for term in terms)
    mantissa = sum(term.rescale(scale) for term in terms)
    while mantissa not in MANTISSAS and scale:
        mantissa, scale = mantissa // 10, scale - 1
    return Number(mantissa, scale) if mantissa in MANTISSAS else None


@lru_cache(maxsize=4096)
def compute_log2(argument: int) -> int:
    """Returns 56 fractional bits. argument is at least 1."""
    result = argument.bit_length() - 1
    mantissa = (argument << 62) >> result
    for _ in range(56):
        mantissa = mantissa * mantissa >> 62
        result = 2 * result + (mantissa >> 63)
        mantissa >>= mantissa >> 63
    return result


def compute_exp2(exponent: int) -> int:
    """exponent has 56 fractional bits."""
    if exponent < 0:
        return 0
    fraction = (exponent % (1 << 56)) * LN_2 >> 56
    total = term = 1 << 62
    for order in range(1, 21):
        term = (term * fraction >> 62) // order
        total += term
    return (total << (exponent >> 56)) >> 62


def round_discharge(discharge: int) -> int:
    """Rounds half up, to 9 significant digits."""
    step: int = 10 ** max(len(str(discharge)) - 9, 0)
    return (discharge + step // 2) // step * step


def get_members(value: JsonValue, *keys: str) -> list[JsonValue]:
    require(value.keys() == set(keys), f"an object has the keys {[*value]}, expected {[*keys]}")
    return [value[key] for key in keys]


def get_text(value: JsonValue) -> str:
    require(isinstance(value, str), f"{value!r} is not a string")
    return str(value.encode().decode())  # Raises UnicodeError for an unpaired surrogate.


def parse_stage_table(rows: JsonValue, min_count: int) -> list[tuple[Number, Number]]:
    is_table = isinstance(rows, list) and all(isinstance(row, list) for row in rows)
    require(is_table and min_count <= len(rows) <= MAX_POINT_COUNT, "a curve has an invalid table")
    table = [(parse_number(stage), parse_number(value)) for stage, value in rows]
    stages = (stage.rescale(38) for stage, _ in table)
    require(all(low < high for low, high in pairwise(stages)), "a curve's stages do not ascend")
    return table


class PowerCurve:
    def __init__(self, value: JsonValue) -> None:
        members = get_members(value, "coefficient", "exponent", "offset", "max_stage")
        coefficient, exponent, offset, max_stage = map(parse_number, members)
        is_valid = coefficient.mantissa > 0 and 0 < exponent.rescale(38) <= 10**39
        require(is_valid and offset.rescale(38) < max_stage.rescale(38), "invalid power curve")
        self.coefficient, self.exponent = coefficient.rescale(18), exponent.rescale(18)
        self.offset, self.max_stage = offset.rescale(12), max_stage.rescale(12)

    def compute_discharge(self, stage: int, unit_size: int) -> int | None:
        """Returns 18 decimal places. stage has 12, and unit_size is the curve's unit in its own."""
        if stage > self.max_stage * unit_size:
            return None
        head = stage - self.offset * unit_size
        if head <= 0 or not self.coefficient:
            return 0
        power = self.exponent * (compute_log2(head) - compute_log2(10**12 * unit_size)) // 10**18
        return round_discharge(compute_exp2(compute_log2(self.coefficient) + power))


class TableCurve:
    def __init__(self, value: JsonValue, is_logarithmic: bool) -> None:
        self.is_logarithmic = is_logarithmic
        get_members(value, "points", *["offsets"] * is_logarithmic)
        points = parse_stage_table(value["points"], 2)
        require(all(item.mantissa >= 0 for _, item in points), "a curve has a negative discharge")
        offsets = parse_stage_table(value.get("offsets", []), 0)
        self.points = [(stage.rescale(12), item.rescale(18)) for stage, item in points]
        self.offsets = [(stage.rescale(12), item.rescale(12)) for stage, item in offsets]

    def compute_discharge(self, stage: int, unit_size: int) -> int | None:
        """Has the units of PowerCurve.compute_discharge."""
        if not self.points[0][0] * unit_size <= stage <= self.points[-1][0] * unit_size:
            return None
        index = bisect_right(self.points, stage, key=lambda point: point[0] * unit_size) - 1
        low_stage, low = self.points[index][0] * unit_size, self.points[index][1]
        if stage == low_stage:
            return low
        high_stage, high = self.points[index + 1][0] * unit_size, self.points[index + 1][1]
        count = bisect_right(self.offsets, low_stage, key=lambda item: item[0] * unit_size)
        offset = self.offsets[count - 1][1] * unit_size if count else 0
        if self.is_logarithmic and low_stage > offset and low and high:
            origin = compute_log2(low_stage - offset)
            if (width := compute_log2(high_stage - offset) - origin) > 0:
                slope = compute_log2(high) - compute_log2(low)
                rise = slope * (compute_log2(stage - offset) - origin) // width
                return round_discharge(compute_exp2(compute_log2(low) + rise))
        return round_discharge(low + (high - low) * (stage - low_stage) // (high_stage - low_stage))


def find_length_size(unit: str) -> int | None:
    spelling = convert_to_lower(unit.strip(" "))
    return next((size for spellings, size in LENGTHS.items() if spelling in spellings), None)


def are_units_equal(left: str, right: str) -> bool:
    """Returns whether a number means the same in both units."""
    size = find_length_size(left)
    if left == right or (size and size == find_length_size(right)):
        return True
    try:
        return parse_rate(left) == parse_rate(right)
    except ValueError:
        return False


class Rating:
    def __init__(self, value: JsonValue) -> None:
        *texts, curve = get_members(value, "variable", "unit", "stage_unit", "source", "curve")
        self.variable, self.unit, self.stage_unit, _ = map(get_text, texts)
        self.definition = value
        ((kind, curve),) = curve.items()
        require(kind in ("linear", "logarithmic", "power"), f"the curve {kind!r} is unknown")
        self.curve = PowerCurve(curve) if kind == "power" else TableCurve(curve, kind != "linear")
        self.rate_stage = lru_cache(maxsize=1 << 16)(self.compute_rate)

    def describe_curve(self) -> str:
        ((kind, curve),) = self.definition["curve"].items()
        if kind == "power":
            text = "{coefficient} * (stage - {offset}) ^ {exponent}, up to stage {max_stage}"
            return text.format_map(curve)
        points = curve["points"]
        first, last = (f"{flow} at stage {stage}" for stage, flow in (points[0], points[-1]))
        return f"a {kind} table of {len(points)} points, from {first} to {last}"

    def compute_rate(self, stage: Number, shift: Number | None, unit: str) -> Number | None:
        """The specification's `rate`. Returns None outside the rating."""
        measured_size, rated_size = find_length_size(unit), find_length_size(self.stage_unit)
        if not (measured_size and rated_size):
            if unit != self.stage_unit:
                return None
            measured_size = rated_size = 1
        shifted = stage.rescale(12) + (shift.rescale(12) if shift else 0)
        discharge = self.curve.compute_discharge(shifted * measured_size, rated_size)
        if discharge is None or discharge >= 10**36:
            return None
        scale = 18
        while scale and discharge % 10 == 0:
            discharge, scale = discharge // 10, scale - 1
        return Number(discharge, scale)


def parse_counter_effect(content: JsonValue, has_end: bool) -> tuple[str, JsonValue]:
    """Returns its kind, and its number and unit, the text of its schedule, or None."""
    if content in ("accept", "drop"):
        require(has_end, f"the range of {content!r} has no end")
        return content, None
    ((kind, value),) = content.items()
    if kind == "reset_schedule":
        require(re.fullmatch(RESET_SCHEDULE, value), f"the reset schedule {value!r} is invalid")
        return kind, value
    require(kind in ("max_flow", "estimate"), f"the effect {kind!r} is unknown")
    require(has_end or kind == "max_flow", "the range of an estimate has no end")
    number, unit = get_members(value, "value", "unit")
    require(parse_number(number).mantissa >= 0, f"the {kind} is negative")
    return kind, (parse_number(number), get_text(unit))


class SeriesEntry:
    """The entry of a series record. Raises ValueError if it is invalid."""

    def __init__(self, record_id: str, value: JsonValue) -> None:
        keys = "site", "variable", "reason", "from_ms", "to_ms", "effect"
        *texts, from_ms, to_ms, effect = get_members(value, *keys)
        self.record_id, self.value = record_id, value
        self.site, self.variable, self.reason = map(get_text, texts)
        self.unit: str | None = None  # Of a shift or an offset, if its record states one.
        self.from_ms = get_integer(from_ms)
        self.to_ms = NEVER if to_ms is None else get_integer(to_ms)
        require(self.from_ms < self.to_ms, f"the range of record {record_id} is empty")
        self.kind: str = "exclude"
        self.effect: JsonValue = None  # A Rating, a Number, a text, or `last` and `first`.
        if effect != "exclude":
            ((self.kind, content),) = effect.items()
            self.effect = self.parse_effect(content)

    def describe_value(self) -> str:
        """Returns the field `value` of the report."""
        match self.kind, self.effect:
            case "rating", Rating() as rating:
                names = f"{rating.variable} in {rating.unit} from a stage in {rating.stage_unit}"
                return f"{names}: {rating.describe_curve()}"
            case "shift" | "offset", number:
                return str(number) if self.unit is None else f"{number} {self.unit}"
            case ("flag", text) | ("counter", ("reset_schedule", text)):
                return str(text)
            case "meter_change", values:
                return " to ".join("unknown" if item is None else str(item) for item in values)
            case "counter", (_, (number, unit)):
                return f"{number} {unit}"
        return ""

    def has_other_unit(self, unit: str) -> bool:
        return self.unit is not None and not are_units_equal(self.unit, unit)

    def adapt_to_unit(self, unit: str) -> "SeriesEntry":
        """Returns this annotation for values in unit. An offset in another unit excludes them."""
        if self.kind != "offset" or not self.has_other_unit(unit):
            return self
        exclusion = copy(self)
        exclusion.kind = "exclude"
        return exclusion

    def parse_effect(self, content: JsonValue) -> JsonValue:
        match self.kind:
            case "rating":
                rating = Rating(content)
                require(rating.variable not in ("", self.variable), "invalid derived variable")
                return rating
            case "shift" | "offset":
                return parse_number(content)
            case "flag":
                flag = get_text(content)
                is_ambiguous = flag in ("", *QUALIFIER_WORDS) or ";" in flag
                require(not is_ambiguous, f"the flag {flag!r} would make a qualifier ambiguous")
                return flag
            case "meter_change":
                members = get_members(content, "last", "first")
                return [None if item is None else parse_number(item) for item in members]
            case "counter":
                return parse_counter_effect(content, self.to_ms < NEVER)
            case "withdrawal":
                require(re.fullmatch("[0-9a-f]{64}", content), f"{content!r} is not a record id")
                return content
        raise ValueError(f"the effect {self.kind!r} is unknown")


def select_latest(entries: Iterable[SeriesEntry], time_ms: int) -> SeriesEntry | None:
    """Returns the latest of entries, which are in stored order, unless it ends by time_ms."""
    latest = max(reversed(list(entries)), key=lambda entry: entry.from_ms, default=None)
    return latest if latest and time_ms < latest.to_ms else None


class RowValues(NamedTuple):
    number: Number | None
    corrected: Number | None
    qualifier: str
    is_corrected_stage_outside: bool


@dataclass
class Channel:
    """A measured or derived variable, during a time in which no record starts or ends."""

    name: str
    unit: str
    index: int  # Of the payload's value, which for a derived variable is the stage.
    annotations: list[SeriesEntry]
    rating: SeriesEntry | None = None
    stage_unit: str = ""
    shift: Number | None = None
    is_shift_unusable: bool = False

    def __post_init__(self) -> None:
        kinds = {entry.kind for entry in self.annotations}
        self.is_excluded, self.has_offset = "exclude" in kinds, "offset" in kinds
        flags = (entry.effect for entry in self.annotations if entry.kind == "flag")
        self.flags: list[str] = list(dict.fromkeys(flags))
        offsets = [entry for entry in self.annotations if entry.kind == "offset"]
        self.offsets = [entry.effect for entry in offsets if entry.variable == self.name]
        self.stage_offsets = [entry.effect for entry in offsets if entry.variable != self.name]

    def evaluate_value(self, measured: Number | None) -> RowValues:
        """measured is the payload's value at index."""
        number = self.derive_number(measured)
        corrected, has_overflow, is_outside = None, False, False
        if measured and not self.is_excluded:
            stage = add_numbers([measured, *self.stage_offsets])
            if derived := self.derive_number(stage):
                corrected = add_numbers([derived, *self.offsets])
            is_outside = bool(stage and not derived)
            has_overflow = not corrected and not is_outside
        is_either_outside = is_outside or (measured and not number)
        conditions = self.is_excluded, self.has_offset, self.shift, is_either_outside, has_overflow
        qualifier = ";".join([*compress(QUALIFIER_WORDS, conditions), *self.flags])
        return RowValues(number, corrected, qualifier, is_outside)

    def has_same_effect(self, other: "Channel") -> bool:
        """Returns whether other has equal adjustments, whichever records they are from."""
        if self.is_excluded or other.is_excluded:
            return self.is_excluded == other.is_excluded
        return self.list_adjustments() == other.list_adjustments()

    def list_adjustments(self) -> list[JsonValue]:
        """Returns the rating, and the sorted nonzero shift, stage offsets and offsets."""
        groups = [self.shift] if self.shift else [], self.stage_offsets, self.offsets
        numbers = (sorted(item.rescale(38) for item in group if item.mantissa) for group in groups)
        return [self.rating.effect.definition if self.rating else None, *numbers]

    def derive_number(self, measured: Number | None) -> Number | None:
        if not (measured and self.rating):
            return measured
        rating: Rating = self.rating.effect
        if self.is_shift_unusable:
            return None
        return rating.rate_stage(measured, self.shift, self.stage_unit)


def list_channels(
    site: str,
    variables: list[list[str]],
    entries: list[SeriesEntry],
    time_ms: int,
    is_version_4: bool,
) -> list[Channel]:
    """Returns the measured and then the derived channels at time_ms, under entries in force."""
    started = [item for item in entries if item.site == site and item.from_ms <= time_ms]
    entries = [item for item in started if time_ms < item.to_ms]
    candidates = entries if is_version_4 else started

    def list_annotations(units: dict[str, str]) -> list[SeriesEntry]:
        own = (item for item in entries if item.kind in ANNOTATIONS and item.variable in units)
        return [item.adapt_to_unit(units[item.variable]) for item in own]

    names = [name for name, _ in variables]
    channels = [
        Channel(name, unit, index, list_annotations({name: unit}))
        for index, (name, unit) in enumerate(variables)
    ]
    ratings = [item for item in candidates if item.kind == "rating" and item.variable in names]
    for name in sorted({item.effect.variable for item in ratings}.difference(names)):
        if rating := select_latest(
            (item for item in ratings if item.effect.variable == name), time_ms
        ):
            stage = channels[names.index(rating.variable)]
            shifts = (
                item
                for item in candidates
                if (item.kind, item.variable) == ("shift", stage.name)
                and item.from_ms >= rating.from_ms
            )
            shift = select_latest(shifts, time_ms)
            annotations = list_annotations({name: rating.effect.unit, stage.name: stage.unit})
            is_unusable = bool(shift and shift.has_other_unit(stage.unit))
            derivation = rating, stage.unit, shift.effect if shift else None, is_unusable
            channels.append(
                Channel(name, rating.effect.unit, stage.index, annotations, *derivation)
            )
    return channels
