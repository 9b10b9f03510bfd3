#!/usr/bin/env python3
"""Measures when a gateway's change feed first shows each reading as verified.

It follows the feed for `--duration-s`, and then scores the readings of a history that `fleet` or
`scenario` has written meanwhile. Readings of the warm-up and of the last minute are not scored.
"""

import argparse
import json
import time
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

from observer import DEADLINE_S, ReadingKey, get_p99, print_figures

NEVER_S = 999


def follow_feed(url: str, end_s: float) -> dict[ReadingKey, tuple[float, str | None]]:
    """Returns the time and the value with which each reading first arrived as verified."""
    arrivals: dict[ReadingKey, tuple[float, str | None]] = {}
    cursor: dict[str, str] = {}
    while time.time() < end_s:
        try:
            with urlopen(f"{url}/api/v1/changes?{urlencode(cursor)}", timeout=60) as response:
                page = json.load(response, parse_float=str)
        except OSError:
            time.sleep(1)
            continue
        cursor, now_s = {"cursor": page["cursor"]}, time.time()
        for row in page["rows"]:
            if row["verdict"] == "verified":
                arrivals.setdefault((row["sensor"], row["index"]), (now_s, row["value"]))
        if not (page["has_more"] and page["rows"]):
            time.sleep(1)
    return arrivals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the gateway")
    parser.add_argument("history", type=Path)
    parser.add_argument("--sensors", type=Path, help="score only these ids, one per line")
    parser.add_argument("--duration-s", type=int, default=240)
    parser.add_argument("--warm-up-s", type=int, default=50)
    options = parser.parse_args()
    start_s = time.time()
    end_s = start_s + options.duration_s
    arrivals = follow_feed(options.url, end_s)
    sensors = set(options.sensors.read_text().split()) if options.sensors else None
    latencies_s, altered_count = [], 0
    with options.history.open() as history:
        for line in history:
            if '"taken"' not in line or not line.endswith("}\n"):
                continue
            event = json.loads(line)
            taken_s = event["timestamp_ms"] / 1000
            is_scored = start_s + options.warm_up_s <= taken_s < end_s - DEADLINE_S
            if is_scored and (sensors is None or event["sensor"] in sensors):
                missing = taken_s + NEVER_S, event["values"][0]
                seen_s, value = arrivals.get((event["sensor"], event["index"]), missing)
                latencies_s.append(seen_s - taken_s)
                altered_count += str(value) != str(event["values"][0])
    timely_count = sum(latency_s <= DEADLINE_S for latency_s in latencies_s)
    print_figures(
        {
            "scored": len(latencies_s),
            "late": len(latencies_s) - timely_count,
            "timely_percent": 100 * timely_count / len(latencies_s),
            "verification_p99_s": get_p99(latencies_s),
            "altered": altered_count,
        }
    )


if __name__ == "__main__":
    main()
