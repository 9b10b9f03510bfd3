"""After `recover-cell` in the gateway's own deployment directory, the gateway must serve and archive the cell again.

With `control`, the gateway is restarted after the recovery.
"""

import glob
import sys
import time

from harness import (
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    log_message,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        1,
        "--sample-period",
        "1s",
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "1s",
    )

    def list_archived_seals():
        return glob.glob(cluster.deployment + "/gateway/archive/v1/*/cell-0/segments/*/*.seal")

    cluster.start_stations()
    cluster.run_fleet("3s")
    time.sleep(12)
    cluster.stop_stations(*STATIONS)
    cluster.run_command("recover-cell", "--lost", *STATIONS, "--reason", "test", "--yes")
    cluster.run_command("restore")
    if sys.argv[-1] == "control":
        cluster.kill_gateway()
        time.sleep(1)
    cluster.start_stations()
    seal_count = len(list_archived_seals())
    cluster.run_command("add", "--sensors", 1, "--sample-period", "1s")
    cluster.run_command("sensor", "--id", "sensor-1", "--duration", "5s")
    is_served = wait_until(
        lambda: cluster.fetch_url("/api/v1/readings?sensor=sensor-0")[0] == 200, 60
    )
    log_message(
        "query:", count_verdicts(cluster.query_rows()[1]), "status:", cluster.get_status()["state"]
    )
    check_condition(
        is_served, f"the gateway answers {cluster.fetch_url('/api/v1/readings?sensor=sensor-0')[0]}"
    )
    check_condition(
        wait_until(lambda: len(list_archived_seals()) > seal_count, 15),
        "a seal of the new members is archived",
    )


run_main(main)
