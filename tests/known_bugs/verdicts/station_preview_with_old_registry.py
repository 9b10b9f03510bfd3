"""V15: `declare --station` must preview the readings that change, also if another machine has declared stations meanwhile.

Machine A declares four stations, which changes no verdict. Machine B declares a fifth. With `control` B runs `log` first.
"""

import os
import re
import time

from harness import STATIONS, check_condition, count_verdicts, get_verified_keys, run_main
from verdict_support import IS_CONTROL, copy_machine, create_cluster


def main():
    cluster = create_cluster()
    cluster.run_fleet("5s")
    assert cluster.wait_until_verified()
    time.sleep(3)
    machine_b = copy_machine(
        cluster, "machine-b", os.path.join(cluster.deployment, "operator", "operator.key")
    )
    options = ["--at", "2020-01-01T00:00:00Z", "--reason", "Cabinet forced", "--yes"]
    cluster.run_command(
        "declare", *[part for station in STATIONS[:4] for part in ("--station", station)], *options
    )
    time.sleep(5)
    verified_before = get_verified_keys(cluster.query_rows()[1])
    assert verified_before
    if IS_CONTROL:
        cluster.run_command("log", deployment=machine_b)
    result = cluster.run_command(
        "declare", "--station", STATIONS[4], *options, deployment=machine_b
    )
    time.sleep(5)
    exit_code, rows = cluster.query_rows()
    assert exit_code == 0
    changed_count = len(verified_before - get_verified_keys(rows))
    preview = re.search(r"Readings whose verdict changes: (.*)", result.stderr)[1]
    check_condition(
        preview.startswith("at least") or int(preview) == changed_count,
        f"the preview says {preview!r}; {changed_count} readings changed, to {count_verdicts(rows)}",
    )


run_main(main)
