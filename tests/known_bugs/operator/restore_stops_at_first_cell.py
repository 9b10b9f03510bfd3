"""`restore` must return the seals of a recovered cell although a cell with a lower number has no quorum.

With `control`, cell 0 keeps its quorum.
"""

import csv
import io
import sys
import time

from harness import Cluster, check_condition, get_verified_keys, log_message, run_main


def main():
    cluster = Cluster(
        "--stations",
        14,
        "--sensors",
        4,
        "--sample-period",
        "1s",
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "1s",
    )
    cluster.start_stations()
    cluster.run_fleet("8s")
    time.sleep(20)
    sensor = next(
        row["id"]
        for row in csv.DictReader(io.StringIO(cluster.run_command("list", "sensors").stdout))
        if row["cell"] == "1"
    )
    expected = get_verified_keys(cluster.query_rows("--sensor", sensor)[1])
    members, lost = (cell["stations"] for cell in cluster.get_status()["cells"])
    cluster.kill_gateway()
    cluster.kill_stations(*lost, *members[: 0 if "control" in sys.argv else 3])
    cluster.run_command("recover-cell", "--lost", *lost, "--reason", "Wildfire", "--yes")
    restore = cluster.run_command("restore", check=False)
    log_message("restore exits", restore.returncode, restore.stdout.strip(), restore.stderr.strip())
    exit_code, rows = cluster.query_rows("--sensor", sensor)
    check_condition(
        expected <= get_verified_keys(rows),
        f"query of cell 1 exits {exit_code} with {len(get_verified_keys(rows))} of {len(expected)} readings",
    )


run_main(main)
