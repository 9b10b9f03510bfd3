"""Drains the spools of a long outage on real processes, and checks that every reading verifies.

Usage: outage.py DEPLOYMENT READING_COUNT [LATE_S]

The example `build_spools` creates the directory and prints the count. Two members start LATE_S
seconds after the others, and one is killed and restarted during the drain.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

BINARY = os.environ.get("PASTNET", "target/release/pastnet")
DEPLOYMENT = sys.argv[1]
STATION_NAMES = [f"station-{number}" for number in range(7)]
POLL_INTERVAL_S = 20


def build_command(subcommand: str, *arguments: str) -> list[str]:
    return [BINARY, subcommand, "--deployment", DEPLOYMENT, *arguments]


def start_station(name: str) -> subprocess.Popen[bytes]:
    command = [f"{BINARY}-station", "--directory", f"{DEPLOYMENT}/stations/{name}"]
    with (Path(DEPLOYMENT) / f"{name}.log").open("ab") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def read_peak_memory_mb(process: subprocess.Popen[bytes]) -> int:
    match = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    assert match, f"the station with the pid {process.pid} has stopped"
    return int(match[1]) * 1024 // 10**6


def read_status() -> dict[str, Any]:
    result = subprocess.run(build_command("status", "--json"), capture_output=True, check=False)
    return dict(json.loads(result.stdout))


def drain_spools(stations: dict[str, subprocess.Popen[bytes]], late_s: int) -> None:
    start_s, has_restarted = time.monotonic(), False
    while True:
        time.sleep(POLL_INTERVAL_S)
        elapsed_s, status = time.monotonic() - start_s, read_status()
        counts = [station["spooled_frames"] for station in status["stations"]]
        memory_mb = [read_peak_memory_mb(process) for process in stations.values()]
        pending_count = status["cells"][0]["pending_readings"]
        print(f"{elapsed_s:.0f} s: frames {counts}, peak MB {memory_mb}, pending {pending_count}")
        if counts == [0] * len(STATION_NAMES):
            return
        if len(stations) < len(STATION_NAMES):
            if elapsed_s >= late_s:
                stations.update({name: start_station(name) for name in STATION_NAMES[5:]})
        elif not has_restarted:
            has_restarted = True
            stations["station-0"].kill()
            stations["station-0"].wait()
            stations["station-0"] = start_station("station-0")


def count_verdicts() -> Counter[str]:
    with subprocess.Popen(
        build_command("query", "--all"), stdout=subprocess.PIPE, text=True
    ) as query:
        assert query.stdout
        column = next(query.stdout).split(",").index("verdict")
        return Counter(line.split(",")[column] for line in query.stdout)


def main() -> None:
    stations = {name: start_station(name) for name in STATION_NAMES[:5]}
    try:
        drain_spools(stations, int(sys.argv[3]) if len(sys.argv) > 3 else 0)
        time.sleep(POLL_INTERVAL_S)
        verdicts = count_verdicts()
    finally:
        for process in stations.values():
            process.send_signal(signal.SIGTERM)
            process.wait()
    print(dict(verdicts))
    sys.exit(verdicts["verified"] != int(sys.argv[2]))


main()
