"""After `recover-cell`, members that were only cut off must not ack readings that the new cell lacks.

The two sides of the partition are copies of one deployment, and run in turn: one with five members and
the sensors, the other with two members and the operator. control: the sensors are on the operator's side.
"""

import shutil

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    get_row_key,
    read_history,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        *("--stations", 7, "--sensors", 3, "--sample-period", "500ms", "--window-length", 1),
        *("--audible-stations", 7, "--testimony-interval", "500ms"),
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("2s")
    cluster.run_command("down")
    field = cluster.get_path("field")
    shutil.copytree(cluster.deployment, field, ignore=shutil.ignore_patterns("run"))
    survivors = [f"--station={name}" for name in STATIONS[5:]]
    cluster.run_command("up", *survivors, "--timeout=3s", check=False)
    cluster.run_command("recover-cell", "--lost", *STATIONS[:5], "--reason=No contact", "--yes")
    fleet = ["fleet", "--history", cluster.history, "--duration=3s", "--drain-timeout=15s"]
    if IS_CONTROL:
        cluster.run_command(*fleet)
    else:
        cluster.run_command("down")
        try:
            members = [f"--station={name}" for name in STATIONS[:5]]
            cluster.run_command("up", *members, deployment=field)
            cluster.run_command(*fleet, deployment=field, check=False)
        finally:
            cluster.run_command("down", deployment=field, check=False)
        cluster.run_command("up", "--no-gateway")
    if not wait_until(lambda: cluster.query_rows()[0] == 0, 60):
        raise RuntimeError(f"the new cell does not answer: {cluster.last_error}")
    acked = set(read_history(cluster.history)[1])
    absent = acked - set(map(get_row_key, cluster.query_rows()[1]))
    check_condition(not absent, f"the new cell lacks {len(absent)} of {len(acked)} acked readings")


run_main(main)
