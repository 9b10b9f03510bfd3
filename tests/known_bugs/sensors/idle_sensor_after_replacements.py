"""Readings of sensors that were off while five members were replaced must verify. `control`: four replacements.

`released`: $PASTNET_PREVIOUS_BINARY replaces the members and runs the sensors, and the stations are upgraded in between.
"""

import time

from commands import check_acked_verified, replace_stations
from harness import BINARY, IS_CONTROL, STATIONS, Cluster, get_firmware_binary, run_main

FLEET_BINARY = get_firmware_binary()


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
        binary=FLEET_BINARY,
    )
    cluster.run_command("up", "--no-gateway")
    replace_stations(cluster, STATIONS[: 4 if IS_CONTROL else 5])
    if FLEET_BINARY != BINARY:
        cluster.run_command("down")
        cluster.binary = BINARY
        cluster.run_command("up", "--no-gateway")
    time.sleep(5)
    arguments = "--history", cluster.history, "--duration", "40s"
    cluster.run_command("fleet", *arguments, binary=FLEET_BINARY)
    check_acked_verified(cluster)


run_main(main)
