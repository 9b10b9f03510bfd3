"""V5, Q10, V16: a `total` that runs while a declaration is acknowledged must be the total with it or without it, or fail.

The sensor has several pages of readings, as one at 10 s has after a few weeks, and the reader's links have a round trip of 1.2 s.
The declaration taints every reading. With `control` it is made after the `total` has ended.
"""

import json
import sys
import time

from delay_proxy import add_link_delay
from harness import (
    STATIONS,
    Cluster,
    check_condition,
    create_sensors_file,
    format_time,
    log_message,
    run_main,
)
from replayed_readings import start_cluster_with_readings


def main():
    cluster = Cluster("--stations", 7, "--sensors-file", create_sensors_file(["1s"]))
    start_s = time.time()
    start_cluster_with_readings(cluster, 120000)
    arguments = [
        "total",
        "--site",
        "site-0",
        "--variable",
        "discharge",
        "--format",
        "jsonl",
        "--from",
        format_time(start_s),
        "--to",
        format_time(time.time()),
    ]
    total_before = json.loads(cluster.run_command(*arguments).stdout)["total"]
    cluster.run_command("down")
    for name in STATIONS:
        add_link_delay(cluster, name, 0.6)
    cluster.run_command("up", "--no-gateway", "--timeout", "120s")
    begin_s = time.time()
    assert json.loads(cluster.run_command(*arguments).stdout)["total"] == total_before
    duration_s = time.time() - begin_s
    log_message(f"a total takes {duration_s:.0f} s")
    total = cluster.start_command(*arguments)
    total.wait() if "control" in sys.argv else time.sleep(duration_s * 0.45)
    cluster.declare_sensor("sensor-0", start_s - 60)
    acked_s = time.time()
    exit_code = total.wait()
    log_message(
        f"total exited with {exit_code}, {time.time() - acked_s:.0f} s after the acknowledgement"
    )
    total_after = json.loads(cluster.run_command(*arguments).stdout)["total"]
    if exit_code == 0:
        result = next(json.loads(line) for line in open(total.log_path) if line.startswith("{"))
        check_condition(
            result["total"] in (total_before, total_after),
            f"the total is {total_before} (before) or {total_after} (after): got {result['total']} with coverage {result['coverage']}",
        )


run_main(main)
