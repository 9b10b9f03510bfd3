"""A genuine reading must never be `pending,witness_mismatch`, which the manual gives to altered ones.

The cell has no quorum for 130 s at 20% radio loss, and is queried while the backlog drains. With `control`, it keeps its quorum.
"""

import sys
import time

from harness import STATIONS, Cluster, check_condition, get_row_key, read_history, run_main


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        60,
        "--sample-period",
        "1s",
        "--window-length",
        3,
        "--testimony-interval",
        "1s",
    )
    cluster.start_stations(*STATIONS)
    fleet = cluster.start_fleet(
        "--duration", "160s", "--max-frame-bytes", 51, "--radio-loss", 0.2, "--drain-timeout", "60s"
    )
    time.sleep(10)
    cluster.stop_stations(*STATIONS[: 2 if sys.argv[-1] == "control" else 3])
    time.sleep(130)
    cluster.start_stations(*STATIONS)
    keys = set()
    while fleet.poll() is None and not keys:
        keys = {
            get_row_key(row)
            for row in cluster.query_rows()[1]
            if row["reason"] == "witness_mismatch"
        }
        time.sleep(0.5)
    genuine_keys = sorted(keys & set(read_history(cluster.history)[0]))
    check_condition(
        not genuine_keys,
        f"{len(genuine_keys)} genuine readings are pending,witness_mismatch: {genuine_keys[:3]}",
    )


run_main(main)
