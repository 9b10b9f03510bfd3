"""A cell must serve if its newest seal was given up before the first start of this release.

$PASTNET_PREVIOUS_BINARY writes the seals. With `control`, this release starts once before the seal is given up.
"""

import glob
import os
import time

from harness import (
    BINARY,
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    get_previous_binary,
    run_main,
)


def main() -> None:
    cluster = Cluster(
        *("--stations", 7, "--sensors", 3, "--sample-period", "1s", "--seal-interval", "2s"),
        *("--testimony-interval", "500ms"),
        binary=get_previous_binary(),
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("15s")
    time.sleep(10)
    cluster.run_command("down")
    cluster.binary = BINARY
    if IS_CONTROL:
        cluster.run_command("up", "--no-gateway")
        cluster.run_command("down")
    name = os.path.basename(cluster.list_segments(STATIONS[0], "seal")[-1])
    for station in STATIONS:
        for path in glob.glob(cluster.get_station_path(station, f"data/cell-0/*/*/{name}*")):
            os.remove(path)
    cluster.run_command("up", "--no-gateway", "--timeout", "30s", check=False)
    exit_code, _ = cluster.query_rows()
    check_condition(exit_code == 0, f"the cell answers for its other seals: {cluster.last_error}")


run_main(main)
