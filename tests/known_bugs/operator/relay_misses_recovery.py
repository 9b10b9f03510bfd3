"""A relay that is off while a whole cell is recovered must deliver frames again after its start.

The deployment has two cells, and the healthy one has every record. With `control`, the relay runs during the recovery.
"""

import csv
import io
import sys

from harness import Cluster, check_condition, read_history, run_main, wait_until


def main():
    cluster = Cluster(
        "--stations", 14, "--sensors", 1, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    cluster.run_command("up", "--no-gateway")
    cluster.run_command("add", "--stations", 1, "--relay-only")
    with open(cluster.get_path("sensors.csv"), "w") as table:
        table.write(
            "id,site,sample period,audible stations\n"
            + "".join(f"remote-{index},spring-{index},1s,station-14\n" for index in range(4))
        )
    cluster.run_command("add", "--sensors-file", "sensors.csv")
    rows = csv.DictReader(io.StringIO(cluster.run_command("list", "sensors").stdout))
    sensor = next(
        row["id"] for row in rows if row["cell"] == "0" and row["id"].startswith("remote")
    )
    cluster.run_command("sensor", "--id", sensor, "--duration", "3s")
    lost = cluster.get_status()["cells"][0]["stations"]
    cluster.kill_stations(*lost)
    if "control" not in sys.argv:
        cluster.stop_stations("station-14")
    cluster.run_command("recover-cell", "--lost", *lost, "--reason", "Wildfire", "--yes")
    cluster.run_command("up", "--no-gateway")
    cluster.run_command("publish")
    cluster.start_command("sensor", "--id", sensor, "--history", cluster.history)
    is_acked = wait_until(lambda: read_history(cluster.history)[1], 100)
    check_condition(
        is_acked,
        f"the relay's sensor has {len(read_history(cluster.history)[1])} acks; problems: {cluster.get_status()['problems']}",
    )


run_main(main)
