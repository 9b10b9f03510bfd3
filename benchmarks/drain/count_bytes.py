#!/usr/bin/env python3
"""Counts the bytes that simulated stations send in a period, by kind, by station and by interval.

Usage: simulate --file SCENARIO --log error,traffic=trace | count_bytes.py FROM_S TO_S [INTERVAL_S]
"""

import re
import sys
from collections import Counter, defaultdict

TRAFFIC_LINE = re.compile(r"\s*(-?[\d.]+) TRACE (?:station\{id=(\d+)\}: )?traffic: (\d+) (.+)")


def print_table(title: str, byte_counts: dict[str, Counter[int]]) -> None:
    columns = sorted({column for counts in byte_counts.values() for column in counts})
    rows = sorted(byte_counts.items(), key=lambda row: -row[1].total())
    rows.append(("all", sum(byte_counts.values(), Counter())))
    print(f"{title:<20}{'all':>7}" + "".join(f"{column:>6}" for column in columns))
    for kind, counts in rows:
        cells = "".join(f"{counts[column] / 1000:>6.0f}" for column in columns)
        print(f"{kind:<20}{counts.total() / 1000:>7.0f}{cells}")


def main() -> None:
    from_s, to_s, interval_s = [*map(int, sys.argv[1:]), 10][:3]
    by_station: dict[str, Counter[int]] = defaultdict(Counter)
    by_interval: dict[str, Counter[int]] = defaultdict(Counter)
    for line in sys.stdin:
        match = TRAFFIC_LINE.match(line)
        if not match:
            print(line, end="")
        elif match[2] and from_s <= float(match[1]) < to_s:
            offset_s = int(float(match[1]) - from_s) // interval_s * interval_s
            by_station[match[4]][int(match[2])] += int(match[3])
            by_interval[match[4]][offset_s] += int(match[3])
    print_table("kB by station", by_station)
    print_table("kB by second", by_interval)


main()
