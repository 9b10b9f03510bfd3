#!/usr/bin/env python3
"""Reduces a scenario's history to the time of each phase by cell, as JSON for `report.py`."""

import argparse
import json
import re
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

NEVER_MS = 2**62
DEADLINE_MS = 60_000
# A receive time is rounded down to a second.
ROUNDING_MS = 500
SENSOR_NUMBER = re.compile(rb'"sensor":"sensor-(\d+)"')


@dataclass
class SensorLog:
    cell: int
    window_length: int
    taken_ms: dict[int, int] = field(default_factory=dict)
    received_ms: dict[int, int] = field(default_factory=dict)
    seen_ms: dict[int, int] = field(default_factory=dict)


@dataclass
class History:
    setup: dict[str, Any] = field(default_factory=dict)
    sensors: dict[str, SensorLog] = field(default_factory=dict)
    outage_ms: list[int] = field(default_factory=list)


def read_history(path: Path, stride: int) -> History:
    history = History()
    with path.open("rb") as lines:
        for line in lines:
            number = SENSOR_NUMBER.search(line, 0, 60)
            if number and int(number[1]) % stride:
                continue
            event = json.loads(line)
            match event["event"]:
                case "setup":
                    history.setup = event
                case "sensor":
                    history.sensors[event["sensor"]] = SensorLog(
                        event["cell"], event["window_length"]
                    )
                case "fault" if "BackhaulOutage" in event["description"]:
                    history.outage_ms.append(event["at_ms"])
                case "taken":
                    history.sensors[event["sensor"]].taken_ms[event["index"]] = event["at_ms"]
                case "query" if not event.get("is_point") and not event.get("is_final"):
                    log = history.sensors[event["sensor"]]
                    for row in event["rows"]:
                        if row["verdict"] == "verified":
                            log.seen_ms.setdefault(row["index"], event["at_ms"])
                            log.received_ms.setdefault(row["index"], row["received_at_ms"])
    return history


def summarize_delays(delays_ms: list[int]) -> dict[str, float]:
    """Returns nearest-rank percentiles in seconds, and the share within the deadline."""
    delays_ms.sort()
    figures = {
        f"p{rank}": delays_ms[(len(delays_ms) * rank - 1) // 100] / 1000
        for rank in (50, 90, 99, 100)
    }
    return figures | {
        "timely": sum(delay_ms <= DEADLINE_MS for delay_ms in delays_ms) / len(delays_ms)
    }


def list_witness_indices(slot_count: int, window_length: int, index: int) -> list[int]:
    """Returns the index of the block with each slot's witness for `index`, ascending."""
    ends = (slot * window_length // slot_count for slot in range(slot_count))
    return sorted(index + (end - index) % window_length for end in ends)


def measure_requests(history: History, start_ms: int, end_ms: int) -> dict[str, Any]:
    """Splits the wait of each reading of the range at the sample that completes its witnesses."""
    slot_count, k = len(history.setup["cells"][0]), history.setup["k"]
    phases: dict[str, list[int]] = defaultdict(list)
    cells: dict[int, list[int]] = defaultdict(list)
    for log in history.sensors.values():
        for index, taken_ms in log.taken_ms.items():
            if not start_ms <= taken_ms < end_ms:
                continue
            seen_ms = log.seen_ms.get(index, NEVER_MS)
            phases["seen"].append(seen_ms - taken_ms)
            cells[log.cell].append(seen_ms - taken_ms)
            indices = list_witness_indices(slot_count, log.window_length, index)
            quorum_ms = log.taken_ms.get(indices[(slot_count + k + 1) // 2 - 1])
            if quorum_ms and index in log.received_ms:
                # A certificate's time is that of the receipt of its `k + 1`-th witness.
                save_ms = log.received_ms[index] + ROUNDING_MS - log.taken_ms[indices[k]]
                phases["witnesses"].append(quorum_ms - taken_ms)
                phases["radio and save"].append(save_ms)
                phases["radio, save, testimony and read"].append(seen_ms - quorum_ms)
    return {
        "range_s": [start_ms / 1000, end_ms / 1000],
        "count": len(phases["seen"]),
        "phases": {name: summarize_delays(delays_ms) for name, delays_ms in phases.items()},
        "cells": {cell: summarize_delays(delays_ms) for cell, delays_ms in cells.items()},
    }


def measure_drain(history: History, start_ms: int, end_ms: int) -> dict[str, Any]:
    """Returns the seconds after the outage until each cell had saved, and shown, its readings."""
    cells: dict[int, dict[str, float]] = defaultdict(
        lambda: {"count": 0, "unseen": 0, "saved": 0, "seen": 0}
    )
    for log in history.sensors.values():
        cell = cells[log.cell]
        for index in (
            index for index, taken_ms in log.taken_ms.items() if start_ms <= taken_ms < end_ms
        ):
            cell["count"] += 1
            cell["unseen"] += index not in log.seen_ms
            cell["saved"] = max(cell["saved"], (log.received_ms.get(index, 0) - end_ms) / 1000)
            cell["seen"] = max(cell["seen"], (log.seen_ms.get(index, 0) - end_ms) / 1000)
    return {"range_s": [start_ms / 1000, end_ms / 1000], "cells": cells}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("--stride", type=int, default=1, help="read only every STRIDE-th sensor")
    options = parser.parse_args()
    history = read_history(options.history, options.stride)
    last_ms = max(max(log.taken_ms.values(), default=0) for log in history.sensors.values())
    steady_end_ms = min([last_ms, *history.outage_ms]) - DEADLINE_MS
    result = {
        "stride": options.stride,
        "members": history.setup["cells"],
        "requests": measure_requests(history, history.setup["warm_up_end_ms"], steady_end_ms),
        "drain": measure_drain(history, min(history.outage_ms), max(history.outage_ms))
        if history.outage_ms
        else None,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
