"""A disk that is rolled back by seconds, with a power loss, must count as stale.

Five members acknowledge a declaration while two are off. Then all lose power, and three get the `data/` and `marks.recent` of a second earlier;
that file is unsynced for up to a testimony interval. The three stand for one rolled-back member and two captured ones that hide the declaration,
which is within the fault budget. They start with the two that were off. control: `marks.recent` survives.
"""

import os
import shutil
import signal
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    run_main,
)
from synced_marks import drop_unsynced_marks, preload_sync_recorder

# The power loss puts back the last synced contents of `marks.recent`, not those of a fixed earlier moment.
preload_sync_recorder()


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--audible-stations",
        7,
    )
    cluster.run_command("up", "--no-gateway")
    start = time.time()
    cluster.run_fleet("5s")
    cluster.wait_until_verified()
    time.sleep(6)
    reader = cluster.get_path("reader")
    os.mkdir(reader)
    for name in "deployment.toml", "registry", "reader.key":
        shutil.copy(os.path.join(cluster.deployment, name), reader)
    cluster.stop_stations("station-5", "station-6")
    pids, rolled_back = cluster.get_station_pids(), STATIONS[:3]
    for station in rolled_back:
        shutil.copytree(cluster.get_station_path(station), cluster.get_path("copy", station))
    copy_time = time.time()
    cluster.declare_sensor("sensor-0", start)
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    log_message(f"the rollback is {time.time() - copy_time:.2f} s")
    time.sleep(0.5)
    for station in rolled_back:
        shutil.rmtree(cluster.get_station_path(station, "data"))
        shutil.copytree(
            cluster.get_path("copy", station, "data"), cluster.get_station_path(station, "data")
        )
        if not IS_CONTROL:
            drop_unsynced_marks(cluster, station)
    for station in rolled_back + STATIONS[5:]:
        cluster.start_command("station", "--directory", cluster.get_station_path(station))
    time.sleep(15)
    exit_code, rows = cluster.query_rows(deployment=reader)
    check_condition(
        not get_verified_keys(rows),
        f"after an acknowledged declaration, query exits {exit_code} with {count_verdicts(rows)}",
    )


run_main(main)
