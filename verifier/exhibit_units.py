"""The units of volume and of rate of exhibit-format.md."""

import re
from collections.abc import Iterable
from fractions import Fraction
from functools import cache

from exhibit_encoding import convert_to_lower

CUBIC_FOOT = Fraction("0.3048") ** 3
GALLON = 231 * Fraction("0.0254") ** 3
# The spellings of each unit, the printed one first, and its size in cubic metres or seconds.
VOLUMES = {
    ("m3", "cubicmetre", "cubicmeter"): Fraction(1),
    ("l", "litre", "liter"): Fraction(1, 1000),
    ("kL", "kilolitre", "kiloliter"): Fraction(1),
    ("ML", "megalitre", "megaliter"): Fraction(1000),
    ("ft3", "cf", "cuft", "cubicfoot", "cubicfeet"): CUBIC_FOOT,
    ("CCF", "hcf", "100cf", "100ft3", "hundredcubicfeet"): 100 * CUBIC_FOOT,
    ("gal", "gallon"): GALLON,
    ("kgal", "1000gal", "1000gallon", "thousandgallon"): 1000 * GALLON,
    ("Mgal", "milliongallon"): 1_000_000 * GALLON,
    ("acre-ft", "acft", "af", "acrefoot", "acrefeet"): 43_560 * CUBIC_FOOT,
    ("acre-in", "acin", "acreinch", "acreinches"): 3630 * CUBIC_FOOT,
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
