"""The documented remedy for a lost seal (docs/archive.md, "Restoring a cell") must leave a working cell (O20).

The newest seal is given up on every member, and the members then restart. `control` gives up the oldest one.
"""

import glob
import os
import sys
import time

from harness import STATIONS, Cluster, check_condition, count_verdicts, log_message, run_main


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        20,
        "--sample-period",
        "200ms",
        "--seal-interval",
        "2s",
        "--testimony-interval",
        "500ms",
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("45s")
    time.sleep(8)
    cluster.stop_stations(*STATIONS)
    names = [os.path.basename(path) for path in cluster.list_segments(STATIONS[0], "seal")]
    if len(names) < 18:
        raise RuntimeError(f"only {len(names)} seals")
    name = names[0 if "control" in sys.argv else -1]
    for station in STATIONS:
        for path in glob.glob(cluster.get_station_path(station, f"data/cell-0/*/*/{name}*")):
            os.remove(path)
    cluster.run_command("up", "--no-gateway", "--timeout", "40s", check=False)
    exit_code, rows = cluster.query_rows()
    log_message(count_verdicts(rows), cluster.last_error[:300])
    check_condition(exit_code == 0, "the cell answers for its other seals")


run_main(main)
