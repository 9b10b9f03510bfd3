"""`fleet` must keep the stored state of a sensor that its registry does not list yet.

An older copy of `registry` is restored after a sensor was added and has run. `fleet` runs, a query brings the registry
up to date, and `fleet` runs again. With `control`, the query comes first.
"""

import os
import shutil
import sys

from harness import (
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
)


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    backup = shutil.copy(os.path.join(cluster.deployment, "registry"), cluster.directory)
    cluster.run_command("add", "--sensors", 1, "--sample-period", "1s")
    cluster.run_fleet("15s")
    shutil.copy(backup, cluster.deployment)
    if "control" in sys.argv:
        cluster.query_rows()
    cluster.run_fleet("2s", check=False)
    cluster.query_rows()
    result = cluster.run_fleet("35s", check=False)
    log_message(
        "fleet exits", result.returncode, result.stdout.strip(), result.stderr.strip()[-200:]
    )
    cluster.wait_until_verified(20)
    rows = cluster.query_rows()[1]
    missing = set(read_history(cluster.history)[1]) - get_verified_keys(rows)
    check_condition(
        not missing,
        f"{len(missing)} acked readings are not verified: {count_verdicts(rows)}; problems: {cluster.get_status()['problems']}",
    )


run_main(main)
