"""Computes the totals of season.sh again from an exhibit's rows, in exact arithmetic.

Arguments: the exhibit's directory, and the compromise time of sensor-7.
"""

import csv
import sys
from bisect import bisect_left, bisect_right
from collections import defaultdict
from datetime import datetime
from fractions import Fraction
from pathlib import Path

HOLD_MS = 15_000
SCALE = 6
CUBIC_FOOT = Fraction("0.3048") ** 3
RATES = {"m3/s": Fraction(1), "l/s": Fraction(1, 1000), "cfs": CUBIC_FOOT}


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


class Device:
    """The intervals in which each verified value of one device holds."""

    def __init__(self) -> None:
        self.unit = ""
        self.starts: list[int] = []
        self.ends: list[int] = []
        self.values: list[int] = []

    def add_reading(self, time_ms: int, value: str) -> None:
        whole, _, decimals = value.partition(".")
        if self.ends:
            self.ends[-1] = min(self.ends[-1], time_ms)
        self.starts.append(time_ms)
        self.ends.append(time_ms + HOLD_MS)
        self.values.append(int(whole + decimals.ljust(SCALE, "0")))

    def integrate(self, from_ms: int, to_ms: int) -> tuple[Fraction, int, list[tuple[int, int]]]:
        """Returns the cubic metres, the covered time and the uncovered intervals of a range."""
        product_sum, covered_ms, gaps = 0, 0, []
        for index in range(bisect_right(self.ends, from_ms), bisect_left(self.starts, to_ms)):
            start_ms, end_ms = max(self.starts[index], from_ms), min(self.ends[index], to_ms)
            if start_ms > from_ms:
                gaps.append((from_ms, start_ms))
            product_sum += self.values[index] * (end_ms - start_ms)
            covered_ms, from_ms = covered_ms + end_ms - start_ms, end_ms
        gaps += [(from_ms, to_ms)] * (from_ms < to_ms)
        return product_sum * RATES[self.unit] / (1000 * 10**SCALE), covered_ms, gaps


def main() -> None:
    directory = Path(sys.argv[1])
    sites: dict[str, dict[int, Device]] = defaultdict(lambda: defaultdict(Device))
    row_count = 0
    with (directory / "readings.csv").open() as rows:
        for site, sensor, _, timestamp, _, value, unit, verdict, *_ in csv.reader(rows):
            row_count += 1
            if verdict == "verified":
                device = sites[site][int(sensor.removeprefix("sensor-"))]
                device.unit = unit
                device.add_reading(parse_time_ms(timestamp), value)
    stolen = sites["site-7"][7]
    stolen.ends[-1] = min(stolen.ends[-1], parse_time_ms(sys.argv[2]))
    totals = list(csv.DictReader((directory / "totals.csv").read_text().splitlines()))
    for row in totals:
        volume, covered_ms = Fraction(0), 0
        gaps = [(parse_time_ms(row["from"]), parse_time_ms(row["to"]))]
        for _, device in sorted(sites[row["site"]].items(), reverse=True):
            parts = [device.integrate(*gap) for gap in gaps]
            volume += sum(part[0] for part in parts)
            covered_ms += sum(part[1] for part in parts)
            gaps = [gap for part in parts for gap in part[2]]
        expected = round(volume / (43_560 * CUBIC_FOOT), 6) if covered_ms else None
        total = Fraction(row["total"]) if row["total"] else None
        if (expected, covered_ms) != (total, int(row["covered_ms"])):
            sys.exit(f"expected {expected} over {covered_ms} ms: {row}")
    print(f"all {len(totals)} totals equal the calculation from {row_count - 1} rows")


if __name__ == "__main__":
    main()
