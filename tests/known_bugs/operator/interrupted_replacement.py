"""After an interrupted `replace-station`, a member that lost `data/` must refill, and the cell must serve with two members down.

All seven members sign every reading, so no certificate needs station-0.
The replacement of the dead station-0 is interrupted after its revocation. station-1 loses `data/`, restarts, and has 60 s. Then station-2 goes down.
second: station-3 loses `data/` too, after station-1 has refilled.
control: station-0 is dead, but `replace-station` is not started.
"""

import os
import shutil
import signal
import sys
import time

from commands import get_last_line
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        5,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--testimony-interval",
        "1s",
        "--audible-stations",
        7,
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("8s")
    cluster.wait_until_verified()
    verified = get_verified_keys(cluster.query_rows()[1])
    cluster.kill_stations("station-0")
    if not IS_CONTROL:
        # A paused member makes the command wait at least 1 s for its list, which leaves time for the interruption.
        cluster.paused_pids = [cluster.get_station_pids()["station-4"]]
        os.kill(cluster.paused_pids[0], signal.SIGSTOP)
        command = cluster.start_command(
            "replace-station", "--id", "station-0", "--reason", "dead", "--yes"
        )
        wait_until(lambda: "revoked the station" in open(command.log_path).read(), 90, 0.005)
        command.kill()
        os.kill(cluster.paused_pids.pop(), signal.SIGCONT)
        if "revocation" not in cluster.read_records()[-1]:
            raise RuntimeError(
                f"the last record is not the revocation: {open(command.log_path).read()}"
            )
    time.sleep(5)
    for name in ["station-1", "station-3"] if "second" in sys.argv else ["station-1"]:
        cluster.stop_stations(name)
        shutil.rmtree(cluster.get_station_path(name, "data"))
        up = cluster.run_command("up", "--station", name, "--timeout", "60s", check=False)
        check_condition(
            "catching up" not in up.stdout + up.stderr, f"{name} refills: {get_last_line(up)}"
        )
    cluster.kill_stations("station-2")
    is_complete = wait_until(
        lambda: (lambda code, rows: code == 0 and verified <= get_verified_keys(rows))(
            *cluster.query_rows()
        ),
        30,
        3,
    )
    check_condition(
        is_complete,
        f"{len(verified)} rows were verified; now {count_verdicts(cluster.query_rows()[1])}: {cluster.last_error}",
    )


run_main(main)
