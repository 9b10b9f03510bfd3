"""A second machine adds a meter to a site while the cell of the site's first meter is unreachable.

The addition must be refused. No later command may omit a meter, or leave one undeclared.
same_id: both machines import the same row.
released: $PASTNET_PREVIOUS_BINARY, release 0.6.0, makes the second addition, which then succeeds.
control: the first meter's cell stays reachable.
"""

import os
import sys
import time

from clusters import copy_operator_machine
from commands import parse_csv, write_file
from harness import IS_CONTROL, Cluster, check_condition, format_time, require_condition, run_main

HEADER = "id,site,variables,units,sample period,parallel meter\n"


def write_meter_table(cluster, name):
    return write_file(cluster, "meter.csv", f"{HEADER}{name},ranch,discharge,m3/s,1s,yes\n")


def main():
    has_same_id, is_released = "same_id" in sys.argv[1:], "released" in sys.argv[1:]
    cluster = Cluster(
        *("--stations", 14, "--sensors", 2, "--sample-period", "1h", "--window-length", 1),
        *("--testimony-interval", "500ms", "--seal-interval", "5s"),
    )
    cluster.run_command("up", "--no-gateway")
    first_machine, second_machine = cluster.deployment, copy_operator_machine(cluster, "second")
    cluster.run_command("add", "--sensors-file", write_meter_table(cluster, "pump-a"))
    sensors = parse_csv(cluster.run_command("list", "sensors").stdout)
    cell = next(row["cell"] for row in sensors if row["id"] == "pump-a")
    stations = parse_csv(cluster.run_command("list", "stations").stdout)
    members = [row["id"] for row in stations if row["cells"] == cell]
    if not IS_CONTROL:
        cluster.stop_stations(*members)
    second_id = "pump-a" if has_same_id else "pump-b"
    addition = ("add", "--sensors-file", write_meter_table(cluster, second_id))
    binary = os.environ["PASTNET_PREVIOUS_BINARY"] if is_released else None
    result = cluster.run_command(
        *addition, deployment=second_machine, binary=binary, check=is_released
    )
    is_added = result.returncode == 0
    check_condition(IS_CONTROL or is_released or not is_added, "`add` ignores the silent cell")
    cluster.run_command("up", "--no-gateway")
    if not is_added:
        cluster.run_command(*addition, deployment=second_machine)
    time.sleep(5)

    start_s = time.time()
    machines = {second_id: second_machine, "pump-a": first_machine}
    processes = [
        cluster.start_command("sensor", "--id", name, "--duration", "12s", deployment=machine)
        for name, machine in machines.items()
    ]
    require_condition(all(it.wait(90) == 0 for it in processes), "a sensor lacks acks")
    time.sleep(4)
    if has_same_id:
        cluster.run_command(
            *("declare", "--sensor", "pump-a", "--at", format_time(start_s)),
            *("--reason", "Stolen", "--yes"),
            deployment=second_machine,
        )
        for machine in (first_machine, second_machine):
            _, rows = cluster.query_rows("--sensor", "pump-a", deployment=machine)
            verdicts = {row["verdict"] for row in rows}
            check_condition(verdicts == {"tainted"}, f"pump-a has the verdicts {verdicts}")
        return

    selection = ("--site", "ranch", "--from", format_time(start_s + 3))
    selection += ("--to", format_time(start_s + 10))
    for machine in (first_machine, second_machine):
        _, rows = cluster.query_rows(*selection, deployment=machine)
        devices = {row["sensor"] for row in rows}
        check_condition(devices == set(machines), f"`query --site` has {devices}")
    cluster.make_exhibit("whole", *selection, deployment=second_machine)
    result = cluster.run_command(
        "verify", "whole", "--root", cluster.fingerprint, "--site", "ranch", check=False
    )
    check_condition(result.returncode == 0, f"`verify` rejects both meters: {result.stdout}")
    cluster.stop_stations(*members)
    for command in (("total", "--variable", "discharge"), ("exhibit", "--output", "partial")):
        result = cluster.run_command(*command, *selection, deployment=second_machine, check=False)
        check_condition(result.returncode != 0, f"`{command[0]}` succeeds without a meter's cell")


run_main(main)
