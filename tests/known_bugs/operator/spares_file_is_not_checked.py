"""`replace-region` must give no slot to a spare that `add` refuses, or that `init` would make a relay.

With `control`, the spare is valid, and must get the slot.
"""

import sys
import tempfile

from harness import Cluster, check_condition, run_main


def is_spare_planned(cluster: Cluster, row: str) -> bool:
    with open(cluster.get_path("spares.csv"), "w") as table:
        table.write(f"id,latitude,longitude,reliability\n{row}\n")
    options = "--lost", "mast-0", "--spares-file", "spares.csv", "--reason", "Fire", "--dry-run"
    return "by the spare" in cluster.run_command("replace-region", *options, check=False).stderr


def main() -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as table:
        table.write("id,latitude,longitude\n")
        table.writelines(f"mast-{index},44.{index},-114.{index}\n" for index in range(7))
        table.flush()
        cluster = Cluster("--stations-file", table.name, "--sensors", 1)
    cluster.run_command("up", "--no-gateway")
    cluster.stop_stations("mast-0")
    if not is_spare_planned(cluster, "spare,44.5,-114.9,0.99"):
        raise RuntimeError("a valid spare gets no slot")
    if "control" in sys.argv:
        return
    for row in "spare,44.5,114.9,0.99", "spare,44.5,-114.9,0.1":
        check_condition(not is_spare_planned(cluster, row), f"the spare {row} gets no slot")


run_main(main)
