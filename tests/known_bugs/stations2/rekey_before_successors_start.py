"""Readings taken after `recover-cell`, while the successors are not running yet, must verify once they run (D4, V1), as in 0.4.0.

Three members are lost. `recover-cell` runs while the sensors are paused, and the successors are stopped, as if they were still on their way to their sites.
The sensors get their rekey messages from the survivors. The successors start 60 s later. `control`: they keep running.
"""

import os
import signal
import time

from harness import (
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)
from support import IS_CONTROL, stop_fleet


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        3,
        "--sample-period",
        "1s",
        "--window-length",
        3,
        "--audible-stations",
        7,
        "--seal-interval",
        "5s",
        "--testimony-interval",
        "500ms",
    )
    cluster.run_command("up")
    fleet = cluster.start_fleet()
    time.sleep(12)
    os.kill(fleet.pid, signal.SIGSTOP)
    time.sleep(2)
    cluster.kill_stations(*STATIONS[:3])
    log_message(
        cluster.run_command(
            "recover-cell", "--lost", *STATIONS[:3], "--reason", "Wildfire", "--yes"
        ).stdout.strip()[-700:]
    )
    if not IS_CONTROL:
        cluster.stop_stations("station-7", "station-8", "station-9")
    os.kill(fleet.pid, signal.SIGCONT)
    time.sleep(30)
    start_s = time.time()
    time.sleep(30)
    cluster.run_command("up")
    time.sleep(45)
    stop_fleet(fleet)
    taken, acked = read_history(cluster.history)
    expected = {key for key in acked if taken[key] >= start_s * 1000}
    wait_until(lambda: expected <= get_verified_keys(cluster.query_rows()[1]), 30, 3)
    exit_code, rows = cluster.query_rows()
    if exit_code or not expected:
        raise RuntimeError(cluster.last_error)
    missing = expected - get_verified_keys(rows)
    log_message("all rows:", count_verdicts(rows), "status:", cluster.get_status()["state"])
    check_condition(
        not missing,
        f"{len(missing)} of the {len(expected)} acked readings taken from 30 s after the recovery on are not verified",
    )


run_main(main)
