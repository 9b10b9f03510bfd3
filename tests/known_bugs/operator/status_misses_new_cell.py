"""`status` on a restored operator's machine must report a cell without a quorum that was added after the backup.

With `control`, the machine runs `log` first, which fetches the newer records.
"""

import shutil
import sys
import time

from harness import Cluster, check_condition, log_message, run_main


def main():
    cluster = Cluster("--stations", 7, "--sensors", 2, "--sample-period", "1s")
    restored = cluster.get_path("restored")
    shutil.copytree(cluster.deployment, restored, ignore=shutil.ignore_patterns("stations"))
    cluster.run_command("up", "--no-gateway")
    cluster.run_command("add", "--stations", 7, "--sensors", 4, "--sample-period", "1s")
    cluster.run_fleet("5s")
    if "control" in sys.argv:
        cluster.run_command("log", deployment=restored)
    cluster.stop_stations(*cluster.get_status()["cells"][1]["stations"])
    if cluster.run_command("status", check=False).returncode != 4:
        raise RuntimeError("the first machine does not report the cell")
    for _attempt in range(3):
        status = cluster.run_command("status", deployment=restored, check=False)
        time.sleep(2)
    log_message(status.stdout)
    check_condition(
        status.returncode == 4,
        f"the third `status` exits {status.returncode} while cell 1 has no quorum",
    )


run_main(main)
