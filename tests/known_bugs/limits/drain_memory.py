"""A station must stay under 100 MB while its cell drains the spools of a long outage.

The outage has 950 sensors and lasts 3 hours. With `control` it has 10 sensors.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from harness import Cluster, check_condition, require_condition, run_main, wait_until

MAX_PEAK_MB = 100
SENSOR_COUNT = 10 if "control" in sys.argv else 950
BUILD_COMMAND = ["cargo", "run", "--locked", "--release", "--example", "build_spools", "--"]


def read_peak_mb(pid: int) -> int:
    match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(require_condition(match, f"the process {pid} has stopped")[1]) // 1000


def main() -> None:
    cluster = Cluster("--stations", 7, "--sensors", 1)
    shutil.rmtree(cluster.deployment)
    arguments = [cluster.deployment, "--hours", "3", "--sensors", str(SENSOR_COUNT)]
    subprocess.run([*BUILD_COMMAND, *arguments], cwd=os.environ["PASTNET_SOURCE"], check=True)
    cluster.run_command("up", "--no-gateway")
    pids = list(cluster.get_station_pids().values())

    def is_decided() -> bool:
        stations = cluster.get_status()["stations"]
        is_drained = all(station.get("spooled_frames") == 0 for station in stations)
        return is_drained or max(map(read_peak_mb, pids)) > MAX_PEAK_MB

    require_condition(wait_until(is_decided, 900), "the drain did not end within 900 s")
    peaks_mb = sorted(map(read_peak_mb, pids))
    check_condition(
        peaks_mb[-1] <= MAX_PEAK_MB, f"peak MB: {peaks_mb}; expected at most {MAX_PEAK_MB}"
    )


run_main(main)
