"""Computes the totals of season.sh again from the generator's raw values.

It shares nothing with either verifier. Ratings use `decimal` with 50 digits, and the generator's
dropout is removed by its value, not by the format's rule.

Arguments: the directory of raw values, the season's length in days, the sample period in
milliseconds, the compromise time of the stolen sensors, and the files of totals in acre-feet.
"""

import csv
import sys
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from decimal import ROUND_HALF_UP, Context, Decimal, localcontext
from fractions import Fraction
from functools import cache, partial
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple

import season_records as records
from season_counters import Register, wrap_change

CUBIC_FOOT = Fraction("0.3048") ** 3
ACRE_FOOT = 43_560 * CUBIC_FOOT
STOLEN_SITES = 7, 27, 47
DROPOUT_SITE = 42
DISCHARGE_SCALE = 12

# A start, an end, and an amount that flows evenly between them.
Segment = tuple[int, int, int]


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def compute_discharge(rating: records.Rating, stage_ft: Decimal) -> Decimal | None:
    head = stage_ft - records.ZERO_FLOW_STAGE
    if rating.kind == "power":
        return (
            records.COEFFICIENT * head**records.EXPONENT if stage_ft <= records.MAX_STAGE else None
        )
    points = [(Decimal(stage), Decimal(discharge)) for stage, discharge in rating.table]
    for (low_stage, low), (high_stage, high) in pairwise(points):
        if low_stage <= stage_ft <= high_stage:
            if rating.kind == "linear":
                return low + (high - low) * (stage_ft - low_stage) / (high_stage - low_stage)
            low_head = low_stage - records.ZERO_FLOW_STAGE
            slope = (high / low).ln() / ((high_stage - records.ZERO_FLOW_STAGE) / low_head).ln()
            return low * (head / low_head) ** slope
    return None


class Site(NamedTuple):
    number: int
    season: records.Season
    hold_ms: int
    compromise_ms: int

    def get_amount_size(self) -> Fraction:
        """Returns the cubic metres of a segment's amount of 1."""
        if self.number in records.STAGE_SITES:
            return CUBIC_FOOT / 1000 / Fraction(10) ** DISCHARGE_SCALE
        if self.number < records.STAGE_SITES.start:
            sizes = [CUBIC_FOOT, Fraction(1), Fraction(1, 1000)]
            return sizes[self.number % 3] / (1000 * 100)
        return 231 * Fraction("0.0254") ** 3 / 10

    def create_rating_function(self) -> Callable[[int, int], int | None]:
        """Returns the function from a timestamp and a mantissa of the stage to the discharge."""
        ratings, shift_ms = self.season.list_ratings(self.number), self.season.shift_ms

        @cache
        def rate_stage(is_second: bool, is_shifted: bool, mantissa: int) -> int | None:
            with localcontext(prec=50):
                stage = Decimal(mantissa) / 1000 + is_shifted * records.STAGE_SHIFT
                stage_ft = stage / Decimal("0.3048") if self.number % 2 else stage
                discharge = compute_discharge(ratings[is_second], stage_ft)
            if discharge is None:
                return None
            return int(Context(9, ROUND_HALF_UP).plus(discharge).scaleb(DISCHARGE_SCALE))

        return lambda time_ms, mantissa: rate_stage(
            time_ms >= ratings[1].from_ms, time_ms >= shift_ms, mantissa
        )

    def hold_rates(
        self, readings: list[tuple[int, int]], excluded: range, service_end_ms: int
    ) -> Iterator[Segment]:
        convert = self.create_rating_function() if self.number in records.STAGE_SITES else None
        for (start_ms, mantissa), (next_ms, _) in pairwise([*readings, (self.compromise_ms, 0)]):
            end_ms = min(next_ms, start_ms + self.hold_ms)
            for limit_ms in excluded.start, service_end_ms:
                if start_ms < limit_ms < end_ms:
                    end_ms = limit_ms
            rate = convert(start_ms, mantissa) if convert else mantissa
            if rate is not None and start_ms not in excluded:
                yield start_ms, end_ms, rate * (end_ms - start_ms)

    def subtract_registers(
        self, readings: list[tuple[int, int]], excluded: range
    ) -> Iterator[Segment]:
        """The meter change is an annotation too, and so is known only if there is an exclusion."""
        readings = [item for item in readings if item[1] or self.number != DROPOUT_SITE]
        changes = []
        for (start_ms, start), (end_ms, end) in pairwise(readings):
            is_reset = (
                self.number == records.RESET_SITE and start_ms < self.season.reset_ms <= end_ms
            )
            last = self.season.compute_last_register() if is_reset and excluded else 0
            changes.append(wrap_change(last - start + end))
        times_ms, values = [item[0] for item in readings], [item[1] for item in readings]
        register = Register(times_ms, values, list(accumulate(changes, initial=0)))
        for index, (start_ms, end_ms) in enumerate(pairwise(times_ms)):
            is_excluded = start_ms < excluded.stop and excluded.start <= end_ms
            is_exception = register.is_unstable(index) or register.is_jump(index, self.hold_ms)
            if not is_excluded and changes[index] >= 0 and not is_exception:
                yield start_ms, end_ms, changes[index]

    def list_segments(self, is_annotated: bool) -> list[list[Segment]]:
        """Returns the segments of each device, the newest first."""
        excluded = self.season.compute_exclusion(self.number) if is_annotated else range(0)
        devices: list[list[Segment]] = []
        successor_start_ms = sys.maxsize
        for times_ms, mantissas in self.season.load_devices(self.number):
            # A reading is received after 50 ms, and is verified if that is before the compromise.
            count = bisect_left(times_ms, self.compromise_ms - 50)
            readings = list(zip(times_ms[:count], mantissas, strict=False))
            if self.number >= records.STAGE_SITES.stop:
                # A counter's readings end at its successor's first one. The step between the two
                # devices is a `meter_change`, which adds neither volume nor covered time.
                del readings[bisect_left(times_ms, successor_start_ms) :]
                successor_start_ms = times_ms[0]
                devices.append(list(self.subtract_registers(readings, excluded)))
            else:
                service_end_ms = self.season.compute_time_ms(50) if devices else sys.maxsize
                devices.append(list(self.hold_rates(readings, excluded, service_end_ms)))
        return devices

    def integrate_period(
        self, devices: list[list[Segment]], from_ms: int, to_ms: int
    ) -> tuple[Fraction | None, int]:
        """Returns the rounded acre-feet and the covered time. An older device fills only gaps."""
        whole, prorated, cut_ms, gaps = 0, Fraction(0), 0, [(from_ms, to_ms)]
        for segments in devices:
            open_gaps, gaps = gaps, []
            for cursor_ms, gap_end_ms in open_gaps:
                first = bisect_right(segments, cursor_ms, key=lambda item: item[1])
                last = bisect_left(segments, gap_end_ms, key=lambda item: item[0])
                for start_ms, end_ms, amount in segments[first:last]:
                    if start_ms > cursor_ms:
                        gaps.append((cursor_ms, start_ms))
                    if start_ms >= cursor_ms and end_ms <= gap_end_ms:
                        whole += amount
                    else:
                        part_ms = min(end_ms, gap_end_ms) - max(start_ms, cursor_ms)
                        if amount and end_ms - start_ms > self.hold_ms:
                            cut_ms += part_ms
                        else:
                            prorated += Fraction(amount * part_ms, end_ms - start_ms)
                    cursor_ms = end_ms
                gaps += [(cursor_ms, gap_end_ms)] * (cursor_ms < gap_end_ms)
        covered_ms = to_ms - from_ms - sum(end_ms - start_ms for start_ms, end_ms in gaps)
        total = round((whole + prorated) * self.get_amount_size() / ACRE_FOOT, 6)
        return total if covered_ms else None, covered_ms - cut_ms


def list_differences(site: Site, rows: list[dict[str, str]]) -> list[str]:
    differences = []
    for column, is_annotated in ("total", True), ("total_without_annotations", False):
        devices = site.list_segments(is_annotated)
        for row in rows:
            times_ms = parse_time_ms(row["from"]), parse_time_ms(row["to"])
            expected, covered_ms = site.integrate_period(devices, *times_ms)
            is_equal = expected == (Fraction(row[column]) if row[column] else None)
            if not is_equal or (is_annotated and covered_ms != int(row["covered_ms"])):
                text = f"{float(expected):.6f}" if expected is not None else "empty"
                differences.append(f"expected {column} {text} over {covered_ms} ms: {row}")
    return differences


def main() -> None:
    directory, day_count, sample_period_ms, compromise, *paths = sys.argv[1:]
    season = records.Season(Path(directory), int(day_count))
    rows: dict[int, list[dict[str, str]]] = defaultdict(list)
    for path in paths:
        for row in csv.DictReader(Path(path).read_text().splitlines()):
            rows[int(row["site"].removeprefix("site-"))].append(row)
    if sorted(rows) != list(range(60)):
        sys.exit(f"the totals have the sites {sorted(rows)}, expected 0 to 59")
    create_site = partial(Site, season=season, hold_ms=int(sample_period_ms) * 3 // 2)
    sites = [
        create_site(
            number,
            compromise_ms=parse_time_ms(compromise) if number in STOLEN_SITES else sys.maxsize,
        )
        for number in rows
    ]
    with ProcessPoolExecutor(8) as pool:
        results = pool.map(list_differences, sites, rows.values())
        if differences := [item for result in results for item in result]:
            sys.exit("\n".join([*differences[:20], f"{len(differences)} totals differ"]))
    print(f"all {sum(map(len, rows.values()))} totals equal the calculation from the raw values")


if __name__ == "__main__":
    main()
