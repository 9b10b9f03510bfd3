"""A station with a damaged log and more than 1,024 corrupt segments must refill from its six intact peers (D6, D11).

The stations' clocks run SPEED times as fast until 1,060 real seals exist: 44 days of hourly seals. `control` corrupts 1,000 of them.
"""

import glob
import os
import sys
import time

from harness import (
    START_TIME,
    STATIONS,
    Cluster,
    check_condition,
    create_faketime_environment,
    log_message,
    run_main,
    wait_until,
)

SEGMENT_COUNT, SPEED, VICTIM = 1060, 10, "station-0"
CORRUPT_COUNT = 1000 if "control" in sys.argv else SEGMENT_COUNT


def start_station(cluster, station):
    environment = create_faketime_environment(0)
    environment["FAKETIME"] = f"{(time.time() - START_TIME) * (SPEED - 1):+.3f} x{SPEED}"
    del environment["DONT_FAKE_MONOTONIC"]
    return cluster.start_command("station", "--id", station, environment=environment)


def has_caught_up(child):
    return "caught up" in open(child.log_path).read()


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "100ms",
        "--window-length",
        1,
        "--seal-interval",
        "1s",
        "--testimony-interval",
        "300ms",
    )
    for station in STATIONS:
        with open(cluster.get_station_path(station, "tuning.toml"), "w") as tuning_file:
            tuning_file.write("batch_window_ms = 100\n")
    children = {station: start_station(cluster, station) for station in STATIONS}
    if not wait_until(lambda: all(map(has_caught_up, children.values())), 60):
        raise RuntimeError("the stations did not start")
    fleet = cluster.start_fleet()
    if not wait_until(lambda: len(cluster.list_segments(VICTIM, "seal")) >= SEGMENT_COUNT, 600):
        raise RuntimeError("too few seals")
    fleet.terminate()
    fleet.wait()
    time.sleep(3)
    children[VICTIM].kill()
    children[VICTIM].wait()
    log_paths = glob.glob(cluster.get_station_path(VICTIM, "data/cell-0/log/*.log1"))
    for path in cluster.list_segments(VICTIM, "seal")[:CORRUPT_COUNT] + log_paths:
        with open(path, "r+b") as damaged_file:
            damaged_file.write(bytes(min(512, os.path.getsize(path))))
    log_message(
        f"overwrote the first sector of the log and of {CORRUPT_COUNT} segments of {VICTIM}"
    )
    for attempt in range(3):
        child = start_station(cluster, VICTIM)
        wait_until(lambda: child.poll() is not None or has_caught_up(child), 60)  # noqa: B023
        log_message(
            f"start {attempt + 1}: exit code {child.poll()}; {open(child.log_path).read().strip()[-200:]}"
        )
        if child.poll() is None:
            break
    check_condition(
        child.poll() is None and has_caught_up(child), f"{VICTIM} catches up within three starts"
    )


run_main(main)
