"""`replace-station` must not revoke a member if only four others serve.

Another machine's replacement was killed after its lease, so the command waits 30 s. One member is dead, and a second one dies
20 s after the command starts, or when it ends. control: nobody left a lease.
"""

import contextlib
import os
import subprocess
import time

from clusters import copy_operator_machine
from commands import kill_when, read_text, run_logged
from harness import IS_CONTROL, Cluster, check_condition, log_message, run_main


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s")
    )
    cluster.run_command("up")
    cluster.run_fleet("2s")
    second = copy_operator_machine(cluster, "second")
    pids = cluster.get_station_pids()
    cluster.kill_stations("station-6")
    options = "--reason", "test", "--yes", "--timeout", "60s"
    if not IS_CONTROL:
        child = cluster.start_command(
            "replace-station", "--id", "station-6", *options, deployment=second
        )
        kill_when(child, lambda: '"lease"' in read_text(second, "registry"))
        cluster.run_command("publish", deployment=second)
    child = cluster.start_command("replace-station", "--id", "station-0", *options)
    with contextlib.suppress(subprocess.TimeoutExpired):
        child.wait(20)
    os.kill(pids["station-5"], 9)
    log_message("killed station-5")
    log_message("replace-station ->", child.wait(), read_text(child.log_path)[-900:])
    time.sleep(5)
    result = run_logged(cluster, "fleet", "--duration", "5s", "--drain-timeout", "40s")
    check_condition(result.returncode == 0, "the cell acks with two dead members")


run_main(main)
