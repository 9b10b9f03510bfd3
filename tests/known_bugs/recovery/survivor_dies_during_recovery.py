"""A cell must be recoverable if a survivor dies before the successors of `recover-cell` have started.

On real hosts that takes days. Six members then run, and `replace-station` or `recover-cell` must accept the dead one.
With `control`, it dies after the successors have caught up.
"""

import os

from commands import kill_when, read_text, run_logged
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    get_verified_keys,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.start_stations(*STATIONS)
    cluster.run_fleet("5s")
    cluster.wait_until_verified()
    verified = get_verified_keys(cluster.query_rows()[1])
    cluster.stop_stations(*STATIONS[:3])
    options = ("--reason", "wildfire", "--yes")
    child = cluster.start_command("recover-cell", "--lost", *STATIONS[:3], *options)
    # The kill stands in for successors that are not at their sites yet.
    kill_when(child, lambda: '"recovery"' in read_text(cluster.deployment, "registry"))
    if IS_CONTROL:
        cluster.run_command("publish")
    cluster.stop_stations("station-3")
    run_logged(cluster, "publish")
    if not os.path.exists(cluster.get_station_path("station-9")):
        raise RuntimeError("the recovery is not committed")
    if run_logged(
        cluster, "replace-station", "--id", "station-3", "--no-wait", *options
    ).returncode:
        run_logged(cluster, "recover-cell", "--lost", "station-3", *options)
    is_readable = wait_until(lambda: verified <= get_verified_keys(cluster.query_rows()[1]), 10)
    check_condition(is_readable, f"the cell is {cluster.get_status()['state']}")


run_main(main)
