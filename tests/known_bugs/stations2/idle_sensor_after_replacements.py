"""Readings of sensors that were off while 0.4.0 or this release replaced five members must verify. `control`: four replacements."""

import time

from harness import STATIONS, Cluster, run_main
from support import IS_CONTROL, check_acked_verified, replace_stations


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        3,
        "--sample-period",
        "1s",
        "--audible-stations",
        7,
        "--seal-interval",
        "5s",
        "--testimony-interval",
        "500ms",
    )
    cluster.run_command("up", "--no-gateway")
    replace_stations(cluster, STATIONS[: 4 if IS_CONTROL else 5])
    time.sleep(5)
    cluster.run_fleet("40s")
    check_acked_verified(cluster)


run_main(main)
