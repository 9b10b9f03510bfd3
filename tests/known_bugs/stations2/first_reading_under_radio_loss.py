"""Sensors that first run after five replacements must take readings that verify, also with 25% radio loss.

control: no radio loss. Needs stations2/support.py.
"""

import time

from harness import STATIONS, Cluster, count_verdicts, log_message, run_main
from support import IS_CONTROL, check_acked_verified, replace_stations


def main() -> None:
    cluster = Cluster("--stations", 7, "--sensors", 900, "--audible-stations", 7)
    cluster.run_command("up", "--no-gateway")
    replace_stations(cluster, STATIONS[:5])
    time.sleep(10)
    cluster.run_fleet("70s", "--radio-loss", 0 if IS_CONTROL else 0.25)
    check_acked_verified(cluster)
    log_message(count_verdicts(cluster.query_rows()[1]))


run_main(main)
