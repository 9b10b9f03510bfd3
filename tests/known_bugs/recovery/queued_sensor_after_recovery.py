"""`publish` with an operator key must succeed for a sensor that was queued before a recovery.

control: the sensor is queued after the recovery.
"""

import os
import shutil
import time

from commands import run_logged
from harness import IS_CONTROL, Cluster, check_condition, log_message, read_history, run_main


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s")
    )
    cluster.run_command("up")
    cluster.run_fleet("3s")
    lost = ["station-0", "station-1", "station-2"]
    cluster.kill_stations(*lost)
    if not IS_CONTROL:
        cluster.run_command("add", "--sensors", 1, "--offline")
    run_logged(cluster, "recover-cell", "--lost", *lost, "--reason", "test", "--yes")
    if IS_CONTROL:
        time.sleep(10)
        cluster.run_command("add", "--sensors", 1, "--offline")
    keys = [
        os.path.join(directory, name)
        for directory, _, names in os.walk(cluster.deployment)
        for name in names
        if name in ("root.key", "authority.key")
    ]
    for index, path in enumerate(keys):
        shutil.move(path, cluster.get_path(f"key-{index}"))
    results = [run_logged(cluster, command) for command in ("publish", "publish", "restore")]
    for index, path in enumerate(keys):
        shutil.move(cluster.get_path(f"key-{index}"), path)
    check_condition(results[1].returncode == 0, "`publish` needs no root key")
    run_logged(cluster, "fleet", "--history", cluster.history, "--duration", "10s")
    log_message(
        "acks of sensor-1:", sum(key[0] == "sensor-1" for key in read_history(cluster.history)[1])
    )


run_main(main)
