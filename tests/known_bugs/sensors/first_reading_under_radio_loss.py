"""Sensors that first run after five replacements must take readings that verify, also with 25% radio loss.

control: no radio loss.
"""

import time

from commands import check_acked_verified, replace_stations
from harness import IS_CONTROL, STATIONS, Cluster, count_verdicts, log_message, run_main


def main() -> None:
    cluster = Cluster("--stations", 7, "--sensors", 900, "--audible-stations", 7)
    cluster.run_command("up", "--no-gateway")
    replace_stations(cluster, STATIONS[:5])
    time.sleep(10)
    cluster.run_fleet("70s", "--radio-loss", 0 if IS_CONTROL else 0.25)
    check_acked_verified(cluster)
    log_message(count_verdicts(cluster.query_rows()[1]))


run_main(main)
