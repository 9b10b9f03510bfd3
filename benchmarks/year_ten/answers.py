"""Compares the output of `query` and `total` with the answers that `build_history` recorded."""

import csv
import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from decimal import Decimal
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

DAY_MS = 86_400_000
# A total is rounded to six decimal places, and a recorded volume to twelve.
TOTAL_TOLERANCE = Decimal("0.000000501")
# The options of `total`, and the unit of the recorded volumes, for each kind of sensor.
TOTAL_OPTIONS = {
    "rate": ["--variable", "discharge", "--unit", "ft3"],
    "stage": ["--variable", "discharge", "--unit", "ft3"],
    "counter": ["--variable", "volume", "--unit", "gal", "--kind", "counter"],
}


class WrongAnswerError(Exception):
    """An output differs from the recorded answers."""


class Sensor(NamedTuple):
    sensor: str
    site: str
    cell: int
    kind: str | None
    variable: str
    sample_period_ms: int
    installed_at_ms: int
    compromise_ms: int | None
    reading_count: int


@dataclass
class DayDigest:
    """What the rows of one sensor in one UTC day add up to."""

    reading_count: int = 0
    verified_count: int = 0
    first_index: int | None = None
    time_sum_ms: int = 0
    value_sum: Decimal = Decimal(0)


def parse_time_ms(text: str) -> int:
    time = datetime.fromisoformat(text)
    return round((time if time.tzinfo else time.replace(tzinfo=UTC)).timestamp() * 1000)


def format_time(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms / 1000, UTC).isoformat(timespec="milliseconds")


class Answers:
    def __init__(self, deployment_directory: Path) -> None:
        self.directory = deployment_directory / "answers"
        description = json.loads((self.directory / "history.json").read_text())
        self.root_fingerprint: str = description["root_fingerprint"]
        self.from_ms: int = description["from_ms"]
        self.to_ms: int = description["to_ms"]
        self.record_count: int = description["record_count"]
        self.cells: list[list[str]] = description["cells"]
        self.sensors = {item["sensor"]: Sensor(**item) for item in description["sensors"]}
        self.live_cells: dict[str, int] = {
            item["sensor"]: item["cell"] for item in description["live_sensors"]
        }

    @cached_property
    def days(self) -> dict[str, dict[int, dict[str, str]]]:
        """Returns the rows of days.csv by sensor and by the start of the day."""
        days: dict[str, dict[int, dict[str, str]]] = defaultdict(dict)
        with (self.directory / "days.csv").open() as file:
            for row in csv.DictReader(file):
                days[row["sensor"]][parse_time_ms(row["day"])] = row
        return days

    def check_rows(
        self, rows: Iterable[dict[str, str]], sensors: Iterable[str], from_ms: int, to_ms: int
    ) -> int:
        """Checks that `rows` are exactly those of `sensors` in the range, and returns their count.

        Each end of the range is a UTC midnight, or lies outside the history.
        """
        actual: dict[tuple[str, int], DayDigest] = defaultdict(DayDigest)
        for row in rows:
            if row["variable"] != self.sensors[row["sensor"]].variable:
                continue
            time_ms, index = parse_time_ms(row["timestamp"]), int(row["index"])
            day = actual[row["sensor"], time_ms - time_ms % DAY_MS]
            if day.first_index is None:
                day.first_index = index
            if index != day.first_index + day.reading_count:
                raise WrongAnswerError(f"the index is not consecutive in {row}")
            day.reading_count += 1
            day.time_sum_ms += time_ms % DAY_MS
            if row["verdict"] == "verified":
                day.verified_count += 1
                day.value_sum += Decimal(row["value"])
        expected = {
            (sensor, day_ms): DayDigest(
                int(row["reading_count"]),
                int(row["verified_count"]),
                int(row["first_index"]),
                int(row["time_sum_ms"]),
                Decimal(row["value_sum"]),
            )
            for sensor in sensors
            for day_ms, row in self.days[sensor].items()
            if from_ms - from_ms % DAY_MS <= day_ms < to_ms and row["first_index"]
        }
        for key in sorted(expected.keys() | actual.keys()):
            if actual.get(key) != expected.get(key):
                raise WrongAnswerError(
                    f"{key[0]} on {format_time(key[1])} has {actual.get(key)}; "
                    f"expected {expected.get(key)}"
                )
        return sum(day.reading_count for day in actual.values())

    def check_totals(
        self, rows: Iterable[dict[str, str]], sites: Iterable[str], from_ms: int, to_ms: int
    ) -> int:
        """Checks the totals of `sites` for periods of whole UTC days, and returns their count.

        The rows must come from `TOTAL_OPTIONS`, and each site's periods must fill the range.
        """
        site_sensors: dict[str, list[str]] = defaultdict(list)
        for sensor in self.sensors.values():
            site_sensors[sensor.site].append(sensor.sensor)
        cursors_ms, row_count = dict.fromkeys(sites, from_ms), 0
        for row in rows:
            if cursors_ms.get(row["site"]) != parse_time_ms(row["from"]):
                raise WrongAnswerError(f"unexpected site or period in {row}")
            cursors_ms[row["site"]] = parse_time_ms(row["to"])
            days = [
                day
                for sensor in site_sensors[row["site"]]
                for day_ms in range(parse_time_ms(row["from"]), parse_time_ms(row["to"]), DAY_MS)
                if (day := self.days[sensor].get(day_ms))
            ]
            volume = sum(Decimal(day["volume"]) for day in days)
            covered_ms = sum(int(day["covered_ms"]) for day in days)
            for part in (part for day in days for part in day["silence_parts"].split()):
                start_ms, end_ms, part_volume, part_ms = part.split(":")
                if (
                    int(start_ms) < parse_time_ms(row["from"])
                    or int(end_ms) > cursors_ms[row["site"]]
                ):
                    volume -= Decimal(part_volume)
                    covered_ms -= int(part_ms)
            is_equal = abs(Decimal(row["total"] or 0) - volume) <= TOTAL_TOLERANCE
            if not is_equal or int(row["covered_ms"]) != covered_ms:
                raise WrongAnswerError(f"expected {volume} over {covered_ms} ms in {row}")
            row_count += 1
        if incomplete := [site for site, cursor_ms in cursors_ms.items() if cursor_ms != to_ms]:
            raise WrongAnswerError(f"the totals of {incomplete} do not reach {format_time(to_ms)}")
        return row_count
