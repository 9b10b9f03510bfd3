"""Prints the ratings and annotations of season.sh, which check_totals.py also reads from here.

Arguments: the directory of raw values, and the season's length in days.
"""

import json
import sys
from array import array
from bisect import bisect_left
from decimal import Decimal
from pathlib import Path
from typing import NamedTuple

STAGE_SITES = range(20, 40)
RESET_SITE = 41
STAGE_SHIFT = Decimal("-0.07")
# Stage in feet and discharge in cfs. The highest floods are above the second table.
FIRST_TABLE = [("0.5", "1.2"), ("1", "9.75"), ("2.25", "61"), ("4", "238"), ("7", "910.5")]
SECOND_TABLE = [("0.4", "0.8"), ("1.5", "22.4"), ("3", "131"), ("4.75", "377.7"), ("6.1", "702")]
# Of a Parshall flume of 8 feet.
COEFFICIENT, EXPONENT, MAX_STAGE = Decimal("32"), Decimal("1.607"), Decimal("6.1")
ZERO_FLOW_STAGE = Decimal("0.21")


class Rating(NamedTuple):
    from_ms: int
    kind: str
    table: list[tuple[str, str]]


class Season:
    def __init__(self, directory: Path, day_count: int) -> None:
        self.directory, self.duration_ms = directory, day_count * 86_400_000
        with (directory / "site-1.0").open("rb") as file:
            self.start_ms = int.from_bytes(file.read(8), "little") // 3_600_000 * 3_600_000
        self.shift_ms = self.compute_time_ms(55) + 17_000
        self.reset_ms = self.compute_time_ms(60)

    def compute_time_ms(self, percent: int) -> int:
        return self.start_ms + self.duration_ms * percent // 100

    def load_devices(self, site: int) -> list[tuple[list[int], list[int]]]:
        """Returns the timestamps and mantissas of each device, the newest first."""
        paths = sorted(self.directory.glob(f"site-{site}.*"), reverse=True)
        arrays = (array("q", path.read_bytes()) for path in paths)
        return [(values[::2].tolist(), values[1::2].tolist()) for values in arrays]

    def list_ratings(self, site: int) -> list[Rating]:
        kind = ("linear", "logarithmic", "power")[site % 3]
        return [
            Rating(self.start_ms, "logarithmic", FIRST_TABLE),
            Rating(self.compute_time_ms(35) + 1000 * site, kind, SECOND_TABLE),
        ]

    def compute_exclusion(self, site: int) -> range:
        """Returns the excluded times, of which a site with a plain rate has none."""
        from_ms = self.compute_time_ms(45) + 61_000 * site
        return range(from_ms, from_ms + 6 * 3_600_000) if site >= STAGE_SITES.start else range(0)

    def compute_last_register(self) -> int:
        """Returns the tenths of a gallon with which the register of RESET_SITE ended."""
        ((times_ms, mantissas),) = self.load_devices(RESET_SITE)
        return mantissas[bisect_left(times_ms, self.reset_ms) - 1] + 35


def print_entry(site: int, from_ms: int, effect: object, to_ms: int | None = None) -> None:
    variable = "stage" if site in STAGE_SITES else "volume"
    entry = {"site": f"site-{site}", "variable": variable, "from_ms": from_ms, "to_ms": to_ms}
    print(json.dumps(entry | {"effect": effect, "reason": "field visit"}, default=str))


def main() -> None:
    season = Season(Path(sys.argv[1]), int(sys.argv[2]))
    formula = {"coefficient": COEFFICIENT, "exponent": EXPONENT, "max_stage": MAX_STAGE}
    rating = {"variable": "discharge", "unit": "cfs", "stage_unit": "ft", "source": "generated"}
    for site in STAGE_SITES:
        for from_ms, kind, table in season.list_ratings(site):
            curves = {
                "linear": {"points": table},
                "logarithmic": {"points": table, "offsets": [("0", ZERO_FLOW_STAGE)]},
                "power": formula | {"offset": ZERO_FLOW_STAGE},
            }
            print_entry(site, from_ms, {"rating": rating | {"curve": {kind: curves[kind]}}})
        print_entry(site, season.shift_ms, {"shift": STAGE_SHIFT})
    for site in range(60):
        if excluded := season.compute_exclusion(site):
            print_entry(site, excluded.start, "exclude", excluded.stop)
    last = Decimal(season.compute_last_register()).scaleb(-1)
    print_entry(RESET_SITE, season.reset_ms, {"meter_change": {"last": last, "first": "0"}})


if __name__ == "__main__":
    main()
