"""Sensors that have run before, and were off while five members were replaced, must take readings that verify.

killed: the first fleet gets SIGKILL instead of a planned shutdown. small: a 51-byte radio. unused: the sensors have never run.
control: two replacements.
"""

import sys
import time

from commands import check_acked_verified
from harness import IS_CONTROL, STATIONS, Cluster, log_message, run_main


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 4, "--sample-period", "1s", "--audible-stations", 7),
        *("--seal-interval", "5s", "--testimony-interval", "500ms"),
    )
    cluster.run_command("up", "--no-gateway")
    options = ["--max-frame-bytes", 51] if "small" in sys.argv else []
    if "killed" in sys.argv:
        fleet = cluster.start_fleet(*options)
        time.sleep(12)
        fleet.kill()
        fleet.wait()
    elif "unused" not in sys.argv:
        cluster.run_fleet("12s", *options)
    time.sleep(5)
    for station in STATIONS[: 2 if IS_CONTROL else 5]:
        # Without --no-wait the command waits for the sensors, which are off.
        cluster.run_command(
            "replace-station", "--id", station, "--reason", "renewal", "--yes", "--no-wait"
        )
        cluster.run_command("up", "--no-gateway")
        time.sleep(8)
    since_s = time.time()
    log_message(cluster.run_fleet("30s", "--json", *options).stdout.strip())
    check_acked_verified(cluster, since_s)
    rows = cluster.query_rows("--site", "site-0")[1]
    log_message(*(f"{row['index']}:{row['timestamp'][14:19]}:{row['verdict'][0]}" for row in rows))


run_main(main)
