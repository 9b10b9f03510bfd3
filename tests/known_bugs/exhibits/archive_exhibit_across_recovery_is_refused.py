"""The archive must give an exhibit of a range that spans a recovery, once it has a checkpoint from a minute after the first new reading.

The sensor's first readings after the recovery never verify, so its certified indices have a gap. control: the range starts after the
last reading from before the recovery. `three`: only three members are lost.
"""

import sys
import time

from archives import get_archive_path, wait_until_archived
from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "1s", "--window-length", 1),
        *("--seal-interval", "3s", "--testimony-interval", "1s"),
    )
    cluster.start_stations()
    cluster.run_fleet("4s")
    if not cluster.wait_until_verified(90):
        raise RuntimeError("acked readings are not verified")
    last_s = max(key[2] for key in get_verified_keys(cluster.query_rows()[1])) / 1000
    wait_until_archived(cluster, last_s - 0.001)
    lost = STATIONS[:3] if "three" in sys.argv else STATIONS
    cluster.kill_stations(*lost)
    options = "--reason", "test", "--yes", "--last-running", format_time(time.time())
    cluster.run_command("recover-cell", "--lost", *lost, *options)
    cluster.run_command("restore")
    cluster.run_fleet("15s")
    selection = ["--sensor", "sensor-0", "--archive", get_archive_path(cluster)]
    selection += ["--from", format_time(last_s + 1)] if IS_CONTROL else []
    results = []

    def is_exhibit_written():
        results.append(cluster.make_exhibit(f"exhibit-{len(results)}", *selection))
        return results[-1][2].get("verified", 0) > 4

    is_written = wait_until(is_exhibit_written, 150, interval_s=10)
    log_message("query:", count_verdicts(cluster.query_rows()[1]))
    exhibit, _, counts = results[-1]
    check_condition(
        is_written,
        f"`exhibit --archive` exits with {exhibit.returncode}: {counts} {exhibit.stderr}",
    )


run_main(main)
