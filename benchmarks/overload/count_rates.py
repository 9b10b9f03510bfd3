#!/usr/bin/env python3
"""Prints how many readings per second a simulated run took, skipped and certified in each interval.

Usage: simulate --file SCENARIO --history FILE; count_rates.py FILE [INTERVAL_S]
"""

import json
import sys
from collections import Counter, defaultdict

EVENTS = ("taken", "skipped", "certified")


def main() -> None:
    interval_s = int(sys.argv[2]) if len(sys.argv) > 2 else 30
    counts: dict[int, Counter[str]] = defaultdict(Counter)
    with open(sys.argv[1]) as history:
        events = map(json.loads, history)
        start_ms = next(events)["at_ms"]
        for event in events:
            if event["event"] in EVENTS:
                counts[(event["at_ms"] - start_ms) // (1000 * interval_s)][event["event"]] += 1
    print(f"{'from_s':>10}" + "".join(f"{name:>10}" for name in EVENTS))
    for index, count in sorted(counts.items()):
        rates = "".join(f"{count[name] // interval_s:>10}" for name in EVENTS)
        print(f"{index * interval_s:>10}{rates}")


main()
