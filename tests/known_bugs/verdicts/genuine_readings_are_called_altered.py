"""V14; docs/querying.md: `witness_mismatch` means that "this reading or one in its window is altered".

Honest sensors with a window length of 3, the default at 10 s, buffer through an outage of the cell and then send their buffers.
They are destroyed as soon as a row shows `witness_mismatch`. With `control` there is no outage.
"""

import time

from harness import (
    STATIONS,
    Cluster,
    check_condition,
    get_row_key,
    log_message,
    read_history,
    run_main,
    wait_until,
)
from verdict_support import IS_CONTROL


def list_mismatched_rows(cluster):
    return [row for row in cluster.query_rows()[1] if row["reason"] == "witness_mismatch"]


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        40,
        "--sample-period",
        "1s",
        "--window-length",
        3,
        "--testimony-interval",
        "1s",
    )
    cluster.confirms_time = False
    cluster.start_stations(*STATIONS)
    fleet = cluster.start_fleet()
    time.sleep(6)
    if not IS_CONTROL:
        cluster.stop_stations(*STATIONS)
    time.sleep(50)
    cluster.start_stations(*STATIONS)
    log_message(
        len(wait_until(lambda: list_mismatched_rows(cluster), 45, 0.1)),
        "rows show witness_mismatch",
    )
    fleet.kill()
    time.sleep(30)
    keys, (taken, acked) = (
        set(map(get_row_key, list_mismatched_rows(cluster))),
        read_history(cluster.history),
    )
    assert keys <= set(taken)
    log_message(
        cluster.run_command("status", check=False).stdout.partition("\n\n")[2].partition("\n\n")[2]
    )
    check_condition(
        not keys,
        f"no genuine reading is reported as altered; {len(keys)} are after 30 s, of which {len(keys & set(acked))} were acked",
    )


run_main(main)
