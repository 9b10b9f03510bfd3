"""After a `recover-cell` without a survivor or an archive, no exhibit may prove that a period with lost readings had none.

The operator's clock is two days behind during the recovery. control: it is right. Needs libfaketime.
"""

import shutil
import time

from exhibit_helpers import get_last_line
from harness import (
    STATIONS,
    Cluster,
    check_condition,
    format_time,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)
from machines import IS_CONTROL, run_logged

DAY_S = 86400


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "1s", "--window-length", 1),
        *("--testimony-interval", "1s"),
        clock_offset_s=-3 * DAY_S,
    )
    cluster.clock_offset_s = 0
    cluster.start_stations(*STATIONS)
    start_s = time.time()
    cluster.run_fleet("4s")
    if not wait_until(lambda: get_verified_keys(cluster.query_rows()[1]), 30):
        raise RuntimeError("no reading is verified")
    period = ("--from", format_time(start_s), "--to", format_time(time.time()))
    cluster.stop_stations()
    for station in STATIONS:
        shutil.rmtree(cluster.get_station_path(station))
    cluster.clock_offset_s = 0 if IS_CONTROL else -2 * DAY_S
    recovery = run_logged(
        cluster,
        "recover-cell",
        "--lost",
        *STATIONS,
        "--archive",
        "none",
        "--reason",
        "test",
        "--yes",
    )
    if recovery.returncode:
        raise RuntimeError(recovery.stderr)
    cluster.stop_stations()
    cluster.clock_offset_s = 0
    cluster.start_stations()
    exhibit, verify, counts = cluster.make_exhibit("exhibit", "--sensor", "sensor-0", *period)
    if not verify:
        raise RuntimeError(exhibit.stderr)
    log_message(verify.stdout, verify.stderr)
    check_condition(
        counts or verify.returncode,
        f"verify exits with {verify.returncode} for an exhibit with the rows {counts}: {get_last_line(verify)}",
    )


run_main(main)
