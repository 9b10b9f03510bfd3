"""R15: two machines that replace two running members, while a third is dead, must not stop the cell.

Each command finds five other members that serve, because it counts the one that the other command revokes.
With `control`, the second command starts after the first has ended.
"""

import re
import time

from harness import (
    STATIONS,
    Cluster,
    check_condition,
    get_verified_keys,
    log_message,
    run_main,
    wait_until,
)
from machines import IS_CONTROL, copy_machine, read_text, stop_machines


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 4, "--sample-period", "1s", "--window-length", 1),
        *("--testimony-interval", "1s", "--seal-interval", "5s"),
    )
    cluster.start_stations(*STATIONS)
    machines = {station: copy_machine(cluster, f"for-{station}") for station in STATIONS[:2]}
    try:
        replace_stations(cluster, machines)
    finally:
        stop_machines(cluster, *machines.values())


def replace_stations(cluster, machines):
    host = re.search(r"127\.\d+\.\d+\.\d+", cluster.run_command("list", "stations").stdout)[0]
    cluster.start_fleet()
    time.sleep(5)
    cluster.stop_stations(STATIONS[6])
    children = []
    for index, (station, machine) in enumerate(machines.items()):
        successor = ("--new-id", f"{station}-b", "--host", f"{host}:{11000 + 10 * index}")
        options = (*successor, "--reason", "renewal", "--yes", "--timeout", "40s")
        children.append(
            cluster.start_command("replace-station", "--id", station, *options, deployment=machine)
        )
        if IS_CONTROL:
            children[-1].wait()
    for child in children:
        log_message("exit code", child.wait(), read_text(child.log_path)[-400:])
    start_ms = time.time() * 1000

    def count_new_verified():
        rows = cluster.query_rows()[1]
        return sum(key[2] > start_ms for key in get_verified_keys(rows))

    verified_count = wait_until(count_new_verified, 30)
    status = cluster.get_status()
    check_condition(
        verified_count,
        f"with 6 members running, {verified_count} new readings are verified; "
        f"status: {status['state']} {status['problems']}",
    )


run_main(main)
