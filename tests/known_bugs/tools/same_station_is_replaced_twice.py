"""R15, D1: two machines that replace one dead member at the same time must leave every sensor with the keys of its successor.

Only the command whose successor gets the slot may exit with 0. Two other members then stop, which is within the fault budget.
Each successor has a host of its own. With `control`, the second command starts after the first has ended.
"""

import csv
import re
import time

from harness import (
    STATIONS,
    Cluster,
    check_condition,
    log_message,
    read_history,
    run_main,
    wait_until,
)
from machines import IS_CONTROL, copy_machine, read_text, stop_machines

SENSOR_COUNT = 300


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", SENSOR_COUNT, "--sample-period", "1s"),
        *("--window-length", 1, "--audible-stations", 7, "--testimony-interval", "1s"),
    )
    cluster.start_stations(*STATIONS)
    machines = [copy_machine(cluster, f"machine-{index}") for index in range(2)]
    try:
        replace_station(cluster, machines)
    finally:
        stop_machines(cluster, *machines)


def replace_station(cluster, machines):
    def list_stations():
        return list(csv.DictReader(cluster.run_command("list", "stations").stdout.splitlines()))

    host = re.search(r"127\.\d+\.\d+\.\d+", str(list_stations()[0]))[0]
    cluster.start_fleet()
    time.sleep(6)
    cluster.stop_stations(STATIONS[0])
    time.sleep(3)
    children = []
    for index, machine in enumerate(machines):
        options = ("--new-id", f"new-{index}", "--host", f"{host}:{11000 + 10 * index}")
        arguments = ("replace-station", "--id", STATIONS[0], *options, "--reason=flood", "--yes")
        children.append(cluster.start_command(*arguments, deployment=machine))
        if IS_CONTROL:
            children[-1].wait()
    for child in children:
        log_message("exit code", child.wait(), read_text(child.log_path)[-400:])
    members = [row["id"] for row in list_stations() if row["cells"]]
    successors = [
        re.findall(r"^new-\d$", read_text(child.log_path), re.MULTILINE)[-1]
        for child in children
        if child.returncode == 0
    ]
    if not successors:
        raise RuntimeError("both commands failed")
    check_condition(
        set(successors) <= set(members),
        f"the commands exit with 0 and print {successors}; the members are {members}",
    )
    time.sleep(15)
    status = cluster.get_status()
    log_message("status:", status["state"], str(status["problems"])[:300])
    cluster.stop_stations(*STATIONS[2:4])
    stopped_ms = time.time() * 1000 + 1000

    def count_unacked_sensors():
        acked = read_history(cluster.history)[1]
        return SENSOR_COUNT - len({key[0] for key in acked if key[2] > stopped_ms})

    wait_until(lambda: not count_unacked_sensors(), 40, 3)
    check_condition(
        not count_unacked_sensors(),
        f"with 5 members serving, {count_unacked_sensors()} of {SENSOR_COUNT} sensors get no ack",
    )


run_main(main)
