"""Sealing one hour of a 950-sensor cell after a night without power must stay near the promised 33 MB (D13).

The cell takes 332,500 readings, stops, and restarts 10 hours later. With `control` it restarts in the next hour, so the seal is not overdue.
"""

import re
import sys
import time

from harness import STATIONS, Cluster, check_condition, log_message, run_main, wait_until

OFF_HOURS = 1 if "control" in sys.argv else 10
MAX_PEAK_MB = 120


def read_peak_mb(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{pid}/status").read())[1]) // 1000


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        950,
        "--sample-period",
        "500ms",
        "--window-length",
        3,
        "--testimony-interval",
        "1s",
        clock_offset_s=int(3605 - time.time() % 3600),
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_command("fleet", "--duration", "175s")
    time.sleep(5)
    log_message(
        "peak MB before the stop:", sorted(map(read_peak_mb, cluster.get_station_pids().values()))
    )
    cluster.stop_stations(*STATIONS)
    cluster.clock_offset_s += OFF_HOURS * 3600
    cluster.run_command("up", "--no-gateway")
    if not wait_until(
        lambda: all(cluster.list_segments(station, "seal") for station in STATIONS), 100
    ):
        raise RuntimeError("the cell made no seal")
    time.sleep(2)
    peaks_mb = sorted(map(read_peak_mb, cluster.get_station_pids().values()))
    check_condition(
        peaks_mb[-1] <= MAX_PEAK_MB,
        f"peak MB after the seal: {peaks_mb}; expected at most {MAX_PEAK_MB}",
    )


run_main(main)
