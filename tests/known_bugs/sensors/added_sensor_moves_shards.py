"""Two machines that keep their `fleet --shard I/2` must keep their sensors when sensors are added.

Each machine is a copy of the deployment, which has two cells. Both run, one sensor is added to each cell, both get the new
registry and coverage, and both run again with the same arguments. With `control`, no sensor is added.
"""

import collections
import json
import shutil
import sys
import time

from harness import (
    Cluster,
    check_condition,
    count_verdicts,
    format_time,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)


def run_shards(cluster, machines, duration):
    children = [
        cluster.start_command(
            "fleet",
            "--shard",
            f"{index}/2",
            "--duration",
            duration,
            "--history",
            cluster.history,
            deployment=machine,
        )
        for index, machine in enumerate(machines)
    ]
    for child in children:
        child.wait()
        log_message(
            "fleet exits", child.returncode, open(child.log_path).read().strip().splitlines()[-1]
        )
    return [child.returncode for child in children]


def copy_deployment(cluster, machine):
    shutil.copytree(
        cluster.deployment,
        machine,
        dirs_exist_ok=True,
        ignore=shutil.ignore_patterns("stations", "sensors", "run", "logs"),
    )


def main():
    cluster = Cluster(
        "--stations",
        14,
        "--cells",
        2,
        "--sensors",
        8,
        "--sample-period",
        "1s",
        "--testimony-interval",
        "1s",
    )
    cluster.run_command("up", "--no-gateway")
    machines = [cluster.get_path(f"machine-{index}") for index in range(2)]
    for machine in machines:
        copy_deployment(cluster, machine)
    if run_shards(cluster, machines, "20s") != [0, 0] or not cluster.wait_until_verified():
        raise RuntimeError("the readings of the first run are not verified")
    if "control" not in sys.argv:
        cluster.run_command("add", "--sensors", 2, "--sample-period", "1s")
    for machine in machines:
        copy_deployment(cluster, machine)
    from_s = time.time()
    run_shards(cluster, machines, "45s")
    taken, acked = read_history(cluster.history)
    counts = collections.Counter(key[:2] for key in taken)
    forked_sensors = sorted({sensor for (sensor, _), count in counts.items() if count > 1})
    check_condition(not forked_sensors, f"sensors that used an index twice: {forked_sensors}")
    wait_until(lambda: set(acked) <= get_verified_keys(cluster.query_rows()[1]), 20)
    rows = cluster.query_rows("--all", "--from", format_time(from_s))[1]
    missing = set(acked) - get_verified_keys(cluster.query_rows()[1])
    check_condition(
        not missing,
        f"{len(missing)} acked readings are not verified; the second run has {count_verdicts(rows)}",
    )
    log_message("problems:", json.dumps(cluster.get_status()["problems"])[:600])


run_main(main)
