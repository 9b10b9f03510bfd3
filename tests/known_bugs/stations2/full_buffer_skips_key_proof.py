"""A sensor that lost power with a full buffer, and was off during five replacements, must take readings that verify (stations2-4).

A backhaul outage fills the buffer with blocks that have custody receipts. The cell gets them from the spool before the first replacement.
control: the outage lasts 20 s, so the buffer has space.
"""

import sys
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


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 4, "--sample-period", "500ms", "--audible-stations", 7),
        *("--seal-interval", "5s", "--testimony-interval", "500ms"),
    )
    cluster.run_command("up", "--no-gateway")
    fleet = cluster.start_fleet()
    time.sleep(8)
    cluster.stop_stations(*STATIONS[1:])
    time.sleep(20 if "control" in sys.argv else 135)
    fleet.kill()
    fleet.wait()
    cluster.run_command("up", "--no-gateway")
    time.sleep(15)
    for station in STATIONS[:5]:
        cluster.run_command(
            "replace-station", "--id", station, "--reason", "renewal", "--yes", "--no-wait"
        )
        cluster.run_command("up", "--no-gateway")
        time.sleep(6)
    since_ms = time.time() * 1000
    log_message(cluster.run_fleet("30s", "--json", check=False).stdout.strip())
    acked = {key for key in read_history(cluster.history)[1] if key[2] > since_ms}
    wait_until(lambda: acked <= get_verified_keys(cluster.query_rows()[1]), 40, 4)
    rows = cluster.query_rows()[1]
    unverified = sorted(key[:2] for key in acked - get_verified_keys(rows))
    log_message(count_verdicts(rows), unverified)
    check_condition(
        acked and not unverified,
        f"{len(unverified)} of {len(acked)} acked readings after the restart are not verified",
    )


run_main(main)
