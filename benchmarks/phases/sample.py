#!/usr/bin/env python3
"""Prints the counters of this machine's stations in a running scenario, for `report.py`."""

import argparse
import csv
import json
import subprocess
import time
from pathlib import Path
from typing import Any
from urllib.request import urlopen

INTERVAL_S = 5


def read_counters(metrics_address: str) -> dict[str, float]:
    with urlopen(f"http://{metrics_address}/report", timeout=2) as response:
        report = json.load(response)
    backhaul, status = report["backhaul"], report["status"]
    return {
        "time_s": time.time(),
        "cpu_s": report["process"]["cpu_seconds"],
        "fsync_s": report["process"]["fsync_seconds"],
        "resident_bytes": report["process"]["resident_bytes"],
        "peer_bytes": backhaul["peer_wire_bytes"],
        "reader_bytes": backhaul["reader_wire_bytes"],
        "spooled_frames": status["relay"]["spooled_frames"],
    }


def describe_station(station_directory: Path) -> dict[str, Any]:
    """Returns the modelled link and the lasting faults of a station."""
    timeline = json.loads((station_directory / "timeline.json").read_text())
    faults = [
        fault["kind"] for fault in timeline["faults"] if fault["end_ms"] > timeline["deadline_ms"]
    ]
    return {
        "link": timeline["links"][station_directory.name.removeprefix("station-")],
        "faults": [
            "inject" if "inject_candidates" in kind.get("behaviours", []) else kind["kind"]
            for kind in faults
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="pastnet")
    parser.add_argument("deployment", type=Path, help="the scenario's --directory")
    parser.add_argument("--duration-s", type=int, required=True)
    options = parser.parse_args()
    command = [options.binary, "list", "stations", "--deployment", options.deployment]
    addresses = {}
    for row in csv.DictReader(subprocess.check_output(command, text=True).splitlines()):
        # Only the stations that run on this machine have a timeline.
        for timeline_path in options.deployment.glob(f"*/{row['id']}/timeline.json"):
            addresses[row["id"]] = row["metrics_address"]
            print(json.dumps({"station": row["id"], **describe_station(timeline_path.parent)}))
    if not addresses:
        parser.error("no station of the scenario runs on this machine")
    end_s = time.time() + options.duration_s
    while time.time() < end_s:
        for station, address in addresses.items():
            try:
                print(json.dumps({"station": station, **read_counters(address)}), flush=True)
            except OSError:
                continue  # The station is off.
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)


if __name__ == "__main__":
    main()
