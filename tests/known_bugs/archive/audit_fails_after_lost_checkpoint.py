"""After one hourly checkpoint of a closed month is lost, the gateway must repair the archive, and `audit --archive` must go on checking seals.

control: no checkpoint is deleted.
"""

import glob
import os
import time

from aged_cluster import AgedCluster
from archives import get_archive_path, list_checkpoints
from commands import describe_result
from harness import (
    IS_CONTROL,
    check_condition,
    log_message,
    require_condition,
    run_main,
)


def main():
    cluster = AgedCluster(45, live_sensor_count=1)
    cluster.start_stations()
    archive = get_archive_path(cluster)

    def run_audit():
        return cluster.run_command("audit", "--archive", archive, check=False)

    cluster.wait_for_month_checkpoint()
    time.sleep(15)
    require_condition(run_audit().returncode == 0, "the intact archive fails the audit")
    if not IS_CONTROL:
        os.remove(list_checkpoints(archive)[5][3])
    time.sleep(20)
    cluster.run_command("down", "--only-gateway")
    os.remove(cluster.history_mark_path)
    cluster.run_command("up")
    time.sleep(40)
    result = run_audit()
    log_message(
        "problems in `status`:",
        [name for name in cluster.get_status()["problems"] if name.startswith("archive")],
    )
    check_condition(
        result.returncode == 0,
        "audit after 60 s and a restart of the gateway: " + describe_result(result),
    )

    cluster.run_command("down", "--only-gateway")
    seal = sorted(glob.glob(archive + "/v1/*/cell-0/segments/*/*.seal"))[100]
    os.remove(seal)
    with open(seal, "wb") as file:
        file.write(b"damaged")
    result = run_audit()
    check_condition("the seal of cell 0" in result.stdout, "the audit names a damaged seal")


run_main(main)
