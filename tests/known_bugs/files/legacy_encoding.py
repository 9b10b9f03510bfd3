"""A sensor table in Windows-1250 must be refused, or give its sites their true names.

control: the same table in UTF-8.
"""

import sys

from harness import Cluster, check_condition, run_main

SITE = "Řeka Bečva"


def main():
    cluster = Cluster("--stations", 7, "--sensors", 1)
    cluster.run_command("up", "--no-gateway")
    encoding = "utf-8" if "control" in sys.argv else "windows-1250"
    with open(cluster.get_path("sensors.csv"), "w", encoding=encoding) as table:
        table.write(f"id,site,variables,units\ngauge,{SITE},stage,m\n")
    result = cluster.run_command("add", "--sensors-file", "sensors.csv", check=False)
    sites = cluster.run_command("list", "sites").stdout
    check_condition(
        result.returncode or SITE in sites,
        f"add exits {result.returncode}; the sites are {sites!r}",
    )


run_main(main)
