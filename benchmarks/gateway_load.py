#!/usr/bin/env python3
"""Measures a local gateway while this script reads its whole change feed.

`follow` prints the gateway's cores and memory at intervals, and writes when each reading of the
sampled sensors first arrived as verified. `score` compares those arrivals with the histories of
`fleet`. Only the sampled rows are parsed, so one process keeps up with 40,000 readings/s.
"""

import argparse
import fileinput
import json
import os
import re
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import urlopen

DEADLINE_S = 60
NEVER_S = 999
POLL_INTERVAL_S = 1
REPORT_INTERVAL_S = 30
ROWS_KEY = b'"rows":['


def read_process_usage(process_id: int) -> tuple[float, dict[str, int]]:
    """Returns the CPU time in seconds, and the present and peak resident memory."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    status = Path(f"/proc/{process_id}/status").read_text()
    sizes_kib = dict(re.findall(r"(VmRSS|VmHWM):\s+(\d+)", status))
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), {
        "resident_mb": int(sizes_kib["VmRSS"]) * 1024 // 10**6,
        "peak_mb": int(sizes_kib["VmHWM"]) * 1024 // 10**6,
    }


def follow_feed(options: argparse.Namespace) -> None:
    sampled_row = re.compile(rb'"sensor":"%b[^}]*}' % re.escape(options.prefix.encode()))
    cursor: dict[str, str] = {}
    counts: Counter[str] = Counter()
    start_s = reported_s = time.time()
    reported_cpu_s, _ = read_process_usage(options.process_id)
    with options.arrivals.open("w", buffering=1) as arrivals:
        while time.time() < start_s + options.duration_s:
            try:
                url = f"{options.url}/api/v1/changes?{urlencode(cursor)}"
                with urlopen(url, timeout=DEADLINE_S) as response:
                    body = response.read()
            except OSError:
                counts["errors"] += 1
                time.sleep(POLL_INTERVAL_S)
                continue
            now_s, rows_offset = time.time(), body.index(ROWS_KEY) + len(ROWS_KEY)
            page = json.loads(body[:rows_offset] + b"]}")
            cursor, row_count = {"cursor": page["cursor"]}, body.count(b"}", rows_offset) - 1
            counts.update(rows=row_count, verified=body.count(b'"verified"'), responses=1)
            for text in sampled_row.findall(body, rows_offset):
                row = json.loads(b"{" + text, parse_float=str)
                if row["verdict"] == "verified":
                    arrival = row["sensor"], row["index"], row["value"], round(now_s, 2)
                    print(json.dumps(arrival), file=arrivals)
            if (interval_s := now_s - reported_s) >= REPORT_INTERVAL_S:
                cpu_s, memory = read_process_usage(options.process_id)
                rates = {f"{name}_per_s": round(n / interval_s, 1) for name, n in counts.items()}
                cores = round((cpu_s - reported_cpu_s) / interval_s, 2)
                figures = {"at_s": round(now_s - start_s), "cores": cores} | memory | rates
                print(json.dumps(figures), flush=True)
                reported_s, reported_cpu_s, counts = now_s, cpu_s, Counter()
            if not (page["has_more"] and row_count):
                time.sleep(max(0, now_s + POLL_INTERVAL_S - time.time()))


def read_json_lines(paths: list[str]) -> Iterator[Any]:
    with fileinput.input(paths) as lines:
        yield from map(json.loads, lines)


def score_arrivals(options: argparse.Namespace) -> None:
    arrivals: dict[tuple[str, int], tuple[float, str]] = {}
    for sensor, index, value, seen_s in read_json_lines(options.arrivals):
        arrivals.setdefault((sensor, index), (seen_s, str(value)))
    taken = [
        (event["timestamp_ms"] / 1000, (event["sensor"], event["index"]), event["values"][0])
        for event in read_json_lines(options.histories)
        if event["event"] == "taken" and event["sensor"].startswith(options.prefix)
    ]
    from_s = min(taken)[0] + options.warm_up_s
    to_s = max(seen_s for seen_s, _ in arrivals.values()) - DEADLINE_S
    latencies_s, altered_count = [], 0
    for taken_s, key, expected_value in taken:
        if from_s <= taken_s < to_s:
            seen_s, value = arrivals.get(key, (taken_s + NEVER_S, str(expected_value)))
            latencies_s.append(seen_s - taken_s)
            altered_count += value != str(expected_value)
    latencies_s.sort()
    late_count = sum(latency_s > DEADLINE_S for latency_s in latencies_s)
    figures = {
        "scored": len(latencies_s),
        "late": late_count,
        "timely_percent": round(100 - 100 * late_count / len(latencies_s), 4),
        "verification_p99_s": round(latencies_s[len(latencies_s) * 99 // 100], 1),
        "verification_max_s": round(latencies_s[-1], 1),
        "altered": altered_count,
    }
    print(json.dumps(figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    # Generated sensors are assigned to stations in turn, so a suffix would select only a few cells.
    parser.add_argument("--prefix", default="sensor-12", help="of the ids of the sampled sensors")
    commands = parser.add_subparsers(required=True)
    follow = commands.add_parser("follow")
    follow.set_defaults(run_command=follow_feed)
    follow.add_argument("url", help="of the gateway")
    follow.add_argument("process_id", type=int, help="of the gateway")
    follow.add_argument("arrivals", type=Path, help="the output file")
    follow.add_argument("--duration-s", type=int, default=840)
    score = commands.add_parser("score")
    score.set_defaults(run_command=score_arrivals)
    score.add_argument("--arrivals", nargs="+", required=True, help="one file per gateway")
    score.add_argument("--histories", nargs="+", required=True, help="one file per fleet")
    score.add_argument("--warm-up-s", type=int, default=50)
    options = parser.parse_args()
    options.run_command(options)


if __name__ == "__main__":
    main()
