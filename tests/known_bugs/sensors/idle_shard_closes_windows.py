"""`fleet --shard` must not add blocks to the sensors of another shard.

One fleet runs all sensors and is killed. Each of two machines then gets a copy of the deployment, with the stored states,
and runs its shard. With `control`, the first fleet is stopped with SIGTERM.
"""

import os
import shutil
import signal
import sys

from harness import (
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 4, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    fleet = cluster.start_fleet()
    if not wait_until(lambda: len(read_history(cluster.history)[1]) >= 40, 60):
        raise RuntimeError("the first fleet got no acks")
    fleet.send_signal(signal.SIGTERM if "control" in sys.argv else signal.SIGKILL)
    fleet.wait()
    machines = [cluster.get_path(f"machine-{index}") for index in range(2)]
    for machine in machines:
        shutil.copytree(cluster.deployment, machine, ignore=shutil.ignore_patterns("stations"))
    shutil.rmtree(os.path.join(cluster.deployment, "sensors"))
    children = [
        cluster.start_command(
            "fleet",
            "--shard",
            f"{index}/2",
            "--duration",
            "40s",
            "--history",
            cluster.history,
            deployment=machine,
        )
        for index, machine in enumerate(machines)
    ]
    log_message("exit codes:", [child.wait() for child in children])
    cluster.wait_until_verified(20)
    rows = cluster.query_rows()[1]
    missing = set(read_history(cluster.history)[1]) - get_verified_keys(rows)
    check_condition(
        not missing,
        f"{len(missing)} acked readings are not verified: {count_verdicts(rows)}; problems: {cluster.get_status()['problems']}",
    )


run_main(main)
