"""`query` must keep a thief's tainted readings out of a plain mean of `value`, or warn of them.

With the argument `value`, a warning does not suffice. control: nothing is declared.
"""

import sys
import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import replay_values
from harness import IS_CONTROL, check_condition, count_verdicts, require_condition, run_main


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "meter,weir,discharge,m3/s,1s\n")
    theft_s = time.time()
    replay_values(cluster, "meter", [900])
    if not IS_CONTROL:
        cluster.declare_sensor("meter", theft_s)
    exit_code, rows = cluster.query_rows()
    require_condition(exit_code == 0 and rows, cluster.last_error)
    values = [row["value"] for row in rows if row["verdict"] == "tainted" and row["value"]]
    check_condition(
        not values or ("value" not in sys.argv and "tainted" in cluster.last_error),
        f"{count_verdicts(rows)}; tainted values {values}; stderr {cluster.last_error!r}",
    )


run_main(main)
