"""A cell with one dead member must serve, also if another member was off during `replace-station`.

station-0 and station-1 outlast the others in a blackout, so only station-1 holds the last testimony of station-0. station-0 is replaced
while station-1 is off. Then station-2 dies, and station-1 and the successor start: 6 of 7 members run.
control: station-1 stops first, so it holds no signature that the others lack.
wipe: station-2 loses only `data/` and restarts, so all 7 members run.
"""

import os
import shutil
import signal
import socket
import sys
import time

from commands import get_last_line
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        20,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "2s",
    )
    cluster.run_command("up", "--no-gateway")
    fleet = cluster.start_fleet()
    time.sleep(12)
    pids = cluster.get_station_pids()
    if IS_CONTROL:
        os.kill(pids["station-1"], signal.SIGKILL)
        time.sleep(5)
    for station in STATIONS[2:]:
        os.kill(pids[station], signal.SIGKILL)
    time.sleep(6)
    fleet.kill()
    cluster.stop_stations("station-0", "station-1")
    cluster.run_command(
        "up", *[part for station in STATIONS[2:] for part in ("--station", station)]
    )
    exit_code, rows = cluster.query_rows()
    if exit_code or not get_verified_keys(rows):
        raise RuntimeError(f"no verified rows before the replacement: {cluster.last_error}")
    # The successor starts only later, as one on another host does: its address is in use while the command runs.
    host, port = next(
        record["stations"] for record in cluster.read_records() if "stations" in record
    )[0]["radio_address"].split(":")
    successor = "station-7"
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as blocker:
        blocker.bind((host, int(port)))
        replacement = cluster.run_command(
            "replace-station",
            "--id",
            "station-0",
            "--new-id",
            successor,
            "--reason",
            "dead",
            "--yes",
            check=False,
        )
    log_message("replace-station exits", replacement.returncode, get_last_line(replacement))
    if not any("replacement" in record for record in cluster.read_records()):
        raise RuntimeError("the registry has no replacement record")
    cluster.kill_stations("station-2")
    started = ["station-1", successor]
    if "wipe" in sys.argv:
        shutil.rmtree(cluster.get_station_path("station-2", "data"))
        started.append("station-2")
    cluster.run_command(
        "up",
        "--timeout",
        "5s",
        *[part for station in started for part in ("--station", station)],
        check=False,
    )
    start = time.time()
    has_quorum = wait_until(lambda: cluster.query_rows()[0] == 0, 120, 3)
    log_message(cluster.run_command("status", check=False).stdout)
    check_condition(
        has_quorum, f"query after {time.time() - start:.0f} s: {cluster.last_error or 'complete'}"
    )
    declaration = cluster.run_command(
        "declare", "--sensor", "sensor-0", "--at", "now", "--reason", "test", "--yes", check=False
    )
    check_condition(
        declaration.returncode == 0,
        f"declare exits {declaration.returncode}: {get_last_line(declaration)}",
    )


run_main(main)
