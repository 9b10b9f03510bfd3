"""A records file of release 0.4.0 must not refuse an exhibit whose site got a device after the exhibit's end.

With `control`, this release writes the records file.
"""

import os
import sys

from harness import BINARY, Cluster, check_condition, run_main


def add_device(cluster, name):
    path = cluster.get_path("sensors.csv")
    with open(path, "w") as table:
        table.write(f"id,site,variables,units,sample period\n{name},weir,stage,m,1s\n")
    cluster.run_command("add", "--sensors-file", path)


def main():
    cluster = Cluster("--stations", 7, "--sensors", 1, binary=os.environ["PASTNET_PREVIOUS_BINARY"])
    cluster.run_command("up", "--no-gateway")
    add_device(cluster, "first")
    cluster.run_fleet("8s")
    cluster.run_command("exhibit", "--site", "weir", "--output", "exhibit")
    add_device(cluster, "later")
    cluster.run_command("records", "exhibit", "--output", "records.json")
    cluster.run_command("down")
    cluster.binary = BINARY
    if "control" in sys.argv:
        cluster.run_command("up", "--no-gateway")
        cluster.run_command("records", "exhibit", "--output", "records.json")
    options = ["--root", cluster.fingerprint, "--records", "records.json"]
    result = cluster.run_command("verify", "exhibit", *options, check=False)
    check_condition(
        result.returncode == 0,
        f"verify --records exits with {result.returncode}: {(result.stdout + result.stderr).strip()[-400:]}",
    )


run_main(main)
